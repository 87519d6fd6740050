//! That every phone has what its payments add up to, and that the relays have the rest.
//!
//! The chain creates no money, and the two sides of a channel share a fixed sum. So if the phones
//! are right, no closed channel strands anything and each trunk has moved what crossed it, then
//! each relay has its fees, less what it paid to the chain.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{OutPoint, TxOut};
use tallyfern_channel::closing::{Closing, Fate, HoldChoice, Resolution};
use tallyfern_channel::tx::{ChainView, splice_chain_fee};
use tallyfern_channel::{Channel, State, records};
use tallyfern_wallet::{IncomingStage, Outgoing, OutgoingStage};
use tallyfern_wire::Amount;
use tallyfern_wire::chain::{
    OutputStatus, Spend, USUAL_FEE_RATE, coin_script, is_commitment, is_exit,
};
use tallyfern_wire::channel::{ChannelKind, SPLICE_FEE, Side};

use super::Findings;
use super::payments::{Trail, Trails};
use crate::{Party, StoredChannel, World};

/// An output this small does not pay for its own spend.
pub(super) const DUST: Amount = 400;

/// Of spending one coin to its own key, at the usual rate.
const CANCELLATION_FEE: Amount = 114 * USUAL_FEE_RATE;

/// All that has followed from a funding output.
#[derive(Default)]
struct Aftermath {
    spends: BTreeMap<OutPoint, Spend>,
    unspent: BTreeMap<OutPoint, TxOut>,
}

