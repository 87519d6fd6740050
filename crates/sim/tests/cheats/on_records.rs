//! A relay meddles with tower records and penalties, and publishes a revoked state.

use std::collections::BTreeMap;

use bitcoin::{OutPoint, ScriptBuf, Transaction, TxIn, TxOut, Witness};
use tallyfern_channel::records::{Remedy, penalty_record, penalty_record_1};
use tallyfern_channel::tx::ChainView;
use tallyfern_channel::{Channel, State, Terms};
use tallyfern_sim::cheats::{Job, Miner, Trick, edit};
use tallyfern_sim::{Action, Party, Shape, World};
use tallyfern_tower::Quotas;
use tallyfern_wallet::Event;
use tallyfern_wire::chain::{Spend, shown_preimages};
use tallyfern_wire::channel::Side;
use tallyfern_wire::crypto::{DhKey, Secret, SignKey};
use tallyfern_wire::envelope::{PairKey, Record, RecordKind};
use tallyfern_wire::stamp::{Parcel, RecordHash};
use tallyfern_wire::tower::{Ticket, ToTower};
use tallyfern_wire::{Height, RelayId, RevocationSecret};

use crate::scene::*;
use crate::tools::in_mempool;

/// The payer wakes to a refund. Gives the relay's state from before it.
fn refund(world: &mut World, meddle: impl FnOnce(&mut World)) -> Channel {
    hold(world, NEAR);
    pass_blocks(world, 6);
    let revoked = world.hosted_channel(PAYER);
    meddle(world);
    world.wake(PAYER);
    world.run_for(8000);
    world.sleep(PAYER);
    revoked
}

/// Gives the relay's revoked state with the claim lock.
fn receive(world: &mut World) -> Channel {
    hold(world, NEAR);
    world.wake(PAYEE);
    wait(world, |world| !world.hosted_channel(PAYEE).state().claims.is_empty());
    let revoked = world.hosted_channel(PAYEE);
    visit(world, PAYEE);
    revoked
}

#[track_caller]
fn assert_punished(world: &mut World, revoked: &Channel, case: impl std::fmt::Debug) {
    abscond(world, std::slice::from_ref(revoked), &[]);
    outwait(world, 0);
    assert_avenged(world, revoked, Side::Guest, case);
}

#[test]
fn records_reach_the_towers_whatever_the_relay_does_with_uploads() {
    for trick in [
        Trick::DropUploads,
        Trick::DelayUploads,
        Trick::HangUpOnUploads,
        Trick::DropUploadsAndSayClosing,
        Trick::DropUploadsAndDisown,
        Trick::ForgeAcknowledgements,
    ] {
        let mut world = world();
        let revoked = refund(&mut world, |world| world.play(0, trick));
        assert!(
            shows(&world, PAYER, |it| matches!(it, Event::TowerAck { state: 1, .. })),
            "{trick:?}"
        );
        assert_punished(&mut world, &revoked, trick);
    }
}

#[test]
fn an_envelope_that_the_relay_has_changed_is_not_acknowledged() {
    let mut world = world();
    let revoked = refund(&mut world, |world| {
        world.tap(|frame, _| {
            if let (RELAY, Party::Tower(_)) = (frame.from, frame.to) {
                edit(frame, |all| {
                    if let Some(ToTower::Upload { body, .. }) = all.first_mut() {
                        body[40] ^= 1;
                    }
                });
            }
            Action::Pass
        });
    });
    assert_punished(&mut world, &revoked, "changed");
}

/// Junk for every state of the payer's channel, under a ticket for `uploader`.
fn upload_junk(world: &mut World, uploader: Option<Secret>) {
    let stored = world.env.relay_stores[0].channel(own_channel(world, PAYER).terms().tag());
    let (phones, own) =
        (stored.unwrap().ticket().unwrap(), DhKey::new(uploader.unwrap_or(Secret([8; 32]))));
    let identity = world.env.shape.seed_of(RELAY).identity_key();
    let ticket =
        uploader.map_or(phones, |_| Ticket::new(RelayId(0), &identity, phones.tag, own.public()));
    let junk = |state| Record { state, kind: RecordKind::Penalty, bytes: vec![1; 96] };
    let stamp_key = own.secret().identity_key();
    let parcel =
        Parcel::stamp(&stamp_key, &ticket, RecordHash::START, [0, 1, 2].map(junk).into(), None);
    for (tower, entry) in TOWERS.into_iter().zip(&world.env.directory.clone().towers) {
        let key = PairKey::new(&own, &entry.link_key, &ticket.tag).unwrap();
        crate::towers::upload(world, tower, ticket, key, &parcel);
    }
    world.run_for(100);
}

