//! Following a line into whichever of its channels the chain has, and ending one that it lacks.

use std::collections::BTreeSet;

use bitcoin::Txid;

use crate::borrows::RecheckBlocksHandler;
use crate::io::Event;
use crate::parts::chain::recent::Recent;
use crate::records::home::{Home, Line, funding_txid};

const VOID: &str = "a reorg has undone a channel or a splice for good, with what it deposited and \
                    withdrew. The money comes back on chain";

impl RecheckBlocksHandler<'_> {
    pub(super) fn follow_fundings(&mut self, before: &Recent) {
        let recent = &self.unburied.recent;
        let next = self.channels.next.as_ref().filter(|next| next.confirmed.is_some());
        if next.is_some_and(|next| recent.is_absent(funding_txid(&next.home))) {
            // The old channel may be revoked already, so there is no way back but the chain's.
            self.move_funds().move_to_next();
        }
        let was_void = |home: &Home| before.void_since(funding_txid(home)).is_some();
        let changed =
            self.channels.homes().filter(|home| self.unburied.is_void(home) != was_void(home));
        for (line, is_void) in
            changed.map(|it| (it.line, self.unburied.is_void(it))).collect::<Vec<_>>()
        {
            if is_void { self.on_void(line) } else { self.channels.publish_returned(line) }
        }
        let lines = self.unburied.spare_homes.iter().map(|home| home.line);
        lines.collect::<BTreeSet<_>>().into_iter().for_each(|line| self.choose_home(line));
    }

    fn on_void(&mut self, line: Line) {
        self.effects.emit(Event::Delayed(VOID.into()));
        self.leave_line(line);
        self.channels.follow_close_again(line);
        // For coins that an earlier phone put into it.
        self.recovery.start_scan();
    }

    fn leave_line(&mut self, line: Line) {
        if self.channels.home.as_ref().is_some_and(|home| home.line == line) {
            // A reorg that brings the channel back may bring its signed splice too.
            let tip = self.chain.covered_tip().unwrap_or(0);
            if let Some(splice) = self.channels.take_next() {
                self.unburied.note_dropped_funding(*splice, tip);
            }
            self.close_channel().begin_closing(false);
            self.follow_close().set_home_aside();
        }
    }

    /// The latest whose funding is not void.
    fn choose_home(&mut self, line: Line) {
        let spares = self.unburied.spare_homes.iter().enumerate();
        let funded = spares.filter(|(_, home)| home.line == line && !self.unburied.is_void(home));
        let Some((at, index)) = funded.map(|(at, home)| (at, home.index)).max_by_key(|it| it.1)
        else {
            return;
        };
        if self
            .channels
            .line(line)
            .is_some_and(|home| !self.unburied.is_void(home) && home.index > index)
        {
            return;
        }
        self.leave_line(line);
        let left = self.channels.close_instead(self.unburied.take_spare(at));
        self.unburied.keep_spare(left);
    }

    /// Those of closes that are still followed. Without them, their payments would pass for paid.
    pub(super) fn unamended_fundings(&self) -> Vec<Txid> {
        let is_closing = |line| self.channels.line(line).is_some_and(|it| it.phase.is_closing());
        let unpaid = self.reorgs().void_homes().filter(|it| self.reorgs().unpaid_amends(it) > 0);
        unpaid.filter(|it| is_closing(it.line)).map(funding_txid).collect()
    }
}
