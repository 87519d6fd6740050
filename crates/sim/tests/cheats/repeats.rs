//! A relay offers a payment again that its payee has received, and pays it in full.

use tallyfern_sim::cheats::{Forger, Job, say};
use tallyfern_sim::{Party, World};
use tallyfern_wire::backup::Receipt;
use tallyfern_wire::channel::{Changes, ClaimEnd, ClaimLock};
use tallyfern_wire::payment::Letter;
use tallyfern_wire::phone::{Release, ToPhone, ToRelay, Verdict};

use crate::handset::Handset;
use crate::scene::*;
use crate::tools::{put_to_phone, write_letter};

const PHONE: Party = Party::Phone(PAYEE);

/// The payment is finished, and the wallet has restarted and is awake.
fn received() -> (World, Forger, Box<Letter>) {
    let mut world = world();
    hold(&mut world, FAR);
    let told = overhear(&mut world, (RELAY, PHONE));
    visit(&mut world, PAYEE);
    assert!(shows(&world, PAYEE, is_received) && world.wallet(PAYEE).is_settled());
    let letter = told.take().into_iter().find_map(|it| match it {
        ToPhone::Letter(letter) => Some(letter),
        _ => None,
    });
    world.restart_phone(PAYEE);
    // The real relay halts at a commitment whose number it has not reached, so it proposes too.
    hold(&mut world, FAR);
    let forger = forger(&mut world, PAYEE);
    world.wake(PAYEE);
    intended(&mut world, &forger);
    (world, forger, letter.unwrap())
}

fn lock_again(world: &mut World, forger: &Forger, letter: &Letter) {
    let (hashes, timeout) =
        (vec![letter.face.hash], world.margins().claim_timeout(letter.face.expiry));
    let claims = vec![ClaimLock {
        hashes,
        amount: AMOUNT,
        timeout,
        window: MARGINS.window(),
        is_waivable: false,
    }];
    forger.propose(&mut world.env, Changes { claims, ..Changes::default() });
    world.run_for(1000);
}

fn claims(world: &World) -> usize {
    world.events(PAYEE).filter(|it| is_pending(it)).count()
}

#[test]
fn a_replayed_letter_is_declined() {
    let (mut world, forger, letter) = received();
    assert!(say(&mut world.env, RELAY, PHONE, &ToPhone::Letter(letter.clone())));
    lock_again(&mut world, &forger, &letter);
    assert!(forger.state().heard.contains(&ToRelay::Decline(letter.face.hash)));
    assert_eq!(claims(&world), 1);
}

#[test]
fn a_replayed_letter_opens_no_lock_on_chain() {
    let (mut world, forger, letter) = received();
    forger.state().spoil = |step| step.revocation = None;
    lock_again(&mut world, &forger, &letter);
    bind_real_relay(&mut world);
    world.sleep(PAYEE);
    world.rewrite((RELAY, PHONE), move |all| {
        for message in all {
            if let ToPhone::LockedLetter(_, answer) = message {
                *answer = Some(letter.clone());
            }
        }
    });
    let commitment = Job::new(&forger.state().channel).commitment(world.ledger());
    world.env.chain.ledger.force(commitment).unwrap();
    world.wake(PAYEE);
    pass_blocks(&mut world, 8);
    assert!(forger.state().heard.iter().any(|it| matches!(it, ToRelay::AskLetter(_))));
    assert_eq!(claims(&world), 1);
}

