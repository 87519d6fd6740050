//! All of the wallet's that is less than 100 blocks deep (R22).

use bitcoin::{OutPoint, Transaction};
use serde::{Deserialize, Serialize};
use tallyfern_chain::Anchor;
use tallyfern_channel::closing::Resolution;
use tallyfern_wire::chain::{Coin, OutputStatus, Spend};
use tallyfern_wire::deadlines::{BURIED_BLOCKS, is_final};
use tallyfern_wire::{Height, PaymentHash, Preimage, Tag, upgrade};

use crate::parts::chain::facts::Facts;
use crate::parts::chain::recent::{Recent, Role, Standing};
use crate::parts::stored::Stored;
use crate::records::coins::OwnCoin;
use crate::records::home::{Custody, Home, Line, Next, funding_txid};

/// For a funding that nobody trades on any more. Otherwise the phone outwaits its relay by as much.
pub(crate) const PATIENCE_BLOCKS: Height = 30;

/// A coin that was made or spent in the last 100 blocks, or has gone missing.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct YoungCoin {
    pub own: OwnCoin,
    /// Or when it last went missing.
    pub noted_at: Height,
    pub is_missing: bool,
}

/// All that a reorg could still change.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Unburied {
    pub recent: Recent,
    pub coins: Vec<YoungCoin>,
    /// The channels that a line is not in: spliced ones, and those whose funding is void.
    pub spare_homes: Vec<Home>,
    #[serde(with = "upgrade::added_since_0_7")]
    anchor: Option<Anchor>,
}

impl Unburied {
    pub fn is_empty(&self) -> bool {
        self.recent.is_empty() && self.coins.is_empty() && self.spare_homes.is_empty()
    }

    pub fn anchor(&self) -> Option<Anchor> {
        self.anchor
    }

    pub fn has_undone(&self) -> bool {
        self.recent.has_undone()
    }

    pub fn has_absent(&self) -> bool {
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

    pub fn spare_homes(&self) -> impl Iterator<Item = &Home> {
        self.spare_homes.iter()
    }

    pub fn has_own_spare(&self, tag: Tag) -> bool {
        self.spare_homes.iter().any(|it| it.ticket.tag == tag && !it.is_restored())
    }
}

pub(crate) type StoredUnburied = Stored<Unburied>;

impl StoredUnburied {
    /// Whether the recheck decides if the coin counts.
    pub fn is_young(&self, outpoint: OutPoint) -> bool {
        self.coins.iter().any(|it| it.own.coin.outpoint == outpoint)
    }

    /// Whether the coin is not final, or has been undone, in a transaction that the wallet lacks.
    /// A spend of it could then be neither made nor called off, as its sender may bring it back.
    pub fn may_vanish(&self, own: &OwnCoin, facts: &Facts) -> bool {
        let outpoint = own.coin.outpoint;
        let is_shallow = match facts.status(&outpoint) {
            Some(&OutputStatus::Unspent { height, .. }) => !is_final(height, facts.tip),
            _ => self.is_young(outpoint),
        };
        is_shallow && !self.recent.knows(outpoint.txid)
    }

    /// The young ones, spent or not.
    pub fn coins_on_chain(&self) -> impl Iterator<Item = OwnCoin> {
        self.coins.iter().filter(|it| !it.is_missing).map(|it| it.own)
    }

    pub fn misses_coins(&self) -> bool {
        self.coins.iter().any(|it| it.is_missing)
    }

    /// Whether a close's coin has only just gone, with a transaction that its relay will offer again.
    /// A restored wallet counts such a coin before it is final.
    pub fn expects_coins_back(&self, tip: Height) -> bool {
        let (coins, recent) = (&self.coins, &self.recent);
        let mut missing = coins.iter().filter(|it| it.is_missing && it.own.channel.is_some());
        missing.any(|it| {
            !recent.knows(it.own.coin.outpoint.txid) && tip < it.noted_at + PATIENCE_BLOCKS
        })
    }

    pub fn is_own_rival(&self, spend: &Spend, tip: Height) -> bool {
        let recent = &self.recent;
        recent.has_absent()
            && is_final(spend.height, tip)
            && !recent.knows(spend.txid())
            && spend.inputs().all(|input| self.is_young(input))
    }

