//! Telling a reorg from a chain that runs on old or empty disks.

use bitcoin::OutPoint;
use tallyfern_chain::Anchor;

use crate::borrows::AnchoringQuery;
use crate::records::home::Home;

impl AnchoringQuery<'_> {
    /// A restore lets it go, as the channel itself may have been opened beside such a chain.
    pub fn anchor(&self) -> Option<Anchor> {
        let own = self.newest_first().filter(|it| !it.is_restored() && !it.is_closed());
        let mut fundings = own.map(|it| it.channel.terms().funding);
        self.unburied.anchor().filter(|anchor| fundings.any(|it| it == anchor.funding))
    }

    /// The funding that the next answer may anchor.
    pub fn unanchored(&self) -> Option<OutPoint> {
        let funding = self.newest_first().next()?.channel.terms().funding;
        self.unburied.anchor().is_none_or(|it| it.funding != funding).then_some(funding)
    }

    /// Whether the channel needs a question for that alone. One is asked in each coverage.
    pub fn is_due(&self) -> bool {
        self.channels.next.is_none()
            && self.channels.usable_home().is_some()
            && self.unanchored().is_some_and(|it| !self.chain.has_tried_anchor(it))
    }

    fn newest_first(&self) -> impl Iterator<Item = &Home> {
        self.channels.next.iter().map(|next| &next.home).chain(&self.channels.home)
    }
}