/// A phone opens a channel's published locks once it has an answer for each, and one comes late.
#[test]
fn a_locked_letter_that_is_received_in_the_next_channel_meanwhile_opens_no_lock() {
    let mut world = world();
    let expiry = hold(&mut world, FAR);
    let timeout = world.margins().claim_timeout(expiry);
    let [early, late] = [0, 1].map(|number| write_letter(&world, PAYEE, number, AMOUNT, expiry));
    let lock = |letter: &Letter| {
        let hashes = vec![letter.face.hash];
        ClaimLock { hashes, amount: AMOUNT, timeout, window: MARGINS.window(), is_waivable: false }
    };
    let hide = |world: &mut World| {
        world.rewrite((RELAY, PHONE), |all| {
            all.retain(|it| !matches!(it, ToPhone::Letter(_) | ToPhone::LockedLetter(..)));
        });
    };
    let tell = |world: &mut World, message| {
        assert!(say(&mut world.env, RELAY, PHONE, &message));
        world.run_for(500);
    };
    let first = forger(&mut world, PAYEE);
    world.wake(PAYEE);
    intended(&mut world, &first);
    first.state().spoil = |step| step.revocation = None;
    let both = Changes { claims: vec![lock(&early), lock(&late)], ..Changes::default() };
    assert!(put_to_phone(&mut world, &first, both));
    bind_real_relay(&mut world);
    world.sleep(PAYEE);
    world.remove_taps();
    hide(&mut world);
    assert!(world.confirm_instead(Job::new(&first.state().channel).commitment(world.ledger())));
    world.wake(PAYEE);
    let old = first.state().channel.terms().funding;
    wait(&mut world, |world| {
        world.wallet(PAYEE).channel().is_some_and(|it| it.terms().funding != old)
    });
    world.run_for(6000);
    tell(&mut world, ToPhone::LockedLetter(early.face.hash, Some(early.clone().into())));

    let next = forger(&mut world, PAYEE);
    tell(&mut world, ToPhone::Letter(early.clone().into()));
    let again = Changes { claims: vec![lock(&early)], ..Changes::default() };
    assert!(put_to_phone(&mut world, &next, again));
    let settling = Changes { claim_end: Some(ClaimEnd::Settled), ..Changes::default() };
    assert!(put_to_phone(&mut world, &next, settling));
    tell(&mut world, ToPhone::Verdict(early.face.hash, Verdict::Delivered));
    wait(&mut world, |world| shows(world, PAYEE, is_received));

    tell(&mut world, ToPhone::LockedLetter(late.face.hash, Some(late.clone().into())));
    assert_eq!(claims(&world), 1, "a state's locks are opened all or none");
}

#[test]
fn a_letter_is_taken_again_once_a_reorg_has_undone_the_claim_that_paid_it() {
    let mut world = world();
    world.env.history.chain_is_harsh = true;
    hold(&mut world, FAR);
    let without_lock = Job::new(&world.hosted_channel(PAYEE)).commitment(world.ledger());
    let told = overhear(&mut world, (RELAY, PHONE));
    let forger = forger(&mut world, PAYEE);
    world.wake(PAYEE);
    let changes = intended(&mut world, &forger);
    forger.state().spoil = |step| step.revocation = None;
    forger.propose(&mut world.env, changes);
    world.run_for(700);
    bind_real_relay(&mut world);
    world.sleep(PAYEE);
    world.remove_taps();
    let letter = told.take().into_iter().find_map(|it| match it {
        ToPhone::Letter(letter) => Some(letter),
        _ => None,
    });
    let (letter, fork) = (letter.unwrap(), world.height());
    let with_lock = Job::new(&forger.state().channel).commitment(world.ledger());
    world.env.chain.ledger.force(with_lock).unwrap();
    world.wake(PAYEE);
    pass_blocks(&mut world, 8);
    assert!(shows(&world, PAYEE, is_received));

    world.sleep(PAYEE);
    world.reorg_and_drop(world.height() - fork);
    assert!(world.confirm_instead(without_lock));
    world.wake(PAYEE);
    pass_blocks(&mut world, 15);
    let heard = overhear(&mut world, (PHONE, RELAY));
    assert!(say(&mut world.env, RELAY, PHONE, &ToPhone::Letter(letter.clone())));
    world.run_for(1000);
    assert!(!heard.borrow().contains(&ToRelay::Decline(letter.face.hash)));
    assert!(heard.borrow().iter().any(|it| matches!(it, ToRelay::Release(_))));
}

