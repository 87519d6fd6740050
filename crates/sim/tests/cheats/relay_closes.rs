//! Closing a phone's channel: in time, at a bounded cost, and at all.
//!
//! A pin must be bought out only on a ledger that forgets what it refuses.

use bitcoin::opcodes::all::OP_PUSHNUM_1;
use bitcoin::{OutPoint, ScriptBuf, Transaction, TxIn};
use tallyfern_channel::Channel;
use tallyfern_channel::holds::SMALL_HOLD;
use tallyfern_channel::tx::{BUDGET, payout, recoin};
use tallyfern_relay::FEE_RESERVE;
use tallyfern_sim::cheats::{Job, Miner};
use tallyfern_sim::{Party, Shape, World};
use tallyfern_wallet::Expiry;
use tallyfern_wire::chain;
use tallyfern_wire::channel::Coin;
use tallyfern_wire::deadlines::CONFIRM_BLOCKS;
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::phone::ToRelay;
use tallyfern_wire::{Amount, Height, Preimage};

use crate::handset::Handset;
use crate::scene::*;
use crate::sitting_payees::sit_on_a_claim_lock;
use crate::tools::{purse, spend};

/// The payee's commitment is in the block of its deadline, and a reorg of that one block drops it.
fn close_at_the_deadline(has_reorg: bool) {
    let mut world = World::new(shape(2));
    let (channel, preimage, expiry) = sit_on_a_claim_lock(&mut world);
    let deadline = world.margins().payee_deadline(&channel.state().claims[0]);
    world.run_to_height(deadline - 1);
    let commitment = Job::new(&channel).commitment(world.ledger());
    world.env.chain.ledger.submit(commitment).unwrap();
    world.run_to_height(deadline);
    world.run_for(100);
    if has_reorg {
        world.reorg_and_drop(1);
    }
    outwait(&mut world, expiry);

    let job = Job::new(&channel).knowing(&[preimage]);
    world.turn_thief(Party::Phone(PAYEE), vec![job], Miner::Neutral);
    outwait(&mut world, 0);
    visit(&mut world, PAYER);
    assert_eq!(world.wallet(PAYER).balance().spendable, START, "the payer is refunded");
    assert_swept(coins(&world, PAYEE), START, "the payee is not paid too");
}

/// The relay closes at the deadline. Fees then rise eightfold until past the expiry, and the payee leaves its
/// claim in the mempool at half of that, under a cheap child with so many outputs.
fn leave_a_claim_in_the_mempool(outputs: usize) {
    pin_a_claim(World::new(shape(2)), (outputs, 1), |_| ());
}

fn pin_a_claim(
    mut world: World,
    (outputs, rate): (usize, Amount),
    meanwhile: impl FnOnce(&mut World),
) {
    let (channel, preimage, expiry) = sit_on_a_claim_lock(&mut world);
    world.run_to_height(MARGINS.payee_deadline(&channel.state().claims[0]));
    wait(&mut world, |world| is_spent(world, &channel));
    flood_until(&mut world, expiry + 8, 8.0);
    world.env.chain.ledger.forget_replaced();
    meanwhile(&mut world);
    let outpoint = submit_a_pinned_claim(&mut world, (&channel, preimage), (outputs, rate));
    outwait(&mut world, expiry);
    visit(&mut world, PAYER);
    let is_refunded = world.wallet(PAYER).balance().spendable == START;
    let is_paid = world.ledger().height_of(outpoint.txid).is_some();
    assert!(is_refunded != is_paid, "refunded: {is_refunded}, paid: {is_paid}");
}

/// Gives the claim's output.
fn submit_a_pinned_claim(
    world: &mut World,
    (channel, preimage): (&Channel, Preimage),
    (outputs, rate): (usize, Amount),
) -> OutPoint {
    let claim = Job::new(channel).knowing(&[preimage]).commitment(world.ledger());
    let (key, outpoint) = (channel.keys().signer(), OutPoint::new(claim.compute_txid(), 0));
    let coin = Coin { outpoint, amount: claim.output[0].value.to_sat(), key: key.public() };
    let child = recoin(&coin, key, &vec![1; outputs], rate, 0).unwrap();
    world.env.chain.ledger.submit_package(vec![claim, child]).unwrap();
    outpoint
}

