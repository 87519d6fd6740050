//! Decides a run from the chain and from what wallets have shown. No check stands down for a cheat.

mod blocks;
mod relays;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use tallyfern_channel::Channel;
use tallyfern_wallet::{Direction, Event, Payment};
use tallyfern_wire::chain::OutputStatus;
use tallyfern_wire::channel::Open;
use tallyfern_wire::crypto::VerifyKey;
use tallyfern_wire::phone::ToRelay;
use tallyfern_wire::{Amount, PaymentHash};

use self::blocks::Blocks;
use super::Counts;
use super::users::is_delivered;
use crate::{Action, Finding, Party, World};

pub(super) struct Judge {
    /// Those that each phone has named for its channels. A lost phone may have stored none of them.
    keys: Rc<RefCell<BTreeSet<(usize, VerifyKey)>>>,
    /// What each honest relay was worth at the start.
    relays: BTreeMap<u16, Amount>,
    highest_fee_rate: Amount,
}

/// One order, over all copies of its payer's wallet.
struct Payout {
    from: usize,
    to: usize,
    hash: PaymentHash,
    amount: Amount,
    cost: Amount,
    /// It was shown as delivered, its hold was taken on chain, or only a lost store can have known.
    is_paid: bool,
    /// It was shown as refunded or rejected.
    is_undone: bool,
}

type Findings = Vec<Finding>;

fn unless(findings: &mut Findings, holds: bool, check: &'static str, detail: impl Fn() -> String) {
    findings.extend((!holds).then(|| Finding { check, detail: detail() }));
}

impl Judge {
    /// Before anybody has paid.
    pub fn seat(world: &mut World) -> Self {
        let keys = Rc::<RefCell<BTreeSet<_>>>::default();
        let named = keys.clone();
        world.tap(move |frame, _| {
            if let (Party::Phone(phone), Party::Replica(..)) = (frame.from, frame.to) {
                for message in frame.messages() {
                    if let ToRelay::Request { request, .. } = message
                        && let Open::Request { guest, .. } = *request
                    {
                        named
                            .borrow_mut()
                            .extend([guest.channel_key, guest.change_key].map(|it| (phone, it)));
                    }
                }
            }
            Action::Pass
        });
        let is_honest = |&it: &u16| !world.env.history.cheats.contains(&Party::Replica(it, 0));
        let relays = (0..world.env.shape.relays).filter(is_honest);
        let relays = relays.map(|relay| (relay, relays::worth(world, relay))).collect();
        Self { keys, relays, highest_fee_rate: 0 }
    }

    /// At every turn.
    pub fn watch(&mut self, world: &World) {
        self.highest_fee_rate = self.highest_fee_rate.max(world.ledger().fee_rate());
    }

    pub fn decide(
        &self,
        world: &World,
        probes: &[(usize, Option<u64>)],
        takings: &[PaymentHash],
    ) -> Findings {
        let (mut findings, blocks) = (world.env.history.findings.clone(), Blocks::read(world));
        let payouts = payouts(world, &blocks);
        for phone in world.honest_phones() {
            self.judge_money(world, &blocks, &payouts, phone, &mut findings);
            judge_words(world, &payouts, phone, &mut findings);
        }
        for (&relay, &before) in &self.relays {
            relays::judge(world, relay, (before, self.highest_fee_rate), &mut findings);
        }
        judge_takings(&payouts, takings, &mut findings);
        for &(phone, probe) in probes {
            let is_served = probe.is_some_and(|id| is_delivered(world, phone, id));
            unless(&mut findings, is_served, "not served", || {
                format!("phone-{phone} cannot pay, with order {probe:?}")
            });
        }
        findings
    }

