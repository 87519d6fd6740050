//! Brings datagrams to their links, and sends those of all links together.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard, Once};
use std::task::{Context, Poll};

use tokio::sync::{Notify, mpsc};

use super::packet::id_in;
use crate::Switchboard;
use crate::datagram::Id;
use crate::udp::{DatagramSocket, Sack};

/// For one link. More are dropped, as by a full socket.
const MAX_WAITING: usize = 128;

#[derive(Clone, Default)]
pub struct Sorter(Arc<Shared>);

struct Shared {
    inboxes: Mutex<HashMap<Id, mpsc::Sender<Arrival>>>,
    sack: Mutex<Sack>,
    has_post: Notify,
    collector: Once,
}

impl Default for Shared {
    fn default() -> Self {
        let (inboxes, sack, has_post) = Default::default();
        Self { inboxes, sack, has_post, collector: Once::new() }
    }
}

/// Nothing shows yet that it is authentic.
pub struct Arrival {
    pub bytes: Vec<u8>,
    pub from: SocketAddr,
    pub socket: DatagramSocket,
}

/// What comes for one id, until this is dropped.
pub struct Inbox {
    sorter: Sorter,
    id: Id,
    arrivals: mpsc::Receiver<Arrival>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder panics")
}

impl Sorter {
    /// `None` if the id has one.
    pub(super) fn inbox(&self, id: Id) -> Option<Inbox> {
        let (sender, arrivals) = mpsc::channel(MAX_WAITING);
        let mut inboxes = lock(&self.0.inboxes);
        let Entry::Vacant(entry) = inboxes.entry(id) else { return None };
        entry.insert(sender);
        Some(Inbox { sorter: self.clone(), id, arrivals })
    }

    /// Tells whether it is a shortcut's.
    pub fn takes(&self, bytes: &[u8], socket: &DatagramSocket, from: SocketAddr) -> bool {
        let Some(id) = id_in(bytes) else { return false };
        if let Some(Ok(place)) = lock(&self.0.inboxes).get(&id).map(mpsc::Sender::try_reserve) {
            place.send(Arrival { bytes: bytes.to_vec(), from, socket: socket.clone() });
        }
        true
    }

    /// It leaves once the other links that have been woken have had their turns.
    pub(super) fn post(
        &self,
        switchboard: &Switchboard,
        socket: &DatagramSocket,
        datagram: &[u8],
        to: SocketAddr,
    ) {
        self.0.collector.call_once(|| switchboard.spawn(self.clone().collect()));
        lock(&self.0.sack).put(socket, datagram, to);
        self.0.has_post.notify_one();
    }

    async fn collect(self) {
        loop {
            self.0.has_post.notified().await;
            lock(&self.0.sack).flush();
        }
    }
}

impl Inbox {
    pub fn id(&self) -> Id {
        self.id
    }

    pub fn poll_next(&mut self, context: &mut Context) -> Poll<Arrival> {
        self.arrivals.poll_recv(context).map(|it| it.expect("the sorter keeps the sender"))
    }
}

impl Drop for Inbox {
    fn drop(&mut self) {
        lock(&self.sorter.0.inboxes).remove(&self.id);
    }
}
