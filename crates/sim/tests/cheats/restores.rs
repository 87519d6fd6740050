//! What a relay can make of a restore with a revoked state or a made-up index, and how far a backup grows.

use std::cell::Cell;
use std::rc::Rc;

use tallyfern_sim::cheats::{Job, Miner, say};
use tallyfern_sim::{Action, Party, PhoneStore, Shape, World};
use tallyfern_wallet::{Event, Wallet};
use tallyfern_wire::backup::{Backup, Generation};
use tallyfern_wire::chain::shown_preimages;
use tallyfern_wire::channel::{Changes, ClaimEnd, SPLICE_FEE};
use tallyfern_wire::codec;
use tallyfern_wire::phone::{Hello, ToPhone, ToRelay, Verdict};

use crate::backups::{keep_open, with_letter};
use crate::scene::*;

const PHONE: Party = Party::Phone(PAYEE);

/// Gives the payee's new handset coverage until it has opened a channel.
fn reopen(world: &mut World) {
    world.wake(PAYEE);
    wait(world, |world| world.wallet(PAYEE).channel().is_some());
    world.run_for(500);
    world.sleep(PAYEE);
}

/// A penalty takes only what the relay has left, and it may have paid all that out since.
#[test]
fn a_cancelled_claim_in_an_old_backup_is_neither_revealed_nor_received() {
    for (publishes_the_lock, flood_blocks) in [(true, 0), (true, 5), (false, 0)] {
        let (mut world, letter) = with_letter();
        let (hash, preimage) = (letter.face.hash, payment_secret(&world, PAYER, 0).preimage());
        world.remove_taps();
        let forger = forger(&mut world, PAYEE);
        let before = forger.state().channel.clone();
        world.wake(PAYEE);
        let mut changes = intended(&mut world, &forger);
        changes.claims[0].window = 5;
        forger.propose(&mut world.env, changes);
        world.run_for(500);
        let locked = forger.state().channel.clone();
        let cancel = Changes { claim_end: Some(ClaimEnd::Cancelled), ..Changes::default() };
        forger.propose(&mut world.env, cancel);
        world.run_for(1000);
        assert!(forger.state().preimages.is_empty() && forger.state().channel.is_at_rest());

        lose_phone(&mut world, PAYEE);
        world.remove_taps();
        keep_open(&mut world);
        let mirror = locked.mirror();
        edit_backups(&mut world, PAYEE, move |backup| {
            let given = &mut backup.channels[0];
            (given.mirror, given.claimed) = (mirror.clone(), vec![letter.clone()]);
        });
        world.rewrite((RELAY, PHONE), |all| all.retain(|it| !matches!(it, ToPhone::Unclaimed(_))));
        // Or the honest relay would deliver the payment in the next channel.
        withhold_calls(&mut world, PAYEE);
        world.wake(PAYEE);
        world.run_for(2000);
        assert!(say(&mut world.env, RELAY, PHONE, &ToPhone::Verdict(hash, Verdict::Delivered)));
        let published = if publishes_the_lock { locked } else { before };
        world.turn_thief(ACCOMPLICE, vec![Job::new(&published)], Miner::Bribed);
        world.flood(flood_blocks, 50.0);
        // The phone is a block quicker than its towers.
        TOWERS.into_iter().for_each(|tower| world.set_paused(tower, true));
        pass_blocks(&mut world, 1);
        world.mine(1);
        TOWERS.into_iter().for_each(|tower| world.set_paused(tower, false));
        pass_blocks(&mut world, 15);
        let txs = (1..=world.height()).flat_map(|height| world.ledger().block(height).unwrap().txs);
        let is_shown = txs.into_iter().any(|tx| shown_preimages(&tx).any(|it| it == preimage));
        let is_received = shows(&world, PAYEE, is_received);
        assert_eq!((is_shown, is_received), (false, false), "{publishes_the_lock}, {flood_blocks}");
    }
}

