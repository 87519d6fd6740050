//! A relay lies to a phone that has only its seed, or keeps quiet to an old copy of a wallet.

use std::cell::RefCell;
use std::rc::Rc;

use tallyfern_channel::Channel;
use tallyfern_sim::cheats::{Forger, Job, Miner, say};
use tallyfern_sim::{Action, Party, World};
use tallyfern_wallet::{CloseError, Event};
use tallyfern_wire::backup::{ChannelBackup, SentBackup};
use tallyfern_wire::channel::{Changes, ClaimEnd, ClaimLock, Lock, Open, SPLICE_FEE, Side};
use tallyfern_wire::payment::Letter;
use tallyfern_wire::phone::{Ending, Offer, Outcome, ToPhone, ToRelay, Verdict};
use tallyfern_wire::tower::Ticket;
use tallyfern_wire::{RelayId, codec};

use crate::scene::*;

type Heard = Rc<RefCell<Vec<ToRelay>>>;

/// The phone is lost, and the new one gets a backup that `twist` has been at. It is awake.
fn restore(
    world: &mut World,
    phone: usize,
    mut twist: impl FnMut(&mut ChannelBackup) + 'static,
) -> Heard {
    lose_phone(world, phone);
    world.distrust(RELAY);
    edit_backups(world, phone, move |backup| backup.channels.iter_mut().for_each(&mut twist));
    let heard = overhear(world, (Party::Phone(phone), RELAY));
    world.wake(phone);
    heard
}

fn has_signed(heard: &Heard) -> bool {
    heard.borrow().iter().any(|it| matches!(it, ToRelay::Open(_) | ToRelay::Step(_)))
}

/// The relay never invites the phone to its splice, so it stays in the restored channel.
fn stall(world: &mut World, phone: usize) {
    world.rewrite((RELAY, Party::Phone(phone)), |all| {
        all.retain(|it| !matches!(it, ToPhone::Invitation))
    });
}

/// The relay presses the phone to splice the state that it has restored.
fn invite(world: &mut World, phone: usize) {
    for _ in 0..4 {
        world.run_for(500);
        say(&mut world.env, RELAY, Party::Phone(phone), &ToPhone::Invitation);
    }
}

fn has_asked_to_splice(heard: &Heard) -> bool {
    heard.borrow().iter().any(|it| matches!(it, ToRelay::Request { .. }))
}

/// The payee has been paid. Gives the relay's side of its channel from before.
fn paid(world: &mut World) -> Channel {
    let old = world.hosted_channel(PAYEE);
    hold(world, FAR);
    visit(world, PAYEE);
    world.rewrite((RELAY, Party::Phone(PAYEE)), |all| {
        all.retain(|it| !matches!(it, ToPhone::LastRevoked(..)));
    });
    old
}

/// Nothing was signed or published, so a true backup still gives the payee all its money.
#[track_caller]
fn assert_recoverable(world: &mut World) {
    assert_eq!(
        world.close(PAYEE).err().map(|it| it == CloseError::Stale || it == CloseError::NoChannel),
        Some(true)
    );
    assert!(world.env.history.commitments.is_empty());
    world.heal();
    world.remove_taps();
    restore(world, PAYEE, |_| {});
    wait(world, |world| world.wallet(PAYEE).is_synced());
    assert_eq!(world.wallet(PAYEE).balance().spendable, START + AMOUNT);
}

#[test]
fn towers_show_up_an_old_backup() {
    let mut world = world();
    let old = paid(&mut world);
    let heard = restore(&mut world, PAYEE, move |backup| backup.mirror = old.mirror());
    invite(&mut world, PAYEE);
    assert!(shows(
        &world,
        PAYEE,
        |it| matches!(it, Event::Trouble(text) if text.contains("out of date"))
    ));
    assert!(!has_signed(&heard) && !has_asked_to_splice(&heard));
    assert_recoverable(&mut world);
}

#[test]
fn a_restored_wallet_signs_nothing_before_its_towers_answer_whatever_its_user_asks() {
    for leaves in [false, true] {
        let mut world = world();
        let old = paid(&mut world);
        world.partition(&[&[Party::Phone(PAYEE)], &TOWERS]);
        let heard = restore(&mut world, PAYEE, move |backup| backup.mirror = old.mirror());
        wait(&mut world, |world| world.wallet(PAYEE).channel().is_some());
        let bank = outside_key("bank");
        let asked = world
            .with_wallet(PAYEE, |it| if leaves { it.leave(bank) } else { it.withdraw(1000, bank) });
        asked.unwrap();
        invite(&mut world, PAYEE);
        assert!(!has_signed(&heard) && !has_asked_to_splice(&heard), "{leaves}");
        assert_recoverable(&mut world);
    }
}

