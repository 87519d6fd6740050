//! Records, and what towers do with them while the victim sleeps.

use std::collections::BTreeSet;

use bitcoin::{OutPoint, ScriptBuf, TxIn, TxOut, Witness};
use tallyfern_chain::without_padding;
use tallyfern_channel::records::{MAX_CLAIM_RECORD_BYTES, Remedy};
use tallyfern_channel::tx::BUDGET;
use tallyfern_simchain::Ledger;
use tallyfern_wire::chain::OutputStatus;
use tallyfern_wire::channel::ChannelKind::Phone;
use tallyfern_wire::channel::Side::{Guest, Host};
use tallyfern_wire::envelope::RecordKind::Penalty;

use crate::world::*;

#[test]
fn one_block_gives_a_sleeping_victim_the_whole_channel_less_fees() {
    let claims: Vec<_> = (0..4).map(|it| claim(it..it + 1, 5000)).collect();
    let cases = [
        (0, vec![], vec![], [224, 96]),
        (BALANCES, vec![], vec![], [224, 96]),
        (10, vec![hold(8, 90), hold(9, 1)], vec![], [224, 96]),
        (10, vec![], vec![claim(0..500, 5000)], [616, 232]),
        (10, vec![hold(9, 1)], claims, [1792, 640]),
    ];
    for ((guest, holds, claims, record_bytes), is_old) in
        cases.into_iter().flat_map(|case| [(case.clone(), false), (case, true)])
    {
        let (mut ledger, channel) = open(Phone);
        let state = channel.state(guest, holds, claims);
        let (record, txs) = match is_old {
            false => (channel.penalty_record(&state, Guest), 1 + state.claims.len()),
            true => (channel.old_penalty_record(&state), 1),
        };
        assert_eq!(record.len(), record_bytes[usize::from(is_old)]);
        let tower = channel.tower(&mut ledger, &state, Penalty, &record);
        ledger.mine(1);
        assert_eq!(tower.plan(&ledger).deadline, Some(3 + u32::from(WINDOW) - 1));
        let plan = tower.finish(&mut ledger);
        assert_eq!(
            (plan.finished, plan.missed, ledger.block(4).unwrap().txs.len()),
            (Some(4), false, txs)
        );
        assert!(channel.on_chain(&ledger, Guest) > channel.terms.capacity - 3000);
        let [guest] = finish(&mut ledger, [&channel.victim(Guest)]);
        assert!(guest.penalty_taken > 0 && won(&guest) > BALANCES);
    }
}

#[test]
fn a_relay_can_leave_records_too() {
    let (mut ledger, channel) = open(Phone);
    let state = channel.state(70_000, vec![hold(9, 1)], vec![claim(0..500, 5000)]);
    let commitment = channel.commitment(&state, Guest);
    let remedy = Remedy::new(&commitment, Penalty, &channel.penalty_record(&state, Host), WINDOW);
    ledger.submit(commitment).unwrap();
    let published = ledger.mine(1).height;
    channel.node(Guest, &state).knowing(0..500).act(&mut ledger);
    ledger.mine(1);
    let plan = Tower { remedy: remedy.unwrap(), published, fee_coin: None }.finish(&mut ledger);
    assert!(!plan.missed);
    assert!(channel.on_chain(&ledger, Host) > channel.terms.capacity - BUDGET - 2000);
}

#[test]
fn a_tower_follows_a_claim_lock_into_its_second_stage() {
    for is_old in [false, true] {
        let (mut ledger, channel) = open(Phone);
        let state = channel.state(10, vec![], vec![claim(0..2, 500_000)]);
        let record = match is_old {
            false => channel.penalty_record(&state, Guest),
            true => channel.old_penalty_record(&state),
        };
        let tower = channel.tower(&mut ledger, &state, Penalty, &record);
        ledger.mine(10);
        let thief = channel.node(Host, &state);
        ledger.force(thief.resolve(&ledger).packages[0][0].clone()).unwrap();
        ledger.mine(1);
        assert!(!tower.finish(&mut ledger).missed);
        assert!(channel.on_chain(&ledger, Guest) > BALANCES);
    }
}

