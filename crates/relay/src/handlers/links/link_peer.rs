//! Answering a peer that dials, and sending what its outbox holds.

use tallyfern_wire::peer::ToPeer;
use tallyfern_wire::phone::Verdict;
use tallyfern_wire::{ConnectionId, RelayId};

use crate::borrows::LinkPeerHandler;
use crate::io::Node;
use crate::parts::peers::Errand;

impl LinkPeerHandler<'_> {
    /// The handshake could be a replay, so the link counts only from the dialler's first frame.
    pub fn on_peer_accepted(&mut self, connection: ConnectionId, relay: RelayId) {
        if relay >= self.settings.id {
            return self.effects.close_at_once(connection);
        }
        self.servers.insert(connection, Node::Relay(relay));
        // A commit shows that this replica still leads, but a slow one would outlast the dial.
        match self.pace.is_busy(self.context.now_ms) {
            true => self.effects.send_at_once(connection, Vec::new()),
            false => self.effects.send(connection, Vec::new()),
        }
    }

    pub fn run_errands(&mut self, relay: RelayId) {
        while let Some((errand, hash)) = self.peers.outbox_mut(relay).next() {
            let payment = || self.payments.to(relay, &hash);
            let message = match errand {
                Errand::Notice { .. } => payment().and_then(|it| {
                    let (notice, key) = (it.notice.clone()?, self.payments.addresses().key(&hash));
                    let (face, marks) = (it.face, it.marks());
                    // A relay of 0.9.0 grants no credit, and would skip a marked one.
                    Some(
                        match relay == self.settings.id || self.payments.most_for(relay).is_some() {
                            true => ToPeer::Notice { face, notice, key, marks },
                            false => ToPeer::UnmarkedNotice(
                                face,
                                notice,
                                marks.crowded,
                                key,
                                marks.is_note,
                            ),
                        },
                    )
                }),
                Errand::Verdict => payment()
                    .and_then(|it| it.refund_token.as_deref())
                    .map(|&token| ToPeer::Verdict(hash, Verdict::Refunded(token))),
                Errand::Refund => {
                    payment().filter(|it| it.has_stale_letter).map(|_| ToPeer::Refunded(hash))
                }
                Errand::Decline => {
                    let untold = self.mail.get((relay, hash)).filter(|it| it.owes_decline);
                    untold.map(|it| it.kept.map_or(ToPeer::Declined(hash), ToPeer::Claimed))
                }
                Errand::Claimed => {
                    let unanswered = self.mail.get((relay, hash)).filter(|it| it.verdict.is_none());
                    unanswered.and_then(|it| it.preimage).map(ToPeer::Claimed)
                }
            };
            match message {
                Some(message) => self.peers.tell(relay, message),
                None => self.peers.outbox_mut(relay).done(errand, hash),
            }
        }
    }
}