#[test]
fn an_altered_backup_is_refused() {
    let mut world = world();
    paid(&mut world);
    let balance = codec::encode(&world.hosted_channel(PAYEE).state().balances);
    let shaved = codec::encode(&(START - AMOUNT + 1, START + AMOUNT - 1));
    let shave = move |backup: &mut ChannelBackup| {
        let at = backup.mirror.windows(balance.len()).position(|it| it == balance).unwrap();
        backup.mirror[at..at + shaved.len()].copy_from_slice(&shaved);
    };
    let payers = world.hosted_channel(PAYER).mirror();
    type Twist = Box<dyn FnMut(&mut ChannelBackup)>;
    let twists: [Twist; 5] = [
        Box::new(shave),
        Box::new(move |backup| backup.mirror.clone_from(&payers)),
        Box::new(|backup| backup.salt.index += 1),
        Box::new(|backup| backup.salt.nonce[0] ^= 1),
        Box::new(|backup| backup.ticket.tag.0[0] ^= 1),
    ];
    for twist in twists {
        world.remove_taps();
        let heard = restore(&mut world, PAYEE, twist);
        world.run_for(2000);
        assert!(world.wallet(PAYEE).channel().is_none() && !has_signed(&heard));
    }
    assert_recoverable(&mut world);
}

#[test]
fn the_salt_of_a_refused_request_does_not_hide_a_channels_records() {
    let mut world = World::without_channels(shape(1));
    let phone = Party::Phone(PAYEE);
    let asked = overhear(&mut world, (phone, RELAY));
    let mut is_first = true;
    world.tap(move |frame, _| {
        let asks = frame.from == phone
            && frame.messages().iter().any(|it| matches!(it, ToRelay::Request { .. }));
        if asks && std::mem::take(&mut is_first) { Action::Cut } else { Action::Pass }
    });
    [PAYER, PAYEE].into_iter().for_each(|phone| world.open(phone));
    wait(&mut world, |world| [PAYER, PAYEE].iter().all(|&it| world.wallet(it).is_synced()));
    [PAYER, PAYEE].into_iter().for_each(|phone| world.sleep(phone));
    let first = asked.borrow().iter().find(|it| matches!(it, ToRelay::Request { .. })).cloned();
    let Some(ToRelay::Request { request, uploader, salt }) = first else { unreachable!() };
    let Open::Request { guest, .. } = *request else { unreachable!() };

    // The phone's signature does not cover its own revocation hash, so the relay can swap that.
    let old = paid(&mut world);
    let (mut stored, used) = (codec::encode(&old), old.state().revocation_hashes.guest);
    let at = stored.windows(32).position(|it| it == codec::encode(&used)).unwrap();
    stored[at..at + 32].copy_from_slice(&codec::encode(&guest.revocation_hashes[0]));
    let old: Channel = codec::decode(&stored).unwrap();
    let identity = world.env.shape.seed_of(RELAY).identity_key();
    let ticket = Ticket::new(RelayId(0), &identity, old.terms().tag(), uploader);
    let heard = restore(&mut world, PAYEE, move |backup| {
        (backup.mirror, backup.salt, backup.ticket) = (old.mirror(), salt, ticket);
    });
    invite(&mut world, PAYEE);
    assert!(!has_signed(&heard) && !has_asked_to_splice(&heard));
    assert_recoverable(&mut world);
}

