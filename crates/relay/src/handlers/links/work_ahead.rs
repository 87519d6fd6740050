//! What other threads can do for a turn's inputs before the logic gets to them: check signatures,
//! open notices and read records.

use foldhash::HashSet;
use tallyfern_wire::channel::Step;
use tallyfern_wire::peer::ToPeer;
use tallyfern_wire::phone::ToRelay;
use tallyfern_wire::{ConnectionId, PhoneId, Tag, frame};

use crate::borrows::WorkAheadHandler;
use crate::io::{Input, Node};
use crate::store::Readings;

impl WorkAheadHandler<'_> {
    /// If the turn shares its work, that begins now, and the connections that it is for go last.
    /// Each connection's inputs keep their order.
    pub fn begin_turn(&mut self, inputs: &mut [Input]) {
        if !self.signatures.begin_turn(inputs.len()) {
            return;
        }
        let (mut awaited, mut examined) = (HashSet::default(), HashSet::default());
        for input in &*inputs {
            let has_begun = match input {
                Input::Accepted { peer, .. } => self.read_for_hello(*peer),
                Input::Frame { connection, bytes } => match self.servers.get(connection) {
                    Some(Node::Relay(_)) => self.begin_on_peers_frame(bytes, &mut examined),
                    Some(Node::Tower(_)) => false,
                    None => self.begin_on_phones_frame((*connection, bytes), &mut examined),
                },
                _ => false,
            };
            awaited.extend(input.connection().filter(|_| has_begun));
        }
        inputs
            .sort_by_cached_key(|input| input.connection().is_some_and(|it| awaited.contains(&it)));
    }

    /// A hold for one of this relay's own phones leads to a notice that comes in no frame.
    pub fn open_own_notices(&mut self) {
        if !self.signatures.is_sharing() {
            return;
        }
        for tag in self.signatures.signed_channels() {
            let updates = self.channels.open(&tag).into_iter().flat_map(|it| it.live_changes());
            let held = updates.flat_map(|it| &it.added);
            let own = held.filter_map(|hold| self.payments.to(self.settings.id, &hold.hash));
            for notice in own.filter_map(|payment| payment.notice.as_deref()) {
                self.signatures.open_ahead(notice, self.settings.link_keys.current());
            }
        }
    }

    /// Every caller goes last, so that they keep their order too.
    fn read_for_hello(&mut self, phone: PhoneId) -> bool {
        let mut readings = Readings::default();
        self.members.read_ahead(phone, &mut readings);
        self.mail.read_ahead(phone, &mut readings);
        self.channels.read_ahead(phone, &mut readings);
        self.payments.read_ahead_of(phone, &mut readings);
        if self.settings.directory.has_tiers() {
            self.members.passes().read_ahead(phone, &mut readings);
            self.payments.spendings().read_ahead(phone, &mut readings);
        }
        self.signatures.read_ahead(readings);
        true
    }

    fn begin_on_phones_frame(
        &mut self,
        (connection, bytes): (ConnectionId, &[u8]),
        examined: &mut HashSet<Tag>,
    ) -> bool {
        let Some(tag) = self.sessions.get(&connection).and_then(|it| it.tag()) else {
            return false;
        };
        frame::messages(bytes).into_iter().flatten().any(|message| match message {
            ToRelay::Step(step) => self.examine(tag, *step, examined),
            _ => false,
        })
    }

    fn begin_on_peers_frame(&mut self, bytes: &[u8], examined: &mut HashSet<Tag>) -> bool {
        let mut readings = Readings::default();
        for message in frame::messages(bytes).into_iter().flatten() {
            match message {
                ToPeer::Step(tag, step) => _ = self.examine(tag, *step, examined),
                ToPeer::Notice { notice, key: None, .. } => {
                    self.signatures.open_ahead(&notice, self.settings.link_keys.current())
                }
                ToPeer::Release(release) => self.payments.read_ahead(release.hash, &mut readings),
                ToPeer::Claimed(preimage) => {
                    self.payments.addresses().read_ahead(preimage.hash(), &mut readings)
                }
                _ => {}
            }
        }
        self.signatures.read_ahead(readings);
        true
    }

    /// Only a channel's first step in the turn is sure to find it as it is now.
    fn examine(&mut self, tag: Tag, step: Step, examined: &mut HashSet<Tag>) -> bool {
        let is_signed = step.splits.is_some() || step.commitment.is_some();
        let is_due = examined.insert(tag) && is_signed && self.channels.open(&tag).is_some();
        if is_due {
            self.signatures.examine_ahead(tag, &self.channels.seen(&tag).channel, step);
        }
        is_due
    }
}
