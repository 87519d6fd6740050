//! A phone's spends of a claim lock: nobody can change one, and each can still meet a flood.

use bitcoin::hashes::Hash;
use bitcoin::sighash::{Prevouts, SighashCache};
use bitcoin::taproot::LeafVersion;
use bitcoin::{OutPoint, TapLeafHash, TapSighashType, Transaction, TxIn, TxOut, Witness};
use tallyfern_chain::Rejection;
use tallyfern_channel::State;
use tallyfern_channel::closing::{Fate, Resolution};
use tallyfern_channel::records::{Remedy, claim_record_2};
use tallyfern_channel::tx::BUDGET;
use tallyfern_simchain::Ledger;
use tallyfern_wire::channel::ChannelKind::{self, Phone, SoloClaimPhone, UnsealedPhone};
use tallyfern_wire::channel::ClaimLock;
use tallyfern_wire::channel::Side::{self, Guest, Host};
use tallyfern_wire::deadlines::SETTLE_BLOCKS;
use tallyfern_wire::limits::MAX_CLAIM_HASHES;
use tallyfern_wire::{Amount, Height};

use crate::world::*;

const KINDS: [ChannelKind; 3] = [Phone, SoloClaimPhone, UnsealedPhone];
const AMOUNT: Amount = 500_000;
const FULL: u32 = MAX_CLAIM_HASHES as u32;

/// The commitment is in block 3, and its one lock is the phone's until block 12.
fn published(kind: ChannelKind, by: Side, payments: u32) -> (Ledger, Channel, State) {
    published_with(kind, by, claim(0..payments, AMOUNT))
}

fn published_with(kind: ChannelKind, by: Side, lock: ClaimLock) -> (Ledger, Channel, State) {
    let (mut ledger, channel) = open(kind);
    let state = channel.state(0, vec![], vec![lock]);
    ledger.submit(channel.commitment(&state, by)).unwrap();
    ledger.mine(1);
    (ledger, channel, state)
}

fn flood(ledger: &mut Ledger, rate: f64) {
    ledger.set_block_txs(4);
    ledger.flood(8, 12, rate).unwrap();
}

/// A tower with no coin.
fn tower(channel: &Channel, state: &State, by: Side, record: &[u8]) -> Tower {
    let remedy = Remedy::new(&channel.commitment(state, by), CLAIM, record, WINDOW).unwrap();
    Tower { remedy, published: 3, fee_coin: None }
}

/// What a tower offers in empty blocks, and what in a flood.
fn rungs(kind: ChannelKind) -> (Ledger, [Transaction; 2]) {
    let (ledger, channel, state) = published(kind, Host, 1);
    let tower = tower(&channel, &state, Host, &channel.claim_record(&state, 0..1).unwrap());
    let mut flooded = ledger.clone();
    flood(&mut flooded, 50.0);
    let rungs = [&ledger, &flooded].map(|it| tower.plan(it).offers.remove(0));
    (ledger, rungs)
}

#[test]
fn no_signature_in_a_claim_record_lets_an_input_be_added() {
    for kind in KINDS {
        let (mut ledger, rungs) = rungs(kind);
        let previous_output = ledger.fund(bitcoin::ScriptBuf::new_p2a(), 1000).unwrap();
        for mut rung in rungs {
            ledger.clone().force(rung.clone()).unwrap();
            rung.input.push(TxIn { previous_output, ..TxIn::default() });
            let refusal = ledger.clone().force(rung);
            assert!(matches!(refusal, Err(Rejection::Script { input: 0, .. })), "{kind:?}");
        }
    }
}

/// So it can neither pin that one, nor bring it back in a flood.
#[test]
fn a_host_can_hang_no_child_on_a_thrifty_success() {
    for kind in KINDS {
        let (mut ledger, [thrifty, full]) = rungs(kind);
        let [payout, rest] = &thrifty.output[..] else { panic!("{thrifty:?}") };
        assert!(*payout == full.output[0] && rest.script_pubkey.is_p2wsh());
        ledger.submit(thrifty.clone()).unwrap();
        ledger.mine(1);
        let (_, channel, state) = published(kind, Host, 1);
        let (host, rest) = (channel.node(Host, &state), OutPoint::new(thrifty.compute_txid(), 1));
        let spends_it = |tx: &Transaction| tx.input[0].previous_output == rest;
        while !host.resolve(&ledger).packages.iter().flatten().any(spends_it) {
            assert!(ledger.mine(1).height < 100);
        }
        assert_eq!(ledger.height(), 3 + u32::from(WINDOW));
    }
}

