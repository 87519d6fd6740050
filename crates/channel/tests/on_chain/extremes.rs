//! Every corner of the limits, on a ledger that runs Bitcoin Core's interpreter.

use tallyfern_channel::State;
use tallyfern_channel::closing::Fate;
use tallyfern_channel::records::Remedy;
use tallyfern_channel::tx::BUDGET;
use tallyfern_simchain::Ledger;
use tallyfern_wire::channel::Side::{Guest, Host};
use tallyfern_wire::channel::{ChannelKind, ClaimLock};
use tallyfern_wire::deadlines::MAX_EXPIRY_BLOCKS;
use tallyfern_wire::envelope::RecordKind::Penalty;
use tallyfern_wire::limits::{MAX_CLAIM_HASHES, MAX_HOLDS, MAX_TRUNK_LOCKS};
use tallyfern_wire::{Amount, Height};

use crate::world::*;

const FIRST_CLAIM: u32 = 10_000;

#[derive(Clone, Copy, Debug)]
struct Corner {
    kind: ChannelKind,
    window: u16,
    /// How many, and of what amount.
    holds: (u32, Amount),
    /// How many, of how many hashes, and of what amount.
    claims: (u32, u32, Amount),
    timeout: Height,
    /// Whose balance is empty.
    is_guest_empty: bool,
}

impl Corner {
    /// All but those whose split cannot pay its fee, which has a test of its own.
    fn all() -> Vec<Self> {
        let (most, hashes) = (MAX_HOLDS as u32, MAX_CLAIM_HASHES as u32);
        let few = [(0, 0), (1, 1), (57, 1), (58, 1), (58, 200), (272, 1), (273, 1), (300, 9000)];
        let claims = [(0, 0, 0), (1, 1, 1), (4, 1, 1), (4, hashes, 400_000)];
        let mut all = Vec::new();
        for (at, holds) in few.into_iter().enumerate() {
            for (next, claims) in claims.into_iter().enumerate() {
                for is_guest_empty in [false, true] {
                    let turn = at + next + usize::from(is_guest_empty);
                    let kind = [ChannelKind::Phone, ChannelKind::UnsealedPhone][turn / 3 % 2];
                    let (window, timeout) = [(5, 0), (20, 1), (u16::MAX, 70_000)][turn % 3];
                    all.push(Self { kind, window, holds, claims, timeout, is_guest_empty });
                }
            }
        }
        let last = Self { kind: ChannelKind::Phone, window: 20, timeout: 1, ..all[all.len() - 1] };
        all.push(Self { holds: (most, 1000), ..last });
        all
    }

    fn open(self) -> (Ledger, Channel, State) {
        let mut ledger = Ledger::default();
        let channel = Channel::open(&mut ledger, self.kind, self.window, "first");
        ledger.mine(2);
        let ((holds, amount), (locks, hashes, worth)) = (self.holds, self.claims);
        let holds = (0..holds).map(|it| lock(it, amount, self.timeout.max(1), Guest)).collect();
        let claims = (0..locks).map(|at| FIRST_CLAIM + at * hashes).map(|first| ClaimLock {
            timeout: self.timeout,
            window: self.window,
            ..claim(first..first + hashes, worth)
        });
        let guest = if self.is_guest_empty { 0 } else { BALANCES - self.held() - self.claimed() };
        let state = channel.state(guest, holds, claims.collect());
        (ledger, channel, state)
    }

    fn held(self) -> Amount {
        Amount::from(self.holds.0) * self.holds.1
    }

    fn claimed(self) -> Amount {
        Amount::from(self.claims.0) * self.claims.2
    }

    fn claimed_payments(self) -> std::ops::Range<u32> {
        FIRST_CLAIM..FIRST_CLAIM + self.claims.0 * self.claims.1
    }
}

#[test]
fn control_a_phone_with_no_coin_closes_every_corner_alone() {
    for (corner, publisher) in Corner::all().into_iter().flat_map(|it| SIDES.map(|by| (it, by))) {
        let (mut ledger, channel, state) = corner.open();
        ledger.submit(channel.commitment(&state, publisher)).unwrap();
        ledger.mine(1);
        let phone = channel.node(Guest, &state).knowing(corner.claimed_payments());
        let [phone] = finish(&mut ledger, [&phone]);
        let due = state.balances.guest + corner.held() + corner.claimed();
        let fees = 170 * Amount::from(1 + corner.holds.0 + corner.claims.0);
        assert_eq!(won(&phone), due, "{corner:?} {publisher:?}");
        assert!(phone.chain_fees <= fees, "{corner:?} {publisher:?}: {}", phone.chain_fees);
    }
}

