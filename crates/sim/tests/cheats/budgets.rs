//! What a stranger can take from a relay, and two facts that rule fixes out.

use bitcoin::hashes::Hash;
use bitcoin::sighash::{Prevouts, SighashCache};
use bitcoin::taproot::LeafVersion;
use bitcoin::{OutPoint, TapLeafHash, TapSighashType, Transaction, TxOut, Witness};
use tallyfern_channel::Channel;
use tallyfern_channel::tx::BUDGET;
use tallyfern_sim::cheats::{Job, Miner, say};
use tallyfern_sim::{Death, Party, Shape, World};
use tallyfern_tower::Quotas;
use tallyfern_wallet::{Event, Expiry};
use tallyfern_wire::backup::Receipt;
use tallyfern_wire::chain::coin_script;
use tallyfern_wire::channel::Side;
use tallyfern_wire::crypto::{DhKey, Secret};
use tallyfern_wire::envelope::{Envelope, PairKey, Record, RecordKind};
use tallyfern_wire::phone::{ToPhone, ToRelay, Upload, Verdict};
use tallyfern_wire::stamp::{Parcel, RecordHash};
use tallyfern_wire::{Amount, GroupId, Preimage, RefundToken};

use crate::scene::*;

const PHONE: Party = Party::Phone(PAYEE);
/// What a close may cost an honest relay: a commitment, and four claims at the usual bid.
const FAIR_COST: Amount = 6000;

/// A stranger's first phone pays its second 1, four times. The second signs their lock, and uploads nothing.
fn four_payments() -> (World, Channel, Vec<Preimage>) {
    let stranger = Shape { phone_balance: 100, phone_room: 100, penalty_window: 1800, ..shape(1) };
    let mut world = World::new(stranger);
    for blocks in [120, 220, 390, 670] {
        world.pay(PAYER, PAYEE, 1, Expiry::At(world.height() + life(blocks))).unwrap();
    }
    visit(&mut world, PAYER);
    world.rewrite((PHONE, RELAY), |all| all.retain(|it| !matches!(it, ToRelay::Upload(_))));
    world.wake(PAYEE);
    wait(&mut world, |world| shows(world, PAYEE, is_pending));
    world.run_for(200);
    world.sleep(PAYEE);
    let preimages = (0..4).map(|at| payment_secret(&world, PAYER, at).preimage()).collect();
    let channel = own_channel(&world, PAYEE);
    (world, channel, preimages)
}

/// The honest relay publishes at the first payee's deadline. Gives the wallet's own claims, unmined.
fn claims_on_the_relays_commitment(
    world: &mut World,
    channel: &Channel,
    preimages: &[Preimage],
) -> (Transaction, Vec<Transaction>) {
    assert!(world.run_until(400_000, |world| is_spent(world, channel)));
    world.env.chain.is_mining = false;
    let (commitment, before) =
        (spender(world, channel.terms().funding).unwrap(), world.ledger().clone());
    let job = Job::new(channel).publishing_at(None).knowing(preimages);
    world.turn_thief(PHONE, vec![job], Miner::Neutral);
    world.run_for(1500);
    let mut preview = std::mem::replace(&mut world.env.chain.ledger, before);
    let (height, txid) = (preview.mine(1).height, commitment.compute_txid());
    let mut claims = preview.block(height).unwrap().txs;
    claims.retain(|tx| tx.input[0].previous_output.txid == txid);
    (commitment, claims)
}