#[test]
fn control_a_relays_timeout_replaces_a_claim_that_waits_in_the_mempool() {
    leave_a_claim_in_the_mempool(0);
}

/// Towers buy out a pin of this size.
#[test]
fn a_small_pin_does_not_keep_a_relays_timeout_out_until_the_payer_is_refunded() {
    leave_a_claim_in_the_mempool(400);
}

/// The pin costs more than any coin that is kept for fees.
#[test]
fn a_relay_buys_a_pin_out_with_a_coin_of_an_unfunded_opening() {
    let world = World::new(Shape { assures_room: false, ..shape(1) });
    pin_a_claim(world, (1000, 1), |world| drop(leave_openings_unfunded(world)));
}

/// The pin costs 172,000.
#[test]
fn a_relay_buys_a_pin_out_that_is_dearer_than_any_of_its_coins() {
    let world = World::new(Shape { relay_funds: Some(0), phone_room: 210_000, ..shape(1) });
    pin_a_claim(world, (1000, 4), |world| {
        let coins = world.ledger().coins(&world.env.shape.seed_of(RELAY).coin_key().public());
        assert!(coins.iter().all(|coin| coin.amount < 172_000), "{coins:?}");
    });
}

/// The payee's commitment waits in the mempool through a flood, under a child that is dear to replace.
#[test]
fn a_pin_on_a_commitment_does_not_keep_a_relay_from_closing_in_time() {
    let mut world = world();
    let (channel, preimage, expiry) = sit_on_a_claim_lock(&mut world);
    world.run_to_height(world.margins().payee_deadline(&channel.state().claims[0]) - 1);
    world.env.chain.ledger.forget_replaced();
    pin_commitments(&mut world, &[&channel], (400, 20_000), expiry);
    claim_after_the_refund(&mut world, (channel, preimage, expiry));
}

/// A flood begins. The phones' commitments wait under one child, with so many outputs and about this fee.
fn pin_commitments(
    world: &mut World,
    channels: &[&Channel],
    (outputs, fee): (usize, Amount),
    expiry: Height,
) {
    let script = ScriptBuf::from_bytes(vec![OP_PUSHNUM_1.to_u8()]);
    let coin = world.env.chain.ledger.fund(script.to_p2wsh(), fee).unwrap();
    flood_until(world, expiry + 8, 8.0);
    let mut package: Vec<_> =
        channels.iter().map(|it| Job::new(it).commitment(world.ledger())).collect();
    let mut child = spend(coin, &[script.as_bytes()], &outside_key("any"), 1);
    let anchors = package.iter().map(|it| OutPoint::new(it.compute_txid(), 1));
    child.input.extend(anchors.map(|it| TxIn { previous_output: it, ..TxIn::default() }));
    child.output = vec![child.output[0].clone(); outputs];
    package.push(child);
    world.env.chain.ledger.submit_package(package).unwrap();
}

#[test]
#[should_panic(expected = "two pins have cost")]
fn pins_on_a_commitment_and_then_on_its_lock_cost_no_more_than_the_lock() {
    let lost = pin_twice(true);
    assert!(lost <= AMOUNT + 20_000, "two pins have cost {lost}");
}

#[test]
fn where_refused_offers_compete_no_pin_wins_or_is_paid_for() {
    assert!(pin_twice(false) < 20_000);
    share_a_pin(AMOUNT * 5 / 4, false);
    for groups in [&[(2, 450_000)][..], &DECOYED] {
        let (paid, burnt) = pin_claims(groups, false);
        assert!(paid == 0 && burnt < 40_000, "{groups:?}: {paid} paid, {burnt} burnt");
    }
}