#[test]
fn a_payment_is_refunded_when_its_relay_gets_away_with_the_state_before_its_hold() {
    let mut world = world();
    let before = world.hosted_channel(PAYER);
    let ends = (Party::Phone(PAYER), RELAY);
    world.rewrite(ends, |all| all.retain(|it| !matches!(it, ToRelay::Upload(_))));
    let expiry = hold(&mut world, NEAR);
    world.turn_thief(ACCOMPLICE, vec![Job::new(&before)], Miner::Bribed);
    outwait(&mut world, expiry);
    world.wake(PAYER);
    pass_blocks(&mut world, 12);
    assert_eq!((worth(&world, PAYER), world.wallet(PAYER).balance().sending), (START, 0));
    assert!(shows(&world, PAYER, |it| matches!(it, Event::Refunded { .. })));
}

#[test]
fn a_stranger_relay_hides_no_payout_by_naming_a_high_index() {
    for lies in [[Some((1 << 30) - 1), None], [Some(1 << 29), Some((1 << 30) - 1)]] {
        let mut world = World::new(shape(2));
        let lie = Rc::new(Cell::new(lies[0]));
        let told = lie.clone();
        edit_backups(&mut world, PAYEE, move |backup| backup.last_index = told.get());
        lose_phone(&mut world, PAYEE);
        reopen(&mut world);
        // Its own relay closes the channel, and has forgotten it by the next restore.
        let channel = world.hosted_channel(PAYEE);
        world.turn_thief(ACCOMPLICE, vec![Job::new(&channel)], Miner::Neutral);
        pass_blocks(&mut world, 150);
        lie.set(lies[1]);
        lose_phone(&mut world, PAYEE);
        reopen(&mut world);
        assert_eq!(worth(&world, PAYEE), START, "{lies:?}");
    }
}

#[test]
fn two_restores_that_both_count_on_from_a_wrong_clock_do_not_tie() {
    let mut world = world();
    let twin = world.start_twin(PAYEE, PhoneStore::new(world.env.directory.clone()));
    let ahead = Generation::new(&world.env.shape.seed_of(PHONE), 1 << 50);
    world.tap(move |frame, _| {
        if frame.is_hello && frame.from == Party::Phone(twin) {
            let hello: Hello = codec::decode(&frame.bytes).unwrap_or_default();
            frame.bytes = codec::encode(&Hello { generation: Some(ahead), ..hello });
        }
        Action::Pass
    });
    visit(&mut world, twin);
    world.end_twin(PAYEE);
    lose_phone(&mut world, PAYEE);
    reopen(&mut world);
    let file = world.env.phone_stores[PAYEE].clone();
    for _ in 0..6 {
        world.run_copy(PAYEE, file.clone());
        world.take_over(PAYEE);
        reopen(&mut world);
        assert_eq!(world.wallet(PAYEE).balance().spendable, START);
    }
}

#[test]
fn a_backup_has_only_the_latest_channels_however_often_a_phone_is_restored() {
    let mut world = World::new(Shape { penalty_window: 1000, phone_room: 0, ..shape(1) });
    let most = Rc::new(Cell::new(0));
    let seen = most.clone();
    world.tap({
        let mut parts = Vec::new();
        move |frame, _| {
            for message in frame.messages().into_iter().filter(|_| frame.to == PHONE) {
                match message {
                    ToPhone::BackupPart(part) => parts.extend(part),
                    _ if parts.is_empty() => {}
                    _ => {
                        let backup: Backup =
                            codec::decode_padded(&std::mem::take(&mut parts)).unwrap();
                        seen.set(seen.get().max(backup.channels.len()));
                    }
                }
            }
            Action::Pass
        }
    });
    for _ in 0..35 {
        lose_phone(&mut world, PAYEE);
        reopen(&mut world);
    }
    assert_eq!((most.get(), world.wallet(PAYEE).balance().spendable), (32, START));
}