/// The same claim, with all but the usual fee paid to the phone.
fn keep_budget(mut claim: Transaction, commitment: &Transaction, channel: &Channel) -> Transaction {
    let (key, vbytes) = (channel.keys().signer(), claim.vsize() as Amount);
    let spent = commitment.output[claim.input[0].previous_output.vout as usize].clone();
    let value = spent.value - bitcoin::Amount::from_sat(vbytes);
    claim.output = vec![TxOut { value, script_pubkey: coin_script(&key.public()).unwrap() }];
    let leaf = claim.input[0].witness.taproot_leaf_script().unwrap().script;
    let (leaf, spent) = (TapLeafHash::from_script(leaf, LeafVersion::TapScript), [spent]);
    let digest = SighashCache::new(&claim)
        .taproot_script_spend_signature_hash(
            0,
            &Prevouts::All(&spent),
            leaf,
            TapSighashType::Default,
        )
        .unwrap();
    let mut items = claim.input[0].witness.to_vec();
    items[0] = key.sign(digest.to_byte_array()).0.to_vec();
    claim.input[0].witness = Witness::from_slice(&items);
    claim
}

/// What the close leaves the relay short of its balance and its reserve, and the phone over its due.
fn loss_and_gain(world: &World, channel: &Channel) -> (Amount, Amount) {
    let (state, commitment) = (channel.state(), spender(world, channel.terms().funding).unwrap());
    let phones_due = state.balances.guest + state.claims.iter().map(|it| it.amount).sum::<Amount>();
    // A publisher's vault is still in its window.
    let is_own =
        commitment.output[2].script_pubkey == coin_script(&channel.terms().keys.guest).unwrap();
    let vault = if is_own { commitment.output[0].value.to_sat() } else { 0 };
    // So is what the claims have left of their budgets.
    let locks = (0..state.claims.len() as u32)
        .map(|at| OutPoint::new(commitment.compute_txid(), 3 + 2 * at));
    let seconds = locks.filter_map(|lock| spender(world, lock)?.output.get(1).cloned());
    let rests = seconds.filter(|it| it.script_pubkey.is_p2wsh()).map(|it| it.value.to_sat());
    let relays = vault + rests.sum::<Amount>() + on_chain(world, channel, Side::Host);
    let phones = on_chain(world, channel, Side::Guest);
    (channel.terms().capacity - phones_due - relays, phones.saturating_sub(phones_due))
}

fn close_with(change: fn(Transaction, &Transaction, &Channel) -> Transaction) -> (Amount, Amount) {
    let (mut world, channel, preimages) = four_payments();
    let (commitment, claims) = claims_on_the_relays_commitment(&mut world, &channel, &preimages);
    assert_eq!(claims.len(), channel.state().claims.len());
    for claim in claims {
        // No miner helps. If the chain refuses the change, the phone takes what it can get.
        let (changed, ledger) =
            (change(claim.clone(), &commitment, &channel), &mut world.env.chain.ledger);
        let _ = ledger.submit(changed).or_else(|_| ledger.submit(claim));
    }
    world.env.chain.ledger.mine(1);
    loss_and_gain(&world, &channel)
}

#[test]
fn a_payee_does_not_keep_the_budgets_of_its_claim_locks() {
    let (loss, gain) = close_with(keep_budget);
    assert!(
        loss < FAIR_COST,
        "for four payments of 1 the relay lost {loss}, and the phone kept {gain}"
    );
}

#[test]
fn control_an_honest_payee_returns_the_budgets() {
    let (loss, gain) = close_with(|claim, _, _| claim);
    println!("the relay lost {loss}");
    assert!(loss < FAIR_COST && gain == 0, "{loss} {gain}");
}

#[test]
#[should_panic(expected = "for four payments of")]
fn a_payee_that_closes_in_mid_claim_does_not_burn_its_relays_reserve() {
    let (mut world, channel, preimages) = four_payments();
    world.turn_thief(PHONE, vec![Job::new(&channel).knowing(&preimages)], Miner::Neutral);
    pass_blocks(&mut world, 5);
    let (loss, _) = loss_and_gain(&world, &channel);
    assert!(loss < FAIR_COST, "for four payments of 1 the relay lost {loss}");
}