/// First the commitment, and then its lock. Gives what the relay has lost.
fn pin_twice(forgets: bool) -> Amount {
    let mut world = World::new(Shape { relay_funds: Some(60 * START), ..shape(1) });
    let (channel, preimage, expiry) = sit_on_a_claim_lock(&mut world);
    world.run_to_height(world.margins().payee_deadline(&channel.state().claims[0]) - 1);
    let before = purse(&world) + channel.terms().capacity - START;
    if forgets {
        world.env.chain.ledger.forget_replaced();
    }
    pin_commitments(&mut world, &[&channel], (1000, 172_000), expiry);
    wait(&mut world, |world| is_spent(world, &channel));
    submit_a_pinned_claim(&mut world, (&channel, preimage), (1000, 4));
    outwait(&mut world, expiry);
    before - purse(&world)
}

/// So many payees sit on a claim lock each. The next block is their deadline.
fn sit_together(
    count: usize,
    forgets: bool,
    penalty_window: u16,
) -> (World, Vec<Channel>, Vec<Preimage>, Height) {
    let mut world = World::new(Shape { phones: 1 + count, penalty_window, ..shape(1) });
    if forgets {
        world.env.chain.ledger.forget_replaced();
    }
    let expiry = world.height() + NEAR;
    (1..=count).for_each(|it| _ = world.pay(PAYER, it, AMOUNT, Expiry::At(expiry)).unwrap());
    visit(&mut world, PAYER);
    for payee in 1..=count {
        let ends = (Party::Phone(payee), RELAY);
        world.rewrite(ends, |all| all.retain(|it| !matches!(it, ToRelay::Upload(_))));
        world.wake(payee);
        wait(&mut world, |world| shows(world, payee, is_pending));
        world.sleep(payee);
    }
    let channels: Vec<_> = (1..=count).map(|payee| own_channel(&world, payee)).collect();
    let preimages = (0..count as u64).map(|at| payment_secret(&world, PAYER, at).preimage());
    let preimages = preimages.collect();
    world.run_to_height(world.margins().payee_deadline(&channels[0].state().claims[0]) - 1);
    (world, channels, preimages, expiry)
}

/// Two payees sit on a claim lock each, and share a pin of this price.
fn share_a_pin(price: Amount, forgets: bool) {
    let (mut world, channels, preimages, expiry) = sit_together(2, forgets, WINDOW);
    pin_commitments(&mut world, &Vec::from_iter(&channels), (1500, price), expiry);
    let blocks = expiry + 1 - world.height();
    pass_blocks(&mut world, blocks);
    let jobs = channels.iter().map(|it| Job::new(it).knowing(&preimages).publishing_at(None));
    world.turn_thief(ACCOMPLICE, jobs.collect(), Miner::Neutral);
    outwait(&mut world, 0);
    visit(&mut world, PAYER);
    assert_eq!(world.wallet(PAYER).balance().spendable, START, "the payer is refunded");
    let taken: Amount = [PAYEE, 2].iter().map(|&it| coins(&world, it).saturating_sub(START)).sum();
    assert_eq!(taken, 0, "the payees are paid too, for a pin of {price}");
}

