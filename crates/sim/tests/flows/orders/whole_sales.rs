//! At no moment has a trader claimed a part of a sale, so she may lose coverage at any.

use tallyfern_sim::{Action, Party, Shape, World};
use tallyfern_wallet::{Event, Expiry, PurseWish};
use tallyfern_wire::Amount;
use tallyfern_wire::phone::{ToPhone, ToRelay};

use super::{FAR, NEAR, TRADER};
use crate::liquidity::scene::{fund, received, run_blocks};
use crate::{LONG, run_until_dropped, visit};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Order,
    /// The trader has taken the code, and submits it herself.
    Accepted,
    /// She learns of it only from its letters, which do not say how many they are.
    Unasked,
}

const KINDS: [Kind; 3] = [Kind::Order, Kind::Accepted, Kind::Unasked];
const PURSE: Amount = 100_000;

struct Market {
    world: World,
    /// Each sale's memo and price.
    sales: Vec<(String, Amount)>,
}

impl Market {
    /// Each buyer pays these prices, from purses with one expiry.
    fn new(shape: Shape, kind: Kind, buyers: &[usize], prices: &[Amount]) -> Self {
        let market = Self::in_world(World::new(Shape { phones: 8, ..shape }), kind, buyers, prices);
        let sold = Vec::from_iter(market.sales.iter().map(|&(_, price)| price));
        assert_eq!(sold, prices.repeat(buyers.len()), "{kind:?} sells less");
        market
    }

    /// The buyer's relay is rich, and so backs an open purse that the trader's cannot carry.
    fn at_a_poor_relay(shape: Shape, kind: Kind, price: Amount) -> Self {
        let mut world = World::new(Shape { phones: 8, ..shape });
        fund(&mut world, 0, [1000 * PURSE]);
        run_blocks(&mut world, 10);
        let market = Self::in_world(world, kind, &[FAR], &[price]);
        assert_eq!(market.sales[0].1, price);
        market
    }

    /// If a relay backs only a part of a purse, or promises a smaller float, the price is all of that.
    fn in_world(mut world: World, kind: Kind, buyers: &[usize], prices: &[Amount]) -> Self {
        let mut sales = Vec::new();
        world.open_till(TRADER, Amount::MAX);
        for &buyer in buyers {
            let wish = PurseWish { blocks: 400, ..PurseWish::of(PURSE) };
            world.with_wallet(buyer, |wallet| wallet.keep_purse(wish)).unwrap();
            world.wake(buyer);
        }
        let key = world.env.shape.seed_of(Party::Phone(TRADER)).payment_key();
        for &buyer in buyers {
            visit(&mut world, buyer);
            let purse = world.wallet(buyer).purses().iter().flat_map(|it| &it.notes).sum();
            let float =
                if kind == Kind::Accepted { world.wallet(TRADER).note_float() } else { purse };
            for price in prices.iter().map(|&it| it.min(purse).min(float)).filter(|&it| it > 0) {
                let code = match kind {
                    Kind::Unasked => world.pay_from_purse(buyer, TRADER, price),
                    _ => world.pay_order_from_purse((buyer, TRADER), (sales.len() as u64, price)),
                };
                let code = code.unwrap();
                (kind == Kind::Accepted).then(|| world.accept_notes(TRADER, &code).unwrap());
                sales.push((code.open(&key).unwrap().words.memo, price));
            }
            (kind != Kind::Accepted).then(|| visit(&mut world, buyer));
        }
        Self { world, sales }
    }

    /// With so many letters, a narrow link is shown twenty at first, and claims five.
    fn add_backlog(&mut self) {
        (0..110).for_each(|_| _ = self.world.pay(NEAR, TRADER, 9, Expiry::After(900)).unwrap());
        // The buyers submit what the trader has accepted, as that would fill her link.
        [0, 2, NEAR].into_iter().for_each(|it| visit(&mut self.world, it));
    }

    fn sleep_on_a_draft(&mut self) {
        self.world.wake(TRADER);
        run_until_dropped(&mut self.world, |frame| {
            (frame.from, frame.to) == (Party::Replica(1, 0), Party::Phone(TRADER))
                && frame.messages().iter().any(|it| matches!(it, ToPhone::Draft(_)))
        });
        self.world.vanish(TRADER);
        self.world.remove_taps();
    }

    /// Tells whether all is received in that time.
    fn collects_within(&mut self, ms: u64, case: &str) -> bool {
        let sales = &self.sales;
        self.world.wake(TRADER);
        self.world.run_until(ms, |world| {
            let is_unpaid = |(sale, price): &&(String, Amount)| {
                let (mut claimed, mut received) = (0, 0);
                for event in world.events(TRADER) {
                    match event {
                        Event::Pending { amount, memo, .. } if memo == sale => claimed += amount,
                        Event::Received { amount, memo, .. } if memo == sale => received += amount,
                        _ => {}
                    }
                }
                assert!([0, *price].contains(&claimed), "{case}: {claimed} of {price} is claimed");
                received < *price
            };
            sales.iter().filter(is_unpaid).count() == 0
        })
    }

