//! A relay offers a payment again that its payee has received, and pays it in full.

use tallyfern_sim::cheats::{Forger, Job, say};
use tallyfern_sim::{Party, World};
use tallyfern_wire::channel::{Changes, ClaimLock};
use tallyfern_wire::deadlines::claim_timeout;
use tallyfern_wire::payment::Letter;
use tallyfern_wire::phone::{ToPhone, ToRelay};

use crate::scene::*;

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
    let (hashes, timeout) = (vec![letter.face.hash], claim_timeout(letter.face.expiry));
    let claims = vec![ClaimLock { hashes, amount: AMOUNT, timeout, window: WINDOW }];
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
