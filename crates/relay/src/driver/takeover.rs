//! What a new leader does ahead, so that it serves as soon as its records are loaded.

use std::time::Duration;

use tallyfern_chain::{ChainEvent, Cursor};
use tallyfern_net::{Dial, Limits};

use super::vitals::SeenTip;
use super::{Driver, Term};
use crate::timing::TIP_READ_MS;
use crate::{Input, Node};

/// A block may have come since `tip` was read, and the last leader has then seen a later one.
fn has_reached(cursor: Cursor, tip: Cursor) -> bool {
    cursor == tip || cursor.height == tip.height + 1
}

impl Driver {
    /// The handshakes go on during the load.
    pub(super) fn dial_servers(&mut self) {
        // What the last load's connections left behind.
        while self.net_events.try_recv().is_ok() {}
        let dial = |(node, addresses, peer_key)| {
            let limits = match node {
                Node::Relay(_) => Limits::servers(),
                Node::Tower(_) => Limits::towers(),
            };
            let own_key = self.settings.link_keys.current().clone();
            let dial = Dial { addresses, own_key, peer_key, hello: Vec::new(), limits };
            (self.switchboard.keep_dialling(dial), node)
        };
        self.links = self.settings.nodes_to_dial().into_iter().map(dial).collect();
    }

    /// Each replica reads the tip twice a second. If the records have that block, this leader knows
    /// as much as the last would have (R6), and need not wait for a chain that has lost its own.
    pub(super) fn start_on_seen_tip(&mut self, term: &mut Term) {
        let Some(SeenTip { tip, asked_at }) = *self.seen_tip.borrow() else { return };
        let cursor = term.relay.cursor();
        if asked_at.elapsed() <= Duration::from_millis(TIP_READ_MS) && has_reached(cursor, tip) {
            let asked_ms = asked_at.saturating_duration_since(self.started).as_millis() as u64;
            term.relay.handle(self.now_ms(), Input::Tip { asked_ms, height: Some(tip.height) });
            self.on_chain_event(term, ChainEvent::AtTip { height: cursor.height });
        }
    }
}