/// Gives what the claim cost the phone, which has no coin.
fn claim_alone(kind: ChannelKind, by: Side, payments: u32, rate: f64) -> Amount {
    let (mut ledger, channel, state) = published(kind, by, payments);
    let nodes = [channel.node(Guest, &state).knowing(0..payments), channel.node(Host, &state)];
    flood(&mut ledger, rate);
    while ledger.height() < 12 {
        nodes[0].act(&mut ledger);
        ledger.mine(1);
    }
    let fate = nodes[0].resolve(&ledger).claims[&preimage(0).hash()];
    assert!(matches!(fate, Fate::Succeeded { .. }), "{kind:?} {by:?} {payments} at {rate}");
    ledger.set_block_txs(2000);
    let [phone, relay] = finish(&mut ledger, nodes.each_ref());
    assert_eq!((won(&phone), won(&relay)), (AMOUNT, channel.terms.capacity - AMOUNT));
    phone.chain_fees
}

#[test]
fn a_phone_with_no_coin_outbids_a_flood_from_a_lock_in_the_hosts_commitment() {
    for kind in KINDS {
        assert_eq!(claim_alone(kind, Host, 1, 50.0), 0);
        assert!(claim_alone(kind, Host, 1, 200.0) < 80_000);
        claim_alone(kind, Host, 1, 1000.0);
        claim_alone(kind, Host, FULL, 20.0);
    }
}

#[test]
fn a_second_stage_pays_the_deadline_fee_at_any_size() {
    for payments in [1, 150, 151, FULL] {
        assert!(claim_alone(Phone, Guest, payments, 4.0) < 3 * BUDGET + 200);
    }
}

#[test]
fn a_phone_pays_for_its_second_stage_only_where_the_budget_would_lose() {
    assert!(claim_alone(Phone, Guest, 1, 50.0) < 200);
    assert!(claim_alone(Phone, Guest, 1, 200.0) > 3 * BUDGET);
}

/// What the phone would offer in a flood, in its last blocks.
fn dear_stage(ledger: &Ledger, channel: &Channel, state: &State) -> Transaction {
    let mut flooded = ledger.clone();
    flooded.mine(9 - ledger.height());
    flood(&mut flooded, 200.0);
    flooded.mine(1);
    channel.node(Guest, state).knowing([0]).resolve(&flooded).packages.remove(0).remove(0)
}

#[test]
fn a_revoked_lock_is_taken_before_its_dear_stage_can_confirm() {
    let (mut ledger, channel, state) = published(Phone, Guest, 1);
    let dear = dear_stage(&ledger, &channel, &state);
    flood(&mut ledger, 50.0);
    let relay = channel.victim(Host);
    for _ in 0..2 {
        assert!(ledger.clone().force(dear.clone()).is_err());
        relay.act(&mut ledger);
        ledger.mine(1);
    }
    assert!(matches!(ledger.force(dear), Err(Rejection::AlreadySpent(_))));
}

#[test]
fn a_relay_that_is_late_punishes_a_dear_stage_and_loses_only_its_fee() {
    let (mut ledger, channel, state) = published(Phone, Guest, 1);
    ledger.mine(2);
    ledger.force(dear_stage(&ledger, &channel, &state)).unwrap();
    ledger.mine(1);
    let [relay] = finish(&mut ledger, [&channel.victim(Host)]);
    assert!(received(&relay) > channel.terms.capacity - 4 * BUDGET - 2000);
}

/// The loss meter counts a relay's `chain_fees`.
#[test]
fn a_relay_counts_what_the_second_stage_of_a_revoked_state_burns() {
    for is_dear in [false, true] {
        let (mut ledger, channel, state) = published(Phone, Guest, 1);
        let plain = channel.node(Guest, &state).knowing([0]).resolve(&ledger).packages.remove(0);
        ledger.mine(2);
        let stage = if is_dear { dear_stage(&ledger, &channel, &state) } else { plain[0].clone() };
        ledger.force(stage).unwrap();
        ledger.mine(1);
        let [relay] = finish(&mut ledger, [&channel.victim(Host)]);
        assert_eq!(won(&relay), channel.terms.capacity);
    }
}

#[test]
fn a_claim_record_of_0_5_0_still_takes_its_lock_in_either_commitment() {
    for by in SIDES {
        let (mut ledger, channel) = open(SoloClaimPhone);
        let state = channel.state(0, vec![], vec![claim(0..1, 5000)]);
        ledger.submit(channel.commitment(&state, by)).unwrap();
        ledger.mine(1);
        let (record, live) =
            (include_bytes!("claim-record-0.5.0.bin"), channel.node(Guest, &state).live);
        let written = claim_record_2(&channel.terms, &live[0], &channel.keys.guest, &[preimage(0)]);
        assert_eq!(written.unwrap(), record);
        let tower = tower(&channel, &state, by, record);
        assert!(!tower.finish(&mut ledger).missed);
        let [phone, relay] =
            finish(&mut ledger, [&channel.node(Guest, &state), &channel.node(Host, &state)]);
        assert_eq!((won(&phone), won(&relay)), (5000, channel.terms.capacity - 5000));
    }
}

