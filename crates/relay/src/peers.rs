//! The link to another relay, and where each of its messages goes.

use std::collections::VecDeque;
use std::ops::{Index, IndexMut};

use tallyfern_channel::Violation;
use tallyfern_wire::frame::Frames;
use tallyfern_wire::peer::ToPeer;
use tallyfern_wire::phone::Verdict;
use tallyfern_wire::{ConnectionId, RelayId};

use crate::opening::Offered;
use crate::outbox::{Errand, Outbox};
use crate::silence::Silence;
use crate::trunk_life::Applying;
use crate::trunks::Trunks;
use crate::{Node, Output, Relay};

#[derive(Default)]
pub(crate) struct Peer {
    link: Option<(ConnectionId, Frames)>,
    /// An older connection is a deposed leader's, or a replay, and what it says is out of date.
    newest: Option<ConnectionId>,
    silence: Silence,
    /// What this relay says to itself.
    loopback: VecDeque<ToPeer>,
    pub outbox: Outbox,
    pub trunks: Trunks,
    pub applying: Option<Box<Applying>>,
    pub offered: Option<Box<Offered>>,
    /// Openings on this link that were given up while the peer's next step was awaited.
    pub given_up: u32,
}

impl Peer {
    pub fn take_frames(&mut self) -> Option<(ConnectionId, impl Iterator<Item = Vec<u8>> + use<>)> {
        self.link.as_mut().map(|(connection, frames)| (*connection, frames.take()))
    }
}

/// One for each relay of the directory. This relay's own loops back.
pub(crate) struct Peers(Vec<Peer>);

impl Peers {
    pub fn new(count: usize) -> Self {
        Self(std::iter::repeat_with(Peer::default).take(count).collect())
    }

    pub fn ids(&self) -> impl Iterator<Item = RelayId> + use<> {
        (0..self.0.len() as u16).map(RelayId)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Peer> {
        self.0.iter_mut()
    }
}

impl Index<RelayId> for Peers {
    type Output = Peer;

    fn index(&self, relay: RelayId) -> &Peer {
        &self.0[usize::from(relay.0)]
    }
}

impl IndexMut<RelayId> for Peers {
    fn index_mut(&mut self, relay: RelayId) -> &mut Peer {
        &mut self.0[usize::from(relay.0)]
    }
}

impl Relay {
    pub(crate) fn peer(&mut self, relay: RelayId) -> &mut Peer {
        &mut self.peers[relay]
    }

    /// `Some(None)` is the loopback, which is always up.
    pub(crate) fn link_to(&self, relay: RelayId) -> Option<Option<ConnectionId>> {
        let link = self.peers[relay].link.as_ref().map(|(connection, _)| *connection);
        (link.is_some() || relay == self.settings.id).then_some(link)
    }

    /// It has a link, on which it does not keep silent.
    pub(crate) fn reaches(&self, relay: RelayId, now_ms: u64) -> bool {
        self.link_to(relay).is_some() && !self.peers[relay].silence.is_long(now_ms)
    }

    /// With no link the message is dropped: each link starts afresh from the records.
    pub(crate) fn tell_peer(&mut self, relay: RelayId, message: ToPeer) {
        if relay == self.settings.id {
            self.peer(relay).loopback.push_back(message);
        } else if let Some((_, frames)) = &mut self.peer(relay).link {
            frames.push(&message);
        }
    }

    /// The handshake could be a replay, so the link counts only from the dialler's first frame.
    pub(crate) fn on_peer_accepted(&mut self, connection: ConnectionId, relay: RelayId) {
        if relay >= self.settings.id {
            return self.turn.at_once.push(Output::Close { connection });
        }
        self.servers.insert(connection, Node::Relay(relay));
        self.turn.after_commit.push(Output::Send { connection, bytes: Vec::new() });
    }

    pub(crate) fn adopt_link(&mut self, relay: RelayId, connection: ConnectionId) {
        if let Some(Some(old)) = self.link_to(relay) {
            self.hang_up(old);
        }
        let peer = &mut self.peers[relay];
        // Each side begins a link with its `Witness`.
        peer.silence.end();
        peer.silence.expect_answer(self.now_ms);
        (peer.link, peer.newest) = (Some((connection, Frames::default())), Some(connection));
        tracing::info!(%relay, "the link is up");
        self.bear_witness(relay);
        self.send_sync(relay);
        self.tell_peer(relay, ToPeer::WantForwardings(self.forwardings.read(relay)));
    }

    pub(crate) fn on_link_lost(&mut self, relay: RelayId, connection: ConnectionId) {
        let peer = self.peer(relay);
        if peer.link.take_if(|(current, _)| *current == connection).is_some() {
            tracing::info!(%relay, "the link is down");
            peer.outbox.on_link_lost();
            peer.trunks.on_link_lost();
            peer.given_up = 0;
            let offered = peer.offered.take();
            self.drop_offered(offered);
            self.drop_applying(relay);
            self.recall_unproposed_locks(relay);
        }
    }

