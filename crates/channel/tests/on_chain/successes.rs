//! A phone's spends of a claim lock: nobody can change one, and each can still meet a flood.

use bitcoin::{OutPoint, Transaction, TxIn};
use tallyfern_chain::{Ledger, Rejection};
use tallyfern_channel::State;
use tallyfern_channel::closing::Fate;
use tallyfern_channel::records::{Remedy, claim_record_2};
use tallyfern_channel::tx::BUDGET;
use tallyfern_wire::Amount;
use tallyfern_wire::channel::ChannelKind::{self, Phone, SoloClaimPhone, UnsealedPhone};
use tallyfern_wire::channel::Side::{self, Guest, Host};
use tallyfern_wire::limits::MAX_CLAIM_HASHES;

use crate::world::*;

const KINDS: [ChannelKind; 3] = [Phone, SoloClaimPhone, UnsealedPhone];
const AMOUNT: Amount = 500_000;
const FULL: u32 = MAX_CLAIM_HASHES as u32;

/// The commitment is in block 3, and its one lock is the phone's until block 12.
fn published(kind: ChannelKind, by: Side, payments: u32) -> (Ledger, Channel, State) {
    let (mut ledger, channel) = open(kind);
    let state = channel.state(0, vec![], vec![claim(0..payments, AMOUNT)]);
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

/// What the phone would offer in a flood, if it can offer that at this tip.
fn dear_stage(ledger: &Ledger, channel: &Channel, state: &State) -> Option<Transaction> {
    let mut flooded = ledger.clone();
    flood(&mut flooded, 200.0);
    let packages = channel.node(Guest, state).knowing([0]).resolve(&flooded).packages;
    packages.into_iter().flatten().next()
}

#[test]
fn a_revoked_lock_is_taken_before_its_dear_stage_can_confirm() {
    let (mut ledger, channel, state) = published(Phone, Guest, 1);
    let mut later = ledger.clone();
    later.mine(2);
    let dear = dear_stage(&later, &channel, &state).unwrap();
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
    ledger.force(dear_stage(&ledger, &channel, &state).unwrap()).unwrap();
    ledger.mine(1);
    let [relay] = finish(&mut ledger, [&channel.victim(Host)]);
    assert!(received(&relay) > channel.terms.capacity - 4 * BUDGET - 2000);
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
