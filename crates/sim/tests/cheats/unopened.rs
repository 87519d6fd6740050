//! A relay publishes a claim lock that its payee has not opened, and then hands over the letter.

use tallyfern_sim::cheats::Job;
use tallyfern_sim::{Party, World};
use tallyfern_wire::chain::shown_preimages;
use tallyfern_wire::channel::ClaimLock;
use tallyfern_wire::payment::Letter;
use tallyfern_wire::phone::ToPhone;
use tallyfern_wire::{PaymentHash, codec};

use crate::scene::*;

/// The commitment is in the last block, the chain stands still, and the payee has just woken.
fn published(shave: impl Fn(&mut ClaimLock, &World)) -> World {
    let mut world = world();
    hold(&mut world, FAR);
    let mut letter: Option<Box<Letter>> = None;
    let mut parts = BackupParts::default();
    world.rewrite((RELAY, Party::Phone(PAYEE)), move |all| {
        for message in all {
            match message {
                ToPhone::BackupPart(part) => {
                    let Some(mut backup) = parts.take(part) else { continue };
                    backup.channels[0].claimed = letter.iter().map(|it| *it.clone()).collect();
                    *part = codec::encode(&backup);
                }
                ToPhone::Letter(shown) => letter = Some(shown.clone()),
                ToPhone::LockedLetter(_, answer) => answer.clone_from(&letter),
                _ => {}
            }
        }
    });
    let forger = forger(&mut world, PAYEE);
    world.wake(PAYEE);
    let mut changes = intended(&mut world, &forger);
    world.env.chain.is_mining = false;
    shave(&mut changes.claims[0], &world);
    forger.state().spoil = |step| step.revocation = None;
    forger.propose(&mut world.env, changes);
    world.run_for(700);
    bind_real_relay(&mut world);
    world.sleep(PAYEE);
    let commitment = Job::new(&forger.state().channel).commitment(world.ledger());
    world.env.chain.ledger.force(commitment).unwrap();
    world.mine(1);
    world.wake(PAYEE);
    world
}

#[test]
fn a_published_lock_is_opened_only_once_its_commitment_is_final() {
    let mut world = published(|_, _| {});
    world.run_for(5000);
    assert!(!shows(&world, PAYEE, is_pending));
    pass_blocks(&mut world, 5);
    assert!(shows(&world, PAYEE, is_received));
    assert_eq!(coins(&world, PAYEE), START + AMOUNT);
}

#[test]
fn a_published_lock_that_is_shaved_is_not_opened_and_holds_up_no_sync() {
    type Shave = fn(&mut ClaimLock, &World);
    let shaves: [(&str, Shave); 4] = [
        ("amount", |claim, _| claim.amount -= 1),
        ("timeout past the expiry", |claim, _| claim.timeout += MARGINS.claim_timeout_blocks() + 5),
        ("no time to claim", |claim, world| claim.timeout = world.height() + 4),
        ("a hash that nobody can open", |claim, _| claim.hashes.push(PaymentHash([9; 32]))),
    ];
    for (case, shave) in shaves {
        let mut world = published(shave);
        // The next channel is no part of this.
        world.rewrite((RELAY, Party::Phone(PAYEE)), |all| {
            all.retain(|it| !matches!(it, ToPhone::Letter(_)))
        });
        pass_blocks(&mut world, 12);
        assert!(!shows(&world, PAYEE, is_pending), "{case}");
        assert!(world.wallet(PAYEE).is_synced(), "{case}");
    }
}

/// The relay's own records have the fair lock, as a proposal with the published state's number.
#[test]
fn a_shaved_lock_is_not_opened_for_a_backup_that_shows_a_fair_one() {
    let mut world = published(|claim, _| claim.amount -= 1);
    let preimage = payment_secret(&world, PAYER, 0).preimage();
    world.take_over(PAYEE);
    pass_blocks(&mut world, 12);
    assert!(shows(&world, PAYEE, is_pending), "the backup is believed so far");
    let mut txs = (1..=world.height()).flat_map(|height| world.ledger().block(height).unwrap().txs);
    assert!(!txs.any(|tx| shown_preimages(&tx).any(|it| it == preimage)));
}
