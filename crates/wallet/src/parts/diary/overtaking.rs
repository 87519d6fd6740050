//! The calls that ask whether a later copy of this file has written (R8).

use std::collections::BTreeSet;

use crate::io::LinkId;

/// For one spell of coverage. Each tower is asked once.
#[derive(Default)]
pub(crate) struct Overtaking {
    has_asked: bool,
    ungreeted: BTreeSet<LinkId>,
    greeted: BTreeSet<LinkId>,
}

impl Overtaking {
    pub fn has_link(&self, link: LinkId) -> bool {
        self.ungreeted.contains(&link) || self.greeted.contains(&link)
    }

    pub fn forget(&mut self, link: LinkId) {
        self.ungreeted.remove(&link);
        self.greeted.remove(&link);
    }

    pub fn into_links(self) -> impl Iterator<Item = LinkId> {
        self.ungreeted.into_iter().chain(self.greeted)
    }

    /// Tells whether the towers have yet to be asked.
    pub fn begin(&mut self) -> bool {
        !std::mem::replace(&mut self.has_asked, true)
    }

    pub fn on_dial(&mut self, link: LinkId) {
        self.ungreeted.insert(link);
    }

    /// Tells whether the frame is a tower's answer, which follows its greeting.
    pub fn on_frame(&mut self, link: LinkId) -> bool {
        if self.ungreeted.remove(&link) {
            self.greeted.insert(link);
            return false;
        }
        self.greeted.remove(&link)
    }
}