#[test]
fn control_a_relay_takes_all_that_is_its_own_in_every_corner() {
    for (corner, publisher) in Corner::all().into_iter().flat_map(|it| SIDES.map(|by| (it, by))) {
        let (mut ledger, channel, state) = corner.open();
        ledger.submit(channel.commitment(&state, publisher)).unwrap();
        ledger.mine(1);
        let [relay] = finish(&mut ledger, [&channel.node(Host, &state).knowing(0..corner.holds.0)]);
        let due = channel.terms.capacity - state.balances.guest;
        assert_eq!(won(&relay), due, "{corner:?} {publisher:?}");
    }
}

#[test]
fn control_towers_take_every_claim_in_every_corner() {
    let corners = Corner::all().into_iter().filter(|it| it.claims.0 > 0);
    for (corner, publisher) in corners.flat_map(|it| SIDES.map(|by| (it, by))) {
        let (mut ledger, channel, state) = corner.open();
        let record = channel.claim_record(&state, corner.claimed_payments()).unwrap();
        let commitment = channel.commitment(&state, publisher);
        let remedy = Remedy::new(&commitment, CLAIM, &record, corner.window).unwrap();
        ledger.submit(commitment).unwrap();
        let tower = Tower { remedy, published: ledger.mine(1).height, fee_coin: None };
        let plan = tower.finish(&mut ledger);
        assert_eq!((plan.finished, plan.missed), (Some(4), false), "{corner:?} {publisher:?}");
    }
}

#[test]
fn control_no_cheat_keeps_anything_of_a_revoked_corner() {
    for (corner, cheat) in Corner::all().into_iter().flat_map(|it| SIDES.map(|by| (it, by))) {
        let (mut ledger, channel, state) = corner.open();
        let known = corner.claimed_payments().filter(|_| cheat == Guest);
        let thief = channel.node(cheat, &state).knowing(known).publishing();
        let [victim, thief] = finish(&mut ledger, [&channel.victim(cheat.other()), &thief]);
        assert_eq!(received(&thief), 0, "{corner:?} {cheat:?}");
        assert!(received(&victim) + 700 > BALANCES, "{corner:?} {cheat:?}: {}", received(&victim));
    }
}

/// The least that the penalty's signatures secure, as anybody may send the dearest.
fn secured_by_a_penalty(corner: Corner) -> Amount {
    let (mut ledger, channel, state) = corner.open();
    let tower = channel.tower(&mut ledger, &state, Penalty, &channel.penalty_record(&state, Guest));
    ledger.mine(1);
    let late = Tower { remedy: tower.remedy.clone(), published: 0, fee_coin: None };
    let mut later = ledger.clone();
    later.mine(corner.window.into());
    let dearest = late.plan(&later).offers;
    assert!(dearest.iter().all(|it| it.output.len() == 2), "{corner:?}");
    let payouts = dearest.iter().map(|it| it.output[0].value.to_sat());
    let secured = state.balances.guest + payouts.sum::<Amount>();
    assert!(!tower.finish(&mut ledger).missed);
    secured
}

fn assert_penalties_secure_both_balances(is_at_the_limit: bool) {
    for corner in Corner::all() {
        let is_sealed = corner.kind == ChannelKind::Phone && corner.holds.0 > 0;
        if (is_sealed && corner.claims.0 == 4) == is_at_the_limit {
            let secured = secured_by_a_penalty(corner);
            assert!(secured >= BALANCES, "{secured} of {BALANCES}: {corner:?}");
        }
    }
}

#[test]
fn control_a_towers_penalty_secures_both_balances_in_other_corners() {
    assert_penalties_secure_both_balances(false);
}

#[test]
fn a_towers_penalty_secures_both_balances_with_holds_and_four_claim_locks() {
    assert_penalties_secure_both_balances(true);
}

/// Its signatures fix one payout for each input, and whoever sends it can have the rest.
#[test]
#[should_panic(expected = "86 of the balances are not secured")]
fn a_penalty_of_an_older_release_secures_both_balances_with_holds_and_four_claim_locks() {
    let (kind, holds, claims) = (ChannelKind::SoloClaimPhone, (1, 1), (4, 1, 1));
    let corner = Corner { kind, window: 20, holds, claims, timeout: 1, is_guest_empty: true };
    let (mut ledger, channel, state) = corner.open();
    let tower = channel.tower(&mut ledger, &state, Penalty, &channel.old_penalty_record(&state));
    ledger.mine(1);
    let penalty = tower.plan(&ledger).offers.remove(0);
    let payouts = penalty.output.iter().take(penalty.input.len()).map(|it| it.value.to_sat());
    let short = BALANCES.saturating_sub(payouts.sum());
    assert!(short == 0, "{short} of the balances are not secured");
}

