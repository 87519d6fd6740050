//! A relay publishes claim locks that the phone has signed for, and has not opened.

use std::collections::BTreeMap;

use bitcoin::TxOut;
use tallyfern_chain::MAX_FAUCET_OUTPUTS;
use tallyfern_channel::Channel;
use tallyfern_sim::cheats::Job;
use tallyfern_sim::{Death, Party, World};
use tallyfern_wallet::{Event, Expiry};
use tallyfern_wire::chain::shown_preimages;
use tallyfern_wire::channel::{Changes, ClaimEnd, ClaimLock, Side};
use tallyfern_wire::deadlines::{MAX_EXPIRY_BLOCKS, MAX_HEIGHT};
use tallyfern_wire::phone::ToPhone;
use tallyfern_wire::{Amount, PaymentHash, Preimage};

use crate::scene::*;
use crate::tools::put_to_phone;

const PHONE: Party = Party::Phone(PAYEE);

/// The relay has the payee sign for the locks that `twist` makes of the fair one, and publishes
/// them. It hands over each letter that it is asked for, and shows no other.
fn publish(world: &mut World, twist: impl FnOnce(ClaimLock) -> Vec<ClaimLock>) -> Channel {
    let mut letters = BTreeMap::new();
    world.rewrite((RELAY, PHONE), move |all| {
        all.retain_mut(|message| match message {
            ToPhone::Letter(it) => letters.insert(it.face.hash, it.clone()).is_none(),
            ToPhone::LockedLetter(hash, answer) => {
                *answer = letters.get(hash).cloned();
                true
            }
            _ => true,
        })
    });
    let forger = forger(world, PAYEE);
    world.wake(PAYEE);
    let claims = twist(intended(world, &forger).claims.remove(0));
    let changes = Changes { claims, ..Changes::default() };
    forger.state().spoil = |step| step.revocation = None;
    // What the channel's own rules forbid, the phone does not sign either.
    if forger.state().channel.clone().propose(changes.clone(), None).is_ok() {
        forger.propose(&mut world.env, changes);
    }
    world.run_for(700);
    if forger.state().channel.publishable().state.number > 0 {
        bind_real_relay(world);
    }
    world.sleep(PAYEE);
    let channel = forger.state().channel.clone();
    let commitment = Job::new(&channel).commitment(world.ledger());
    world.env.chain.ledger.force(commitment).unwrap();
    channel
}

fn is_on_chain(world: &World, preimage: Preimage) -> bool {
    let mut txs = (1..=world.height()).flat_map(|height| world.ledger().block(height).unwrap().txs);
    txs.any(|tx| shown_preimages(&tx).any(|it| it == preimage))
}

fn received(world: &World, phone: usize) -> Amount {
    let amount = |it: &Event| if let Event::Received { amount, .. } = it { *amount } else { 0 };
    world.events(phone).map(amount).sum()
}

/// Two honest payments are held. The fair lock has both, a lock of 1 has the small one and no time
/// left, and another lock of 1 has the large one.
#[test]
fn a_payment_in_two_published_locks_is_not_given_away_for_the_smaller() {
    let mut world = world();
    world.pay(PAYER, PAYEE, 10, Expiry::At(world.height() + FAR)).unwrap();
    let expiry = hold(&mut world, FAR);
    let [small, large] = [0, 1].map(|place| payment_secret(&world, PAYER, place).preimage());
    let channel = publish(&mut world, |fair| {
        let lock = |preimage: Preimage, timeout| ClaimLock {
            hashes: vec![preimage.hash()],
            amount: 1,
            timeout,
            window: 5,
            is_waivable: false,
        };
        vec![lock(small, 1), fair.clone(), lock(large, fair.timeout)]
    });
    pass_blocks(&mut world, 5);
    // The payee is awake for a minute, long before any deadline.
    world.wake(PAYEE);
    pass_blocks(&mut world, 30);
    world.sleep(PAYEE);

    // The relay knows only what the chain has shown it.
    let known: Vec<_> = [small, large].into_iter().filter(|&it| is_on_chain(&world, it)).collect();
    let payers = world.hosted_channel(PAYER);
    abscond(&mut world, &[channel.clone(), payers], &known);
    outwait(&mut world, expiry);
    let gained = on_chain(&world, &channel, Side::Guest) - START;
    let (spent, shown) = (START - cash_out(&mut world, PAYER), received(&world, PAYEE));
    assert!(
        spent <= gained + SWEEPS && shown <= gained,
        "the payer has spent {spent}, the payee was shown {shown} as received, and has got {gained}"
    );
}

