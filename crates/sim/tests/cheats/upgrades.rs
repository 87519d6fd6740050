//! A channel of 0.2.0, whose revocation secrets other copies have too, until its splice (R8).

use tallyfern_sim::{Party, World};
use tallyfern_wallet::{CloseError, Event, Expiry, ReadOnly, Wallet};
use tallyfern_wire::channel::{Changes, ClaimLock};
use tallyfern_wire::phone::ToRelay;
use tallyfern_wire::{Amount, codec, upgrade};

use crate::backups::with_letter;
use crate::scene::*;

const PHONE: Party = Party::Phone(PAYEE);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flag {
    None,
    Restored,
    Stale,
}

/// Writes the sleeping payee's account as 0.2.0 did, and starts the wallet with an empty keystore.
fn upgrade(world: &mut World, flag: Flag) {
    let (channel, (mut store, _)) = (own_channel(world, PAYEE), world.image(PAYEE));
    let ticket = world.env.relay_stores[0].channel(channel.terms().tag()).unwrap().ticket();
    let (stale, restored) = (flag == Flag::Stale, flag == Flag::Restored);
    // Every field that is left out is empty, false or its first variant, and so a zero.
    let home = (channel, ticket.unwrap(), [0u8; 6], stale, restored, [0u8; 2]);
    let (next_number, next_channel, stays, room) = (100u64, 1u32, true, START);
    let start = (0u8, next_number, next_channel, 0u8, stays, room, [0u8; 2]);
    let move_is_stored = true;
    store.account =
        upgrade::encode_versioned(2, &(start, Some(home), [0u8; 5], move_is_stored, [0u8; 5]));
    world.run_image(PAYEE, (store, None));
}

fn refuse_splices(world: &mut World) {
    world.distrust(RELAY);
    world.rewrite((PHONE, RELAY), |all| all.retain(|it| !matches!(it, ToRelay::WantSplice)));
}

fn spendable(world: &World) -> Amount {
    world.wallet(PAYEE).balance().spendable
}

#[test]
fn it_offers_and_releases_nothing_before_its_splice_and_everything_after() {
    let mut world = world();
    hold(&mut world, FAR);
    upgrade(&mut world, Flag::None);
    let old = own_channel(&world, PAYEE);
    world.pay(PAYEE, PAYER, 1000, Expiry::After(FAR)).unwrap();
    let heard = overhear(&mut world, (PHONE, RELAY));
    let offers = overhear_offers(&mut world, PAYEE);
    refuse_splices(&mut world);
    visit(&mut world, PAYEE);
    assert!(heard.borrow().contains(&ToRelay::WantSplice));
    assert!(!heard.borrow().iter().any(|it| matches!(it, ToRelay::Step(_) | ToRelay::Release(_))));
    assert!(offers.borrow().is_empty());
    world.remove_taps();
    world.wake(PAYEE);
    wait(&mut world, |world| shows(world, PAYEE, is_received));
    assert!(shows(&world, PAYEE, |it| matches!(it, Event::Saved { .. })));
    let new = own_channel(&world, PAYEE);
    assert_ne!(new.keys().revocation_secret(0), old.keys().revocation_secret(0));
}

#[test]
fn it_reveals_under_no_claim_lock_that_its_relay_offers_unasked() {
    let (mut world, letter) = with_letter();
    upgrade(&mut world, Flag::None);
    refuse_splices(&mut world);
    let forger = forger(&mut world, PAYEE);
    world.wake(PAYEE);
    world.run_for(500);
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
    world.run_for(2000);
    assert!(forger.state().heard.contains(&ToRelay::CancelClaims(1)));
    assert!(!shows(&world, PAYEE, is_pending));
}

#[test]
fn its_close_publishes_only_the_spliced_channel_unless_it_is_unchecked() {
    for is_spliced in [true, false] {
        let mut world = world();
        upgrade(&mut world, Flag::None);
        let old = own_channel(&world, PAYEE);
        (!is_spliced).then(|| refuse_splices(&mut world));
        world.close(PAYEE).unwrap();
        world.wake(PAYEE);
        pass_blocks(&mut world, 12);
        let published = world.env.history.commitments.iter();
        let funding = published.map(|it| it.what.input[0].previous_output).next();
        assert!(funding.is_some() == is_spliced && funding != Some(old.terms().funding));
        if !is_spliced {
            let advises = |it: &Event| matches!(it, Event::Delayed(it) if it.contains("unchecked"));
            assert!(shows(&world, PAYEE, advises));
            world.with_wallet(PAYEE, Wallet::close_unchecked).unwrap();
        }
        assert_swept(cash_out(&mut world, PAYEE), START, is_spliced);
    }
}