/// No later release takes such holds. The relay is gone, and they are far from their expiry.
#[test]
#[should_panic(expected = "its balance is still in the vault")]
fn a_phone_gets_its_balance_from_under_the_tiny_holds_of_an_older_release() {
    for amount in [50, 10] {
        let (mut ledger, channel) = open(ChannelKind::SoloClaimPhone);
        let holds = (0..400).map(|it| lock(it, amount, 1000, Guest)).collect();
        let phone = channel.node(Guest, &channel.state(1_000_000, holds, vec![])).publishing();
        for _ in 0..4 * WINDOW {
            let packages = phone.resolve(&ledger).packages;
            packages.into_iter().for_each(|it| _ = ledger.submit_package(it));
            ledger.mine(1);
        }
        let is_paid = channel.on_chain(&ledger, Guest) > 990_000;
        assert!(is_paid || amount == 10, "holds of {amount} pay for their split");
        assert!(is_paid, "its balance is still in the vault");
    }
}

/// What the guest's 400 locks of 1 take from the host, in a close by the guest.
fn hosts_cost_of_its_guests_locks(kind: ChannelKind) -> Amount {
    let [empty, full] = [0, 400].map(|count| {
        let (mut ledger, channel) = open(kind);
        let locks = (0..count).map(|it| lock(it, 1, 10, Guest)).collect();
        let state = channel.state(4_000_000 - Amount::from(count), locks, vec![]);
        let (host, guest) = (channel.node(Host, &state), channel.node(Guest, &state).publishing());
        finish(&mut ledger, [&host, &guest]);
        channel.on_chain(&ledger, Host)
    });
    empty.saturating_sub(full)
}

#[test]
fn control_a_trunks_host_pays_nothing_for_its_guests_locks() {
    assert_eq!(hosts_cost_of_its_guests_locks(TRUNK), 0);
}

#[test]
#[should_panic(expected = "the host has paid for them")]
fn the_host_of_an_older_trunk_pays_nothing_for_its_guests_locks() {
    assert_eq!(hosts_cost_of_its_guests_locks(HOST_PAID_TRUNK), 0, "the host has paid for them");
}

#[test]
fn control_a_full_trunk_ends_without_a_fee_coin() {
    for (publisher, expiry) in [(Host, 30), (Guest, MAX_EXPIRY_BLOCKS / 10)] {
        let (mut ledger, channel) = open(TRUNK);
        let count = 2 * MAX_TRUNK_LOCKS as u32;
        let locks = (0..count).map(|it| lock(it, 1, expiry, SIDES[it as usize % 2])).collect();
        let state = channel.state(4_000_000, locks, vec![]);
        let [mut host, mut guest] = SIDES.map(|it| channel.node(it, &state).knowing(0..count / 2));
        (host.publish, guest.publish) = (publisher == Host, publisher == Guest);
        let [host, guest] = finish(&mut ledger, [&host, &guest]);
        assert_eq!(host.locks, guest.locks);
        assert_eq!(won(&guest), 4_000_000 + Amount::from(count / 2));
        assert_eq!(won(&host) + won(&guest), channel.terms.capacity);
    }
}

/// The phone has published a lock of this many payments, and strangers then pay twice the usual rate.
fn second_stage_in_a_mild_flood(payments: u32) {
    let (mut ledger, channel) = open(ChannelKind::Phone);
    let state = channel.state(1_000_000, vec![], vec![claim(0..payments, 5_000_000)]);
    ledger.submit(channel.commitment(&state, Guest)).unwrap();
    ledger.mine(1);
    ledger.set_block_txs(4);
    ledger.flood(4, 20, 2.0).unwrap();
    let offers = channel.node(Guest, &state).knowing(0..payments).act(&mut ledger).packages;
    ledger.mine(2);
    for stage in offers.iter().flatten() {
        let (is_in, vbytes) = (ledger.height_of(stage.compute_txid()).is_some(), stage.vsize());
        assert!(is_in, "it shows its preimages for {BUDGET} on {vbytes} virtual bytes");
    }
}

#[test]
fn control_a_small_second_stage_beats_twice_the_usual_rate() {
    second_stage_in_a_mild_flood(1);
}

/// As a host could have it signed before 0.5.0.
#[test]
fn a_payment_that_one_lock_has_paid_is_not_lost_with_another() {
    let (mut ledger, channel) = open(ChannelKind::Phone);
    let state = channel.state(1_000_000, vec![], vec![claim(0..1, 5000), claim(0..2, 1)]);
    ledger.submit(channel.commitment(&state, Host)).unwrap();
    ledger.mine(1);
    let nodes = [&channel.node(Guest, &state).knowing([0]), &channel.node(Host, &state)];
    let [phone, _] = finish(&mut ledger, nodes);
    assert!(matches!(phone.claims[&preimage(0).hash()], Fate::Succeeded { .. }));
    assert!(matches!(phone.claims[&preimage(1).hash()], Fate::TimedOut { .. }));
}
