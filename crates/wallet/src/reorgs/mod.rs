//! R22: looking again at all that is less than 100 blocks deep, beside the session.

mod coins;
mod lines;
mod recent;

use bitcoin::{OutPoint, Transaction, Txid};
use serde::{Deserialize, Serialize};
use tallyfern_wire::chain::OutputStatus;
use tallyfern_wire::deadlines::BURIED_BLOCKS;
use tallyfern_wire::{Height, PaymentHash, Preimage, Tag};

use self::coins::YoungCoin;
use self::recent::{Recent, Role, Standing};
use crate::account::{Custody, Home, Line, Undone};
use crate::opening::Next;
use crate::reading::Facts;
use crate::{Event, Wallet};

/// For a funding that nobody trades on any more. Otherwise the phone outwaits its relay by as much.
const PATIENCE_BLOCKS: Height = 30;
const UNDONE: &str = "a reorg has undone the channel's funding. Payments wait until it is back";

/// All that a reorg could still change.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Unburied {
    recent: Recent,
    coins: Vec<YoungCoin>,
    /// The channels that a line is not in: spliced ones, and those whose funding is void.
    spare_homes: Vec<Home>,
}

impl Unburied {
    pub fn is_empty(&self) -> bool {
        self.recent.is_empty() && self.coins.is_empty() && self.spare_homes.is_empty()
    }

    pub fn has_undone(&self) -> bool {
        self.recent.has_undone()
    }

    fn has_absent(&self) -> bool {
        self.recent.has_absent()
    }

    pub fn is_unfunded(&self, home: &Home) -> bool {
        self.recent.is_absent(funding_txid(home))
    }

    pub fn shown_preimage(&self, hash: &PaymentHash) -> Option<Preimage> {
        self.recent.shown_preimage(hash)
    }

    pub fn to_ask(&self) -> impl Iterator<Item = OutPoint> {
        self.recent.to_ask().chain(self.coins.iter().map(|it| it.own.coin.outpoint))
    }

    /// Just as they were, since later transactions and channels rest on their txids.
    pub fn to_offer(&self) -> impl Iterator<Item = Transaction> {
        self.recent.undone().cloned()
    }

    pub fn keep_spliced(&mut self, old: Home) {
        self.spare_homes.push(Home { is_old: old.is_old || old.replaced, ..old });
    }

    pub fn spare_homes(&self) -> impl Iterator<Item = &Home> {
        self.spare_homes.iter()
    }

    pub fn has_own_spare(&self, tag: Tag) -> bool {
        self.spare_homes.iter().any(|it| it.ticket.tag == tag && !it.is_restored())
    }

    pub fn spare_homes_mut(&mut self) -> impl Iterator<Item = &mut Home> {
        self.spare_homes.iter_mut()
    }

    pub fn note_funding(&mut self, next: &Next, height: Height) {
        let room = next.home.channel.state().balances.host;
        self.recent.add(&next.tx, Role::Funding(Some(room)), Standing::InBlock(height));
    }

    /// It has lost to a rival, but a reorg could still let it win.
    pub fn note_lost_funding(&mut self, next: Next, tip: Height) {
        self.keep_attempt(next, Standing::Replaced(tip));
    }

    /// It may only lack a parent that a reorg has undone.
    pub fn note_dropped_funding(&mut self, next: Next, tip: Height) {
        self.keep_attempt(next, Standing::GivenUp(tip));
    }

    fn keep_attempt(&mut self, next: Next, standing: Standing) {
        self.recent.add(&next.tx, Role::Attempt, standing);
        self.spare_homes.push(next.home);
    }
}

impl Wallet {
    /// Comes before all else that is made of `facts`.
    pub(crate) fn recheck(&mut self, facts: &Facts) {
        self.note_young_coins(facts);
        let was_unfunded = self.is_unfunded();
        let mut recent = self.account.unburied.recent.clone();
        for funding in self.account.homes().map(|home| home.channel.terms().funding) {
            if facts.status(&funding) == Some(&OutputStatus::Unknown) {
                recent.miss_funding(funding.txid, facts.tip);
            }
        }
        let is_ending =
            |txid| self.account.homes().any(|it| funding_txid(it) == txid && !it.is_usable());
        let patience = |txid| PATIENCE_BLOCKS + if is_ending(txid) { 0 } else { BURIED_BLOCKS };
        let upset = recent.recheck(facts, patience);
        let before = self.set_recent(recent);
        upset.into_iter().for_each(|line| self.follow_close_again(line));
        self.follow_fundings(&before);
        if self.account.unburied.has_absent() && before != self.account.unburied.recent {
            self.covered().chain.up_to_date = false;
        }
        self.drop_void_opening(facts);
        self.recheck_coins(facts);
        let own: Vec<_> =
            self.account.unburied.coins.iter().map(|it| it.own.coin.outpoint).collect();
        self.note_spends(Role::Plain, &own, facts);
        if self.is_unfunded() && !was_unfunded && self.account.usable_home().is_some() {
            self.emit(Event::Delayed(UNDONE.into()));
        }
    }

    /// Comes after all else.
    pub(crate) fn forget_buried(&mut self, facts: &Facts) {
        self.note_young_coins(facts);
        let mut recent = self.account.unburied.recent.clone();
        // What was noted while the query was under way has not been looked at again.
        if recent.to_ask().all(|outpoint| facts.status(&outpoint).is_some()) {
            recent.bury(facts.tip, &self.unamended_fundings());
            let before = self.set_recent(recent);
            self.forget_spare_homes(&before);
        }
    }

    /// Whether anything that the wallet had seen in a block is now in none.
    pub(crate) fn is_in_reorg(&self) -> bool {
        self.account.unburied.has_absent() || self.misses_coins()
    }

    pub(crate) fn is_unfunded(&self) -> bool {
        self.account.home.as_ref().is_some_and(|home| self.account.unburied.is_unfunded(home))
    }

    /// A reorg could still confirm a splice that has lost, and nothing revokes that. So the channel is
    /// spliced again before it trades, and the relay then owes amends for what a reorg takes.
    pub(crate) fn has_lost_splice(&self, home: &Home) -> bool {
        let mut spares = self.account.unburied.spare_homes.iter();
        spares.any(|spare| spare.line == home.line && spare.index > home.index)
    }

    /// Whether new payments may go through it.
    pub(crate) fn may_trade(&self, home: &Home) -> bool {
        home.custody == Custody::Own && !self.has_lost_splice(home)
    }

    pub(crate) fn note_close(&mut self, line: Line, watched: &[OutPoint], facts: &Facts) {
        self.note_spends(Role::Close(line), watched, facts);
    }

    fn note_spends(&mut self, role: Role, outputs: &[OutPoint], facts: &Facts) {
        let mut recent = self.account.unburied.recent.clone();
        let spends = outputs.iter().filter_map(|outpoint| facts.final_spend(outpoint));
        for spend in spends.filter(|spend| facts.tip < spend.height + BURIED_BLOCKS) {
            recent.add_spend(spend, role);
        }
        self.set_recent(recent);
    }

    /// Gives what it was. A look that finds nothing new writes nothing.
    fn set_recent(&mut self, recent: Recent) -> Recent {
        match recent == self.account.unburied.recent {
            true => recent,
            false => std::mem::replace(&mut self.account.edit().unburied.recent, recent),
        }
    }

    fn follow_close_again(&mut self, line: Line) {
        if self.account.line(line).is_some() {
            let home = self.account.edit_line(line);
            home.note_undone(Undone::Final);
            home.phase.follow_again();
        }
    }
}

fn funding_txid(home: &Home) -> Txid {
    home.channel.terms().funding.txid
}
