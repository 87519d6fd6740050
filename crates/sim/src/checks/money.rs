//! That every phone has what its payments add up to, and that the relays have the rest.
//!
//! The chain creates no money, and the two sides of a channel share a fixed sum. So if the phones
//! are right, no closed channel strands anything and each trunk has moved what crossed it, then
//! each relay has its fees, less what it paid to the chain.

use std::collections::BTreeMap;

use bitcoin::{OutPoint, TxOut};
use tallyfern_channel::closing::{Closing, Fate, HoldChoice, Resolution};
use tallyfern_channel::tx::{ChainView, reserve};
use tallyfern_channel::{Channel, records};
use tallyfern_wallet::{IncomingStage, OutgoingStage};
use tallyfern_wire::Amount;
use tallyfern_wire::chain::{Spend, USUAL_FEE_RATE, coin_script};
use tallyfern_wire::channel::Side;
use tallyfern_wire::deadlines::cutoff;

use super::Findings;
use super::payments::{Trail, Trails};
use crate::{Party, World};

/// An output this small does not pay for its own spend.
const DUST: Amount = 400;

/// All that has followed from a funding output.
#[derive(Default)]
struct Aftermath {
    spends: BTreeMap<OutPoint, Spend>,
    unspent: BTreeMap<OutPoint, TxOut>,
}

fn signed(amount: Amount) -> i64 {
    amount.try_into().expect("amounts are far smaller")
}

impl World {
    /// It stops at plain coins, which may go on to fund other channels.
    fn aftermath(&self, channel: &Channel) -> Aftermath {
        let servers = self.env.shape.servers().into_iter();
        let purses = servers.map(|server| self.env.shape.seed_of(server).coin_key().public());
        let keys = channel.terms().keys;
        let plain: Vec<_> =
            purses.chain([keys.host, keys.guest]).filter_map(|key| coin_script(&key)).collect();
        let (mut found, mut open) = (Aftermath::default(), vec![channel.terms().funding]);
        while let Some(outpoint) = open.pop() {
            let Some(spend) = self.spend(outpoint) else { continue };
            let txid = spend.tx.compute_txid();
            for (output, vout) in spend.tx.output.iter().zip(0..) {
                let next = OutPoint::new(txid, vout);
                if !plain.contains(&output.script_pubkey) && !found.spends.contains_key(&next) {
                    found.unspent.insert(next, output.clone());
                    open.push(next);
                }
            }
            found.spends.insert(outpoint, spend);
        }
        found.unspent.retain(|outpoint, _| !found.spends.contains_key(outpoint));
        found
    }

    /// The outputs of closed channels that their owners have yet to take.
    pub(super) fn unswept(&self) -> impl Iterator<Item = String> {
        let stores = self.env.relay_stores.iter().filter(|_| self.env.history.cheats.is_empty());
        let channels = stores.flat_map(|store| store.channels()).map(|stored| stored.channel);
        let closed = channels
            .filter(|it| it.side() == Side::Host && self.spend(it.terms().funding).is_some());
        // A cheating phone's own outputs are its own affair, if the relay never got its revocation.
        let is_cheats = |channel: &Channel| {
            let published = self.spend(channel.terms().funding).filter(|it| {
                self.phone_that_spends(&it.tx).and_then(|phone| self.env.history.thefts.get(&phone))
                    == Some(&Side::Guest)
            });
            published
                .and_then(|it| records::state_number(&it.tx))
                .is_some_and(|state| channel.their_secret(state).is_none())
        };
        closed.filter(move |it| !is_cheats(it)).filter_map(|channel| {
            let mut unspent = self.aftermath(&channel).unspent.into_iter();
            let (outpoint, output) = unspent.find(|(_, output)| output.value.to_sat() > DUST)?;
            Some(format!(
                "{} is stranded at {outpoint} by {:?}",
                output.value.to_sat(),
                channel.terms().tag()
            ))
        })
    }

    /// `None` while the funding is unspent.
    fn resolution(&self, channel: &Channel) -> Option<Resolution> {
        self.spend(channel.terms().funding)?;
        let closing = Closing {
            terms: channel.terms(),
            side: channel.side(),
            key: channel.keys().signer(),
            live: &channel.live_states().cloned().collect::<Vec<_>>(),
            publish: false,
            their_secret: &|state| channel.their_secret(state),
            preimage: &|_| None,
            hold: &|_| HoldChoice::Leave,
        };
        let (spends, tip) = (&self.aftermath(channel).spends, self.height());
        Some(closing.resolve(ChainView { spends, tip, fee_rate: USUAL_FEE_RATE, fee_coin: None }))
    }

    pub(super) fn check_money(&self, trails: &Trails, findings: &mut Findings) {
        for phone in self.honest_phones() {
            if let Some(channel) = self.wallet(phone).channel() {
                self.check_phone(phone, channel, trails, findings);
            }
        }
        if self.env.history.cheats.is_empty() && !self.env.history.chain_is_harsh {
            let pairs =
                (0..self.env.shape.relays).flat_map(|it| (0..it).map(move |host| [host, it]));
            pairs.for_each(|pair| self.check_trunks(pair, trails, findings));
        }
    }

