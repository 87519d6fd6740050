//! What becomes of a payer's holds when a reorg confirms a splice that had lost.

use bitcoin::{OutPoint, Transaction};
use tallyfern_sim::cheats::Job;
use tallyfern_sim::{Shape, World};
use tallyfern_wallet::Expiry;
use tallyfern_wallet::phone::TransferStatus;
use tallyfern_wire::Height;
use tallyfern_wire::chain::OutputStatus;

use super::splices::sign_splice;
use super::{harsh_world, pass_blocks, withdraw};
use crate::{AMOUNT, BALANCE, hold, shown, visit};

const PAYER: usize = 1;
const PAYEE: usize = 2;
const LIFE: Height = 120;

/// A payment of phone 0 has the payer topped up at its next wake, and is soon refunded.
fn world_with_a_hold(relays: u16) -> World {
    let shape = Shape { phones: 3, relays, phone_room: 2 * AMOUNT, ..Shape::default() };
    let mut world = harsh_world(shape);
    hold(&mut world, PAYER, PAYEE, Expiry::After(LIFE));
    world.pay(0, PAYER, 20 * AMOUNT, Expiry::After(34)).unwrap();
    visit(&mut world, 0);
    world
}

fn lose_splice(world: &mut World) -> (Transaction, Height) {
    let (splice, fork) = (sign_splice(world, PAYER), world.height());
    world.reorg_and_drop(0);
    assert!(world.confirm_instead(world.respend(&splice).unwrap()));
    world.env.chain.is_mining = true;
    pass_blocks(world, 10);
    (splice, fork)
}

fn confirm_after_all(world: &mut World, (splice, fork): (Transaction, Height)) {
    world.reorg_and_drop(world.height() - fork);
    assert!(world.confirm_instead(splice));
    pass_blocks(world, 10);
}

fn splice_again(world: &mut World, times: usize) {
    if times > 0 {
        world.wake(PAYER);
        assert!(world.run_until(20_000, |world| world.wallet(PAYER).is_synced()));
        world.sleep(PAYER);
    }
    (1..times).for_each(|_| withdraw(world, PAYER, 1000));
    assert_eq!(shown!(world, PAYER, Spliced), times);
}

/// The checks excuse a relay's loss after a deep reorg, so this also asks what the payer has paid.
fn assert_paid_once(mut world: World) {
    world.wake(PAYER);
    pass_blocks(&mut world, LIFE + 80);
    visit(&mut world, PAYEE);
    let ends = (shown!(world, PAYER, Delivered), shown!(world, PAYER, Refunded));
    assert_eq!((shown!(world, PAYEE, Received), ends), (1, (1, 0)));
    let spent = BALANCE - world.wallet(PAYER).holdings().total();
    assert_eq!(spent / AMOUNT, 1, "the payer has spent {spent}");
    world.finish();
}

fn pay_through_rival_splices(splices: usize) {
    for (relays, is_early) in [(1, true), (1, false), (2, true), (2, false)] {
        let mut world = world_with_a_hold(relays);
        let lost = lose_splice(&mut world);
        splice_again(&mut world, splices);
        if is_early {
            visit(&mut world, PAYEE);
        }
        confirm_after_all(&mut world, lost);
        visit(&mut world, PAYEE);
        assert_paid_once(world);
    }
}

#[test]
fn a_splice_that_wins_after_all_ends_the_channel_that_had_gone_on() {
    pay_through_rival_splices(0);
}

#[test]
fn a_hold_moves_from_a_void_splice_to_the_one_that_wins() {
    pay_through_rival_splices(1);
}

#[test]
fn a_hold_moves_back_through_two_void_splices_to_the_one_that_wins() {
    pay_through_rival_splices(2);
}

/// No funding becomes final anew, so only the end of the void splice can move the hold.
#[test]
fn a_hold_moves_again_when_a_second_reorg_brings_the_void_splice_back() {
    for (relays, is_early) in [(1, true), (1, false), (2, true), (2, false)] {
        let mut world = world_with_a_hold(relays);
        let (splice, fork) = lose_splice(&mut world);
        splice_again(&mut world, 1);
        let first_branch = world.reorg_and_drop(world.height() - fork);
        assert!(world.confirm_instead(splice));
        pass_blocks(&mut world, 10);
        if is_early {
            visit(&mut world, PAYEE);
        }
        world.reorg_and_drop(world.height() - fork);
        first_branch.into_iter().for_each(|tx| assert!(world.confirm_instead(tx)));
        pass_blocks(&mut world, 10);
        visit(&mut world, PAYEE);
        assert_paid_once(world);
    }
}