#[test]
fn the_last_resort_follows_a_splice_that_the_file_has_signed_and_not_seen() {
    let mut world = world();
    world.withdraw(PAYEE, 1000).unwrap();
    world.wake(PAYEE);
    wait(&mut world, |world| world.ledger().mempool_len() > 0);
    world.sleep(PAYEE);
    pass_blocks(&mut world, 4);
    world.kill_relay(0);
    world.run_image(PAYEE, (world.file_without_exits(PAYEE), None));
    world.with_wallet(PAYEE, Wallet::close_unchecked).unwrap();
    world.wake(PAYEE);
    pass_blocks(&mut world, 50);
    assert_swept(world.wallet(PAYEE).balance().on_chain, START - 1000 - SPLICE_FEE, "spliced");
}

#[test]
fn a_file_that_is_taken_over_keeps_no_revocation_seed() {
    let mut world = world();
    world.withdraw(PAYEE, 1000).unwrap();
    let spliced = own_channel(&world, PAYEE);
    world.wake(PAYEE);
    wait(&mut world, |world| shows(world, PAYEE, is_spliced));
    world.sleep(PAYEE);
    let keys = [spliced, own_channel(&world, PAYEE)].map(|it| codec::encode(it.keys()));
    let is_stored = |world: &World, keys: &Vec<u8>| {
        world.env.phone_stores[PAYEE].account.windows(keys.len()).any(|it| it == keys)
    };
    assert!(keys.iter().all(|it| is_stored(&world, it)));
    world.take_over(PAYEE);
    assert!(!keys.iter().any(|it| is_stored(&world, it)));
}

#[test]
fn a_funding_that_confirms_after_the_restore_is_closed_with_no_further_hello() {
    let mut world = world();
    let old = own_channel(&world, PAYEE);
    world.withdraw(PAYEE, 1000).unwrap();
    world.wake(PAYEE);
    wait(&mut world, |world| world.ledger().mempool_len() > 0);
    world.env.chain.is_mining = false;
    lose_phone(&mut world, PAYEE);
    world.mine(1);
    visit(&mut world, PAYEE);
    assert!(is_spent(&world, &old) && world.env.history.commitments.is_empty());
    pass_blocks(&mut world, 4);
    assert_eq!(world.env.history.commitments.len(), 1);
}

#[test]
fn a_second_backup_of_one_state_shows_no_payment_again() {
    let mut world = world();
    hold(&mut world, FAR);
    visit(&mut world, PAYEE);
    lose_phone(&mut world, PAYER);
    keep_open(&mut world);
    for _ in 0..2 {
        visit(&mut world, PAYER);
        world.take_over(PAYER);
    }
    assert_eq!(world.events(PAYER).filter(|it| matches!(it, Event::Delivered { .. })).count(), 1);
}

/// The relay closes the channel, and tells the restored wallet that it has had none.
fn assert_a_hidden_payout_is_found_after(splices: usize) {
    let mut world = world();
    world.wake(PAYEE);
    for done in 1..=splices {
        world.with_wallet(PAYEE, |wallet| wallet.withdraw(1000, outside_key("bank"))).unwrap();
        wait(&mut world, |world| world.events(PAYEE).filter(|it| is_spliced(it)).count() == done);
        world.run_for(500);
    }
    world.sleep(PAYEE);
    let channel = own_channel(&world, PAYEE);
    let commitment = Job::new(&world.hosted_channel(PAYEE)).commitment(world.ledger());
    lose_phone(&mut world, PAYEE);
    world.env.chain.ledger.force(commitment).unwrap();
    pass_blocks(&mut world, 3);
    let payout = paid_to(&world, &channel.terms().keys.guest);
    assert!(payout > START / 2);
    edit_backups(&mut world, PAYEE, |backup| (backup.channels, backup.last_index) = (vec![], None));
    world.wake(PAYEE);
    world.run_for(60_000);
    let balance = world.wallet(PAYEE).balance();
    assert!(balance.channel + balance.on_chain > START / 2, "the payout is missed");
}

#[test]
fn control_a_restore_finds_a_payout_that_its_relay_hides_20_splices_away() {
    assert_a_hidden_payout_is_found_after(20);
}

#[test]
fn a_restore_finds_a_payout_that_its_relay_hides_70_splices_away() {
    assert_a_hidden_payout_is_found_after(70);
}