#[test]
fn a_paid_hold_in_a_backup_is_not_paid_again_and_draws_out_no_token() {
    let mut world = world();
    let asked = overhear(&mut world, (Party::Phone(PAYER), RELAY));
    paid(&mut world);
    visit(&mut world, PAYER);
    let offer = asked.borrow().iter().find_map(|message| match message {
        ToRelay::Offer(offer) => Some(offer.clone()),
        _ => None,
    });
    let (offer, forger) = (offer.unwrap(), forger(&mut world, PAYER));
    let (face, hash) = (offer.face, offer.face.hash);
    let sent = SentBackup { face, fee: offer.fee, label: offer.label };
    stall(&mut world, PAYER);
    // It keeps the phone from dropping the payment as one that was never offered.
    let hold = Lock { hash, amount: COST, expiry: face.expiry, offered_by: Side::Guest };
    let step =
        forger.state().channel.propose(Changes { added: vec![hold], ..Changes::default() }, None);
    let step = ToPhone::Step(step.unwrap().into());
    world.rewrite((RELAY, Party::Phone(PAYER)), move |all| {
        if matches!(all.last(), Some(ToPhone::Welcome(_)))
            && !matches!(all[0], ToPhone::BackupPart(_))
        {
            all.insert(0, step.clone());
        }
    });
    restore(&mut world, PAYER, move |backup| backup.sent.push(sent.clone()));
    world.run_for(3000);
    let outcome = Outcome { ending: Ending::RefundedInDoubt(hash), decided: 1 };
    say(&mut world.env, RELAY, Party::Phone(PAYER), &ToPhone::Outcome(outcome));
    world.run_for(1000);
    assert!(!forger.state().heard.iter().any(|it| matches!(it, ToRelay::RefundToken(..))));
    assert!(forger.state().channel.publishable().state.locks.is_empty(), "it pays twice");
    assert_eq!(world.wallet(PAYER).balance().spendable, START - COST);
}

#[test]
fn a_delivered_payment_is_not_restored_as_a_refund_with_another_payments_receipt() {
    let mut world = world();
    let asked = overhear(&mut world, (Party::Phone(PAYER), RELAY));
    paid(&mut world);
    hold(&mut world, 34);
    pass_blocks(&mut world, 6);
    visit(&mut world, PAYER);
    let (mut offers, mut receipts) = (Vec::new(), Vec::new());
    for message in asked.borrow().iter() {
        match message {
            ToRelay::Offer(offer) => offers.push(offer.clone()),
            ToRelay::Receipt(_, receipt) => receipts.push(*receipt),
            _ => {}
        }
    }
    let (Offer { face, fee, label, .. }, receipt) = (*offers.remove(0), receipts[0]);
    let heard = restore(&mut world, PAYER, move |backup| {
        backup.sent.push(SentBackup { face, fee, label: label.clone() });
        backup.receipts.push((face.hash, receipt));
    });
    wait(&mut world, |world| shows(world, PAYER, is_spliced));
    world.run_for(1000);
    let outcome = Outcome { ending: Ending::RefundedInDoubt(face.hash), decided: 1 };
    assert!(say(&mut world.env, RELAY, Party::Phone(PAYER), &ToPhone::Outcome(outcome)));
    world.run_for(1000);
    assert!(!shows(&world, PAYER, |it| matches!(it, Event::Refunded { id: 0, .. })));
    assert!(!heard.borrow().iter().any(|it| matches!(it, ToRelay::RefundToken(..))));
}

/// The payee has seen the letter of a held payment, and not released it.
fn with_letter() -> (World, Letter) {
    let (mut world, phone) = (world(), Party::Phone(PAYEE));
    hold(&mut world, FAR);
    let told = overhear(&mut world, (RELAY, phone));
    world.rewrite((phone, RELAY), |all| all.retain(|it| !matches!(it, ToRelay::Release(_))));
    visit(&mut world, PAYEE);
    let letter = told.borrow().iter().find_map(|message| match message {
        ToPhone::Letter(letter) => Some(*letter.clone()),
        _ => None,
    });
    (world, letter.unwrap())
}

#[test]
fn a_letter_that_was_never_claimed_is_not_restored_as_money() {
    let (mut world, letter) = with_letter();
    let hash = letter.face.hash;
    restore(&mut world, PAYEE, move |backup| backup.claimed.push((letter.clone(), None)));
    wait(&mut world, |world| shows(world, PAYEE, is_spliced));
    world.run_for(1000);
    assert!(say(
        &mut world.env,
        RELAY,
        Party::Phone(PAYEE),
        &ToPhone::Verdict(hash, Verdict::Delivered)
    ));
    world.run_for(1000);
    assert!(!shows(&world, PAYEE, is_pending) && !shows(&world, PAYEE, is_received));
    assert_eq!(world.wallet(PAYEE).balance().spendable, START);
}

