//! A buyer who knows its payment's hash, and uses it again from other wallets (R29).

use tallyfern_channel::Channel;
use tallyfern_sim::{Action, Party, Shape, World};
use tallyfern_wallet::{Event, Expiry, Span};
use tallyfern_wire::crypto::Secret;
use tallyfern_wire::payment::{Face, Note, Notice};
use tallyfern_wire::peer::ToPeer;
use tallyfern_wire::phone::{Offer, ToRelay};
use tallyfern_wire::{PhoneId, RefundToken};

use crate::handset::Handset;
use crate::scene::*;

fn order_with_ticket() -> (World, u64) {
    let mut world = World::new(Shape { phones: 3, ..shape(3) });
    let id = world.pay(PAYER, PAYEE, AMOUNT, Expiry::After(life(970))).unwrap();
    world.want_ticket(PAYER, id);
    (world, id)
}

fn other_wallet(world: &mut World, relay: u16) -> (Handset, Channel) {
    let mut phone = Handset::new(world, relay.into(), relay);
    world.env.chain.ledger.faucet(&[(phone.seed.coin_key().public(), 10_000)]).unwrap();
    pass_blocks(world, 2);
    phone.connect(world, None);
    let channel = phone.open(world, 10_000, 0).unwrap();
    phone.connect(world, Some(&channel));
    (phone, channel)
}

/// Pays 1 from `relay` to a phone at the payee's relay, under the hash of the buyer's payment.
fn reuse_hash(world: &mut World, relay: u16, to: PhoneId) {
    let (mut phone, mut channel) = other_wallet(world, relay);
    let offer = phone.offer(world, PAYEE, 1, world.height() + life(970));
    let (secret, key) = (payment_secret(world, PAYER, 0), phone.seed.link_key());
    let face = Face { hash: secret.preimage().hash(), ..offer.face };
    let to = (&world.env.directory.relays[1].link_key, &to, &outside_key("nobody"));
    let note = Note::new(RefundToken([1; 32]).hash(), String::new());
    let (notice, _) = Notice::seal(&key, &secret, to, &face, &note).unwrap();
    phone.pay(world, &mut channel, vec![Offer { face, notice, ..offer }]);
    phone.hang_up(world);
}

/// No relay can open a notice from here on.
pub fn spoil_notices(world: &mut World) {
    world.tap(|frame, _| {
        if frame.from == RELAY && matches!(frame.to, Party::Replica(..)) {
            let mut said: Vec<ToPeer> = frame.messages();
            let spoil = |it: &mut _| {
                let ToPeer::Notice { key, .. } = it else { return None };
                Some(key.replace(Secret([9; 32])))
            };
            if said.iter_mut().filter_map(spoil).count() > 0 {
                frame.set_messages(&said);
            }
        }
        Action::Pass
    });
}

#[test]
fn a_payment_gets_no_ticket_while_its_payee_has_an_earlier_letter_with_its_hash() {
    let (mut world, id) = order_with_ticket();
    let trader = world.wallet(PAYEE).invoice().payee.phone;
    reuse_hash(&mut world, 2, trader);
    visit(&mut world, PAYER);
    assert_eq!(world.ticket(PAYER, id), None);
}

#[test]
fn a_payment_that_the_payees_relay_is_made_to_refuse_gets_no_ticket() {
    let (mut world, id) = order_with_ticket();
    spoil_notices(&mut world);
    visit(&mut world, PAYER);
    assert!(shows(&world, PAYER, |it| matches!(it, Event::Refunded { .. })));
    assert_eq!(world.ticket(PAYER, id), None);
}

fn is_paid_beside_a_rival(accomplice_stays_online: bool) -> bool {
    let (mut world, id) = order_with_ticket();
    visit(&mut world, PAYER);
    let ticket = world.ticket(PAYER, id).unwrap();
    world.accept(PAYEE, &ticket, Some(Span::from_seconds(600))).unwrap();
    let (mut accomplice, _) = other_wallet(&mut world, 1);
    reuse_hash(&mut world, 2, accomplice.seed.link_key().public());
    if !accomplice_stays_online {
        accomplice.hang_up(&mut world);
    }
    world.wake(PAYEE);
    (0..30).any(|_| {
        if accomplice_stays_online {
            accomplice.say(&mut world, ToRelay::Ping);
        }
        world.run_until(2000, |world| shows(world, PAYEE, is_received))
    })
}

#[test]
fn control_a_ticket_is_paid_beside_a_sleepers_letter_with_its_hash() {
    assert!(is_paid_beside_a_rival(false));
}

#[test]
fn a_buyer_cannot_keep_a_ticket_unpaid_by_a_letter_with_its_hash() {
    assert!(is_paid_beside_a_rival(true), "the trader is not paid");
}