    fn check_phone(
        &self,
        phone: usize,
        channel: &Channel,
        trails: &Trails,
        findings: &mut Findings,
    ) {
        let (history, shape) = (&self.env.history, &self.env.shape);
        let sent = || trails.values().filter(move |it| it.order.from == phone && it.is_delivered());
        let got = |stage| {
            let own = trails.values().filter(|it| it.order.to == phone);
            own.map(|it| it.order.amount * it.count(stage) as u64).sum::<Amount>()
        };
        let rate = self.env.directory.relays[usize::from(shape.relay_of(phone))].fee;
        let cost = |trail: &Trail| trail.order.amount + rate.on(trail.order.amount);
        let owed = signed(shape.phone_balance + got(IncomingStage::Received))
            - signed(sent().map(cost).sum());
        let Some(resolution) = self.resolution(channel) else {
            let state = channel.state();
            let stored = self.env.relay_stores[usize::from(shape.relay_of(phone))]
                .channel(channel.terms().tag());
            let is_fair = self.is_honest_relay(shape.relay_of(phone));
            let is_right = match is_fair {
                true => {
                    signed(state.balances.guest) == owed
                        && stored.is_some_and(|it| it.channel.state() == state)
                }
                false => {
                    signed(
                        state.balances.guest
                            + state.locks.iter().map(|it| it.amount).sum::<Amount>()
                            + state.claims.iter().map(|it| it.amount).sum::<Amount>(),
                    ) >= owed
                }
            };
            return findings.unless(is_right, "money", || {
                format!("phone-{phone} is owed {owed}, and has {state:?}")
            });
        };
        if history.thefts.get(&phone) == Some(&Side::Guest) {
            return;
        }
        let coins = self.ledger().coins(&channel.terms().keys.guest);
        let (coins, fees) =
            (coins.iter().map(|it| it.amount).sum::<Amount>(), resolution.chain_fees);
        let shown = self.wallet(phone).close_report().map(|it| (it.on_chain(), it.chain_fees));
        let describe = || {
            format!(
                "phone-{phone} is owed {owed}, has {coins}, paid {fees} to the chain and shows {shown:?}"
            )
        };
        // A hold too small to take back is lost to the chain's fees too.
        let is_dust =
            |it: &&Trail| it.order.from == phone && !it.is_delivered() && cost(it) <= DUST;
        let is_left = |it: &&Trail| {
            it.sent.is_some_and(|sent| resolution.locks.get(&sent.face.hash) == Some(&Fate::Open))
        };
        let dust: Amount = trails.values().filter(is_dust).filter(is_left).map(cost).sum();
        let gain = signed(coins + fees + dust) - owed;
        findings.unless(gain >= 0, "phone loses", describe);
        if history.thefts.contains_key(&phone)
            || history.chain_is_harsh
            || !history.cheats.is_empty()
        {
            return;
        }
        // What the relay loses: refunded payments that were claimed on chain, and holds that it was
        // too late to take.
        let is_recovered = |it: &&Trail| {
            let sent = it.sent.expect("it was delivered");
            let Some(Fate::TimedOut { height }) = resolution.locks.get(&sent.face.hash) else {
                return false;
            };
            cost(it) <= DUST
                || history.had_outage(shape.relay_of(phone), cutoff(sent.face.expiry)..=*height)
        };
        let windfall =
            got(IncomingStage::Lapsed) + sent().filter(is_recovered).map(cost).sum::<Amount>();
        findings.unless(gain <= signed(windfall), "relay loses", describe);
        findings.unless(shown.is_none_or(|(on_chain, _)| on_chain == coins), "money", describe);
    }

    /// The trunks of two relays have moved what was delivered across them.
    fn check_trunks(&self, [host, guest]: [u16; 2], trails: &Trails, findings: &mut Findings) {
        let (mut crossed, mut in_doubt) = (0, 0);
        for trail in trails.values() {
            let (ends, amount) = (self.relays_of(trail.order), signed(trail.order.amount));
            let towards_guest = i64::from(ends == [host, guest]) - i64::from(ends == [guest, host]);
            match trail.sent.map(|sent| (sent.stage, sent.face.expiry)) {
                Some((OutgoingStage::Delivered { .. }, _)) => crossed += towards_guest * amount,
                // The payee's relay may have been paid for it, and then keeps that.
                Some((OutgoingStage::Refunded { decided }, expiry)) if decided >= expiry => {
                    in_doubt += towards_guest.abs() * amount;
                }
                _ => {}
            }
        }
        let stored = self.env.relay_stores[usize::from(guest)].channels();
        let gains = stored.filter(|it| it.peer() == Some(host)).map(|stored| {
            let (channel, terms) = (&stored.channel, stored.channel.terms());
            let has = match self.resolution(channel) {
                Some(it) => it.coins.iter().map(|coin| coin.amount).sum::<Amount>() + it.chain_fees,
                None => channel.state().balances.guest,
            };
            signed(has) - signed((terms.capacity - reserve(terms.kind)) / 2)
        });
        let gained: i64 = gains.sum();
        findings.unless((gained - crossed).abs() <= in_doubt, "trunk money", || {
            let (host, guest) = (Party::Replica(host, 0), Party::Replica(guest, 0));
            format!("{guest:?} gained {gained} from {host:?}, for {crossed} delivered and {in_doubt} in doubt")
        });
    }
}