/// The payee is paid, and its payer then leaves receipts of its own for the same hash.
#[test]
fn a_payer_cannot_push_its_payees_receipts_out() {
    let mut world = world();
    hold(&mut world, FAR);
    let hash = payment_secret(&world, PAYER, 0).preimage().hash();
    let is_verdict = |it: &ToPhone| matches!(it, ToPhone::Verdict(..) | ToPhone::Outcome(_));
    for phone in [PHONE, Party::Phone(PAYER)] {
        world.rewrite((RELAY, phone), move |all| all.retain(|it| !is_verdict(it)));
    }
    world.withhold_dockets((RELAY, PHONE));
    world.rewrite((Party::Phone(PAYER), RELAY), |all: &mut Vec<ToRelay>| all.clear());
    visit(&mut world, PAYEE);
    world.wake(PAYER);
    world.run_for(500);
    world.remove_taps();
    for state in 0..8 {
        let junk = ToRelay::Receipt(hash, Receipt { state, mac: [7; 8] });
        assert!(say(&mut world.env, Party::Phone(PAYER), RELAY, &junk));
    }
    world.run_for(200);
    let heard = overhear::<ToPhone>(&mut world, (RELAY, PHONE));
    world.restore_from_seed(PAYEE);
    world.wake(PAYEE);
    world.run_for(10_000);
    let backup = first_backup(&heard.take()).expect("it asks for its backup");
    let macs =
        Vec::from_iter(backup.channels.iter().flat_map(|it| &it.receipts).map(|it| it.1.mac));
    assert!(!macs.is_empty() && !macs.contains(&[7; 8]), "{macs:?}");
}

/// The session has cancelled the claim locks of a state 1 before it opens its channel.
#[test]
fn a_cancellation_does_not_reach_into_the_sessions_next_channel() {
    let mut world = World::without_channels(shape(1));
    world.open(PAYER);
    world.rewrite((PHONE, RELAY), |all| {
        if all.iter().any(|it| matches!(it, ToRelay::Request { .. })) {
            all.insert(0, ToRelay::CancelClaims(1));
        }
    });
    world.open(PAYEE);
    wait(&mut world, |world| [PAYER, PAYEE].iter().all(|&it| world.wallet(it).is_synced()));
    let heard = overhear::<ToPhone>(&mut world, (RELAY, PHONE));
    hold(&mut world, FAR);
    world.run_for(3000);
    let cancels = |it: &ToPhone| {
        let (ToPhone::Step(step) | ToPhone::Draft(step)) = it else { return false };
        step.changes.as_ref().is_some_and(|it| it.claim_end == Some(ClaimEnd::Cancelled))
    };
    assert!(!heard.borrow().iter().any(cancels), "the relay cancels a claim unasked");
    assert!(shows(&world, PAYEE, is_received));
}

/// A draft claims a short payment and a long one, and the phone refuses it once it is void.
#[test]
fn a_released_letter_of_a_void_draft_is_claimed_again_in_the_same_session() {
    let mut world = world();
    let expiry = hold(&mut world, life(10));
    hold(&mut world, FAR);
    let (channel, seed) = (own_channel(&world, PAYEE), world.env.shape.seed_of(PHONE));
    let mut phone = Handset::new(&mut world, 0, 0);
    phone.seed = seed;
    phone.connect(&mut world, Some(&channel));
    let secrets = [0, 1].map(|at| payment_secret(&world, PAYER, at));
    let releases = secrets.each_ref().map(|it| {
        ToRelay::Release(Release { hash: it.preimage().hash(), token: it.release_token() })
    });
    phone.say_all(&mut world, &releases);
    let claims = |count: usize| {
        move |it: &ToPhone| {
            let (ToPhone::Step(step) | ToPhone::Draft(step)) = it else { return false };
            let claims = step.changes.iter().flat_map(|it| &it.claims);
            claims.flat_map(|it| &it.hashes).count() == count
        }
    };
    assert!(matches!(phone.expect(&mut world, claims(2)), ToPhone::Draft(_)));
    while world.height() < MARGINS.last_deadline(expiry) + 2 {
        phone.say(&mut world, ToRelay::Ping);
        world.run_for(1000);
    }
    phone.say(&mut world, ToRelay::Refuse(channel.state().number + 1));
    assert!(phone.hear(&mut world, 5000, claims(1)).is_some(), "the long payment is left lying");
}