#[derive(Default)]
struct Holdings {
    open: Vec<State>,
    closes: Vec<Resolution>,
    coins: Amount,
    fees: Amount,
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
        let closed =
            channels.filter(|it| it.side() == Side::Host && self.commitment_of(it).is_some());
        // A cheating phone's own outputs are its own affair, if the relay never got its revocation.
        let is_cheats = |channel: &Channel| {
            let theft = self.env.history.thefts.get(&channel.terms().tag());
            let published =
                self.commitment_of(channel).filter(|_| matches!(theft, Some((_, Side::Guest))));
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
    pub(super) fn resolution(&self, channel: &Channel) -> Option<Resolution> {
        self.spend(channel.terms().funding)?;
        // A wallet that was restored since may not know the state that the lost one published.
        let hosted = self.env.hosted(channel.terms().tag()).map(|(_, it)| it.channel);
        let live: Vec<_> =
            [channel].into_iter().chain(&hosted).flat_map(Channel::live_states).cloned().collect();
        let closing = Closing {
            terms: channel.terms(),
            side: channel.side(),
            key: channel.keys().signer(),
            live: &live,
            publish: false,
            may_be_behind: false,
            their_secret: &|state| channel.their_secret(state),
            preimage: &|_| None,
            hold: &|_| HoldChoice::Leave,
        };
        let (spends, tip) = (&self.aftermath(channel).spends, self.height());
        Some(closing.resolve(ChainView { spends, tip, fee_rate: USUAL_FEE_RATE, fee_coin: None }))
    }

    pub(super) fn check_money(&self, trails: &Trails, findings: &mut Findings) {
        for phone in self.honest_phones() {
            self.check_phone(phone, trails, findings);
        }
        self.check_phantoms(findings);
        if self.env.history.cheats.is_empty() && !self.env.history.chain_is_harsh {
            let pairs =
                (0..self.env.shape.relays).flat_map(|it| (0..it).map(move |host| [host, it]));
            pairs.for_each(|pair| self.check_trunks(pair, trails, findings));
        }
    }

    /// R22: nobody counts what the chain lacks.
    fn check_phantoms(&self, findings: &mut Findings) {
        let exists = |outpoint| self.ledger().output(outpoint) != OutputStatus::Unknown;
        for phone in self.honest_phones() {
            let wallet = self.wallet(phone);
            let funding = wallet.channel().map(|channel| channel.terms().funding);
            let mut counted = wallet.coins().map(|coin| coin.outpoint).chain(funding);
            let holds = wallet.read_only().is_some() || counted.all(exists);
            findings.unless(holds, "R22", || format!("phone-{phone} counts what the chain lacks"));
        }
        for relay in self.honest_relays() {
            let holds = self.env.relay_stores[usize::from(relay)].coins().all(exists);
            findings.unless(holds, "R22", || {
                format!("relay-{relay} counts a coin that the chain lacks")
            });
        }
    }

    /// What the phone has in its channel, in coins and at its bank, and what the chain has cost it.
    fn holdings(&self, phone: usize) -> Holdings {
        let seed = self.env.shape.seed_of(Party::Phone(phone));
        let payout_keys = self.payout_keys(phone);
        let keys: BTreeSet<_> =
            payout_keys.chain([seed.coin_key().public(), self.bank_key(phone)]).collect();
        let scripts: Vec<_> = keys.iter().filter_map(coin_script).collect();
        let is_own = |output: &TxOut| scripts.contains(&output.script_pubkey);
        let address = coin_script(&seed.coin_key().public());
        let is_payout = |coin: &TxOut| address.as_ref() != Some(&coin.script_pubkey);
        let coins =
            keys.iter().flat_map(|key| self.ledger().coins(key)).map(|coin| coin.amount).sum();
        let mut holdings = Holdings { coins, ..Holdings::default() };
        // The phone may not have seen its newest funding confirm, or may have been lost before.
        let (id, hosted) =
            (seed.link_key().public(), self.env.relay_stores.iter().flat_map(|it| it.channels()));
        let hosted: Vec<_> = hosted
            .filter(|it| it.is_with(id) && self.funded_at(&it.channel).is_some())
            .map(|it| it.channel)
            .collect();
        let unseen =
            hosted.iter().filter(|it| !self.env.history.channels.contains_key(&it.terms().tag()));
        for channel in self.channels_of(phone).chain(unseen) {
            match self.spend(channel.terms().funding) {
                None => holdings.open.push(channel.state().clone()),
                // Where only the relay has the channel, its resolution's fees are the relay's.
                Some(spend) if is_commitment(&spend.tx) || is_exit(&spend.tx) => {
                    let is_phones = channel.side() == Side::Guest;
                    holdings.closes.extend(self.resolution(channel).filter(|_| is_phones))
                }
                // A splice that moves the phone's money in or out has a fee, and a friendly close none.
                Some(Spend { tx, .. }) => {
                    let new = hosted.iter().find(|it| it.terms().funding.txid == tx.compute_txid());
                    let spent = tx.input.iter().map(|input| input.previous_output);
                    let mut spent = spent.filter_map(|it| {
                        Some(self.transaction(it.txid)?.output[it.vout as usize].clone())
                    });
                    let brought = spent.clone().map(|it| it.value.to_sat()).sum();
                    let mut taken_in = spent.clone().filter(is_own);
                    let may_be_free =
                        !tx.output.iter().any(is_own) && taken_in.all(|it| is_payout(&it));
                    let is_paid = new.is_some_and(|new| {
                        !(may_be_free && is_return([channel, new], &tx, brought))
                    });
                    let moves_money = tx.output.iter().any(is_own) || spent.any(|it| is_own(&it));
                    holdings.fees += if is_paid && moves_money { SPLICE_FEE } else { 0 };
                }
            }
        }
        // A withdrawal from plain coins, or a stuck funding's cancellation. Any more is a loss.
        let blocks = (1..=self.height()).filter_map(|height| self.ledger().block(height));
        let (mut own, bank) = (BTreeMap::new(), coin_script(&self.bank_key(phone)));
        for tx in blocks.flat_map(|block| block.txs) {
            let spent: Option<Amount> =
                tx.input.iter().map(|it| own.get(&it.previous_output)).sum();
            let paid: Amount = tx.output.iter().map(|output| output.value.to_sat()).sum();
            let fair = if tx.output.iter().any(|it| Some(&it.script_pubkey) == bank.as_ref()) {
                SPLICE_FEE
            } else {
                CANCELLATION_FEE
            };
            holdings.fees += spent.map_or(0, |spent| spent.saturating_sub(paid).min(fair));
            for (output, vout) in tx.output.iter().zip(0..).filter(|(it, _)| is_own(it)) {
                own.insert(OutPoint::new(tx.compute_txid(), vout), output.value.to_sat());
            }
        }
        holdings.fees += holdings.closes.iter().map(|close| close.chain_fees).sum::<Amount>();
        holdings
    }

    fn check_phone(&self, phone: usize, trails: &Trails, findings: &mut Findings) {
        let history = &self.env.history;
        if history.thefts.values().any(|&theft| theft == (phone, Side::Guest)) {
            return;
        }
        let sent = || trails.values().filter(move |it| it.order.from == phone && it.is_paid());
        let got = |stage| {
            let own = trails.values().filter(|it| it.order.to == phone);
            own.map(|it| it.order.amount * it.count(stage) as u64).sum::<Amount>()
        };
        let rate = |trail: &Trail| self.env.directory.relays[usize::from(trail.relays[0])].fee;
        let cost = |trail: &Trail| trail.order.amount + rate(trail).on(trail.order.amount);
        let granted = self.env.shape.phone_balance + history.deposits.get(&phone).unwrap_or(&0);
        let unproved =
            trails.values().filter(|it| it.order.to == phone && self.is_paid_unproved(it));
        let paid =
            got(IncomingStage::Received) + unproved.map(|it| it.order.amount).sum::<Amount>();
        let owed = signed(granted + paid) - signed(sent().map(cost).sum());

        let Holdings { open, closes, coins, fees } = self.holdings(phone);
        let locked = |it: &State| {
            it.locks
                .iter()
                .map(|it| it.amount)
                .chain(it.claims.iter().map(|it| it.amount))
                .sum::<Amount>()
        };
        let in_channel: Amount = open.iter().map(|it| it.balances.guest + locked(it)).sum();
        // A hold too small to take back is lost to the chain's fees too.
        let is_hold_left = |sent: &Outgoing| {
            closes.iter().any(|close| close.locks.get(&sent.face.hash) == Some(&Fate::Open))
        };
        let is_left = |it: &Trail| it.sent.is_some_and(is_hold_left);
        let refunded = trails.values().filter(|it| it.order.from == phone && !it.is_paid());
        let dust: Amount =
            refunded.filter(|it| is_left(it)).map(cost).filter(|&it| it <= DUST).sum();
        let spare =
            self.spare_notes(phone).into_iter().filter(|it| is_hold_left(it)).map(Outgoing::total);
        let dust = dust + spare.filter(|&it| it <= DUST).sum::<Amount>();
        let gain = signed(in_channel + coins + fees + dust) - owed;
        let describe = || {
            format!(
                "phone-{phone} is owed {owed}; it has {in_channel} in its channel and {coins} in coins, and paid {fees} in fees"
            )
        };
        findings.unless(gain >= 0, "phone loses", describe);
        let is_robbed = history.thefts.values().any(|&(victim, _)| victim == phone);
        if is_robbed || !history.cheats.is_empty() {
            return;
        }
        let channel = self.wallet(phone).channel();
        let agree = |it: &Channel| {
            self.env
                .hosted(it.terms().tag())
                .is_some_and(|(_, host)| host.channel.state() == it.state())
        };
        findings.unless(channel.is_none_or(agree), "money", describe);
        findings.unless(
            open.len() <= usize::from(channel.is_some()),
            "forgotten channel",
            describe,
        );
        let keys = self.payout_keys(phone);
        let mut payouts =
            keys.flat_map(|key| self.ledger().coins(&key)).filter(|coin| coin.amount > 0);
        let is_known = |coin| self.wallet(phone).coins().any(|known| known == coin);
        findings.unless(payouts.all(is_known), "forgotten coins", describe);
        if history.chain_is_harsh {
            return;
        }
        // What a relay loses: holds that it was too late to take, and refunds with no token.
        let is_recovered = |it: &&Trail| {
            let face = it.sent.expect("it was delivered").face;
            closes.iter().any(|close| match close.locks.get(&face.hash) {
                Some(&Fate::TimedOut { height }) => {
                    cost(it) <= DUST
                        || self.env.had_outage(
                            &it.relays[..1],
                            self.margins().cutoff(face.expiry)..=height,
                        )
                }
                _ => false,
            })
        };
        let lacks_token = |it: &&Trail| {
            it.order.to == phone
                && it.sent.is_some_and(|it| self.is_token_withheld(&it.face.hash.0))
        };
        let kept = trails.values().filter(lacks_token).map(|it| it.order.amount).sum::<Amount>();
        // And its side of a channel in which it left a summons unanswered.
        let forfeit = |channel: &Channel| {
            let own = channel.live_states().map(|live| live.state.balances.guest).min()?;
            self.exit_of(channel).and(self.resolution(channel)).map(|it| it.penalty_taken - own)
        };
        let kept = kept + self.channels_of(phone).filter_map(forfeit).sum::<Amount>();
        let windfall = kept + sent().filter(is_recovered).map(cost).sum::<Amount>();
        findings.unless(gain <= signed(windfall), "relay loses", describe);
    }

    /// The trunks of two relays have moved what was delivered across them.
    fn check_trunks(&self, [host, guest]: [u16; 2], trails: &Trails, findings: &mut Findings) {
        let (mut crossed, mut in_doubt) = (0, 0);
        for trail in trails.values() {
            let (ends, amount) = (trail.relays, signed(trail.order.amount));
            let towards_guest = i64::from(ends == [host, guest]) - i64::from(ends == [guest, host]);
            match trail.sent.map(|sent| (sent.stage, sent.face.expiry)) {
                _ if trail.is_paid() => crossed += towards_guest * amount,
                // The payee's relay may have been paid for it, and then keeps that.
                Some((OutgoingStage::Refunded { decided }, expiry)) if decided >= expiry => {
                    in_doubt += towards_guest.abs() * amount;
                }
                // Refunded in doubt too, though its restored payer cannot show that.
                _ if trail.sent.is_some_and(|it| self.is_token_withheld(&it.face.hash.0)) => {
                    in_doubt += towards_guest.abs() * amount;
                }
                _ => {}
            }
        }
        let store = &self.env.relay_stores[usize::from(guest)];
        let is_funded =
            |it: &StoredChannel| it.peer() == Some(host) && self.funded_at(&it.channel).is_some();
        let gains = store.channels().filter(is_funded).map(|stored| {
            let (channel, terms) = (&stored.channel, stored.channel.terms());
            let has = match self.resolution(channel) {
                Some(it) => it.coins.iter().map(|coin| coin.amount).sum::<Amount>() + it.chain_fees,
                None => channel.state().balances.guest,
            };
            let first = store.first_channel(terms.tag()).expect("it was once new");
            signed(has) - signed(first.channel.state().balances.guest)
        });
        let gained: i64 = gains.sum();
        findings.unless((gained - crossed).abs() <= in_doubt, "trunk money", || {
            let (host, guest) = (Party::Replica(host, 0), Party::Replica(guest, 0));
            format!("{guest:?} gained {gained} from {host:?}, for {crossed} delivered and {in_doubt} in doubt")
        });
    }
}

/// Whether the chain shows that the phone has paid nothing for this splice. Its fee then differs.
fn is_return(channels: [&Channel; 2], splice: &bitcoin::Transaction, brought: Amount) -> bool {
    let kinds = channels.map(|it| it.terms().kind);
    let paid_out: Amount = splice.output.iter().map(|it| it.value.to_sat()).sum();
    kinds.into_iter().all(ChannelKind::has_bell)
        && brought == paid_out + splice_chain_fee(kinds.into(), 0, splice.input.len())
}