#[test]
fn an_update_that_the_upgrade_cut_short_ends_and_the_payment_comes_after_the_splice() {
    for frames in 4..=5 {
        let mut world = world();
        hold(&mut world, FAR);
        world.cut_after(PAYEE, frames);
        visit(&mut world, PAYEE);
        assert!(!shows(&world, PAYEE, is_pending), "{frames} frames");
        assert!(!world.hosted_channel(PAYEE).is_at_rest(), "{frames} frames");
        upgrade(&mut world, Flag::None);
        world.wake(PAYEE);
        wait(&mut world, |world| shows(world, PAYEE, is_received));
        assert!(shows(&world, PAYEE, is_spliced) && world.env.history.commitments.is_empty());
        assert_eq!(spendable(&world), START + AMOUNT, "{frames} frames");
    }
}

#[test]
fn a_file_that_was_restored_or_stale_publishes_nothing_and_is_paid_by_its_relays_close() {
    for flag in [Flag::Restored, Flag::Stale] {
        let mut world = world();
        upgrade(&mut world, flag);
        let refusal = match flag {
            Flag::Stale => CloseError::ReadOnly(ReadOnly::Outdated),
            _ => CloseError::NoChannel,
        };
        assert_eq!(world.with_wallet(PAYEE, Wallet::close_unchecked), Err(refusal));
        (flag == Flag::Stale).then(|| world.take_over(PAYEE));
        world.wake(PAYEE);
        wait(&mut world, |world| spendable(world) == START);
        assert!(world.env.history.commitments.iter().all(|it| it.party == RELAY));
    }
}

/// A channel from before 0.6.0 is spliced into the newest kind.
pub mod solo_claims {
    use tallyfern_sim::{Death, Disk, Shape};
    use tallyfern_wire::channel::ChannelKind::{self, Phone, SoloClaimPhone};

    use tallyfern_wire::deadlines::MAX_EXPIRY_BLOCKS;

    use super::*;

    /// The payee's channel is of the older kind on both disks. Its first state keeps the signatures
    /// of the newest, so it must not be published.
    fn older_world() -> World {
        aged(World::new(Shape { penalty_window: 1800, ..shape(1) }))
    }

    pub fn aged(world: World) -> World {
        aged_to(SoloClaimPhone, world)
    }

    fn aged_to(older: ChannelKind, mut world: World) -> World {
        pass_blocks(&mut world, 10);
        let funding = own_channel(&world, PAYEE).terms().funding;
        let [new, old] = [Phone, older].map(|kind| codec::encode(&(kind, funding)));
        let edit = |bytes: &mut [u8]| {
            while let Some(at) = bytes.windows(new.len()).position(|it| it == new) {
                bytes[at] = old[0];
            }
        };
        world.kill(RELAY, Death::Crash);
        world.edit_disk(RELAY, edit);
        world.drop_indexes(RELAY);
        world.start(RELAY, Disk::Kept);
        let (mut store, mark) = world.image(PAYEE);
        edit(&mut store.account);
        world.run_image(PAYEE, (store, mark));
        world.run_for(70_000);
        assert_eq!(kind(&world), older);
        world
    }

    fn kind(world: &World) -> ChannelKind {
        world.wallet(PAYEE).channel().unwrap().terms().kind
    }

    #[test]
    fn a_wake_with_nothing_to_do_splices_it_for_no_fee() {
        let mut world = older_world();
        world.wake(PAYEE);
        wait(&mut world, |world| world.wallet(PAYEE).is_synced());
        assert_eq!((kind(&world), spendable(&world)), (Phone, START));
        assert_eq!(world.wallet(PAYEE).chain_fees(), 0);
    }

