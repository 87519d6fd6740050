//! A host lies about the coins that it brings to a new channel.

use tallyfern_channel::{Basis, ChannelKeys, Draft, Stake};
use tallyfern_sim::cheats::say;
use tallyfern_sim::{Party, World};
use tallyfern_wallet::CloseError;
use tallyfern_wire::RelayId;
use tallyfern_wire::channel::Open;
use tallyfern_wire::peer::ToPeer;
use tallyfern_wire::phone::{ToPhone, ToRelay};
use tallyfern_wire::tower::Ticket;

use crate::scene::*;
use crate::splices::signed_funding;

const PHONE: Party = Party::Phone(PAYER);
const GUEST: Party = Party::Replica(1, 0);

#[test]
fn a_guest_signs_no_trunk_whose_host_names_the_guests_own_coins() {
    let mut world = World::without_channels(shape(2));
    let own = world.ledger().coins(&world.env.shape.seed_of(GUEST).coin_key().public());
    let spare = own.iter().min_by_key(|coin| coin.amount).unwrap().outpoint;
    let (told, heard) =
        (overhear(&mut world, (RELAY, GUEST)), overhear(&mut world, (GUEST, RELAY)));
    world.rewrite((RELAY, GUEST), move |all| {
        for message in all {
            if let ToPeer::Open(open) = message
                && let Open::Accept { host, .. } = &mut **open
            {
                host.coins[0].outpoint = spare;
            }
        }
    });
    world.run_for(8000);
    let is_commit =
        |it: &ToPeer| matches!(it, ToPeer::Open(open) if matches!(**open, Open::Commit { .. }));
    assert!(told.borrow().iter().any(|it| matches!(it, ToPeer::Open(_))));
    assert!(!heard.borrow().iter().any(is_commit));
}

#[test]
fn known_limit_a_funding_that_never_confirms_keeps_a_wallet_waiting_with_its_coins_unspent() {
    let mut world = World::without_channels(shape(1));
    let (seed, lost) =
        (world.env.shape.seed_of(RELAY), bitcoin::OutPoint { vout: 9, ..Default::default() });
    let keys = ChannelKeys::new(seed);
    let coins = vec![(lost, START, seed.coin_key())];
    let stake = Stake::new(keys, 0, coins, seed.coin_key().public());
    let mut draft = None;
    world.open(PAYER);
    let heard = overhear(&mut world, (PHONE, RELAY));
    world.rewrite((PHONE, RELAY), |all| all.retain(|it| matches!(it, ToRelay::Ping)));
    while !heard.borrow().iter().any(|it| signed_funding(it).is_some()) {
        wait(&mut world, |_| !heard.borrow().is_empty());
        for message in heard.take() {
            let answer = match message {
                ToRelay::Request { request, uploader, .. } => {
                    let Open::Request { kind, guest, .. } = *request else { unreachable!() };
                    let basis = Basis { kind, penalty_window: WINDOW, splice: None };
                    let (drafted, accept) = Draft::accept(basis, stake.clone(), guest).unwrap();
                    let ticket =
                        Ticket::new(RelayId(0), &seed.identity_key(), drafted.tag(), uploader);
                    say(&mut world.env, RELAY, PHONE, &ToPhone::Ticket(ticket.into()));
                    draft = Some(drafted);
                    accept
                }
                ToRelay::Open(commit) => draft.take().unwrap().fund(*commit).unwrap().1,
                _ => continue,
            };
            say(&mut world.env, RELAY, PHONE, &ToPhone::Open(answer.into()));
        }
        world.run_for(100);
    }
    pass_blocks(&mut world, 120);
    let own = world.env.shape.seed_of(PHONE).coin_key().public();
    assert_eq!(world.ledger().coins(&own)[0].amount, START);
    assert_eq!(world.close(PAYER), Err(CloseError::NoChannel));
    assert!(!world.wallet(PAYER).is_settled());
}