/// The update that settles the payment locks its hash again, for 1, and that lock times out.
#[test]
fn a_payment_that_is_settled_is_not_shown_as_lapsed_for_another_lock_with_its_hash() {
    let mut world = world();
    let expiry = hold(&mut world, FAR);
    world.withhold_verdicts((RELAY, PHONE));
    let forger = forger(&mut world, PAYEE);
    world.wake(PAYEE);
    let changes = intended(&mut world, &forger);
    let again = ClaimLock { amount: 1, ..changes.claims[0].clone() };
    assert!(put_to_phone(&mut world, &forger, changes));
    let claim_end = Some(ClaimEnd::Settled);
    forger.state().spoil = |step| step.revocation = None;
    put_to_phone(
        &mut world,
        &forger,
        Changes { claim_end, claims: vec![again], ..Changes::default() },
    );
    world.sleep(PAYEE);
    let channel = forger.state().channel.clone();
    abscond(&mut world, &[channel], &[]);
    outwait(&mut world, expiry);
    assert_eq!(cash_out(&mut world, PAYEE), START + AMOUNT);
    assert!(!shows(&world, PAYEE, |it| matches!(it, Event::Lapsed { .. })), "it has the money");
}

/// The lock is worth 1, and no letter opens it. Its relay never takes it back.
#[test]
fn a_lock_that_never_times_out_does_not_keep_a_close_from_ending() {
    let mut world = world();
    let expiry = hold(&mut world, FAR);
    publish(&mut world, |fair| {
        let hashes = vec![PaymentHash([9; 32])];
        vec![ClaimLock { hashes, amount: 1, timeout: MAX_HEIGHT, ..fair }]
    });
    outwait(&mut world, expiry);
    // Only the phone and the chain matter from here on, for longer than any payment lives.
    [RELAY].into_iter().chain(TOWERS).for_each(|server| world.kill(server, Death::Crash));
    world.mine(MAX_EXPIRY_BLOCKS + 1000);
    world.wake(PAYEE);
    world.run_for(10_000);
    assert_eq!(world.wallet(PAYEE).balance().on_chain, START, "it has all its money");
    assert!(world.wallet(PAYEE).is_closed(), "{:?}", world.wallet(PAYEE).status());
}

/// Its relay knows the key that a channel pays out to, and so does whoever reads the chain.
#[test]
fn dust_at_the_key_of_a_closed_channel_is_not_kept_without_limit() {
    let mut world = world();
    let key = own_channel(&world, PAYEE).terms().keys.guest;
    world.close(PAYEE).unwrap();
    world.wake(PAYEE);
    assert!(world.run_until(200_000, |world| world.wallet(PAYEE).is_closed()));
    world.sleep(PAYEE);
    for lot in vec![(key, 1); 3000].chunks(MAX_FAUCET_OUTPUTS) {
        world.env.chain.ledger.faucet(lot).unwrap();
    }
    for blocks in [3, 150] {
        pass_blocks(&mut world, blocks);
        world.wake(PAYEE);
        world.run_for(10_000);
        world.sleep(PAYEE);
    }
    let (coins, bytes) =
        (world.wallet(PAYEE).coins().count(), world.env.phone_stores[PAYEE].account.len());
    assert!(coins <= 1024, "{coins} coins, and {bytes} bytes in each write of the account");
}

/// Anybody can add outputs to a tower's penalty, if its record is from before 0.6.0.
#[test]
fn dust_in_the_spend_of_a_watched_output_is_not_kept_without_limit() {
    let mut world = world();
    let revoked = world.hosted_channel(PAYEE);
    hold(&mut world, FAR);
    visit(&mut world, PAYEE);
    world.env.chain.is_mining = false;
    abscond(&mut world, std::slice::from_ref(&revoked), &[]);
    world.mine(1);
    world.run_for(100);
    let mut penalty = crate::on_records::old_penalty(&world, PAYEE, &revoked);
    let dust = TxOut { value: bitcoin::Amount::ONE_SAT, ..penalty.output[0].clone() };
    penalty.output.truncate(1);
    penalty.output.extend(vec![dust; 3000]);
    world.env.chain.ledger.force(penalty).unwrap();
    world.wake(PAYEE);
    pass_blocks(&mut world, 10);
    let coins = world.wallet(PAYEE).coins().count();
    assert!(coins <= 1024, "{coins} coins are kept");
}