/// What a phone can spend in a flood without its relay, it can spend in empty blocks.
#[test]
#[should_panic(expected = "for four payments of")]
fn a_payee_that_bids_as_in_a_flood_does_not_burn_its_relays_reserve() {
    let (mut world, channel, preimages) = four_payments();
    claims_on_the_relays_commitment(&mut world, &channel, &preimages);
    for claim in crate::tools::claims_at(&world, &channel, &preimages, 50) {
        world.env.chain.ledger.submit(claim).unwrap();
    }
    world.env.chain.ledger.mine(1);
    let (loss, gain) = loss_and_gain(&world, &channel);
    assert_eq!(gain, 0);
    assert!(loss < FAIR_COST, "for four payments of 1 the relay lost {loss}");
}

/// A phone uploads junk under its own ticket. Another phone of its relay then needs a tower.
fn assert_guarded_after_junk(stamp_seed: fn(u8) -> u8) {
    let tower_quotas = Quotas { ticket_bytes: 5000, relay_bytes: 100_000, ..Quotas::UNLIMITED };
    let mut world = world();
    crate::quotas::cut_quotas(&mut world, tower_quotas);
    let channel = own_channel(&world, PAYEE);
    let ticket =
        world.env.relay_stores[0].channel(channel.terms().tag()).unwrap().ticket().unwrap();
    let uploader = DhKey::new(channel.keys().uploader_secret());
    let towers = world.env.directory.towers.iter();
    let keys: Vec<_> =
        towers.map(|it| PairKey::new(&uploader, &it.link_key, &ticket.tag).unwrap()).collect();
    world.wake(PAYEE);
    world.run_for(1500);
    for seed in 0..=255 {
        let junk = |state| Record { state, kind: RecordKind::Penalty, bytes: vec![1; 96] };
        let records = (0..if seed < 200 { 8 } else { 1 }).map(junk).collect();
        let stamp_key = Secret([stamp_seed(seed); 32]).identity_key();
        let parcel = Parcel::stamp(&stamp_key, &ticket, RecordHash::START, records, None);
        let (envelope, _) = Envelope::seal(Secret([seed; 32]), &parcel, &keys);
        let upload =
            Upload { request: 1000 + u32::from(seed), group: GroupId(0), envelope, reveal: None };
        assert!(say(&mut world.env, PHONE, RELAY, &ToRelay::Upload(upload.into())));
        world.run_for(200);
    }
    world.sleep(PAYEE);
    let stored: usize = world.tower_store(0).contents().values().map(|it| it.len()).sum();
    hold(&mut world, FAR);
    world.wake(PAYER);
    world.run_for(20_000);
    let is_guarded = shows(&world, PAYER, |it| matches!(it, Event::TowerAck { .. }));
    assert!(
        is_guarded,
        "a ticket of 5,000 stored {stored}, and no tower takes another phone's record"
    );
}

/// The quota of a ticket is counted for each shelf, so a new stamp key must not make a new one.
#[test]
fn one_ticket_cannot_fill_its_relays_quota() {
    assert_guarded_after_junk(|seed| seed);
}

#[test]
fn control_junk_under_one_stamp_key_harms_no_other_phone() {
    assert_guarded_after_junk(|_| 1);
}