    pub(crate) fn on_peer_frame(
        &mut self,
        relay: RelayId,
        connection: ConnectionId,
        messages: Vec<ToPeer>,
    ) -> Result<(), Violation> {
        if self.peer(relay).newest < Some(connection) {
            self.adopt_link(relay, connection);
        } else if self.link_to(relay) != Some(Some(connection)) {
            self.hang_up(connection);
            return Ok(());
        }
        if !messages.is_empty() {
            self.peer(relay).silence.end();
        }
        messages
            .into_iter()
            .try_for_each(|message| self.screen_peer_message((relay, connection), message))
    }

    /// Whether the peer has stopped using every trunk that is closing here. What it says from then
    /// on is later than any lock that it took on them.
    pub(crate) fn has_left_closed_trunks(&self, relay: RelayId) -> bool {
        self.peers[relay].trunks.called_open().all(|tag| self.open_channel(tag).is_some())
    }

    pub(crate) fn on_peer_message(
        &mut self,
        relay: RelayId,
        message: ToPeer,
    ) -> Result<(), Violation> {
        match message {
            ToPeer::Sync(trunks) => self.on_sync(relay, &trunks),
            ToPeer::Open(message) => return self.on_trunk_open(relay, *message),
            ToPeer::OpenRefused => self.on_trunk_refused(relay),
            ToPeer::WantTrunk(cap) => self.on_want_trunk(relay, cap),
            ToPeer::Retire(tag) => self.on_retire(relay, tag),
            ToPeer::Farewell(tag, signature) => {
                return self.on_trunk_farewell(relay, tag, signature);
            }
            ToPeer::WantForwardings(from) => self.send_forwardings(relay, from),
            ToPeer::Forwardings(page, next) => return self.on_forwardings(relay, &page, next),
            ToPeer::Step(tag, step) => return self.on_trunk_step(relay, tag, *step),
            ToPeer::Wish(tag, wish) => return self.on_guest_wish(relay, tag, wish),
            ToPeer::Notice { face, notice, crowded, key } => {
                self.on_notice(relay, face, (&notice, key), crowded)
            }
            ToPeer::Withdrawn(hash) => self.on_withdrawn(relay, hash),
            ToPeer::Refunded(hash) => self.on_refunded(relay, hash),
            ToPeer::RefundTaken(hash) => self.on_refund_taken(relay, hash),
            ToPeer::Recall(hash) => self.on_recall(relay, hash),
            ToPeer::Waiver(tag, hash, signature) => self.on_waiver(relay, tag, hash, signature),
            ToPeer::Unclaimed(hash) => self.on_unclaimed(relay, hash),
            ToPeer::NoticeTaken(hash) => self.on_notice_answer(relay, hash, true),
            ToPeer::NoticeRefused(hash) => self.on_notice_answer(relay, hash, false),
            ToPeer::Release(release) => self.on_release(relay, release),
            ToPeer::ReleaseRefused(hash) => self.retry_release(hash),
            ToPeer::Claimed(preimage) => self.on_claimed(relay, preimage),
            ToPeer::Verdict(hash, verdict) => self.on_verdict(relay, hash, verdict),
            ToPeer::AwaitToken(hash) => self.peer(relay).outbox.done(Errand::Claimed, hash),
            ToPeer::VerdictTaken(hash) => self.on_verdict_taken(relay, hash),
            ToPeer::Keep(edition) => self.keep_edition(relay, edition),
            ToPeer::WantLetters(from) => self.report_letters(relay, from),
            // `screen_peer_message` takes those that are of use.
            ToPeer::Witness(..) | ToPeer::Letters(..) => {}
        }
        Ok(())
    }

    pub(crate) fn run_loopback(&mut self) {
        let own = self.settings.id;
        loop {
            self.run_errands(own);
            let Some(message) = self.peer(own).loopback.pop_front() else { break };
            self.on_peer_message(own, message).expect("a relay has no trunk with itself");
        }
    }

    pub(crate) fn advance_peer(&mut self, relay: RelayId) {
        if let Some(Some(connection)) = self.link_to(relay) {
            self.run_errands(relay);
            let peer = &mut self.peers[relay];
            if peer.outbox.is_owed_an_answer() {
                peer.silence.expect_answer(self.now_ms);
            }
            if let Err(violation) = self.propose_on_trunks(relay) {
                self.expel(connection, violation);
            }
        }
    }

    fn run_errands(&mut self, relay: RelayId) {
        while let Some((errand, hash)) = self.peer(relay).outbox.next() {
            let payment = || self.payments.to(relay, &hash);
            let message = match errand {
                Errand::Notice { crowded } => payment().and_then(|it| {
                    let (notice, key) = (it.notice.clone()?, self.forwardings.addresses.key(&hash));
                    Some(ToPeer::Notice { face: it.face, notice, crowded, key })
                }),
                Errand::Verdict => payment()
                    .and_then(|it| it.refund_token.as_deref())
                    .map(|&token| ToPeer::Verdict(hash, Verdict::Refunded(token))),
                Errand::Refund => {
                    payment().filter(|it| it.has_stale_letter).map(|_| ToPeer::Refunded(hash))
                }
                Errand::Claimed => {
                    let unanswered = self.mail.get(&hash).filter(|it| it.verdict.is_none());
                    unanswered.and_then(|it| it.preimage).map(ToPeer::Claimed)
                }
            };
            match message {
                Some(message) => self.tell_peer(relay, message),
                None => self.peer(relay).outbox.done(errand, hash),
            }
        }
    }
}