#[test]
fn junk_that_the_relay_stores_before_and_after_displaces_no_record() {
    let flood = |world: &mut World, first: u8| {
        upload_junk(world, None);
        (first..first + 8).for_each(|seed| upload_junk(world, Some(Secret([seed; 32]))));
    };
    let mut world = world();
    let revoked = refund(&mut world, |world| flood(world, 1));
    flood(&mut world, 20);
    assert_punished(&mut world, &revoked, "junk");
}

#[test]
fn a_relay_that_uses_up_its_quota_first_gets_no_preimage() {
    let tower_quotas = Quotas { relay_bytes: 6000, ..Quotas::UNLIMITED };
    let mut world = World::new(shape(2));
    crate::quotas::cut_quotas(&mut world, tower_quotas);
    (1..=10).for_each(|seed| upload_junk(&mut world, Some(Secret([seed; 32]))));
    let expiry = world.height() + NEAR + 10;
    world.pay(PAYEE, PAYER, AMOUNT, tallyfern_wallet::Expiry::At(expiry)).unwrap();
    visit(&mut world, PAYEE);
    world.wake(PAYER);
    world.run_for(8000);
    world.sleep(PAYER);
    assert!(shows(&world, PAYER, is_pending) && !shows(&world, PAYER, is_received));
    outwait(&mut world, expiry);
    visit(&mut world, PAYEE);
    assert_eq!((coins(&world, PAYER), world.wallet(PAYEE).balance().spendable), (START, START));
}

#[test]
fn a_record_that_the_relay_holds_back_until_it_has_published_still_punishes() {
    let mut world = world();
    let revoked = refund(&mut world, |world| {
        world.partition(&[&[Party::Phone(PAYER)], &TOWERS]);
        world.tap(|frame, _| match frame.messages().first() {
            Some(ToTower::Upload { .. }) if frame.from == RELAY && TOWERS.contains(&frame.to) => {
                Action::Delay(20_000)
            }
            _ => Action::Pass,
        });
    });
    world.turn_thief(ACCOMPLICE, vec![Job::new(&revoked)], Miner::Bribed);
    world.run_for(8000);
    assert!(is_spent(&world, &revoked) && coins(&world, PAYER) < START);
    world.run_for(8000);
    outwait(&mut world, 0);
    assert_avenged(&world, &revoked, Side::Guest, "late");
}

#[test]
fn a_second_stage_that_beats_the_penalty_is_punished_in_turn() {
    let mut world = World::new(Shape { penalty_window: 1800, ..shape(1) });
    let revoked = receive(&mut world);
    TOWERS.into_iter().for_each(|tower| world.set_paused(tower, true));
    abscond(&mut world, std::slice::from_ref(&revoked), &[]);
    let blocks = revoked.state().claims[0].timeout + 2 - world.height();
    pass_blocks(&mut world, blocks);
    let commitment = spender(&world, revoked.terms().funding).unwrap().compute_txid();
    assert!(spender(&world, OutPoint::new(commitment, 3)).is_some());
    world.set_paused(TOWERS[2], false);
    outwait(&mut world, 0);
    assert_avenged(&world, &revoked, Side::Guest, "second stage");
}

/// The next block has the commitments, and the towers then have their penalties in the mempool.
fn breach(world: &mut World, revoked: &[Channel]) {
    world.env.chain.is_mining = false;
    abscond(world, revoked, &[]);
    world.mine(1);
    world.run_for(100);
}

type MakeRecord = fn(&Terms, &State, &SignKey, Side, &RevocationSecret) -> Vec<u8>;