/// A relay and a payer can make a restored wallet take any received payment for a refunded one. So
/// such a wallet must never pay anything back.
#[test]
fn control_a_restored_payee_keeps_a_received_payment_whatever_token_it_is_shown() {
    let mut world = world();
    hold(&mut world, FAR);
    let hash = payment_secret(&world, PAYER, 0).preimage().hash();
    let told = overhear::<ToPhone>(&mut world, (RELAY, PHONE));
    let heard = overhear::<ToRelay>(&mut world, (PHONE, RELAY));
    visit(&mut world, PAYEE);
    assert!(shows(&world, PAYEE, is_received) && world.wallet(PAYEE).is_settled());
    let letter = told.take().into_iter().find_map(|it| match it {
        ToPhone::Letter(letter) => Some(*letter),
        _ => None,
    });
    let receipt = heard.take().into_iter().find_map(|it| match it {
        ToRelay::ClaimReceipts(state, macs) => Some(Receipt { state: state + 1, mac: macs[0] }),
        _ => None,
    });
    lose_phone(&mut world, PAYEE);
    world.distrust(RELAY);
    let (claimed, receipts) = (vec![letter.unwrap()], vec![(hash, receipt.unwrap())]);
    edit_backups(&mut world, PAYEE, move |backup| {
        for it in &mut backup.channels {
            (it.claimed, it.receipts) = (claimed.clone(), receipts.clone());
        }
    });
    world.rewrite((RELAY, PHONE), |all| {
        all.retain(|it| !matches!(it, ToPhone::Forgotten(_) | ToPhone::Unclaimed(_)));
    });
    world.wake(PAYEE);
    wait(&mut world, |world| world.wallet(PAYEE).channel().is_some());
    world.run_for(3000);

    let payers_seed = world.env.shape.seed_of(Party::Phone(PAYER));
    let token = RefundToken(payers_seed.derive("refund token", &[&hash.0]).0);
    assert!(say(&mut world.env, RELAY, PHONE, &ToPhone::Verdict(hash, Verdict::Refunded(token))));
    world.run_for(30_000);
    println!("shown as lapsed: {}", shows(&world, PAYEE, |it| matches!(it, Event::Lapsed { .. })));
    assert_eq!(worth(&world, PAYEE), START + AMOUNT);
}

/// A claim has seconds and a penalty an hour, so a claim must be able to outbid a penalty's first offer.
#[test]
fn control_a_claims_budget_outbids_the_first_offer_of_a_penalty() {
    let (mut world, channel, preimages) = four_payments();
    let (_, claims) = claims_on_the_relays_commitment(&mut world, &channel, &preimages);
    let claims_best_rate = BUDGET / claims[0].vsize() as Amount;

    let mut world = crate::scene::world();
    let revoked = world.hosted_channel(PAYEE);
    hold(&mut world, FAR);
    visit(&mut world, PAYEE);
    world.kill(RELAY, Death::Crash);
    abscond(&mut world, std::slice::from_ref(&revoked), &[]);
    pass_blocks(&mut world, 4);
    let commitment = spender(&world, revoked.terms().funding).unwrap();
    let penalty = spender(&world, OutPoint::new(commitment.compute_txid(), 0)).unwrap();
    let paid_out: Amount = penalty.output.iter().map(|it| it.value.to_sat()).sum();
    let (fee, vbytes) = (commitment.output[0].value.to_sat() - paid_out, penalty.vsize() as Amount);
    println!(
        "claim: at most {claims_best_rate}. penalty: {}, or {} on its whole budget",
        fee / vbytes,
        BUDGET / vbytes
    );
    assert!(fee / vbytes < claims_best_rate);
}

#[test]
fn a_phone_with_no_money_cannot_drain_its_relay_by_closing() {
    let mut world = World::new(Shape { phones: 1, phone_balance: 1, phone_room: 0, ..shape(1) });
    world.wake(0);
    let fee = |world: &World, tx: &Transaction| {
        let value = |at: OutPoint| {
            let block = world.ledger().block(world.ledger().height_of(at.txid)?)?;
            let parent = block.txs.iter().find(|it| it.compute_txid() == at.txid)?;
            Some(parent.output[at.vout as usize].value.to_sat())
        };
        let brought: Option<Amount> = tx.input.iter().map(|it| value(it.previous_output)).sum();
        brought.map_or(0, |sum| sum - tx.output.iter().map(|it| it.value.to_sat()).sum::<Amount>())
    };
    let (start, opened) = (world.height(), |it: &&Event| **it == Event::Opened);
    for closes in 1..=20 {
        world.close(0).unwrap();
        if !world.run_until(60_000, |world| world.events(0).filter(opened).count() > closes) {
            break;
        }
    }
    let txs = (start + 1..=world.height()).flat_map(|it| world.ledger().block(it).unwrap().txs);
    let loss = txs.map(|tx| fee(&world, &tx)).sum::<Amount>() - world.wallet(0).chain_fees();
    assert!(loss < FAIR_COST, "its closes have cost the relay {loss}");
}
