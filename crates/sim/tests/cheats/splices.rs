//! A relay, or a phone, cheats over a splice or a friendly close.

use bitcoin::Transaction;
use tallyfern_channel::Channel;
use tallyfern_channel::tx::{Commitment, recoin};
use tallyfern_sim::cheats::{Job, Miner};
use tallyfern_sim::{Party, Shape, World};
use tallyfern_wallet::Event;
use tallyfern_wire::channel::{Contribution, Open, SPLICE_FEE, Side, Sides};
use tallyfern_wire::phone::{ToPhone, ToRelay};
use tallyfern_wire::{Amount, RevocationSecret};

use crate::scene::*;

const PHONE: Party = Party::Phone(PAYER);
const WITHDRAWN: Amount = 300_000;
const LEFT: Amount = START - WITHDRAWN - SPLICE_FEE;

fn withdraw(world: &mut World) {
    world.with_wallet(PAYER, |wallet| wallet.withdraw(WITHDRAWN, outside_key("bank"))).unwrap();
    world.wake(PAYER);
}

fn withdrawn(world: &World) -> Amount {
    paid_to(world, &outside_key("bank"))
}

fn opening(message: &mut ToPhone) -> Option<&mut Open> {
    if let ToPhone::Open(open) = message { Some(open) } else { None }
}

pub fn signed_funding(message: &ToRelay) -> Option<Transaction> {
    let ToRelay::Open(open) = message else { return None };
    if let Open::Signed(tx) = &**open { Some(tx.clone()) } else { None }
}

/// Runs until the phone has signed a splice, which neither the chain nor its relay has heard of.
fn until_signed(world: &mut World, phone: usize) -> Transaction {
    let ends = (Party::Phone(phone), RELAY);
    let heard = overhear(world, ends);
    world.rewrite(ends, |all| all.retain(|it| signed_funding(it).is_none()));
    world.partition(&[&[Party::Chain], &[ends.0]]);
    wait(world, |_| heard.borrow().iter().any(|it| signed_funding(it).is_some()));
    world.sleep(phone);
    world.run_for(100);
    world.heal();
    world.remove_taps();
    heard.borrow().iter().find_map(signed_funding).unwrap()
}

/// The relay's side of the channel that `splice` funds.
fn spliced(world: &World, splice: &Transaction) -> Channel {
    let mut channels = world.env.relay_stores[0].channels().map(|it| it.channel);
    channels.find(|it| it.terms().funding.txid == splice.compute_txid()).unwrap()
}

/// The phone has signed no splice, so the old channel gives it everything back.
#[track_caller]
fn assert_unspliced(mut world: World, case: &str) {
    let heard = overhear(&mut world, (PHONE, RELAY));
    withdraw(&mut world);
    world.run_for(8000);
    assert!(heard.borrow().iter().any(|it| matches!(it, ToRelay::Request { .. })), "{case}");
    assert!(heard.borrow().iter().all(|it| signed_funding(it).is_none()), "{case}");
    world.sleep(PAYER);
    let channel = world.hosted_channel(PAYER);
    abscond(&mut world, &[channel], &[]);
    assert_eq!((cash_out(&mut world, PAYER), withdrawn(&world)), (START, 0), "{case}");
}

fn holding() -> World {
    let mut world = world();
    hold(&mut world, NEAR + 10);
    world
}

#[test]
fn a_phone_signs_no_splice_that_its_relay_has_made_from_another_request() {
    type Twist = fn(&mut Contribution);
    let twists: [(&str, Twist); 3] = [
        ("a shaved balance", |guest| guest.balance -= 1),
        ("another payout", |guest| guest.change_key = outside_key("thief")),
        ("another revocation hash", |guest| guest.revocation_hashes.swap(0, 1)),
    ];
    for (case, twist) in twists {
        let mut world = holding();
        world.rewrite((PHONE, RELAY), move |all| {
            for message in all {
                if let ToRelay::Request { request, .. } = message
                    && let Open::Request { guest, .. } = &mut **request
                {
                    twist(guest);
                }
            }
        });
        assert_unspliced(world, case);
    }
}

#[test]
fn a_phone_signs_no_splice_without_its_holds_and_its_way_out() {
    type Twist = fn(&mut Open);
    let twists: [(&str, Twist); 4] = [
        ("the hold is the relay's", |open| {
            if let Open::Accept { host, .. } = open {
                host.balance += COST;
            }
        }),
        ("the hold is gone, and so are its splits", |open| {
            if let Open::Accept { splits, .. } = open {
                *splits = None;
            }
        }),
        ("no commitment for the phone", |open| {
            if let Open::Fund { commitment, inputs } = open {
                *commitment = inputs[0];
            }
        }),
        ("only the relay could publish it", |open| {
            if let Open::Fund { inputs, .. } = open {
                inputs.clear();
            }
        }),
    ];
    for (case, twist) in twists {
        let mut world = holding();
        world
            .rewrite((RELAY, PHONE), move |all| all.iter_mut().filter_map(opening).for_each(twist));
        assert_unspliced(world, case);
    }
}

