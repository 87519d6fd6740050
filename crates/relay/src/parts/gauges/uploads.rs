//! How long towers take to store what phones send. `saved` does not wait for that, but the phone does.

use std::collections::BTreeMap;

use tallyfern_admin::{Holdup, Holdups};
use tallyfern_wire::tower::RequestId;
use tallyfern_wire::{ConnectionId, GroupId};

use crate::parts::towers::MAX_REQUESTS;
use crate::timing::SILENT_MS;

/// An upload is timed until its quorum has answered, however long after the relay has given it up.
#[derive(Default)]
pub(super) struct Uploads(BTreeMap<ConnectionId, Vec<Upload>>);

struct Upload {
    request: RequestId,
    group: GroupId,
    lacks: usize,
    since_ms: u64,
}

impl Upload {
    /// After a longer silence the phone has gone to the towers itself, which the relay cannot see.
    fn spent(&self, now_ms: u64) -> Holdups {
        let (mut spent, ms) = (Holdups::default(), now_ms.saturating_sub(self.since_ms));
        spent.add(Holdup::Towers(Some(self.group)), ms.min(SILENT_MS));
        spent
    }
}

impl Uploads {
    /// Gives the wait of the phone's oldest, if that must make room.
    pub fn on_carried(
        &mut self,
        (connection, request): (ConnectionId, RequestId),
        (group, quorum): (GroupId, usize),
        now_ms: u64,
    ) -> Option<Holdups> {
        let own = self.0.entry(connection).or_default();
        own.push(Upload { request, group, lacks: quorum, since_ms: now_ms });
        (own.len() > 2 * MAX_REQUESTS).then(|| own.remove(0).spent(now_ms))
    }

    /// Gives the wait, if this answer ends it.
    pub fn on_answer(
        &mut self,
        (connection, request): (ConnectionId, RequestId),
        now_ms: u64,
    ) -> Option<Holdups> {
        let own = self.0.get_mut(&connection)?;
        let at = own.iter().position(|it| it.request == request)?;
        own[at].lacks = own[at].lacks.saturating_sub(1);
        (own[at].lacks == 0).then(|| own.remove(at).spent(now_ms))
    }

    pub fn on_gone(
        &mut self,
        connection: ConnectionId,
        now_ms: u64,
    ) -> impl Iterator<Item = Holdups> + use<> {
        self.0.remove(&connection).into_iter().flatten().map(move |it| it.spent(now_ms))
    }
}
