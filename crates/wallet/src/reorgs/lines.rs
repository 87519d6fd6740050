//! Following a line into whichever of its channels the chain has, and ending one that it lacks.

use std::collections::BTreeSet;

use bitcoin::Txid;
use tallyfern_channel::LiveState;
use tallyfern_channel::closing::Resolution;
use tallyfern_wire::deadlines::BURIED_BLOCKS;
use tallyfern_wire::{Amount, Height};

use super::recent::Recent;
use super::{PATIENCE_BLOCKS, funding_txid};
use crate::account::{Home, Line, Undone};
use crate::{Event, Wallet};

const VOID: &str = "a reorg has undone a channel or a splice for good, with what it deposited and \
                    withdrew. The money comes back on chain";
/// A relay that cannot see an ancestor's rival pays only after `BURIED_BLOCKS` blocks with room.
const AMENDS_WAIT_BLOCKS: Height = BURIED_BLOCKS + PATIENCE_BLOCKS;
/// How many indexes before a void channel's may be those of channels that it was spliced from.
const FOREBEAR_KEYS: u32 = 64;

impl Wallet {
    pub(super) fn follow_fundings(&mut self, before: &Recent) {
        let recent = &self.account.unburied.recent;
        let next = self.account.next.as_ref().filter(|next| next.confirmed.is_some());
        if next.is_some_and(|next| recent.is_absent(funding_txid(&next.home))) {
            // The old channel may be revoked already, so there is no way back but the chain's.
            self.move_to_next();
        }
        let was_void = |home: &Home| before.void_since(funding_txid(home)).is_some();
        let changed = self.account.homes().filter(|home| self.is_void(home) != was_void(home));
        for (line, is_void) in changed.map(|it| (it.line, self.is_void(it))).collect::<Vec<_>>() {
            if is_void { self.on_void(line) } else { self.publish_returned(line) }
        }
        let lines = self.account.unburied.spare_homes.iter().map(|home| home.line);
        lines.collect::<BTreeSet<_>>().into_iter().for_each(|line| self.choose_home(line));
    }

    fn is_void(&self, home: &Home) -> bool {
        self.account.unburied.recent.void_since(funding_txid(home)).is_some()
    }

    fn on_void(&mut self, line: Line) {
        self.emit(Event::Delayed(VOID.into()));
        self.leave_line(line);
        self.follow_close_again(line);
        // For coins that an earlier phone put into it.
        self.start_scan();
    }

    fn leave_line(&mut self, line: Line) {
        if self.account.home.as_ref().is_some_and(|home| home.line == line) {
            // A reorg that brings the channel back may bring its signed splice too.
            let (tip, account) = (self.covered_tip().unwrap_or(0), self.account.edit());
            if let Some(splice) = account.next.take() {
                account.unburied.note_dropped_funding(*splice, tip);
            }
            self.begin_closing(false);
            self.set_home_aside();
        }
    }

    /// The phone has gone on without this channel, and its relay may not know.
    fn publish_returned(&mut self, line: Line) {
        close(self.account.edit_line(line));
    }

    /// The latest whose funding is not void.
    fn choose_home(&mut self, line: Line) {
        let spares = self.account.unburied.spare_homes.iter().enumerate();
        let funded = spares.filter(|(_, home)| home.line == line && !self.is_void(home));
        let Some((at, index)) = funded.map(|(at, home)| (at, home.index)).max_by_key(|it| it.1)
        else {
            return;
        };
        if self.account.line(line).is_some_and(|home| !self.is_void(home) && home.index > index) {
            return;
        }
        self.leave_line(line);
        let account = self.account.edit();
        let mut chosen = account.unburied.spare_homes.remove(at);
        let left = account.ended.extract_if(.., |home| home.line == line).next();
        close(&mut chosen);
        account.unburied.spare_homes.extend(left);
        account.ended.push(chosen);
    }

    pub(super) fn forget_spare_homes(&mut self, before: &Recent) {
        let recent = self.account.unburied.recent.clone();
        let is_kept = |home: &Home| match before.void_since(funding_txid(home)) {
            Some(_) => recent.knows(funding_txid(home)),
            // A splice that had lost may be in a block, and not yet have beaten its rival for good.
            None => recent.spends(home.channel.terms().funding) || recent.knows(funding_txid(home)),
        };
        if !self.account.unburied.spare_homes.iter().all(is_kept) {
            self.account.edit().unburied.spare_homes.retain(is_kept);
        }
    }