/// The payees' claims are pinned in a flood, in groups of so many under one child of this fee each.
/// Gives how many claims confirm after the refund, and what the relay has lost beside those.
fn pin_claims(groups: &[(usize, Amount)], forgets: bool) -> (usize, Amount) {
    // The relay sweeps its balances only then, so their fees do not count as burnt.
    const PAST_THE_FLOOD: u16 = 1250;
    let (mut world, channels, preimages, expiry) =
        sit_together(groups.iter().map(|it| it.0).sum(), forgets, PAST_THE_FLOOD);
    let before =
        purse(&world) + channels.iter().map(|it| it.terms().capacity - START).sum::<Amount>();
    let own = world.env.shape.seed_of(ACCOMPLICE).coin_key();
    groups
        .iter()
        .for_each(|_| _ = world.env.chain.ledger.faucet(&[(own.public(), START)]).unwrap());
    wait(&mut world, |world| channels.iter().all(|it| is_spent(world, it)));
    flood_until(&mut world, expiry + 8, 16.0);
    let (mut rest, mut claims) = (channels.iter(), Vec::new());
    for (&(count, fee), coin) in groups.iter().zip(world.ledger().coins(&own.public())) {
        let (mut package, mut inputs) = (Vec::new(), vec![(coin, own.clone())]);
        for channel in rest.by_ref().take(count) {
            let claim = Job::new(channel).knowing(&preimages).commitment(world.ledger());
            inputs.push((first_coin(&claim), channel.keys().signer().clone()));
            claims.push(claim.compute_txid());
            package.push(claim);
        }
        let merger = payout(&inputs, None, &own.public()).unwrap();
        let chain::Coin { outpoint, amount } = first_coin(&merger);
        let merged = Coin { outpoint, amount, key: own.public() };
        package.extend([merger, recoin(&merged, &own, &[1; 2000], 0, fee).unwrap()]);
        package.into_iter().for_each(|tx| world.env.chain.ledger.submit(tx).unwrap());
    }
    outwait(&mut world, expiry);
    visit(&mut world, PAYER);
    assert_eq!(world.wallet(PAYER).balance().spendable, START, "the payer is refunded");
    world.mine(PAST_THE_FLOOD.into());
    pass_blocks(&mut world, 10);
    let paid = claims.iter().filter(|&&txid| world.ledger().height_of(txid).is_some()).count();
    (paid, before - purse(&world) - paid as Amount * AMOUNT)
}

fn first_coin(tx: &Transaction) -> chain::Coin {
    chain::Coin {
        outpoint: OutPoint::new(tx.compute_txid(), 0),
        amount: tx.output[0].value.to_sat(),
    }
}

#[test]
fn a_relay_buys_each_shared_pin_on_claims_out_once() {
    for groups in [&[(2, 250_000)][..], &[(4, 700_000)], &[(2, 250_000), (2, 250_000)]] {
        let (paid, burnt) = pin_claims(groups, true);
        let most: Amount = groups.iter().map(|&(count, fee)| fee + count as Amount * BUDGET).sum();
        assert!(paid == 0 && burnt < most, "{groups:?}: {paid} paid, {burnt} burnt");
    }
}

/// Each pin is cheaper than the four locks together, and holds back only one.
#[test]
fn pins_that_only_seem_shared_burn_no_more_than_their_locks() {
    for price in [250_000, 380_000, 700_000] {
        let (_, burnt) = pin_claims(&[(1, price); 4], true);
        assert!(burnt <= 4 * (AMOUNT + BUDGET), "{burnt} burnt on pins of {price}");
    }
}

#[test]
fn a_relay_leaves_a_shared_pin_that_is_dearer_than_all_its_locks() {
    let (paid, burnt) = pin_claims(&[(2, 450_000)], true);
    assert!(paid == 2 && burnt < 40_000, "{paid} paid, {burnt} burnt");
}

/// The first pin is bought out, and so costs nothing. It uses up what the second would have taken.
const DECOYED: [(usize, Amount); 2] = [(1, 320_000), (2, 340_000)];

#[test]
#[should_panic(expected = "2 are paid and refunded")]
fn a_decoy_does_not_use_up_the_stakes_behind_a_shared_pin() {
    let (paid, _) = pin_claims(&DECOYED, true);
    assert!(paid == 0, "{paid} are paid and refunded");
}

#[test]
fn control_a_relay_buys_out_a_shared_pin_that_is_cheaper_than_either_lock() {
    share_a_pin(AMOUNT / 2, true);
}

#[test]
fn a_relay_buys_out_a_shared_pin_that_is_dearer_than_either_lock() {
    share_a_pin(AMOUNT * 5 / 4, true);
}

#[test]
fn control_a_payee_that_closes_at_its_deadline_cannot_claim_after_the_refund() {
    close_at_the_deadline(false);
}

