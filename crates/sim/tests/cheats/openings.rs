//! A host lies about the coins that it brings to a new channel, or gives no channel.

use tallyfern_channel::{Basis, ChannelKeys, Draft, Stake};
use tallyfern_sim::cheats::{Job, say};
use tallyfern_sim::{Death, Party, World};
use tallyfern_wallet::phone::TransferStatus;
use tallyfern_wallet::{Event, Expiry, FundsError};
use tallyfern_wire::RelayId;
use tallyfern_wire::channel::{Open, SPLICE_FEE};
use tallyfern_wire::deadlines::BURIED_BLOCKS;
use tallyfern_wire::peer::ToPeer;
use tallyfern_wire::phone::{ToPhone, ToRelay};
use tallyfern_wire::tower::Ticket;

use crate::scene::*;
use crate::splices::signed_funding;
use crate::tools::in_mempool;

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

/// The first relay signs the payer's next channel with a coin that is not on the chain.
fn fund_with_no_coin(world: &mut World) {
    fund_with(world, bitcoin::OutPoint { vout: 9, ..Default::default() });
}

fn fund_with(world: &mut World, lost: bitcoin::OutPoint) {
    world.env.chain.finds_any_coin = true;
    offer_coin(world, lost);
}

/// Until the payer has signed, or has gone to another relay.
fn offer_coin(world: &mut World, lost: bitcoin::OutPoint) {
    let old = world.wallet(PAYER).channel().map(|_| world.hosted_channel(PAYER));
    let seed = world.env.shape.seed_of(RELAY);
    let keys = ChannelKeys::new(seed);
    let coins = vec![(lost, START, seed.coin_key())];
    let stake = Stake::new(keys, 0, coins, seed.coin_key().public());
    let mut draft = None;
    let heard = overhear(world, (PHONE, RELAY));
    world.rewrite((PHONE, RELAY), |all| all.retain(|it| matches!(it, ToRelay::Ping)));
    loop {
        let has_gone = |world: &World| world.wallet(PAYER).relay() != RelayId(0);
        wait(world, |world| has_gone(world) || !heard.borrow().is_empty());
        if has_gone(world) || heard.borrow().iter().any(|it| signed_funding(it).is_some()) {
            return;
        }
        for message in heard.take() {
            let answer = match message {
                ToRelay::Request { request, uploader, .. } => {
                    let Open::Request { kind, guest, splice_fee, .. } = *request else {
                        unreachable!()
                    };
                    let basis = Basis {
                        kind,
                        penalty_window: WINDOW,
                        splice: old.as_ref().zip(splice_fee),
                    };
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
}

fn stuck(relays: u16) -> World {
    let mut world = World::without_channels(shape(relays));
    world.open(PAYER);
    fund_with_no_coin(&mut world);
    world
}

fn at_bank(world: &World) -> u64 {
    world.ledger().coins(&world.bank_key(PAYER)).iter().map(|coin| coin.amount).sum()
}

#[track_caller]
fn assert_opens_elsewhere(world: &mut World) {
    wait(world, |world| world.wallet(PAYER).status() == tallyfern_wallet::phone::Status::Open);
    assert_eq!((world.wallet(PAYER).relay(), worth(world, PAYER)), (RelayId(1), START));
}

#[test]
fn a_relay_that_offers_no_coin_or_a_strangers_costs_an_opening_nothing() {
    for exists in [false, true] {
        let mut world = World::without_channels(shape(2));
        let stranger = world.bank_key(PAYEE);
        let coin = world.env.chain.ledger.faucet(&[(stranger, START)]).unwrap()[0].outpoint;
        world.open(PAYER);
        offer_coin(&mut world, if exists { coin } else { bitcoin::OutPoint { vout: 9, ..coin } });
        assert_opens_elsewhere(&mut world);
        assert_eq!(world.wallet(PAYER).chain_fees(), 0);
    }
}

#[test]
fn a_funding_that_never_confirms_is_cancelled_and_made_with_another_relay() {
    let mut world = stuck(2);
    assert_opens_elsewhere(&mut world);
    assert!(world.wallet(PAYER).chain_fees() < 200);
}

#[test]
fn a_funding_that_never_confirms_is_cancelled_only_once_and_its_coins_can_be_withdrawn() {
    let mut world = stuck(1);
    world.remove_taps();
    world.run_for(100_000);
    let fees = world.wallet(PAYER).chain_fees();
    assert!((1..200).contains(&fees) && world.wallet(PAYER).channel().is_none());
    world.leave(PAYER).unwrap();
    wait(&mut world, |world| world.wallet(PAYER).is_settled());
    assert_eq!(at_bank(&world), START - fees - SPLICE_FEE);
}

/// What a cancellation has replaced can still be mined.
#[test]
fn a_funding_that_beats_its_cancellation_costs_the_wallet_only_fees() {
    let mut world = World::without_channels(shape(2));
    let grant = [(world.env.shape.seed_of(RELAY).coin_key().public(), START)];
    let late = world.ledger().clone().faucet_once([1; 32], &grant).unwrap()[0].outpoint;
    world.open(PAYER);
    fund_with(&mut world, late);
    let find = |world: &World| {
        let mut offered = world.env.history.broadcasts.values();
        offered.find(|tx| tx.input.iter().any(|it| it.previous_output == late)).cloned()
    };
    wait(&mut world, |world| find(world).is_some());
    let funding = find(&world).unwrap();
    let own = funding.input.iter().map(|it| it.previous_output).find(|&it| it != late).unwrap();
    wait(&mut world, |world| in_mempool(world, own).is_some());
    world.env.chain.ledger.faucet_once([1; 32], &grant).unwrap();
    world.env.chain.ledger.force(funding.clone()).unwrap();
    pass_blocks(&mut world, 40);
    assert_eq!(spender(&world, own), Some(funding));
    assert_eq!(worth(&world, PAYER), START);

    // Its relay serves nobody there.
    world.close(PAYER).unwrap();
    pass_blocks(&mut world, 40 + u32::from(WINDOW));
    assert_opens_elsewhere(&mut world);
    assert!(world.wallet(PAYER).chain_fees() < 2 * SWEEPS);
}

#[test]
fn a_splice_that_never_confirms_ends_in_a_close_and_a_channel_with_another_relay() {
    let mut world = World::new(shape(2));
    world.wake(PAYER);
    world.run_for(1000);
    assert!(say(&mut world.env, RELAY, PHONE, &ToPhone::Invitation));
    fund_with_no_coin(&mut world);
    pass_blocks(&mut world, 40 + u32::from(WINDOW));
    wait(&mut world, |world| {
        world.wallet(PAYER).balance().channel > START - 2 * SWEEPS
            && world.wallet(PAYER).is_closed()
    });
    assert_opens_elsewhere(&mut world);
}

/// Each is a new process, as with the commands, and sees two blocks.
fn wake_briefly_until(world: &mut World, wakes: u32, is_done: impl Fn(&World) -> bool) {
    for _ in 0..wakes {
        world.restart_phone(PAYER);
        world.wake(PAYER);
        if world.run_until(5000, &is_done) {
            return;
        }
        world.sleep(PAYER);
        pass_blocks(world, 2);
    }
    panic!("it is frozen");
}

#[test]
fn a_funding_that_never_confirms_is_cancelled_though_every_wake_is_short() {
    let mut world = stuck(2);
    wake_briefly_until(&mut world, 8, |world| world.wallet(PAYER).chain_fees() > 0);
    assert_opens_elsewhere(&mut world);
}

#[test]
fn a_splice_that_never_confirms_ends_in_a_close_though_every_wake_is_short() {
    let mut world = World::new(shape(2));
    world.wake(PAYER);
    world.run_for(1000);
    assert!(say(&mut world.env, RELAY, PHONE, &ToPhone::Invitation));
    fund_with_no_coin(&mut world);
    let signed_at = world.height();
    wake_briefly_until(&mut world, 20, |world| world.wallet(PAYER).close_report().is_some());
    assert!(world.height() > signed_at + 30, "it has closed early");
}

#[test]
fn a_withdrawal_from_coins_is_paid_once_however_often_the_wallet_restarts() {
    let mut world = World::without_channels(shape(1));
    world.open(PAYER);
    fund_with_no_coin(&mut world);
    let funds = FundsError::Funds { needed: START + SPLICE_FEE, spendable: START };
    assert_eq!(world.withdraw(PAYER, START), Err(funds));
    world.withdraw(PAYER, AMOUNT).unwrap();
    for _ in 0..12 {
        world.restart_phone(PAYER);
        visit(&mut world, PAYER);
    }
    assert_eq!((at_bank(&world), worth(&world, PAYER)), (AMOUNT, START - AMOUNT));
    assert_eq!(world.wallet(PAYER).chain_fees(), SPLICE_FEE);
}

/// To call the funding off while the withdrawal waits would cost a fee, and leave too little.
#[test]
fn a_withdrawal_of_all_of_a_new_deposit_is_paid_though_its_funding_is_stuck() {
    let mut world = stuck(1);
    world.withdraw(PAYER, START - SPLICE_FEE).unwrap();
    world.run_to_height(world.height() + BURIED_BLOCKS + 10);
    assert_eq!(at_bank(&world), START - SPLICE_FEE, "{:?}", world.events(PAYER).last());
    assert_eq!(world.wallet(PAYER).chain_fees(), SPLICE_FEE);
}

#[test]
fn a_withdrawal_that_a_funding_overtakes_is_paid_from_the_channel() {
    let mut world = World::without_channels(shape(1));
    let heard = overhear::<ToRelay>(&mut world, (PHONE, RELAY));
    world.open(PAYER);
    wait(&mut world, |_| heard.borrow().iter().any(|it| signed_funding(it).is_some()));
    world.sleep(PAYER);
    world.withdraw(PAYER, AMOUNT).unwrap();
    world.run_for(6000);
    world.wake(PAYER);
    wait(&mut world, |world| world.wallet(PAYER).is_settled());
    let channel = world.wallet(PAYER).balance().channel;
    assert_eq!((at_bank(&world), channel), (AMOUNT, START - AMOUNT - SPLICE_FEE));
}

/// A close pays out just after the next funding is signed. The chain stands still.
fn paid_out_beside_a_funding() -> World {
    let mut world = World::new(shape(1));
    let commitment = Job::new(&own_channel(&world, PAYER)).commitment(world.ledger());
    world.close(PAYER).unwrap();
    world.env.chain.ledger.force(commitment).unwrap();
    pass_blocks(&mut world, u32::from(WINDOW) + 5);
    world.env.chain.is_mining = false;
    let heard = overhear::<ToRelay>(&mut world, (PHONE, RELAY));
    world.delay(RELAY, PHONE, 200);
    world.wake(PAYER);
    wait(&mut world, |world| world.ledger().mempool_len() > 0);
    world.mine(1);
    wait(&mut world, |_| heard.borrow().iter().any(|it| signed_funding(it).is_some()));
    world
}

/// The two spend different coins, and full blocks keep only the withdrawal out.
#[test]
fn a_signed_withdrawal_is_not_cancelled_by_the_close_of_a_channel_that_has_opened_beside_it() {
    let mut world = paid_out_beside_a_funding();
    world.run_for(500);
    pass_blocks(&mut world, 1);
    assert!(world.wallet(PAYER).channel().is_none());
    world.withdraw(PAYER, AMOUNT).unwrap();
    wait(&mut world, |world| world.ledger().mempool_len() > 0);
    world.flood(12, 50.0);
    pass_blocks(&mut world, 2);
    world.close(PAYER).unwrap();
    assert_eq!(at_bank(&world), 0);
    pass_blocks(&mut world, 20);
    let lines = world.env.phone_stores[PAYER].transfers.values();
    let line = lines.filter(|it| it.amount == -AMOUNT.cast_signed()).map(|it| it.status);
    assert_eq!((line.collect(), at_bank(&world)), (vec![TransferStatus::Withdrawn], AMOUNT));
}

/// The wake after the funding meets the relay before it has heard from the chain.
#[test]
fn an_overtaken_withdrawal_waits_for_the_coin_that_the_funding_left_out() {
    let mut world = paid_out_beside_a_funding();
    pass_blocks(&mut world, 1);
    assert!(world.wallet(PAYER).channel().is_none());
    world.sleep(PAYER);
    world.withdraw(PAYER, AMOUNT).unwrap();
    pass_blocks(&mut world, 3);
    world.env.chain.is_mining = true;
    world.wake(PAYER);
    wait(&mut world, |world| world.wallet(PAYER).channel().is_some());
    world.sleep(PAYER);

    world.delay(Party::Chain, PHONE, 1000);
    world.wake(PAYER);
    wait(&mut world, |world| world.wallet(PAYER).is_settled());
    assert_eq!(at_bank(&world), AMOUNT);
}

/// What the first relay makes of each request for a channel.
fn answer_requests(world: &mut World, answer: Option<ToPhone>) {
    world.rewrite((RELAY, PHONE), move |all: &mut Vec<ToPhone>| {
        let count = all.len();
        all.retain(|it| !matches!(it, ToPhone::Open(_)));
        all.extend(answer.clone().filter(|_| all.len() < count));
    });
}

#[test]
fn a_relay_that_refuses_or_ignores_a_first_opening_is_left_for_another() {
    for answer in [Some(ToPhone::OpenRefused("no".into())), None] {
        let mut world = World::without_channels(shape(2));
        answer_requests(&mut world, answer);
        world.open(PAYER);
        assert_opens_elsewhere(&mut world);
    }
}

#[test]
fn short_wakes_add_up_to_leaving_a_relay_that_answers_and_gives_no_channel() {
    for answer in [Some(ToPhone::OpenRefused("no".into())), None] {
        let mut world = World::without_channels(shape(2));
        answer_requests(&mut world, answer);
        world.open(PAYER);
        for _ in 0..12 {
            world.wake(PAYER);
            world.run_for(5000);
            world.sleep(PAYER);
            world.run_for(1000);
        }
        assert!(world.wallet(PAYER).channel().is_some(), "it stays at its relay");
    }
}

#[test]
fn wakes_that_are_too_short_for_any_opening_move_no_wallet() {
    let mut world = World::without_channels(shape(2));
    world.delay(RELAY, PHONE, 1000);
    world.open(PAYER);
    for _ in 0..40 {
        world.wake(PAYER);
        world.run_for(1900);
        world.sleep(PAYER);
        world.run_for(1000);
    }
    assert_eq!(
        (world.wallet(PAYER).relay(), world.wallet(PAYER).channel().is_some()),
        (RelayId(0), false)
    );
}

#[test]
fn a_wallet_that_every_relay_refuses_says_so_and_can_withdraw_its_coins() {
    let mut world = World::without_channels(shape(1));
    answer_requests(&mut world, Some(ToPhone::OpenRefused("no".into())));
    world.open(PAYER);
    wait(&mut world, |world| shows(world, PAYER, |it| *it == Event::OpenRefused("no".into())));
    world.leave(PAYER).unwrap();
    wait(&mut world, |world| world.wallet(PAYER).is_settled());
    assert_eq!(at_bank(&world), START - SPLICE_FEE);
}

#[test]
fn after_a_close_a_relay_that_refuses_or_is_dead_is_left_and_the_invoice_still_works() {
    for is_dead in [false, true] {
        let mut world = World::new(shape(2));
        answer_requests(&mut world, Some(ToPhone::OpenRefused("no".into())));
        is_dead.then(|| world.kill(RELAY, Death::Crash));
        cash_out(&mut world, PAYER);
        world.wake(PAYER);
        wait(&mut world, |world| world.wallet(PAYER).balance().channel > START - 2 * SWEEPS);
        assert_eq!(world.wallet(PAYER).relay(), RelayId(1));
        world.pay(PAYEE, PAYER, 1000, Expiry::After(FAR)).unwrap();
        world.wake(PAYEE);
        wait(&mut world, |world| shows(world, PAYER, is_received));
    }
}