#[test]
fn a_restored_payee_reveals_nothing_under_a_claim_lock_that_the_lost_one_refused() {
    let (mut world, letter) = with_letter();
    let forger = forger(&mut world, PAYEE);
    let timeout = tallyfern_wire::deadlines::claim_timeout(letter.face.expiry);
    let shaved =
        ClaimLock { hashes: vec![letter.face.hash], amount: 50_000, timeout, window: WINDOW };
    world.wake(PAYEE);
    world.run_for(500);
    forger.propose(&mut world.env, Changes { claims: vec![shaved], ..Changes::default() });
    world.run_for(1000);
    let (channel, claimed) = (forger.state().channel.clone(), vec![(letter, None)]);
    let mirror = channel.mirror();
    stall(&mut world, PAYEE);
    restore(&mut world, PAYEE, move |it| {
        (it.mirror, it.claimed) = (mirror.clone(), claimed.clone())
    });
    world.run_for(4000);
    assert_eq!(forger.state().preimages, []);
    world.turn_thief(ACCOMPLICE, vec![Job::new(&channel)], Miner::Bribed);
    say(&mut world.env, RELAY, Party::Phone(PAYEE), &ToPhone::Closing);
    pass_blocks(&mut world, 6);
    assert_eq!(on_chain(&world, &channel, Side::Guest), START, "a claim would show the preimage");
}

#[test]
fn a_claim_whose_letter_the_backup_leaves_out_cannot_be_cancelled() {
    let mut world = world();
    let expiry = hold(&mut world, FAR);
    let forger: Forger = forger(&mut world, PAYEE);
    world.wake(PAYEE);
    let changes = intended(&mut world, &forger);
    forger.propose(&mut world.env, changes);
    world.run_for(1000);
    let mirror = forger.state().channel.mirror();
    stall(&mut world, PAYEE);
    restore(&mut world, PAYEE, move |it| (it.mirror, it.claimed) = (mirror.clone(), Vec::new()));
    world.run_for(3000);
    let cancel = Changes { claim_end: Some(ClaimEnd::Cancelled), ..Changes::default() };
    forger.propose(&mut world.env, cancel);
    world.run_for(1000);
    world.sleep(PAYEE);
    let channel = forger.state().channel.clone();
    abscond(&mut world, std::slice::from_ref(&channel), &[]);
    outwait(&mut world, expiry);
    assert_eq!(on_chain(&world, &channel, Side::Guest), START + AMOUNT);
}

#[test]
fn a_copy_from_the_middle_of_a_splice_never_publishes_the_new_channels_first_state() {
    let mut world = world();
    let heard = overhear(&mut world, (Party::Phone(PAYEE), RELAY));
    world.with_wallet(PAYEE, |wallet| wallet.withdraw(1000, outside_key("bank"))).unwrap();
    world.wake(PAYEE);
    let is_signed =
        |it: &ToRelay| matches!(it, ToRelay::Open(open) if matches!(**open, Open::Signed(_)));
    wait(&mut world, |_| heard.borrow().iter().any(is_signed));
    let copy = world.env.phone_stores[PAYEE].clone();
    wait(&mut world, |world| shows(world, PAYEE, is_spliced));
    world.sleep(PAYEE);
    paid(&mut world);

    let newest = world.run_copy(PAYEE, copy);
    world.close(PAYEE).unwrap();
    world.wake(PAYEE);
    pass_blocks(&mut world, 8);
    assert!(world.env.history.commitments.is_empty(), "it has published a revoked state");
    world.run_copy(PAYEE, newest);
    assert_swept(cash_out(&mut world, PAYEE), START + AMOUNT - 1000 - SPLICE_FEE, "newest");
}

#[test]
fn a_low_last_index_gets_no_key_used_twice() {
    let mut world = world();
    let old = own_channel(&world, PAYEE);
    lose_phone(&mut world, PAYEE);
    edit_backups(&mut world, PAYEE, |backup| backup.last_index = None);
    world.wake(PAYEE);
    wait(&mut world, |world| shows(world, PAYEE, is_spliced));
    assert_ne!(own_channel(&world, PAYEE).terms().keys.guest, old.terms().keys.guest);
    assert_eq!(worth(&world, PAYEE), START);
}

#[test]
fn known_limit_an_old_copy_signs_a_friendly_close_of_its_own_state_if_its_relay_keeps_quiet() {
    let mut world = world();
    let copy = world.env.phone_stores[PAYEE].clone();
    let old = paid(&mut world);
    world.run_copy(PAYEE, copy);
    world.wake(PAYEE);
    world.run_for(500);
    let own = old.terms().keys.guest;
    say_farewell(&mut world, PAYEE, &old, [own; 2]);
    pass_blocks(&mut world, 3);
    assert_eq!(on_chain(&world, &old, Side::Guest), START);
}