/// The first tips at which the phone, and a tower, pay more than the budget of a lock that times
/// out at `timeout`. The flood only just beats that budget, as other claims would in a mass stall.
fn raised_at(by: Side, timeout: Height) -> [Height; 2] {
    let lock = ClaimLock { timeout, ..claim(0..1, AMOUNT) };
    let (mut ledger, channel, state) = published_with(Phone, by, lock);
    let tower = tower(&channel, &state, by, &channel.claim_record(&state, 0..1).unwrap());
    let (phone, mut flooded) = (channel.node(Guest, &state).knowing([0]), ledger.clone());
    flood(&mut flooded, 50.0);
    flooded.mine(1);
    let own_rate = BUDGET / tower.plan(&flooded).offers[0].vsize() as u64;
    ledger.set_block_txs(4);
    ledger.flood(8, timeout, own_rate as f64 + 0.5).unwrap();
    ledger.mine(1);
    assert_eq!(ledger.fee_rate(), own_rate + 1);
    let mut raised = [Height::MAX; 2];
    while ledger.height() < timeout {
        let last = phone.resolve(&ledger).packages.concat().pop();
        let phone_pays = last.is_some_and(|tx| tx.output[0].value.to_sat() < AMOUNT);
        let pays = [phone_pays, tower.plan(&ledger).coin_wanted.is_some()];
        for (first, pays) in raised.iter_mut().zip(pays) {
            assert!(pays || *first > ledger.height(), "it stops paying at {}", ledger.height());
            *first = if pays { ledger.height().min(*first) } else { *first };
        }
        ledger.mine(1);
    }
    raised
}

#[test]
fn a_claim_that_is_level_with_the_quote_is_raised_only_when_it_must_be_to_be_final_in_time() {
    assert_eq!(SIDES.map(|by| raised_at(by, 12)), [[12 - SETTLE_BLOCKS; 2]; 2]);
}

/// Its last blocks may find the phone asleep and the towers out.
#[test]
fn a_claim_that_is_level_with_the_quote_waits_for_only_half_of_a_long_window() {
    assert_eq!(SIDES.map(|by| raised_at(by, 203)), [[103; 2]; 2]);
}

/// In a channel from before 0.6.0 the phone signs whatever it likes. It changes the outputs of its
/// thrifty success, and both sides follow the close.
fn after_own_success(kind: ChannelKind, change: fn(&mut Vec<TxOut>)) -> [Resolution; 2] {
    let (_, [mut claim, _]) = rungs(kind);
    let (mut ledger, channel, state) = published(kind, Host, 1);
    change(&mut claim.output);
    let spent = [channel.commitment(&state, Host).output.remove(3)];
    let leaf = claim.input[0].witness.taproot_leaf_script().unwrap().script;
    let leaf = TapLeafHash::from_script(leaf, LeafVersion::TapScript);
    let (spent, all) = (Prevouts::All(&spent), TapSighashType::Default);
    let digest =
        SighashCache::new(&claim).taproot_script_spend_signature_hash(0, &spent, leaf, all);
    let mut items = claim.input[0].witness.to_vec();
    items[0] = channel.keys.guest.sign(digest.unwrap().to_byte_array()).0.to_vec();
    claim.input[0].witness = Witness::from_slice(&items);
    assert_eq!(ledger.force(claim).is_ok(), kind != Phone);
    ledger.mine(1);
    let nodes = SIDES.map(|side| channel.node(side, &state).knowing([0]));
    let [relay, phone] = finish(&mut ledger, nodes.each_ref());
    assert!(matches!(relay.claims[&preimage(0).hash()], Fate::Succeeded { .. }));
    assert_eq!(won(&relay), channel.terms.capacity - AMOUNT);
    [relay, phone]
}

#[test]
fn a_false_rest_of_a_budget_stops_neither_side() {
    for kind in KINDS {
        after_own_success(kind, |outputs| {
            let gift = bitcoin::Amount::from_sat(2 * BUDGET);
            (outputs[0].value, outputs[1].value) = (outputs[0].value - gift, gift);
        });
    }
}

fn assert_keeps_no_budget(kind: ChannelKind) {
    let [_, phone] = after_own_success(kind, |outputs| {
        outputs[1].script_pubkey = outputs[0].script_pubkey.clone();
    });
    assert_eq!(received(&phone), AMOUNT, "the phone has kept the budget");
}

#[test]
fn control_a_phone_keeps_no_budget() {
    assert_keeps_no_budget(Phone);
}

#[test]
#[should_panic(expected = "the phone has kept the budget")]
fn a_phone_that_refuses_the_newest_kind_keeps_no_budget() {
    assert_keeps_no_budget(SoloClaimPhone);
}

/// A tower had the revoked state's claim record before its penalty record.
#[test]
fn a_phone_punishes_what_a_thrifty_success_has_left_to_a_cheat() {
    let (mut ledger, [thrifty, _]) = rungs(Phone);
    let (_, channel, _) = published(Phone, Host, 1);
    ledger.submit(thrifty).unwrap();
    ledger.mine(1);
    let [phone] = finish(&mut ledger, [&channel.victim(Guest)]);
    assert!(received(&phone) > channel.terms.capacity - 3000, "the cheat keeps the budget");
    assert!(matches!(phone.penalty, Some(Fate::Penalized { .. })));
}