#[test]
fn a_sham_with_an_empty_vault_asks_for_no_fee() {
    let (mut ledger, channel) = open(Phone);
    let state = channel.state(0, vec![], vec![]);
    let commitment = channel.commitment(&state, Guest);
    let remedy = Remedy::new(&commitment, Penalty, &channel.penalty_record(&state, Host), WINDOW);
    ledger.submit(commitment).unwrap();
    let published = ledger.mine(WINDOW.into()).height - u32::from(WINDOW) + 1;
    let plan = Tower { remedy: remedy.unwrap(), published, fee_coin: None }.plan(&ledger);
    assert_eq!((plan.coin_wanted, plan.offers.len(), plan.finished), (None, 0, Some(published)));
}

#[test]
fn a_tower_that_comes_too_late_says_so() {
    let (mut ledger, channel) = open(Phone);
    let state = channel.state(10, vec![], vec![]);
    let tower = channel.tower(&mut ledger, &state, Penalty, &channel.penalty_record(&state, Guest));
    ledger.mine(1);
    finish(&mut ledger, [&channel.node(Host, &state)]);
    let plan = tower.plan(&ledger);
    assert!(plan.missed && plan.finished.is_some() && plan.offers.is_empty());
}

#[test]
fn a_claim_record_takes_every_lock_whole_and_returns_the_budget() {
    for (claims, payments, record_bytes) in [
        (vec![claim(0..1, 1)], 1, 520),
        (vec![claim(0..1, 24_000)], 1, 776),
        (vec![claim(0..2, 700), claim(2..7, 300)], 7, 1160),
        (vec![claim(0..500, 5000)], 500, 17_664),
        (
            (0..4).map(|at| claim(at * 500..(at + 1) * 500, 50_000)).collect(),
            2000,
            MAX_CLAIM_RECORD_BYTES,
        ),
    ] {
        let (mut ledger, channel) = open(Phone);
        let state = channel.state(0, vec![], claims);
        let record = channel.claim_record(&state, 0..payments).unwrap();
        assert_eq!(record.len(), record_bytes);
        let tower = channel.tower(&mut ledger, &state, CLAIM, &record);
        ledger.mine(1);
        assert_eq!(tower.plan(&ledger).deadline, Some(12));
        assert_eq!(tower.finish(&mut ledger).finished, Some(4));
        let [host, guest] =
            finish(&mut ledger, [&channel.node(Host, &state), &channel.node(Guest, &state)]);
        assert_eq!((received(&guest), guest.chain_fees), (BALANCES - state.balances.host, 0));
        assert_eq!(won(&host) + won(&guest), channel.terms.capacity);
        assert!(
            host.chain_fees < 4000 * u64::from(payments).div_ceil(500) + 20 * u64::from(payments)
        );
    }
}

#[test]
fn a_claim_record_also_serves_the_phones_own_commitment_in_any_flood() {
    for (flood_rate, needs_coin) in [(1.0, false), (50.0, false), (200.0, true)] {
        let (mut ledger, channel) = open(Phone);
        let state = channel.state(0, vec![], vec![claim(0..1, 5000)]);
        let (commitment, fee_coin) = (channel.commitment(&state, Guest), fee_coin(&mut ledger));
        let record = channel.claim_record(&state, 0..1).unwrap();
        let remedy = Remedy::new(&commitment, CLAIM, &record, WINDOW).unwrap();
        ledger.force(commitment).unwrap();
        ledger.set_block_txs(4);
        ledger.flood(8, 3, flood_rate).unwrap();
        let tower = Tower { remedy, published: ledger.mine(1).height, fee_coin };
        assert_eq!(tower.plan(&ledger).coin_wanted.is_some(), needs_coin);
        let plan = tower.finish(&mut ledger);
        assert_eq!((plan.finished, plan.missed), (Some(4), false));
        ledger.set_block_txs(2000);
        let [guest, _] =
            finish(&mut ledger, [&channel.node(Guest, &state), &channel.node(Host, &state)]);
        assert_eq!(won(&guest), 5000);
    }
}