#[test]
fn a_relay_that_withholds_its_signatures_leaves_the_old_channel_good() {
    let mut world = holding();
    world.rewrite((RELAY, PHONE), |all| {
        all.retain_mut(|it| !matches!(opening(it), Some(Open::Fund { .. })));
    });
    assert_unspliced(world, "withheld");
}

#[test]
fn a_signature_from_a_broken_off_attempt_is_no_good_in_the_channel_that_opens() {
    let never_revealed = RevocationSecret([9; 32]).hash();
    let mut world = world();
    let heard = overhear(&mut world, (PHONE, RELAY));
    let mut first = Some(never_revealed);
    world.rewrite((RELAY, PHONE), move |all| {
        for open in all.iter_mut().filter_map(opening) {
            if let Open::Accept { host, .. } = open {
                host.revocation_hashes[0] = first.take().unwrap_or(host.revocation_hashes[0]);
            }
        }
    });
    withdraw(&mut world);
    wait(&mut world, |world| shows(world, PAYER, is_spliced));
    let commit = heard.borrow().iter().find_map(|message| match message {
        ToRelay::Open(open) => Some(*open.clone()),
        _ => None,
    });
    let Some(Open::Commit { commitment: guest, .. }) = commit else { panic!("it never signed") };
    let channel = world.hosted_channel(PAYER);
    let mut state = channel.state().clone();
    state.revocation_hashes.host = never_revealed;
    let commitment = Commitment::new(channel.terms(), &state, Side::Host);
    let host = channel.keys().signer().sign(commitment.digest());
    let irrevocable = commitment.signed(Sides { host, guest });
    assert!(world.env.chain.ledger.force(irrevocable).is_err(), "state 0 can never be revoked");
    assert_eq!(
        (own_channel(&world, PAYER).state().balances.guest, withdrawn(&world)),
        (LEFT, WITHDRAWN)
    );
}

#[test]
fn a_phone_sees_its_splice_through_alone_and_its_hold_comes_back_from_the_new_channel() {
    let mut world = holding();
    withdraw(&mut world);
    until_signed(&mut world, PAYER);
    world.turn_thief(RELAY, Vec::new(), Miner::Bribed);
    world.wake(PAYER);
    pass_blocks(&mut world, 3);
    assert_eq!(withdrawn(&world), WITHDRAWN);
    assert_swept(cash_out(&mut world, PAYER), LEFT, "alone");
}

#[test]
fn a_relay_that_spends_its_own_coin_elsewhere_only_delays_a_top_up() {
    let mut world = World::new(Shape { phone_room: 1000, ..shape(1) });
    hold(&mut world, FAR);
    let told = overhear(&mut world, (RELAY, Party::Phone(PAYEE)));
    world.wake(PAYEE);
    let splice = until_signed(&mut world, PAYEE);
    let coin = told.borrow_mut().iter_mut().find_map(|it| match opening(it)? {
        Open::Accept { host, .. } => Some(host.coins[0]),
        _ => None,
    });
    let key = world.env.shape.seed_of(RELAY).coin_key();
    world.env.chain.ledger.force(recoin(&coin.unwrap(), &key, &[], 1, 0).unwrap()).unwrap();
    world.wake(PAYEE);
    wait(&mut world, |world| world.wallet(PAYEE).balance().channel == START + AMOUNT);
    visit(&mut world, PAYER);
    assert_eq!(world.ledger().height_of(splice.compute_txid()), None);
    assert_eq!([PAYER, PAYEE].map(|phone| worth(&world, phone)), [START - COST, START + AMOUNT]);
}

#[test]
fn a_commitment_that_beats_a_signed_funding_is_punished_or_pays_the_phone_its_due() {
    for is_revoked in [true, false] {
        let mut world = world();
        let revoked = world.hosted_channel(PAYER);
        hold(&mut world, NEAR + 10);
        let channel = if is_revoked { revoked } else { world.hosted_channel(PAYER) };
        withdraw(&mut world);
        until_signed(&mut world, PAYER);
        abscond(&mut world, std::slice::from_ref(&channel), &[]);
        outwait(&mut world, 0);
        visit(&mut world, PAYER);
        let coins = cash_out(&mut world, PAYER);
        match is_revoked {
            true => assert_avenged(&world, &channel, Side::Guest, "in mid-splice"),
            false => assert_eq!(coins, START),
        }
        assert_eq!(withdrawn(&world), 0);
    }
}

/// The phone has moved to the new channel. Gives the relay's side of the old one.
fn splice_with_last_secret(world: &mut World, twist: fn(&mut Vec<ToPhone>)) -> Channel {
    let old = world.hosted_channel(PAYER);
    world.rewrite((RELAY, PHONE), twist);
    withdraw(world);
    wait(world, |world| withdrawn(world) == WITHDRAWN);
    pass_blocks(world, 4);
    old
}