    pub(crate) fn void_homes(&self) -> impl Iterator<Item = &Home> {
        let all = self.account.homes().chain(&self.account.unburied.spare_homes);
        all.filter(|home| self.is_void(home))
    }

    /// The channels at whose keys a relay may pay what the phone had gained in them. Any that has
    /// closed may have been void for a while, as the phone slept.
    pub(crate) fn awaited_amends(&self) -> Vec<u32> {
        // The change of the wallet's own spends goes to these keys too, and counts only when final.
        let is_spending = self.account.next.is_some() || self.account.wish.is_some();
        let all = self.account.homes().chain(&self.account.unburied.spare_homes);
        let is_closed = |home: &Home| self.account.line(home.line).is_some_and(Home::is_closed);
        let awaited = all.filter(|home| self.is_void(home) || (is_closed(home) && !is_spending));
        let forebears = self.unknown_forebears().into_iter().filter(|_| !is_spending);
        awaited.map(|home| home.index).chain(forebears).collect()
    }

    /// A void splice's money is paid out by the channel before it, whenever the relay publishes
    /// that. If an earlier phone made the splice, this wallet has only that channel's key.
    fn unknown_forebears(&self) -> BTreeSet<u32> {
        let restored = self.void_homes().filter(|home| home.is_restored());
        let before = restored.flat_map(|it| it.index.saturating_sub(FOREBEAR_KEYS)..it.index);
        let known = || self.account.homes().chain(&self.account.unburied.spare_homes);
        before.filter(|&index| known().all(|home| home.index != index)).collect()
    }

    /// The least that the relay still owes for a void channel.
    fn unpaid_amends(&self, home: &Home) -> Amount {
        let kept = |LiveState { state, .. }: &LiveState| {
            state.balances.host + state.claims.iter().map(|claim| claim.amount).sum::<Amount>()
        };
        let most_kept = home.channel.live_states().map(kept).max().unwrap_or(0);
        let room = self.account.unburied.recent.first_room(funding_txid(home)).unwrap_or(0);
        let buried = self.account.coins.iter().filter(|own| !self.is_young(own.coin.outpoint));
        let coins = self.coins_on_chain().chain(buried.copied());
        let paid = coins.filter(|own| own.channel == Some(home.index));
        room.saturating_sub(most_kept).saturating_sub(paid.map(|own| own.coin.amount).sum())
    }

    pub(crate) fn lacks_amends(&self, line: Line) -> bool {
        self.void_homes().any(|home| home.line == line && self.unpaid_amends(home) > 0)
    }

    /// Those of closes that are still followed. Without them, their payments would pass for paid.
    pub(super) fn unamended_fundings(&self) -> Vec<Txid> {
        let is_closing = |line| self.account.line(line).is_some_and(|it| it.phase.is_closing());
        let unpaid = self.void_homes().filter(|it| self.unpaid_amends(it) > 0);
        unpaid.filter(|it| is_closing(it.line)).map(funding_txid).collect()
    }

    /// No close of the line is over meanwhile, whichever of its channels the chain has.
    pub(crate) fn waits_for_amends(&self, line: Line, tip: Height) -> bool {
        let unpaid = self.void_homes().filter(|it| it.line == line && self.unpaid_amends(it) > 0);
        let recent = &self.account.unburied.recent;
        let mut since = unpaid.filter_map(|home| recent.void_since(funding_txid(home)));
        since.any(|since| tip < since + AMENDS_WAIT_BLOCKS)
    }

    /// `None` unless the channel's funding is void.
    pub(crate) fn resolve_void(&self, home: &Home, tip: Height) -> Option<Resolution> {
        let since = self.account.unburied.recent.void_since(funding_txid(home))?;
        Some(Resolution::void(home.channel.terms(), home.channel.live_states(), since, tip))
    }
}

/// Only its relay may publish a spliced channel whose last state is revoked.
fn close(home: &mut Home) {
    home.note_undone(Undone::Final);
    let publish = !home.is_old && !home.is_restored();
    home.phase.begin_afresh(publish);
}