    fn judge_money(
        &self,
        world: &World,
        blocks: &Blocks,
        payouts: &[Payout],
        phone: usize,
        findings: &mut Findings,
    ) {
        let mut credits = BTreeMap::<_, Amount>::new();
        let paid = payouts.iter().filter(|it| it.to == phone && it.is_paid);
        for (hash, amount) in paid.map(|it| (it.hash, it.amount)).chain(received(world, phone)) {
            credits.entry(hash).and_modify(|it| *it = amount.max(*it)).or_insert(amount);
        }
        let debits = payouts.iter().filter(|it| it.from == phone && it.is_paid && !it.is_undone);
        let deposits = world.env.history.deposits.get(&phone).unwrap_or(&0);
        let due = (world.env.shape.phone_balance + deposits + credits.values().sum::<Amount>())
            .saturating_sub(debits.map(|it| it.cost).sum());

        let seed = world.env.shape.seed_of(Party::Phone(phone));
        let outside = [seed.coin_key().public(), world.bank_key(phone)];
        let named = self.keys.borrow();
        let named = named.iter().filter(|it| it.0 == phone).map(|it| it.1);
        let stored = world.channels_of(phone).map(|it| it.terms().keys.guest);
        let keys: BTreeSet<_> = named.chain(stored).chain(outside).collect();
        let coins = keys.iter().flat_map(|key| world.ledger().coins(key));
        let coins: Amount = coins.map(|coin| coin.amount).sum();
        // Only a channel with an honest relay is as good as coins.
        let hosts = self.relays.keys().map(|&it| &world.env.relay_stores[usize::from(it)]);
        let hosted = hosts.flat_map(|store| store.kept_channels());
        let open =
            hosted.filter(|it| it.is_with(seed.link_key().public()) && is_open(world, &it.channel));
        let in_channel: Amount = open.map(|it| it.channel.state().balances.guest).sum();
        let (worth, fees) = (coins + in_channel, blocks.fees_of(phone, &keys));

        let (wallet, balance) = (world.wallet(phone), world.wallet(phone).balance());
        // The chain does not show what a relay has prepaid. A wallet that has seen it all says so.
        let has_lost_a_store = world.env.history.lost_payments.contains_key(&phone);
        let fees = if has_lost_a_store { fees } else { fees.min(wallet.chain_fees()) };
        let describe = || {
            format!(
                "phone-{phone} is due {due}. It has {coins} in coins and {in_channel} in a channel, may have paid {fees} in fees, and shows {balance:?}"
            )
        };
        unless(findings, worth + fees >= due, "phone loses", describe);
        unless(findings, balance.channel + balance.on_chain <= worth, "false balance", describe);
        // Its user finds what lies at these keys without the wallet.
        let apart = outside.iter().flat_map(|key| world.ledger().coins(key));
        let apart = apart.filter(|coin| wallet.coins().all(|known| known != *coin));
        let in_reach =
            balance.spendable + balance.on_chain + apart.map(|it| it.amount).sum::<Amount>();
        let is_free = in_reach + fees >= due.min(worth) && wallet.read_only().is_none();
        unless(findings, is_free, "frozen", describe);
    }

    /// What honest phones have been through, to show what the seeds reach.
    pub fn counts(&self, world: &World) -> Counts {
        let mut counts = Counts::new();
        for event in &world.env.history.events {
            let what = match event.what {
                Event::Delivered { .. } => "payments delivered",
                Event::Refunded { .. } => "payments refunded",
                Event::Received { .. } => "payments received",
                Event::Lapsed { .. } => "claims that lapsed",
                Event::Accepted { .. } | Event::Funded { .. } => "sales in notes",
                Event::Opened => "channels opened",
                Event::Spliced { .. } => "splices",
                Event::Restored { .. } => "restores",
                _ => continue,
            };
            *counts.entry(what).or_default() += 1;
        }
        counts
    }
}

fn judge_takings(payouts: &[Payout], takings: &[PaymentHash], findings: &mut Findings) {
    for &Payout { from, hash, is_undone, .. } in payouts {
        let times = takings.iter().filter(|it| **it == hash).count();
        unless(findings, times <= 1, "paid twice", || format!("{hash:?} of phone-{from}"));
        unless(findings, times == 0 || !is_undone, "paid and refunded", || {
            format!("{hash:?} of phone-{from}")
        });
    }
}

/// No two things that a phone has shown contradict each other, or the chain.
fn judge_words(world: &World, payouts: &[Payout], phone: usize, findings: &mut Findings) {
    let mut outcomes = BTreeMap::new();
    for event in world.events(phone) {
        let (id, is_paid) = match *event {
            Event::Delivered { id, .. } => (id, true),
            Event::Refunded { id, .. } | Event::Rejected { id, .. } => (id, false),
            // Both can be true, if a relay pays the payee and returns the hold. The money tells.
            Event::Restored { .. } => {
                outcomes.clear();
                continue;
            }
            _ => continue,
        };
        unless(
            findings,
            *outcomes.entry(id).or_insert(is_paid) == is_paid,
            "false outcome",
            || format!("phone-{phone} has shown two outcomes of order {id}"),
        );
    }
    for (hash, amount) in received(world, phone) {
        let is_as_paid = payouts.iter().all(|it| it.hash != hash || it.amount == amount);
        unless(findings, is_as_paid, "false outcome", || {
            format!("phone-{phone} has shown {hash:?} as {amount}, which nobody sent")
        });
    }
    for payout in payouts.iter().filter(|it| it.to == phone && it.is_paid && !it.is_undone) {
        let has_lapsed = world.events(phone).rev().find_map(|event| match event {
            Event::Lapsed { hash, .. } if *hash == payout.hash => Some(true),
            Event::Pending { hash, .. } if *hash == payout.hash => Some(false),
            _ => None,
        });
        unless(findings, has_lapsed != Some(true), "false outcome", || {
            format!("phone-{phone} has shown {:?} as lapsed, and its payer has paid", payout.hash)
        });
    }
    let is_misled = world.events(phone).any(|it| matches!(it, Event::SpentTwice { .. }));
    unless(findings, !is_misled, "false outcome", || {
        format!("phone-{phone} blames an honest buyer")
    });
    let lines = world.env.phone_stores[phone].payments.values().filter_map(Payment::received_hash);
    let lines: Vec<_> = lines.collect();
    unless(findings, BTreeSet::from_iter(&lines).len() == lines.len(), "false outcome", || {
        format!("phone-{phone} has received a payment twice")
    });
}

