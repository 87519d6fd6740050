//! Having the chain read, as the channel may have closed.

use crate::borrows::SuspectCloseHandler;

impl SuspectCloseHandler<'_> {
    pub fn suspect_close(&mut self) {
        if self.channels.home.as_ref().is_some_and(|home| home.is_usable()) {
            self.chain.suspect();
        }
    }
}