    pub fn is_void(&self, home: &Home) -> bool {
        self.recent.void_since(funding_txid(home)).is_some()
    }

    pub fn forget_spare_homes(&mut self, before: &Recent) {
        let recent = self.recent.clone();
        let is_kept = |home: &Home| match before.void_since(funding_txid(home)) {
            Some(_) => recent.knows(funding_txid(home)),
            // A splice that had lost may be in a block, and not yet have beaten its rival for good.
            None => recent.spends(home.channel.terms().funding) || recent.knows(funding_txid(home)),
        };
        if !self.spare_homes.iter().all(is_kept) {
            self.retain_spares(is_kept);
        }
    }

    /// `None` unless the channel's funding is void.
    pub fn resolve_void(&self, home: &Home, tip: Height) -> Option<Resolution> {
        let since = self.recent.void_since(funding_txid(home))?;
        Some(Resolution::void(home.channel.terms(), home.channel.live_states(), since, tip))
    }

    /// A reorg could still confirm a splice that has lost, and nothing revokes that. So the channel is
    /// spliced again before it trades, and the relay then owes amends for what a reorg takes.
    pub fn has_lost_splice(&self, home: &Home) -> bool {
        let mut spares = self.spare_homes.iter();
        spares.any(|spare| spare.line == home.line && spare.index > home.index)
    }

    /// Whether new payments may go through it.
    pub fn may_trade(&self, home: &Home) -> bool {
        home.custody == Custody::Own && !self.has_lost_splice(home)
    }

    pub fn note_close(&mut self, line: Line, watched: &[OutPoint], facts: &Facts) {
        self.note_spends(Role::Close(line), watched, facts);
    }

    pub fn note_spends(&mut self, role: Role, outputs: &[OutPoint], facts: &Facts) {
        let mut recent = self.recent.clone();
        let spends = outputs.iter().filter_map(|outpoint| facts.final_spend(outpoint));
        for spend in spends.filter(|spend| facts.tip < spend.height + BURIED_BLOCKS) {
            recent.add_spend(spend, role);
        }
        self.set_recent(recent);
    }

    /// Gives what it was. A look that finds nothing new writes nothing.
    pub fn set_recent(&mut self, recent: Recent) -> Recent {
        match recent == self.recent {
            true => recent,
            false => std::mem::replace(&mut self.edit().recent, recent),
        }
    }

    pub fn set_anchor(&mut self, anchor: Anchor) {
        self.edit().anchor = Some(anchor);
    }

    pub fn forswear(&mut self, is_known_old: bool) {
        self.edit().spare_homes.iter_mut().for_each(|home| home.forswear(is_known_old));
    }

    pub fn note_young_coin(&mut self, own: OwnCoin, tip: Height) {
        self.edit().coins.push(YoungCoin { own, noted_at: tip, is_missing: false });
    }

    pub fn note_missing_coin(&mut self, coin: Coin, tip: Height) {
        let (own, coins) = (OwnCoin { coin, channel: None }, &mut self.edit().coins);
        coins.retain(|it| it.own.coin != coin);
        coins.push(YoungCoin { own, noted_at: tip, is_missing: true });
    }

    pub fn update_coin(&mut self, at: usize, coin: YoungCoin) {
        self.edit().coins[at] = coin;
    }

    pub fn forget_coin(&mut self, at: usize) {
        self.edit().coins.remove(at);
    }

    pub fn take_spare(&mut self, at: usize) -> Home {
        self.edit().spare_homes.remove(at)
    }

    pub fn keep_spare(&mut self, home: Option<Home>) {
        self.edit().spare_homes.extend(home);
    }

    pub fn retain_spares(&mut self, is_kept: impl FnMut(&Home) -> bool) {
        self.edit().spare_homes.retain(is_kept);
    }

    pub fn keep_spliced(&mut self, old: Home) {
        self.edit().spare_homes.push(Home { is_old: old.is_old || old.replaced, ..old });
    }

    pub fn note_funding(&mut self, next: &Next, height: Height) {
        let room = next.home.channel.state().balances.host;
        self.edit().recent.add(&next.tx, Role::Funding(Some(room)), Standing::InBlock(height));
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
        self.edit().recent.add(&next.tx, Role::Attempt, standing);
        self.edit().spare_homes.push(next.home);
    }
}