fn received(world: &World, phone: usize) -> impl Iterator<Item = (PaymentHash, Amount)> {
    world.events(phone).filter_map(|event| match event {
        Event::Received { hash, amount, .. } => Some((*hash, *amount)),
        _ => None,
    })
}

fn payouts(world: &World, blocks: &Blocks) -> Vec<Payout> {
    let history = &world.env.history;
    let payout = |(&id, order): (&u64, &crate::history::Order)| {
        let lost = history.lost_payments.get(&order.from).into_iter().flatten();
        let mut stored = lost.chain(world.env.phone_stores[order.from].payments.values());
        let sent = stored.find_map(|payment| match &payment.direction {
            Direction::Outgoing(sent) if sent.id == id => Some(sent),
            _ => None,
        })?;
        let undoes = |event: &Event| matches!(event, Event::Refunded { id: it, .. } | Event::Rejected { id: it, .. } if *it == id);
        let (from, hash) = (order.from, sent.face.hash);
        let is_forgotten = history.lost_payments.contains_key(&from)
            && !history.cheats.contains(&Party::Phone(order.to))
            && received(world, order.to).any(|(it, _)| it == hash);
        Some(Payout {
            from,
            to: order.to,
            hash,
            amount: order.amount,
            cost: order.amount + sent.fee,
            is_paid: is_delivered(world, from, id)
                || world.shows_note_delivered(from, hash)
                || blocks.shows_preimage(from, hash)
                || is_forgotten,
            is_undone: world.events(from).any(undoes),
        })
    };
    history.orders.iter().filter_map(payout).collect()
}

fn is_open(world: &World, channel: &Channel) -> bool {
    matches!(world.ledger().output(channel.terms().funding), OutputStatus::Unspent { .. })
}

#[cfg(test)]
mod tests {
    use tallyfern_wallet::{Expiry, OutgoingStage};

    use super::*;
    use crate::Shape;
    use crate::cheats::{Job, Miner};

    /// The reserve pays for the split, and the lock's budget for the claim. Hundreds of holds pay too.
    #[test]
    fn after_a_forced_close_a_theft_of_one_unit_is_found() {
        for (holds, is_claiming) in [(0, true), (3, false), (400, false)] {
            let mut world = World::new(Shape { penalty_window: 8, ..Shape::default() });
            let judge = Judge::seat(&mut world);
            for _ in 0..holds {
                world.pay(0, 1, 2000, Expiry::After(60)).unwrap();
            }
            if is_claiming {
                world.pay(1, 0, 5000, Expiry::After(60)).unwrap();
                world.wake(1);
            }
            let (phone, relay) = (Party::Phone(0), Party::Replica(0, 0));
            let settles = |it: &ToRelay| matches!(it, ToRelay::Step(step) if step.state > 1);
            world
                .rewrite((phone, relay), move |all| all.retain(|it| !(is_claiming && settles(it))));
            world.wake(0);
            world.run_for(5000);
            let channel = world.hosted_channel(0);
            let state = channel.state();
            assert_eq!((state.locks.len(), state.claims.len()), (holds, is_claiming.into()));
            world.turn_thief(relay, vec![Job::new(&channel)], Miner::Neutral);
            world.kill_relay(1);
            world.run_to_height(world.height() + 100);
            for stolen in [0, 1] {
                // Its due is set by hand.
                world.env.history.events.clear();
                world.env.history.deposits.insert(0, stolen + 5000 * Amount::from(is_claiming));
                let mut findings = Findings::new();
                let blocks = Blocks::read(&world);
                judge.judge_money(&world, &blocks, &[], 0, &mut findings);
                let loses = findings.iter().any(|it| it.check == "phone loses");
                assert_eq!(loses, stolen > 0, "{holds} holds: {findings:?}");
            }
        }
    }

    /// What both judges find once a payer's store and events lack a delivery.
    fn found_with_no_delivery(has_lost_a_store: bool) -> [Vec<&'static str>; 2] {
        let mut world = World::new(Shape::default());
        let judge = Judge::seat(&mut world);
        world.pay(0, 1, 5000, Expiry::After(1000)).unwrap();
        world.drain();
        let history = &mut world.env.history;
        history.events.retain(|it| {
            it.party != Party::Phone(0) || !matches!(it.what, Event::Delivered { .. })
        });
        history.lost_payments.extend(has_lost_a_store.then(|| (0, Vec::new())));
        for payment in world.env.phone_stores[0].payments.values_mut() {
            if let Direction::Outgoing(sent) = &mut payment.direction {
                sent.stage = OutgoingStage::Elsewhere;
            }
        }
        [judge.decide(&world, &[], &[]), world.check()]
            .map(|findings| findings.iter().map(|it| it.check).collect())
    }

    #[test]
    fn a_restored_payer_has_not_lost_what_its_payee_has_received() {
        for has_lost_a_store in [false, true] {
            for found in found_with_no_delivery(has_lost_a_store) {
                assert_eq!(found.contains(&"phone loses"), !has_lost_a_store, "{found:?}");
            }
        }
        assert!(!found_with_no_delivery(true)[1].contains(&"trunk money"));
    }
}