#[test]
fn a_claim_record_needs_exactly_the_right_preimages() {
    let (_, channel) = open(Phone);
    let state = channel.state(0, vec![], vec![claim(0..2, 9)]);
    for payments in [0..1, 0..3, 1..3] {
        assert_eq!(channel.claim_record(&state, payments), None);
    }
    assert_eq!(channel.claim_record(&channel.state(0, vec![], vec![]), 0..0), None);
}

#[test]
fn a_changed_shortened_or_misplaced_record_is_junk() {
    let (_, channel) = open(Phone);
    let state = channel.state(10, vec![hold(9, 1)], vec![claim(0..1, 5000)]);
    let commitment = channel.commitment(&state, Host);
    let penalty = channel.penalty_record(&state, Guest);
    let claim = channel.claim_record(&state, 0..1).unwrap();
    let opens =
        |commitment, kind, record: &[u8]| Remedy::new(commitment, kind, record, WINDOW).is_some();
    let guests = channel.commitment(&state, Guest);
    assert!(!opens(&guests, Penalty, &penalty) && opens(&guests, CLAIM, &claim));
    for (kind, other_kind, record) in [(Penalty, CLAIM, &penalty), (CLAIM, Penalty, &claim)] {
        assert!(opens(&commitment, kind, record) && !opens(&commitment, other_kind, record));
        for at in 0..record.len() {
            let mut changed = record.clone();
            changed[at] ^= 1;
            let serves_guests = kind == Penalty || opens(&guests, kind, &changed);
            assert!(
                !(opens(&commitment, kind, &changed) && serves_guests),
                "byte {at} of {kind:?}"
            );
            assert!(!opens(&commitment, kind, &record[..at]), "{at} bytes of {kind:?}");
        }
    }
}

#[test]
fn a_record_shows_none_of_its_secrets() {
    let (_, channel) = open(Phone);
    let state = channel.state(10, vec![], vec![claim(0..2, 5000)]);
    let stored =
        [channel.penalty_record(&state, Guest), channel.claim_record(&state, 0..2).unwrap()]
            .concat();
    for secret in
        [secret(Host, 7).0, secret(Host, 7).hash().0, preimage(0).0, preimage(1).0, [0; 32]]
    {
        assert!(stored.windows(32).all(|window| window != secret));
    }
}

#[test]
fn a_mass_breach_fills_every_slot_and_penalties_do_not_bid_against_each_other() {
    let mut ledger = Ledger::default();
    let mut towers = Vec::new();
    for name in 0..40 {
        let channel = Channel::open(&mut ledger, Phone, 150, &name.to_string());
        let state = channel.state(10, vec![], (0..name % 2).map(|_| claim(0..2, 900)).collect());
        towers.push(channel.tower(
            &mut ledger,
            &state,
            Penalty,
            &channel.penalty_record(&state, Guest),
        ));
    }
    ledger.mine(1);
    ledger.set_block_txs(4);
    let first_offers: Vec<_> =
        towers.iter().map(|tower| tower.plan(&ledger).offers.remove(0)).collect();
    for _ in 0..10 {
        towers.iter().cycle().take(3 * 40).for_each(|tower| drop(tower.act(&mut ledger)));
        ledger.mine(1);
    }
    assert!(first_offers.iter().all(|offer| ledger.height_of(offer.compute_txid()).is_some()));
}

#[test]
fn the_budget_beats_a_flood_at_fifty_times_the_usual_fee() {
    for kind in [Penalty, CLAIM] {
        let (mut ledger, _, tower) = claim_lock_published(kind);
        ledger.set_block_txs(4);
        ledger.flood(8, 100, 50.0).unwrap();
        let deadline = tower.plan(&ledger).deadline;
        assert!(tower.finish(&mut ledger).finished < deadline);
    }
}