    fn collect(mut self, within_ms: u64, case: impl std::fmt::Debug) {
        assert!(self.collects_within(within_ms, &format!("{case:?}")), "{case:?} is unpaid");
        self.world.env.shape.phone_kbit_s = None;
        self.world.finish();
    }
}

#[test]
fn sales_are_claimed_whole_though_a_narrow_link_is_shown_only_some_of_their_notes_at_once() {
    for kind in KINDS {
        let mut market = Market::new(Shape::default(), kind, &[0, 2], &[61_237, 24_411]);
        market.add_backlog();
        market.world.env.shape.phone_kbit_s = Some(8);
        assert!(market.collects_within(120_000, &format!("{kind:?}")));
    }
}

#[test]
fn a_sale_waits_whole_for_room_in_its_traders_channel() {
    for (kind, buyer) in KINDS.into_iter().zip([FAR, NEAR, FAR]) {
        let shape = Shape { phone_room: PURSE / 2, ..Shape::default() };
        Market::new(shape, kind, &[buyer], &[PURSE]).collect(30_000, kind);
    }
}

#[test]
fn sales_wait_whole_for_room_on_a_trunk() {
    for kind in KINDS {
        let shape = Shape { trunk_balance: 15 * PURSE, ..Shape::default() };
        // A float is at most one payment on a trunk, which these two are over with their locks.
        let (buyers, price) =
            if kind == Kind::Accepted { (&[0, 2][..], 74_800) } else { (&[0, 2, 4][..], PURSE) };
        Market::new(shape, kind, buyers, &[price]).collect(30_000, kind);
    }
}

#[test]
fn a_sale_is_claimed_whole_wherever_a_wake_is_cut() {
    for (frames, kind) in (1..30).step_by(2).zip(KINDS.into_iter().cycle()) {
        let mut market = Market::new(Shape::default(), kind, &[FAR], &[61_237, 24_411]);
        market.world.cut_after(TRADER, frames);
        market.collects_within(3000, "the first wake");
        market.world.restart_phone(TRADER);
        market.collect(30_000, (frames, kind));
    }
}

#[test]
fn the_locks_of_an_unsigned_draft_are_not_parted_on_a_narrower_link() {
    for kind in KINDS {
        let mut market = Market::new(Shape::default(), kind, &[0, 2], &[61_237, 24_411]);
        market.sleep_on_a_draft();
        market.add_backlog();
        market.world.env.shape.phone_kbit_s = Some(8);
        assert!(market.collects_within(120_000, &format!("{kind:?}")));
    }
}

#[test]
fn a_sale_with_a_note_that_is_slow_to_lock_waits_whole_and_holds_nothing_up() {
    use tallyfern_wire::peer::ToPeer;

    let mut market = Market::new(Shape::default(), Kind::Order, &[FAR], &[61_237]);
    let mut slow = None;
    market.world.tap(move |frame, _| {
        if (frame.from, frame.to) == (Party::Replica(1, 0), Party::Replica(0, 0)) {
            let mut said: Vec<ToPeer> = frame.messages();
            let is_slow = |it: &mut _| matches!(it, ToPeer::Release(it) if *slow.get_or_insert(it.hash) == it.hash);
            if said.extract_if(.., is_slow).count() > 0 {
                frame.set_messages(&said);
            }
        }
        Action::Pass
    });
    assert!(!market.collects_within(60_000, "a slow note"));
    market.world.pay(NEAR, TRADER, 7, LONG).unwrap();
    market.world.wake(NEAR);
    assert!(market.world.run_until(5000, |it| crate::shown!(it, TRADER, Received) == 1));
    market.world.remove_taps();
    market.world.sleep(TRADER);
    market.collect(30_000, "the next wake");
}

#[test]
fn a_sale_is_paid_however_little_its_trunk_or_its_relays_can_carry() {
    let small_trunks = [8, 11].map(|it| Shape { trunk_balance: it * PURSE, ..Shape::default() });
    let poor = [225_000, 625_000, 1_500_000].map(Some).into_iter().flat_map(|relay_funds| {
        [0, PURSE].map(|phone_room| Shape { relay_funds, phone_room, ..Shape::default() })
    });
    // What the float and the purse allow. A relay with nothing spare and no room promises nothing.
    let least = [65_000, 80_000, 0, 20_000, 20_000, 20_000, 32_000, 38_000];
    for (case, shape) in small_trunks.into_iter().chain(poor).enumerate() {
        for (price, is_buyers_rich) in
            [PURSE, 61_237].into_iter().flat_map(|it| [(it, false), (it, true)])
        {
            let mut world = World::new(Shape { phones: 8, ..shape.clone() });
            is_buyers_rich.then(|| fund(&mut world, 0, [1000 * PURSE]));
            run_blocks(&mut world, 10);
            let Market { mut world, sales } =
                Market::in_world(world, Kind::Accepted, &[FAR], &[price]);
            let all = crate::BALANCE + sales.iter().map(|(_, price)| price).sum::<Amount>();
            let sold = all - crate::BALANCE;
            assert!(sold >= price.min(least[case]), "case {case} sells only {sold} of {price}");
            world.wake(TRADER);
            let is_paid =
                world.run_until(30_000, |it| it.wallet(TRADER).balance().spendable == all);
            assert!(is_paid, "{price} in case {case}, from a rich relay: {is_buyers_rich}");
        }
    }
}