#[test]
fn a_phone_without_a_true_last_secret_keeps_its_own_and_moves_once_the_splice_is_buried() {
    let withheld: fn(&mut Vec<ToPhone>) =
        |all| all.retain(|it| !matches!(it, ToPhone::LastSecret(_)));
    let forged: fn(&mut Vec<ToPhone>) = |all| {
        for message in all {
            if let ToPhone::LastSecret(secret) = message {
                secret.0[0] ^= 1;
            }
        }
    };
    for twist in [withheld, forged] {
        let mut world = world();
        let heard = overhear(&mut world, (PHONE, RELAY));
        splice_with_last_secret(&mut world, twist);
        assert!(!shows(&world, PAYER, is_spliced));
        world.mine(100);
        wait(&mut world, |world| shows(world, PAYER, is_spliced));
        assert!(!heard.borrow().iter().any(|it| matches!(it, ToRelay::LastSecret(_))));
        assert_eq!(world.wallet(PAYER).balance().spendable, LEFT);
    }
}

#[test]
fn after_a_deep_reorg_towers_punish_the_old_channel_and_its_phone_finds_the_coins() {
    let mut world = world();
    let old = splice_with_last_secret(&mut world, |_| {});
    assert!(shows(&world, PAYER, is_spliced));
    world.sleep(PAYER);
    let splice = spender(&world, old.terms().funding).unwrap().compute_txid();
    world.env.chain.is_mining = false;
    world.reorg(world.height() + 1 - world.ledger().height_of(splice).unwrap());
    world.turn_thief(ACCOMPLICE, vec![Job::new(&old)], Miner::Bribed);
    outwait(&mut world, 0);
    assert_avenged(&world, &old, Side::Guest, "undone");
    assert_eq!(withdrawn(&world), 0);
    world.wake(PAYER);
    let penalty = on_chain(&world, &old, Side::Guest);
    wait(&mut world, |world| world.wallet(PAYER).balance().on_chain == penalty);
}

#[test]
fn a_phone_signs_no_friendly_close_that_pays_another_key() {
    let (bank, thief) = (outside_key("bank"), outside_key("thief"));
    for named in [thief, bank] {
        let mut world = world();
        world.rewrite((PHONE, RELAY), |all| all.retain(|it| !matches!(it, ToRelay::Leave(_))));
        world.with_wallet(PAYER, |wallet| wallet.leave(bank)).unwrap();
        world.wake(PAYER);
        world.run_for(500);
        let channel = world.hosted_channel(PAYER);
        say_farewell(&mut world, PAYER, &channel, [named, thief]);
        pass_blocks(&mut world, 3);
        assert!(!is_spent(&world, &own_channel(&world, PAYER)));
        world.close(PAYER).unwrap();
        assert_swept(cash_out(&mut world, PAYER), START, named);
        assert_eq!(paid_to(&world, &thief), 0);
    }
}

#[test]
fn a_friendly_close_in_mid_splice_does_not_hide_the_new_channel_from_its_phone() {
    let mut world = world();
    withdraw(&mut world);
    let splice = until_signed(&mut world, PAYER);
    world.env.chain.is_mining = false;
    world.wake(PAYER);
    world.run_for(500);
    let channel = world.hosted_channel(PAYER);
    say_farewell(&mut world, PAYER, &channel, [channel.terms().keys.guest; 2]);
    world.run_for(500);
    world.env.chain.ledger.force(splice).unwrap();
    pass_blocks(&mut world, 4);
    assert!(world.wallet(PAYER).closes().next().is_some(), "the close has passed to the splice");
    assert_swept(cash_out(&mut world, PAYER), LEFT, "mid-splice");
    assert_eq!(withdrawn(&world), WITHDRAWN);
}

#[test]
fn a_phone_that_withholds_its_last_signature_still_pays_whichever_channel_it_publishes() {
    for publishes_splice in [false, true] {
        let mut world = world();
        let expiry = hold(&mut world, FAR);
        let old = own_channel(&world, PAYER);
        withdraw(&mut world);
        let splice = until_signed(&mut world, PAYER);
        visit(&mut world, PAYEE);
        pass_blocks(&mut world, 40);
        let mut channel = old;
        if publishes_splice {
            channel = next_channel(&world, &splice);
            world.env.chain.ledger.force(splice).unwrap();
        }
        world.turn_thief(PHONE, vec![Job::new(&channel)], Miner::Bribed);
        outwait(&mut world, expiry);
        let due = if publishes_splice { LEFT } else { START } - COST;
        assert_swept(on_chain(&world, &channel, Side::Guest), due, publishes_splice);
        assert!(shows(&world, PAYEE, |it| matches!(it, Event::Received { .. })));
    }
}

/// The phone's side of the channel that `splice` funds, found in its store by its terms.
fn next_channel(world: &World, splice: &Transaction) -> Channel {
    let (hosted, stored) = (spliced(world, splice), &world.env.phone_stores[PAYER].account);
    let terms = tallyfern_wire::codec::encode(hosted.terms());
    let at = stored.windows(terms.len()).position(|it| it == terms).unwrap();
    postcard::take_from_bytes(&stored[at..]).unwrap().0
}
