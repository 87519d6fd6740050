//! The walk from the funding output, and the bookkeeping that all its branches share.

use std::collections::BTreeSet;
use std::sync::Arc;

use bitcoin::{OutPoint, Transaction};
use tallyfern_wire::chain::{Spend, USUAL_FEE_RATE};
use tallyfern_wire::channel::{Coin, Side, Sides};
use tallyfern_wire::crypto::Signature;
use tallyfern_wire::deadlines::{FINALITY_BLOCKS, is_final};
use tallyfern_wire::{Amount, Height};

use super::current::Current;
use super::opening::Opener;
use super::{Backer, Closing, Ending, Fate, Published, Resolution, Standing, Waivers};
use crate::tx::commitment::{FIRST_LOCK, OTHER_BALANCE};
use crate::tx::fees::{HOLD_WAIVER_FEE, LOCK_SPEND_FEE, lock_cost, lock_costs};
use crate::tx::published::Outline;
use crate::tx::scripts::Scripts;
use crate::tx::sweep::{Take, vbytes};
use crate::tx::{ChainView, Commitment, Exit};
use crate::{LiveState, Terms};

pub(super) struct Resolver<'a> {
    pub closing: Closing<'a>,
    pub chain: ChainView<'a>,
    pub waivers: Waivers<'a>,
    pub backer: Backer<'a>,
    pub opener: Option<Opener<'a>>,
    pub scripts: Scripts<'a>,
    pub out: Resolution,
    /// What this side's coins would add up to if the chain were free.
    won: Amount,
    /// Each copy of a transaction whose payouts are counted. Many spends may share one.
    counted: BTreeSet<*const Transaction>,
    /// A padded transaction may come in several parts, and whole too, with the same payouts or others.
    paid: BTreeSet<OutPoint>,
    waiting: bool,
}

impl Resolution {
    /// Of a channel whose funding a reorg has undone for good, as was seen at `height`.
    pub fn void<'a>(
        terms: &Terms,
        live: impl IntoIterator<Item = &'a LiveState>,
        height: Height,
        tip: Height,
    ) -> Self {
        Self {
            ending: Some(Ending { txid: terms.funding.txid, height, commitment: None }),
            last_spend: Some(height),
            done: is_final(height, tip),
            ..Self::with_every_fate(live, Fate::Absent)
        }
    }

    fn with_every_fate<'a>(live: impl IntoIterator<Item = &'a LiveState>, fate: Fate) -> Self {
        let mut out = Self::default();
        for LiveState { state, .. } in live {
            out.locks.extend(state.locks.iter().map(|lock| (lock.hash, fate)));
            out.claims.extend(state.claimed_hashes().map(|&hash| (hash, fate)));
        }
        out
    }
}

impl<'a> Resolver<'a> {
    pub fn new(
        closing: Closing<'a>,
        chain: ChainView<'a>,
        waivers: Waivers<'a>,
        backer: Backer<'a>,
    ) -> Self {
        let out = Resolution::with_every_fate(closing.live, Fate::Open);
        let scripts = closing.terms.scripts();
        let counted = BTreeSet::new();
        Self {
            closing,
            chain,
            waivers,
            backer,
            opener: None,
            scripts,
            out,
            won: 0,
            counted,
            paid: BTreeSet::new(),
            waiting: false,
        }
    }

    pub fn run(mut self) -> Resolution {
        match self.spend(self.closing.terms.funding) {
            Some(spend) => {
                let commitment = self.follow(spend);
                let (txid, height) = (spend.txid(), spend.height);
                self.out.ending = Some(Ending { txid, height, commitment });
            }
            None => self.publish(),
        }
        if let Some(height) = self.out.last_spend.filter(|&at| !is_final(at, self.chain.tip)) {
            self.wake_at(height + FINALITY_BLOCKS);
        }
        let received = self.out.coins.iter().map(|coin| coin.amount).sum();
        self.out.chain_fees = self.won.saturating_sub(received);
        self.out.done = !self.waiting;
        self.out
    }

    fn publish(&mut self) {
        self.wait();
        let Closing { terms, side, live, publish, .. } = self.closing;
        let signed =
            live.iter().filter_map(|live| Some((&live.state, live.their_commitment.as_ref()?)));
        if let Some((state, theirs)) =
            signed.max_by_key(|(state, _)| state.number).filter(|_| publish)
        {
            let commitment = Commitment::new(terms, state, side);
            let signatures = self.countersign(commitment.digest(), theirs.commitment);
            // The exit would take all that is not the guest's already.
            let is_rung = terms.bell().is_some_and(|it| self.chain.spends.spend(&it).is_some());
            let stake = match is_rung && side == Side::Host {
                true => terms.capacity.saturating_sub(state.balances.guest),
                false => self.closing.own_stake(),
            };
            self.offer_prepaid(commitment.signed(signatures), terms.capacity, stake);
        }
    }