#[test]
fn a_purse_is_backed_only_as_far_as_its_sale_is_claimed_whole() {
    let small_trunks = Shape { trunk_balance: 8 * PURSE, ..Shape::default() };
    let poor = Shape { relay_funds: Some(5 * PURSE), phone_room: 0, ..Shape::default() };
    for (shape, kind) in [(small_trunks, Kind::Accepted), (poor, Kind::Order)] {
        let world = World::new(Shape { phones: 8, ..shape });
        let market = Market::in_world(world, kind, &[FAR], &[PURSE]);
        assert!((PURSE / 10..PURSE).contains(&market.sales[0].1), "{:?}", market.sales);
        market.collect(30_000, kind);
    }
}

fn too_poor_for_a_purse() -> Shape {
    Shape { relay_funds: Some(225_000), phone_room: 0, ..Shape::default() }
}

#[test]
fn a_sale_that_was_not_accepted_is_never_claimed_in_part() {
    for kind in [Kind::Order, Kind::Unasked] {
        let mut market = Market::at_a_poor_relay(too_poor_for_a_purse(), kind, PURSE);
        market.collects_within(60_000, &format!("{kind:?}"));
    }
}

#[test]
fn a_restored_trader_collects_a_sale_that_is_too_large_as_if_she_had_accepted_it() {
    let Market { mut world, .. } =
        Market::at_a_poor_relay(too_poor_for_a_purse(), Kind::Unasked, PURSE);
    world.restore_from_seed(TRADER);
    world.wake(TRADER);
    assert!(world.run_until(300_000, |it| received(it, TRADER) == PURSE));
}

fn collect_a_whole_purse_in_wakes_of(ms: u64, kind: Kind) {
    let mut market = Market::new(Shape::default(), kind, &[FAR], &[PURSE]);
    (market.world.env.shape.phone_kbit_s, market.world.env.shape.phone_rtt_ms) = (Some(8), 1000);
    let is_paid = (0..20).any(|_| {
        let is_paid = market.collects_within(ms, "a short wake");
        market.world.sleep(TRADER);
        market.world.run_for(2000);
        is_paid
    });
    assert!(is_paid, "short wakes collect nothing");
}

#[test]
#[should_panic = "short wakes collect nothing"]
fn a_large_sale_is_collected_in_short_wakes_on_a_narrow_link() {
    collect_a_whole_purse_in_wakes_of(12_000, Kind::Order);
}

#[test]
fn a_sale_that_one_wake_has_released_is_claimed_in_the_next() {
    collect_a_whole_purse_in_wakes_of(20_000, Kind::Order);
    collect_a_whole_purse_in_wakes_of(16_000, Kind::Unasked);
}

#[test]
fn the_locks_of_an_unsigned_draft_are_not_parted_if_the_next_greeting_has_no_draft() {
    for (kind, silent_ms) in KINDS.into_iter().flat_map(|it| [2000, 6000].map(|ms| (it, ms))) {
        let mut market = Market::new(Shape::default(), kind, &[FAR], &[PURSE]);
        market.sleep_on_a_draft();
        market.world.env.shape.phone_kbit_s = Some(8);
        market.world.tap(move |frame, _| match frame.from {
            Party::Tower(_) => Action::Delay(silent_ms),
            _ => Action::Pass,
        });
        market.world.wake(TRADER);
        market.world.run_for(1500);
        market.world.remove_taps();
        market.collect(120_000, (kind, silent_ms));
    }
}

#[test]
fn a_trader_submits_each_large_sale_once_on_a_narrow_link() {
    let mut market = Market::new(Shape::default(), Kind::Accepted, &[0, 2], &[PURSE]);
    (market.world.env.shape.phone_kbit_s, market.world.env.shape.phone_rtt_ms) = (Some(8), 1000);
    let mut submitted = 0;
    market.world.tap(move |frame, _| {
        if (frame.from, frame.to) == (Party::Phone(TRADER), Party::Replica(1, 0)) {
            submitted +=
                frame.messages().iter().filter(|it| matches!(it, ToRelay::Assign(_))).count();
        }
        assert!(submitted <= 2, "her repeats fill the link");
        Action::Pass
    });
    assert!(market.collects_within(200_000, "two sales"));
}
