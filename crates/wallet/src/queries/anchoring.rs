//! When the wallet takes an [anchor](crate::parts::chain::anchor::Anchor).

use bitcoin::OutPoint;

use crate::borrows::AnchoringQuery;
use crate::records::home::Home;

impl AnchoringQuery<'_> {
    /// The channel that a question may anchor now, and its funding. A splice is anchored by the look
    /// that finds it in a block.
    pub fn unanchored(&self) -> Option<(u32, OutPoint)> {
        let next = self.channels.next.as_ref().map(|next| &next.home);
        let newest = next
            .or(self.channels.usable_home())
            .filter(|it| self.lacks_anchor(it) && self.has_height())?;
        Some((newest.index, newest.channel.terms().funding))
    }

    /// Whether the channel needs a question for that alone. One is asked in each coverage.
    pub fn is_due(&self) -> bool {
        self.is_untried() && self.has_height()
    }

    /// Towers give a new channel its first height a moment after it has opened.
    pub fn is_awaited(&self) -> bool {
        let expects_height = self.chain.has_expected_funding()
            && !self.towers.height.is_known()
            && !self.towers.routing.is_lost();
        self.is_untried() && (self.has_height() || expects_height)
    }

    fn is_untried(&self) -> bool {
        let home = self.channels.usable_home().filter(|_| self.channels.next.is_none());
        home.is_some_and(|it| self.lacks_anchor(it) && !self.chain.has_tried_anchor(it.index))
    }

    fn lacks_anchor(&self, home: &Home) -> bool {
        self.unburied.anchor().is_none_or(|it| it.channel < home.index)
    }

    fn has_height(&self) -> bool {
        self.towers.height.fresh(self.context.now_ms(), self.directory.block_ms).is_some()
    }
}