/// What a tower with such a record would offer for the vault, so many blocks after the breach.
fn penalty(
    world: &World,
    phone: usize,
    revoked: &Channel,
    make: MakeRecord,
    tip: Height,
) -> Transaction {
    let commitment = spender(world, revoked.terms().funding).unwrap();
    let offered = in_mempool(world, OutPoint::new(commitment.compute_txid(), 0)).unwrap();
    let secret = RevocationSecret(shown_preimages(&offered).next().unwrap().0);
    let (own, state) = (own_channel(world, phone), &revoked.publishable().state);
    let record = make(revoked.terms(), state, own.keys().signer(), Side::Guest, &secret);
    let remedy = Remedy::new(&commitment, RecordKind::Penalty, &record, WINDOW).unwrap();
    let spends = &BTreeMap::<OutPoint, Spend>::new();
    remedy.plan(0, ChainView { spends, tip, fee_rate: 1, fee_coin: None }).offers.remove(0)
}

/// From a record of a release before 0.6.0, so that anybody can rewrap it.
pub fn old_penalty(world: &World, phone: usize, revoked: &Channel) -> Transaction {
    penalty(world, phone, revoked, penalty_record_1, 0)
}

/// As a colluding tower gives it.
fn top_rung(world: &World, phone: usize, revoked: &Channel) -> Transaction {
    penalty(world, phone, revoked, penalty_record, WINDOW.into())
}

/// One child of all `penalties`, which has so many `outputs`, and pays `rate` from a coin of the cheater's.
fn pin(world: &mut World, penalties: &[Transaction], outputs: usize, rate: u64) {
    let (anyone, ledger) = (ScriptBuf::from_bytes(vec![0x51]), &mut world.env.chain.ledger);
    let previous_output = ledger.fund(anyone.to_p2wsh(), rate * 43 * outputs as u64).unwrap();
    let witness = Witness::from_slice(&[anyone.as_bytes()]);
    let mut input = vec![TxIn { previous_output, witness, ..TxIn::default() }];
    for penalty in penalties {
        ledger.submit(penalty.clone()).unwrap();
        let previous_output = OutPoint::new(penalty.compute_txid(), 1);
        input.push(TxIn { previous_output, ..TxIn::default() });
    }
    let ballast = TxOut { value: bitcoin::Amount::ZERO, script_pubkey: anyone.to_p2wsh() };
    ledger.submit(Transaction { input, output: vec![ballast; outputs], ..penalties[0] }).unwrap();
}

#[test]
fn a_rewrapped_penalty_gains_the_cheater_only_the_budget() {
    let mut world = world();
    let revoked = receive(&mut world);
    breach(&mut world, std::slice::from_ref(&revoked));
    let (mut penalty, top) =
        (old_penalty(&world, PAYEE, &revoked), top_rung(&world, PAYEE, &revoked));
    for (mut greedy, at) in [(penalty.clone(), 0), (top.clone(), 0), (top, 1)] {
        greedy.output[at].script_pubkey = ScriptBuf::from_bytes(vec![0x51]);
        assert!(world.env.chain.ledger.force(greedy).is_err());
    }
    // It keeps the lock's part and its budget, hoping that the towers then forget the vault.
    penalty.input.remove(0);
    penalty.output.remove(0);
    penalty.output[1].value = bitcoin::Amount::from_sat(tallyfern_channel::tx::BUDGET);
    penalty.output[1].script_pubkey = ScriptBuf::new_p2a();
    world.env.chain.ledger.force(penalty).unwrap();
    outwait(&mut world, 0);
    assert_avenged(&world, &revoked, Side::Guest, "rewrapped");
}