    #[test]
    fn its_relay_closes_it_after_30_days_of_sleep_and_no_other() {
        assert_is_closed_after_30_days(older_world());
    }

    #[test]
    fn its_relay_also_closes_one_that_only_lacks_a_bell() {
        let world = World::new(Shape { penalty_window: 1800, ..shape(1) });
        assert_is_closed_after_30_days(aged_to(ChannelKind::NoBellPhone, world));
    }

    fn assert_is_closed_after_30_days(mut world: World) {
        let (funding, first) = (own_channel(&world, PAYEE).terms().funding, world.height());
        // The height is stored, so a new leader gives no new notice.
        world.mine(MAX_EXPIRY_BLOCKS - 100);
        world.kill(RELAY, Death::Crash);
        world.start(RELAY, Disk::Kept);
        world.run_for(20_000);
        assert!(world.env.history.commitments.is_empty(), "it is closed early");
        world.run_to_height(first + MAX_EXPIRY_BLOCKS + 5);
        let closes = world.env.history.commitments.iter();
        assert_eq!(Vec::from_iter(closes.map(|it| it.what.input[0].previous_output)), [funding]);
    }

    #[test]
    fn a_payee_is_paid_first_and_spliced_after() {
        let mut world = older_world();
        hold(&mut world, FAR);
        world.env.shape.phone_rtt_ms = 1500;
        world.wake(PAYEE);
        assert!(world.run_until(8000, |world| shows(world, PAYEE, is_received)));
        assert_eq!(kind(&world), SoloClaimPhone);
        wait(&mut world, |world| kind(world) == Phone);
        assert_eq!(spendable(&world), START + AMOUNT);
    }

    #[test]
    fn a_payee_on_a_slow_link_is_spliced_before_its_relay_would_close_it() {
        let mut world = older_world();
        world.mine(MAX_EXPIRY_BLOCKS / 2);
        world.run_for(90_000);
        hold(&mut world, FAR);
        world.env.shape.phone_rtt_ms = 3000;
        world.wake(PAYEE);
        assert!(world.run_until(30_000, |world| shows(world, PAYEE, is_received)));
        assert!(world.run_until(60_000, |world| world.wallet(PAYEE).is_synced()));
        assert_eq!((kind(&world).has_bell(), spendable(&world)), (true, START + AMOUNT));
    }

    #[test]
    #[should_panic(expected = "it keeps its older kind")]
    fn a_first_wake_on_a_slow_link_splices_it() {
        let mut world = older_world();
        world.env.shape.phone_rtt_ms = 3000;
        world.wake(PAYEE);
        world.run_for(90_000);
        assert!(kind(&world).has_bell(), "it keeps its older kind");
    }

    /// Wherever the splice's wake ends.
    #[test]
    fn a_payee_whose_splice_was_cut_short_is_paid_within_30_seconds() {
        let cuts = [1500, 3000].into_iter().flat_map(|rtt| (2..10).map(move |it| (rtt, it * rtt)));
        for (rtt_ms, awake_ms) in cuts {
            let mut world = older_world();
            world.env.shape.phone_rtt_ms = rtt_ms;
            world.wake(PAYEE);
            world.run_for(awake_ms);
            world.vanish(PAYEE);
            world.env.shape.phone_rtt_ms = 100;
            hold(&mut world, FAR);
            world.run_for(60_000);
            world.env.shape.phone_rtt_ms = rtt_ms;
            world.wake(PAYEE);
            let is_paid = world.run_until(30_000, |world| shows(world, PAYEE, is_received));
            assert!(is_paid, "after a wake of {awake_ms} ms at {rtt_ms}");
        }
    }

    #[test]
    fn a_payer_is_not_held_up_and_nothing_is_spliced_in_a_flood() {
        let mut world = older_world();
        world.pay(PAYEE, PAYER, 1000, Expiry::After(FAR)).unwrap();
        visit(&mut world, PAYEE);
        assert!(shows(&world, PAYEE, |it| matches!(it, Event::Saved { .. })));
        world.flood(20, 10.0);
        world.run_for(6000);
        world.wake(PAYEE);
        assert!(world.run_until(3000, |world| world.wallet(PAYEE).is_synced()));
        assert_eq!(kind(&world), SoloClaimPhone);
    }
}