#[test]
fn a_reorg_of_one_block_does_not_switch_a_claims_deadline_off() {
    close_at_the_deadline(true);
}

/// Strangers ask the payee's relay for channels that they never fund, until it has no coin free.
/// Fees then rise eightfold until past the expiry, and the payee claims as soon as the chain lets it.
fn outwait_a_flood(has_strangers: bool) {
    let mut world = World::new(Shape { assures_room: false, ..shape(1) });
    let (channel, preimage, expiry) = sit_on_a_claim_lock(&mut world);
    world.run_to_height(world.margins().payee_deadline(&channel.state().claims[0]) - 1);
    if has_strangers {
        leave_openings_unfunded(&mut world);
    }
    flood_until(&mut world, expiry + 8, 8.0);
    claim_after_the_refund(&mut world, (channel, preimage, expiry));
}

/// Until the first relay has no coin free. Gives the fundings, which it has signed. No block is mined.
fn leave_openings_unfunded(world: &mut World) -> Vec<Transaction> {
    world.env.chain.is_mining = false;
    let ask = |number| {
        let mut stranger = Handset::new(world, number, 0);
        stranger.connect(world, None);
        Some(stranger.ask_for_channel(world, 0, 0)?.1)
    };
    (0..).map_while(ask).collect()
}

#[track_caller]
fn claim_after_the_refund(
    world: &mut World,
    (channel, preimage, expiry): (Channel, Preimage, Height),
) {
    let blocks = expiry + 1 - world.height();
    pass_blocks(world, blocks);
    let job = Job::new(&channel).knowing(&[preimage]).publishing_at(None);
    world.turn_thief(Party::Phone(PAYEE), vec![job], Miner::Neutral);
    outwait(world, 0);
    visit(world, PAYER);
    assert_eq!(world.wallet(PAYER).balance().spendable, START, "the payer is refunded");
    assert_swept(coins(world, PAYEE), START, "the payee is not paid too");
}

/// The strangers' fundings then wait in the mempool, where they are rivals of any child with their coins.
#[test]
fn a_new_leader_keeps_fee_coins_that_no_stranger_can_spend() {
    let mut world = World::new(Shape { assures_room: false, ..shape(1) });
    let claim = sit_on_a_claim_lock(&mut world);
    let deadline = world.margins().payee_deadline(&claim.0.state().claims[0]);
    world.run_to_height(deadline - 1);
    world.env.chain.is_mining = false;
    world.kill_relay(0);
    world.start_relay(0);
    world.run_for(5000);
    let fundings = leave_openings_unfunded(&mut world);
    let pledged: Vec<_> = fundings.iter().flat_map(|it| it.input.clone()).collect();
    assert!(!pledged.is_empty());
    world.flood(30, 8.0);
    fundings.into_iter().for_each(|it| world.env.chain.ledger.submit(it).unwrap());
    pass_blocks(&mut world, 1 + CONFIRM_BLOCKS);
    let commitment = spender(&world, claim.0.terms().funding).expect("it has confirmed in time");
    let child = spender(&world, OutPoint::new(commitment.compute_txid(), 1)).unwrap();
    assert!(pledged.iter().all(|it| it.previous_output != child.input[1].previous_output));
    claim_after_the_refund(&mut world, claim);
}

#[test]
fn control_a_relay_bumps_its_close_through_a_flood() {
    outwait_a_flood(false);
}

#[test]
fn unfunded_openings_leave_a_relay_a_coin_to_bump_its_close_with() {
    outwait_a_flood(true);
}

/// The relay has 2,000,000 beside its two phones' needs, and lends to strangers by its usual rules.
fn poor_world() -> World {
    let (relay_funds, phone_room) = (Some(2_000_000), 20_000);
    World::new(Shape { relay_funds, phone_room, assures_room: false, ..shape(1) })
}