/// The victim is sent only a part of it, in which its payouts are far down.
#[test]
fn a_victim_finds_its_payouts_in_a_padded_penalty() {
    let mut world = world();
    let revoked = receive(&mut world);
    breach(&mut world, std::slice::from_ref(&revoked));
    let mut penalty = old_penalty(&world, PAYEE, &revoked);
    let anyone = ScriptBuf::from_bytes(vec![0x51]);
    for _ in 0..10 {
        let previous_output = world.env.chain.ledger.fund(anyone.to_p2wsh(), 1).unwrap();
        let witness = Witness::from_slice(&[anyone.as_bytes()]);
        penalty.input.insert(0, TxIn { previous_output, witness, ..TxIn::default() });
        let script_pubkey = ScriptBuf::from_bytes(vec![0x6a; 50_000]);
        penalty.output.insert(0, TxOut { value: bitcoin::Amount::ZERO, script_pubkey });
    }
    let txid = penalty.compute_txid();
    world.env.chain.ledger.force(penalty).unwrap();
    pass_blocks(&mut world, 3);
    world.wake(PAYEE);
    pass_blocks(&mut world, 3);
    let report = world.wallet(PAYEE).close_report().unwrap();
    let payouts = report.coins.iter().filter(|coin| coin.outpoint.txid == txid);
    assert_eq!(Vec::from_iter(payouts.map(|coin| coin.outpoint.vout)), [10, 11, 12]);
    assert!(cash_out(&mut world, PAYEE) > revoked.terms().capacity - 30_000);
}

/// Tells whether the victim is paid, under a pin of `outputs` and a flood of `flood_blocks`.
fn survives_pin(mut world: World, outputs: usize, flood_blocks: Height) -> bool {
    let revoked = world.hosted_channel(PAYEE);
    receive(&mut world);
    breach(&mut world, std::slice::from_ref(&revoked));
    let penalty = top_rung(&world, PAYEE, &revoked);
    pin(&mut world, &[penalty], outputs, 10);
    world.env.chain.ledger.set_block_txs(2);
    if flood_blocks > 0 {
        world.env.chain.ledger.flood(2, flood_blocks, 20.0).unwrap();
    }
    outwait(&mut world, 0);
    coins(&world, PAYEE) > revoked.terms().capacity - 30_000
}

/// Only there does a pin stand, and need buying out.
fn world_that_forgets() -> World {
    let mut world = world();
    world.env.chain.ledger.forget_replaced();
    world
}

#[test]
fn towers_buy_out_a_pin_and_one_too_dear_pays_the_victim_when_the_flood_ends() {
    let window = Height::from(WINDOW);
    for (outputs, flood_blocks) in [(400, 2 * window), (20_000, 0), (20_000, 12)] {
        assert!(
            survives_pin(world_that_forgets(), outputs, flood_blocks),
            "{outputs} {flood_blocks}"
        );
    }
}

/// The relay breaches both its channels, and one child of both penalties costs more than either vault and
/// less than the two. Tells whether both victims are paid.
fn survive_a_shared_pin(mut world: World) -> bool {
    let revoked = [PAYER, PAYEE].map(|phone| world.hosted_channel(phone));
    receive(&mut world);
    visit(&mut world, PAYER);
    breach(&mut world, &revoked);
    let both = [PAYER, PAYEE].map(|phone| top_rung(&world, phone, &revoked[phone]));
    pin(&mut world, &both, 2200, 13);
    world.env.chain.ledger.set_block_txs(4);
    world.env.chain.ledger.flood(4, 2 * Height::from(WINDOW), 20.0).unwrap();
    outwait(&mut world, 0);
    [PAYER, PAYEE].iter().all(|&it| coins(&world, it) > revoked[it].terms().capacity - 30_000)
}

#[test]
fn a_pin_that_two_penalties_share_keeps_neither_out() {
    assert!(survive_a_shared_pin(world()));
}

#[test]
fn on_a_ledger_that_forgets_towers_buy_out_a_pin_that_two_penalties_share() {
    assert!(survive_a_shared_pin(world_that_forgets()), "a thief keeps a vault");
}

#[test]
fn a_huge_pin_and_a_flood_for_the_whole_window_keep_no_penalty_out() {
    assert!(survives_pin(world(), 20_000, 2 * Height::from(WINDOW)));
}

#[test]
fn a_huge_pin_and_a_flood_keep_no_penalty_out_of_a_ledger_that_forgets() {
    assert!(survives_pin(world_that_forgets(), 20_000, 2 * Height::from(WINDOW)));
}