/// Nothing is promised to an image of a phone.
fn assert_relays_are_sound(world: &World) {
    let faults = world.check().into_iter().filter(|it| it.check == "invariant");
    assert_eq!(faults.map(|it| it.to_string()).next(), None);
}

/// An image from before the splice stands for a payer that does not splice again before it pays.
#[test]
fn a_hold_that_the_winning_splice_lacks_is_not_delivered() {
    for is_splicing in [false, true] {
        let mut world = world_with_a_hold(1);
        let image = world.image(PAYER);
        let lost = lose_splice(&mut world);
        world.run_image(PAYER, image);
        // Its later pages would turn it read-only.
        world.erase_diary(PAYER);
        hold(&mut world, PAYER, PAYEE, Expiry::After(LIFE));
        assert_eq!(shown!(world, PAYER, Saved), 2);
        if is_splicing {
            world.withdraw(PAYER, 1000).unwrap();
            world.env.chain.is_mining = false;
            visit(&mut world, PAYER);
            world.env.chain.is_mining = true;
        }
        confirm_after_all(&mut world, lost);
        visit(&mut world, PAYEE);
        assert_eq!(shown!(world, PAYEE, Received), 1, "the relay has paid for nothing");
        assert_relays_are_sound(&world);
    }
}

/// Its splice loses to the phone's own commitment, which is final. Gives the splice and the fork.
fn withdrawal_that_a_close_overtakes() -> (World, (Transaction, Height)) {
    let mut world = harsh_world(Shape::default());
    world.withdraw(PAYER, AMOUNT).unwrap();
    let lost = (sign_splice(&mut world, PAYER), world.height());
    world.reorg_and_drop(0);
    let commitment = Job::new(world.wallet(PAYER).channel().unwrap()).commitment(world.ledger());
    world.close(PAYER).unwrap();
    assert!(world.confirm_instead(commitment));
    world.env.chain.is_mining = true;
    world.wake(PAYER);
    (world, lost)
}

fn withdrawal_status(world: &World) -> TransferStatus {
    let mut transfers = world.env.phone_stores[PAYER].transfers.values();
    transfers.find(|it| it.address().is_some()).unwrap().status
}

#[test]
fn a_withdrawal_whose_splice_wins_after_all_was_not_shown_as_cancelled() {
    for blocks in [10, 80] {
        let (mut world, lost) = withdrawal_that_a_close_overtakes();
        pass_blocks(&mut world, blocks);
        assert_eq!(withdrawal_status(&world), TransferStatus::Withdrawing);
        confirm_after_all(&mut world, lost);
        world.finish();
        assert_eq!(world.ledger().coins(&world.bank_key(PAYER)).len(), 1);
        assert_eq!(withdrawal_status(&world), TransferStatus::Withdrawn);
    }
}

#[test]
fn a_withdrawal_that_a_close_has_overtaken_is_cancelled_once_that_is_buried() {
    let (mut world, _) = withdrawal_that_a_close_overtakes();
    pass_blocks(&mut world, 110);
    assert_eq!(withdrawal_status(&world), TransferStatus::Cancelled);
    assert!(world.wallet(PAYER).balance().spendable > BALANCE - AMOUNT, "it has no new channel");
    world.finish();
}

/// The relay has settled the hold in the old channel, and forgotten it. The payer then sleeps.
#[test]
fn a_relay_closes_a_winning_splice_that_has_a_hold_which_had_ended() {
    let mut world = world_with_a_hold(1);
    let image = world.image(PAYER);
    let lost = lose_splice(&mut world);
    world.run_image(PAYER, image);
    [PAYEE, PAYER].into_iter().for_each(|phone| visit(&mut world, phone));
    assert_eq!(shown!(world, PAYER, Delivered), 1);
    let winner = OutPoint::new(lost.0.compute_txid(), 0);
    confirm_after_all(&mut world, lost);
    assert_relays_are_sound(&world);
    assert!(matches!(world.ledger().output(winner), OutputStatus::Spent(_)), "it stays open");
}