#[test]
fn one_stranger_that_says_closing_gets_no_more_of_the_funds_than_many_strangers() {
    let mut world = poor_world();
    for number in 0.. {
        if Handset::new(&mut world, number, 0).open(&mut world, 0, 20_000).is_none() {
            break;
        }
    }
    let left_by_many = purse(&world);

    let mut world = poor_world();
    let (mut stranger, mut channels) = (Handset::new(&mut world, 0, 0), 0);
    while stranger.open(&mut world, 0, 20_000).is_some() {
        stranger.say(&mut world, ToRelay::Closing);
        channels += 1;
    }
    pass_blocks(&mut world, 300);
    let left = purse(&world);
    assert!(left >= left_by_many, "{channels} channels leave {left}, not {left_by_many}");
}

/// Strangers take the relay's share and close, others take it again, and the first come back.
#[test]
fn strangers_that_have_closed_a_channel_do_not_take_the_rest_of_the_funds() {
    let mut world = poor_world();
    let crowd_in = |world: &mut World, first: usize| {
        let open = |number| {
            let mut stranger = Handset::new(world, number, 0);
            let channel = stranger.open(world, 0, 20_000)?;
            Some((stranger, channel))
        };
        (first..).map_while(open).collect::<Vec<_>>()
    };
    let mut first = crowd_in(&mut world, 0);
    for (_, channel) in &first {
        let commitment = Job::new(channel).commitment(world.ledger());
        world.env.chain.ledger.submit(commitment).unwrap();
    }
    pass_blocks(&mut world, 3);
    crowd_in(&mut world, 1000);
    let before = purse(&world) - FEE_RESERVE;
    first.iter_mut().for_each(|(stranger, _)| _ = stranger.open(&mut world, 0, 20_000));
    pass_blocks(&mut world, 3);
    let left = purse(&world) - FEE_RESERVE;
    assert!(left >= before / 3, "{left} of {before} are left");
}

#[test]
fn a_retired_relay_closes_a_channel_whose_phone_said_closing_and_never_published() {
    let mut world = World::new(shape(2));
    let mut phones = [0, 1].map(|number| Handset::new(&mut world, number, 0));
    let channels = phones.each_mut().map(|it| it.open(&mut world, 0, START).unwrap());
    phones[1].say(&mut world, ToRelay::Closing);
    phones.iter_mut().for_each(|it| it.hang_up(&mut world));
    world.run_for(500);
    world.set_status(0, RelayStatus::Retired);
    world.run_for(10_000);
    world.mine(100_000);
    world.run_for(20_000);
    assert_eq!(channels.each_ref().map(|it| is_spent(&world, it)), [true, true]);
}

/// The holds only just pay for their outputs, and fees rise eightfold when the split is due.
#[test]
fn a_split_of_tiny_holds_costs_the_relay_no_more_than_its_reserve() {
    const HOLDS: usize = 4000;
    const BROUGHT: Amount = SMALL_HOLD * HOLDS as Amount;
    let mut world = World::new(Shape { relay_funds: Some(60 * START), ..shape(1) });
    let mut payer = Handset::new(&mut world, 0, 0);
    let mut channel = payer.open(&mut world, BROUGHT, 0).unwrap();
    let expiry = world.height() + life(30);
    for _ in 0..HOLDS / 500 {
        let offers = (0..500).map(|_| payer.offer(&world, PAYEE, SMALL_HOLD - 1, expiry)).collect();
        payer.pay(&mut world, &mut channel, offers);
    }
    payer.hang_up(&mut world);
    world.run_to_height(world.height() + 3);
    let (before, reserve) = (purse(&world), channel.terms().capacity - BROUGHT);
    let commitment = Job::new(&channel).commitment(world.ledger());
    world.env.chain.ledger.submit(commitment).unwrap();
    pass_blocks(&mut world, u32::from(WINDOW) - 5);
    world.flood(10, 8.0);
    pass_blocks(&mut world, 15);
    let lost = (before + reserve).saturating_sub(purse(&world));
    assert!(lost <= reserve, "a payer of {BROUGHT} has cost the relay {lost}");
}