    fn follow(&mut self, spend: &Spend) -> Option<Published> {
        let Closing { terms, side, live, their_secret, .. } = self.closing;
        let Some(outline) = Outline::read(&spend.tx, self.scripts) else {
            self.set_every_fate(Fate::Absent);
            let exit = Exit::new(terms).filter(|exit| exit.txid() == spend.txid())?;
            return Some(self.follow_exit(exit.value(), spend.height));
        };
        let (by, state) = (outline.publisher, outline.number);
        let values = spend.tx.output.iter().map(|output| output.value.to_sat());
        let paid_out = values.fold(0, Amount::saturating_add);
        let locks =
            if self.is_trunk() { spend.tx.output.len() as u64 - u64::from(FIRST_LOCK) } else { 0 };
        let fees = terms.capacity.saturating_sub(paid_out) + locks * LOCK_SPEND_FEE;
        // A victim cannot see whose the locks were, so both sides count them all as the cheater's.
        let in_breach = if by == Side::Guest { locks * lock_cost(terms.kind) } else { 0 };
        self.wins(by.other(), outline.value(OTHER_BALANCE));

        let secret = (by != side).then(|| their_secret(state)).flatten();
        let penalty = secret.and_then(|secret| Some((secret, outline.vault_penalty(&secret)?)));
        let known = live.iter().filter(|live| live.state.number == state);
        let known = known.map(|live| (live, Commitment::new(terms, &live.state, by)));
        // A state may be listed twice, and only its signatures open its split and second stages.
        let known = known
            .filter(|(_, commitment)| commitment.txid() == outline.txid)
            .max_by_key(|(live, _)| (live.their_commitment.is_some(), live.their_splits.is_some()));
        let offered = known.as_ref().map(|(it, _)| lock_costs(terms.kind, &it.state, Side::Guest));
        if let Some((secret, vault)) = penalty {
            self.punish(&outline, spend.height, &secret, vault);
            if let Some((live, commitment)) = known {
                self.follow_unpunished(
                    Current { outline: &outline, height: spend.height, live },
                    &commitment,
                );
            }
            self.share_fees(fees, in_breach);
            return Some(Published { by, state, standing: Standing::Revoked });
        }
        let standing = match known {
            Some((live, commitment)) => {
                self.follow_live(&outline, spend.height, live, &commitment);
                Standing::Live
            }
            None => {
                self.follow_forgotten(&outline, spend.height);
                let old = by == side && live.iter().all(|live| live.state.number > state);
                // A backup makes any commitment look old, by leaving its state out.
                let old = old && (!self.closing.may_be_behind || self.out.penalty_suffered > 0);
                // A restored wallet may lack the other side's secrets, but a penalty has shown this one.
                let old = old || self.out.penalty_taken > 0;
                if old { Standing::Revoked } else { Standing::Unknown }
            }
        };
        self.share_fees(
            fees,
            offered.filter(|_| self.out.penalty_suffered == 0).unwrap_or(in_breach),
        );
        Some(Published { by, state, standing })
    }

    /// The guest bears `guests` of a commitment's `fees`, and the host the rest.
    fn share_fees(&mut self, fees: Amount, guests: Amount) {
        self.wins(Side::Guest, guests);
        self.wins(Side::Host, fees.saturating_sub(guests));
    }

    pub fn is_trunk(&self) -> bool {
        self.closing.terms.kind.is_trunk()
    }

    /// Watches `outpoint`, and counts what its spend pays this side.
    pub fn spend(&mut self, outpoint: OutPoint) -> Option<&'a Spend> {
        self.out.watch.push(outpoint);
        let spend = self.chain.spends.spend(&outpoint)?;
        self.out.last_spend = self.out.last_spend.max(Some(spend.height));
        if self.counted.insert(Arc::as_ptr(&spend.tx)) {
            let (side, txid) = (self.closing.side, spend.txid());
            let (key, script) = (self.scripts.keys[side], self.scripts.pay_to(side));
            for (vout, output) in (0..).zip(&spend.tx.output) {
                let (outpoint, amount) = (OutPoint::new(txid, vout), output.value.to_sat());
                if output.script_pubkey == script && amount > 0 && self.paid.insert(outpoint) {
                    self.out.coins.push(Coin { outpoint, amount, key });
                }
            }
        }
        Some(spend)
    }

    /// `amount` is now `side`'s, or has been spent on fees that `side` bears.
    pub fn wins(&mut self, side: Side, amount: Amount) {
        if side == self.closing.side {
            self.won += amount;
        }
    }

    pub fn set_every_fate(&mut self, fate: Fate) {
        self.out
            .locks
            .values_mut()
            .chain(self.out.claims.values_mut())
            .for_each(|each| *each = fate);
    }

    /// An output that does not pay for its own spend is left for good.
    pub fn leave_to_guest(&mut self, value: Amount) {
        let for_waiver = if self.closing.terms.kind.waives_holds() { HOLD_WAIVER_FEE } else { 0 };
        self.out.guest_has_more |=
            self.closing.side == Side::Host && value > LOCK_SPEND_FEE + for_waiver;
    }

    /// Not done until a spend appears or the caller learns something.
    pub fn wait(&mut self) {
        self.waiting = true;
    }

    /// Whether the tip has reached `height`. If not, waits for it.
    pub fn reached(&mut self, height: Height) -> bool {
        if self.chain.tip < height {
            self.wake_at(height);
        }
        self.chain.tip >= height
    }

    /// Waits for a spend that is up to the other side, but for only one penalty window past
    /// `due`, since that side may be gone for good.
    pub fn wait_for_them(&mut self, due: Height) {
        self.reached(due.saturating_add(self.scripts.penalty_window.into()));
    }

    pub fn wake_at(&mut self, height: Height) {
        self.wait();
        self.out.wake_at = Some(self.out.wake_at.map_or(height, |earlier| earlier.min(height)));
    }

    pub fn countersign(&self, digest: [u8; 32], theirs: Signature) -> Sides<Signature> {
        let mut signatures = Sides { host: theirs, guest: theirs };
        signatures[self.closing.side] = self.closing.key.sign(digest);
        signatures
    }
}

/// Whether an output pays for a transaction of its own at the usual rate. One that does not is
/// left where it is, and counted as fees.
pub(super) fn worth_taking(take: &Take) -> bool {
    take.value > vbytes([take], 1) * USUAL_FEE_RATE
}
