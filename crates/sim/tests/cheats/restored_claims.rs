//! A restored payee gives towers the record of a published claim lock, and one tower colludes (R15).

use std::cell::Cell;
use std::rc::Rc;

use bitcoin::{OutPoint, Transaction};
use tallyfern_channel::Channel;
use tallyfern_sim::cheats::{Colluder, Job, Miner};
use tallyfern_sim::{Party, World};
use tallyfern_wire::backup::ChannelBackup;
use tallyfern_wire::chain::shown_preimages;
use tallyfern_wire::channel::Side;
use tallyfern_wire::phone::ToRelay;
use tallyfern_wire::tower::{Ticket, ToTower};
use tallyfern_wire::{Height, RelayId};

use crate::scene::*;

const PHONE: Party = Party::Phone(PAYEE);

fn host(world: &World) -> Party {
    Party::Replica(world.env.shape.relay_of(PAYEE), 0)
}

/// The payee has revealed, its relay has dropped the upload, and the phone is lost.
struct Loss {
    world: World,
    /// The relay's side.
    channel: Channel,
    commitment: Transaction,
    colluder: Colluder,
    expiry: Height,
}

impl Loss {
    /// A payment has been received before, so the towers have a shelf for the channel.
    fn new(mut world: World, publisher: Side) -> Self {
        let host = host(&world);
        hold(&mut world, FAR);
        visit(&mut world, PAYEE);
        assert!(shows(&world, PAYEE, is_received));

        let expiry = hold(&mut world, FAR);
        world.distrust(host);
        let is_reveal = |it: &ToRelay| matches!(it, ToRelay::Upload(it) if it.reveal.is_some());
        world.rewrite((PHONE, host), move |all| all.retain(|it| !is_reveal(it)));
        // Its diary still reaches the towers.
        let is_cut = Rc::new(Cell::new(true));
        for tower in TOWERS {
            let is_cut = is_cut.clone();
            world.rewrite((PHONE, tower), move |all| {
                all.retain(|it| !(is_cut.get() && matches!(it, ToTower::Upload { .. })))
            });
        }
        visit(&mut world, PAYEE);
        let channel = world.hosted_channel(PAYEE);
        let own =
            if publisher == Side::Host { channel.clone() } else { own_channel(&world, PAYEE) };
        assert_eq!(own.publishable().state.claims.len(), 1);
        let commitment = Job::new(&own).commitment(world.ledger());
        if publisher == Side::Guest {
            world.close(PAYEE).unwrap();
            world.wake(PAYEE);
            wait(&mut world, |world| is_spent(world, &channel));
            world.run_for(10_000);
        }
        lose_phone(&mut world, PAYEE);
        is_cut.set(false);
        if publisher == Side::Host {
            assert!(world.confirm_instead(commitment.clone()));
        }
        let colluder = world.collude(TOWERS[0]);
        pass_blocks(&mut world, 5);
        Self { world, channel, commitment, colluder, expiry }
    }

    /// The restored phone loses its coverage as its record leaves. Tells whether it is paid.
    #[track_caller]
    fn ends_paid_or_else_unread(self) -> bool {
        let Self { mut world, channel, commitment, colluder, expiry } = self;
        let tag = channel.terms().tag();
        world.wake(PAYEE);
        _ = world.run_until(30_000, |_| !colluder.shut().is_empty());
        world.run_for(30);
        world.vanish(PAYEE);
        world.run_for(3000);
        colluder.offer(&mut world.env, tag, TOWERS[1], false);
        world.run_for(3000);
        let is_read = colluder.has_opened(tag);
        let job = Job::new(&channel).publishing_at(None);
        world.turn_thief(host(&world), vec![job], Miner::Bribed);
        outwait(&mut world, expiry);
        let lock = OutPoint::new(commitment.compute_txid(), 3);
        let spend = spender(&world, lock).expect("the lock has ended");
        let is_paid = shown_preimages(&spend).next().is_some();
        assert!(is_paid || !is_read, "the colluder has the preimage, and the relay has the lock");
        is_paid
    }
}

#[test]
fn control_a_restored_payee_is_paid_by_its_towers() {
    for publisher in [Side::Host, Side::Guest] {
        assert!(Loss::new(world(), publisher).ends_paid_or_else_unread(), "{publisher:?}");
    }
}

/// The phone has no diary. Another relay gives it the backup, with a ticket of its own.
#[test]
fn a_record_that_is_stamped_for_another_relays_ticket_robs_nobody() {
    let mut loss = Loss::new(World::new(shape(2)), Side::Host);
    let (world, host) = (&mut loss.world, Party::Replica(1, 0));
    let told = overhear(world, (host, PHONE));
    world.partition(&[&[PHONE], &TOWERS]);
    world.wake(PAYEE);
    wait(world, |_| first_backup(&told.borrow()).is_some());
    let mut backup = first_backup(&told.borrow()).unwrap();
    let identity = world.env.shape.seed_of(RELAY).identity_key();
    for ChannelBackup { ticket, .. } in &mut backup.channels {
        *ticket = Ticket::new(RelayId(0), &identity, ticket.tag, ticket.uploader);
    }
    lose_phone(world, PAYEE);
    world.run_for(3000);
    world.erase_diary(PAYEE);
    world.heal();
    world.partition(&[&[PHONE], &[host]]);
    world.distrust(RELAY);
    edit_backups(world, PAYEE, move |given| given.clone_from(&backup));
    loss.ends_paid_or_else_unread();
}

/// A diary lacks the relay's signatures, and the relay gives no backup.
#[test]
fn a_record_that_cannot_spend_the_phones_own_commitment_is_not_sent() {
    let mut loss = Loss::new(world(), Side::Guest);
    loss.world.partition(&[&[PHONE], &[RELAY]]);
    assert!(!loss.ends_paid_or_else_unread());
}