#[test]
fn a_towers_own_coin_beats_a_flood_that_the_budget_cannot() {
    let (mut ledger, channel) = open(Phone);
    let state = channel.state(10, vec![], vec![]);
    let mut tower =
        channel.tower(&mut ledger, &state, Penalty, &channel.penalty_record(&state, Guest));
    let coin = fee_coin(&mut ledger);
    ledger.mine(1);
    ledger.set_block_txs(4);
    ledger.flood(8, 100, 200.0).unwrap();
    while tower.act(&mut ledger).coin_wanted.is_none() {
        assert!(ledger.mine(1).height < 20);
    }
    tower.fee_coin = coin;
    let height = ledger.height();
    assert_eq!(tower.finish(&mut ledger).finished, Some(height + 1));
    assert!(channel.on_chain(&ledger, Guest) > BALANCES);
}

#[test]
fn a_rewrapped_penalty_still_pays_the_victim_and_ends_the_watch() {
    let (mut ledger, channel) = open(Phone);
    let state = channel.state(10, vec![], vec![claim(0..1, 5000)]);
    let tower = channel.tower(&mut ledger, &state, Penalty, &channel.old_penalty_record(&state));
    ledger.mine(1);
    let mut rewrapped = tower.plan(&ledger).offers.remove(0);
    rewrapped.input.remove(0);
    rewrapped.output = vec![rewrapped.output.remove(1)];
    ledger.submit(rewrapped).unwrap();
    ledger.mine(1);
    assert!(!tower.finish(&mut ledger).missed);
    assert!(channel.on_chain(&ledger, Guest) > BALANCES);
}

/// A long look takes several requests, and what counts as padded depends on what each asks about.
#[test]
fn a_penalty_that_comes_in_part_and_then_whole_pays_all_that_it_has() {
    let (mut ledger, channel) = open(Phone);
    let state = channel.state(10, vec![], vec![claim(0..1, 5000), claim(1..2, 6000)]);
    let tower = channel.tower(&mut ledger, &state, Penalty, &channel.old_penalty_record(&state));
    ledger.mine(1);
    let mut penalty = tower.plan(&ledger).offers.remove(0);
    let vault = penalty.input[0].previous_output;
    let anyone = ScriptBuf::from_bytes(vec![0x51]);
    let zeros = |count| TxOut {
        value: bitcoin::Amount::ZERO,
        script_pubkey: ScriptBuf::from_bytes(vec![0; count]),
    };
    for _ in 0..4 {
        let previous_output = ledger.fund(anyone.to_p2wsh(), 1).unwrap();
        let witness = Witness::from_slice(&[anyone.as_bytes()]);
        penalty.input.insert(0, TxIn { previous_output, witness, ..TxIn::default() });
        penalty.output.insert(0, zeros(1));
    }
    penalty.output.push(zeros(8700 - penalty.total_size()));
    ledger.force(penalty).unwrap();
    ledger.mine(3);

    let in_two_requests = |watched: &[OutPoint]| {
        let (first, second) = watched.iter().partition::<BTreeSet<_>, _>(|it| **it == vault);
        let mut found = spends(&ledger, watched);
        for (outpoint, spend) in &mut found {
            let asked = if *outpoint == vault { &first } else { &second };
            let lean = without_padding(OutputStatus::Spent(spend.clone()), asked);
            let OutputStatus::Spent(lean) = lean else { panic!("it is spent") };
            assert_eq!(lean.is_whole(), *outpoint != vault);
            *spend = lean;
        }
        found
    };
    let victim = channel.victim(Guest).resolve_seeing(&ledger, in_two_requests);
    assert_eq!(received(&victim), channel.on_chain(&ledger, Guest), "a payout is not counted");
}

#[test]
fn the_budget_that_a_claim_record_has_spent_is_no_fee_of_the_victims() {
    let (mut ledger, channel, tower) = claim_lock_published(CLAIM);
    tower.finish(&mut ledger);
    let [victim] = finish(&mut ledger, [&channel.victim(Guest)]);
    assert!(victim.coins.iter().any(|it| it.amount == 5000));
    assert!(victim.penalty_taken > channel.terms.capacity - BUDGET / 4);
    assert!(victim.chain_fees < BUDGET / 10, "it pays only for penalties: {}", victim.chain_fees);
}
