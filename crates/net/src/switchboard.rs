//! The owner's handle on all of its connections.

use std::collections::{HashMap, VecDeque};
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::Duration;

use tallyfern_wire::crypto::{DhKey, DhPublic};
use tokio::runtime::Handle;
use tokio::sync::{Notify, Semaphore, SemaphorePermit, mpsc, watch};
use tokio::task::AbortHandle;
use tokio::time::{Instant, timeout, timeout_at};

use crate::budget::Budget;
use crate::connection::{CLOSE_TIMEOUT, Connection};
use crate::datagram::{self, Experience, MAX_FIRST_HELLO_BYTES, Outlook, Port, Post};
use crate::detour::TRIAL_PLACES;
use crate::listen::{self, Listener};
use crate::outbox::{Ending, Outbox};
use crate::shortcut::Sorter;
use crate::socket::{Meter, Reader};
use crate::{
    ConnectionId, Dial, Event, Ferry, Limits, LinkId, ListenError, Reflex, Traffic, Way, dial,
};

const MAX_QUEUED_EVENTS: usize = 1024;
/// Abandoned sockets still hold a file descriptor and a port.
const MAX_ABANDONED: usize = 2048;

/// Listens, dials and carries frames. No method but the `async` ones blocks, and all work from any
/// thread. Dropping the receiver of its events closes everything.
#[derive(Clone)]
pub struct Switchboard(Arc<Shared>);

struct Shared {
    runtime: Handle,
    events: mpsc::Sender<Event>,
    accepting: watch::Sender<bool>,
    holds_until: Mutex<Instant>,
    post: Post,
    sorter: Sorter,
    own_keys: OnceLock<watch::Sender<crate::OwnKeys>>,
    ferry: OnceLock<Ferry>,
    tunnels: OnceLock<Ferry>,
    trial_places: Semaphore,
    reflex: OnceLock<Reflex>,
    meter: Arc<Meter>,
    epoch: Instant,
    table: Mutex<Table>,
    none_running: Notify,
}

#[derive(Default)]
struct Table {
    last_id: u64,
    /// The connections that the owner has neither ended nor been told the end of.
    open: HashMap<ConnectionId, Arc<Outbox>>,
    /// Those, and the ones that are still flushing.
    running: usize,
    /// Each link's latest connection.
    links: HashMap<LinkId, Option<(ConnectionId, Way)>>,
    abandoned: VecDeque<AbortHandle>,
}

impl Table {
    fn next_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }
}

impl Switchboard {
    /// Call it inside the Tokio runtime that is to do the work. While the queue of events is full,
    /// sockets are not read.
    pub fn new() -> (Self, mpsc::Receiver<Event>) {
        let (events, receiver) = mpsc::channel(MAX_QUEUED_EVENTS);
        let switchboard = Self(Arc::new(Shared {
            runtime: Handle::current(),
            events,
            accepting: watch::Sender::new(true),
            holds_until: Mutex::new(Instant::now()),
            post: Post::default(),
            sorter: Sorter::default(),
            own_keys: OnceLock::new(),
            ferry: OnceLock::new(),
            tunnels: OnceLock::new(),
            trial_places: Semaphore::new(TRIAL_PLACES),
            reflex: OnceLock::new(),
            meter: Arc::default(),
            epoch: Instant::now(),
            table: Mutex::default(),
            none_running: Notify::new(),
        }));
        let orphan = switchboard.clone();
        tokio::spawn(async move {
            orphan.0.events.closed().await;
            orphan.close_all();
        });
        (switchboard, receiver)
    }

    /// Admits the peers for which `limits_for` has limits. Returns the address that was bound.
    pub async fn listen(
        &self,
        address: &str,
        key: Arc<DhKey>,
        limits_for: impl Fn(&DhPublic) -> Option<Limits> + Send + Sync + 'static,
    ) -> Result<SocketAddr, ListenError> {
        let (socket, bound) = listen::bind(address).await?;
        let listener =
            Listener::new(self.clone(), watch::channel(key.into()).1, Box::new(limits_for));
        self.spawn(listener.accept_all(socket, None));
        Ok(bound)
    }

    /// As `listen`, and on the same UDP port for [`dial_by_datagram`](Self::dial_by_datagram).
    /// Whenever it starts to accept, the phones that are connected to the other servers of its group
    /// see `TakenOver`.
    pub async fn listen_for_phones(
        &self,
        address: &str,
        keys: impl Into<crate::OwnKeys>,
        limits_for: impl Fn(&DhPublic) -> Option<Limits> + Send + Sync + 'static,
    ) -> Result<SocketAddr, ListenError> {
        let (socket, bound) = listen::bind(address).await?;
        let (replacer, keys) = watch::channel(keys.into());
        self.0.own_keys.set(replacer).ok();
        let listener = Listener::new(self.clone(), keys, Box::new(limits_for));
        let port = Port::open(listener.clone(), bound).await;
        self.spawn(listener.accept_all(socket, Some(port)));
        Ok(bound)
    }

    /// For the first listener for phones. Connections that are open stay.
    pub fn replace_keys(&self, keys: crate::OwnKeys) {
        self.0.own_keys.get().map(|it| it.send_replace(keys));
    }

    /// Call it before `listen`. While this server leads, its kept links take detours where they must.
    /// While it follows, it carries the callers that ask for that.
    pub fn use_ferry(&self, ferry: Ferry) {
        self.0.ferry.set(ferry).ok();
    }

    pub(crate) fn fit_to_mesh(&self, limits: Limits) -> Limits {
        limits.among(self.ferry().map_or(0, Ferry::server_count))
    }

    pub(crate) async fn trial_place(&self) -> SemaphorePermit<'_> {
        self.0.trial_places.acquire().await.expect("it is never closed")
    }

    /// For the switchboard that listens at this server's address in [`Group::others`](crate::Group).
    pub fn pass_tunnels_to(&self, ferry: Ferry) {
        self.0.tunnels.set(ferry).ok();
    }

    /// For the callers that came [by datagram](Self::dial_by_datagram).
    pub fn use_reflex(&self, reflex: Reflex) {
        self.0.reflex.set(reflex).ok();
    }

    /// The kept links that are up, and not direct.
    pub fn detours(&self) -> Vec<(LinkId, Way)> {
        let Table { links, open, .. } = &*self.table();
        let is_detour = |(id, way): &(ConnectionId, Way)| open.contains_key(id) && !way.is_direct();
        links.iter().filter_map(|(&link, it)| Some((link, it.filter(is_detour)?.1))).collect()
    }

    /// While false, every listener closes new sockets at once, with no cryptography. Starts true.
    pub fn set_accepting(&self, accepting: bool) {
        if !accepting {
            *self.0.holds_until.lock().expect("no holder panics") = Instant::now();
        }
        self.0.accepting.send_replace(accepting);
    }

    /// For a server that is about to accept: new sockets wait for that, for up to `patience`. A
    /// refusal would cost each phone two more round trips. The takeover is announced now, so that the
    /// news and the dials travel while the server gets ready.
    pub fn hold_dials(&self, patience: Duration) {
        *self.0.holds_until.lock().expect("no holder panics") = Instant::now() + patience;
        self.0.accepting.send_modify(|_| {});
    }

    /// Asks all addresses at once; the first authentic answer wins. Frames sent meanwhile wait.
    pub fn dial(&self, dial: Dial) -> ConnectionId {
        let connection = self.register(dial.limits, None);
        let id = connection.id;
        self.0.runtime.spawn(dial::dial_once(connection, Box::new(dial)));
        id
    }

    /// As `dial`, but a round trip sooner, and a lost packet costs little. The servers must
    /// `listen_for_phones`. It sends no keep-alives.
    pub fn dial_by_datagram(&self, dial: Dial, outlook: Outlook) -> ConnectionId {
        self.dial_with_annex(dial, None, outlook)
    }

    /// The same, but the listener's owner gets `long` in place of the dial's hello, if that reaches it
    /// in time. That takes a fast link, the first address, and at most [`datagram::MAX_ANNEX_BYTES`].
    pub fn dial_with_annex(
        &self,
        dial: Dial,
        long: Option<Vec<u8>>,
        outlook: Outlook,
    ) -> ConnectionId {
        if dial.hello.len() > MAX_FIRST_HELLO_BYTES {
            return self.dial(dial);
        }
        let connection = self.register(dial.limits, None);
        let id = connection.id;
        self.0.runtime.spawn(datagram::call(connection, Box::new(dial), long, outlook));
        id
    }

    /// Dials until it succeeds, and again whenever the connection ends, even by `close`. Each
    /// success is an [`Event::Dialled`]; failed attempts make no event.
    pub fn keep_dialling(&self, dial: Dial) -> LinkId {
        let mut table = self.table();
        let link = LinkId(table.next_id());
        table.links.insert(link, None);
        drop(table);
        self.0.runtime.spawn(dial::keep_dialling(self.clone(), link, dial));
        link
    }

    /// Ends a link, and closes its connection.
    pub fn stop_dialling(&self, link: LinkId) {
        let latest = self.table().links.remove(&link).flatten();
        if let Some((connection, _)) = latest {
            self.close(connection);
        }
    }

    /// Does nothing if the connection has ended. A frame past a limit ends it.
    pub fn send(&self, connection: ConnectionId, frame: Vec<u8>) {
        self.send_with(connection, frame, datagram::Haste::Awaited);
    }

    pub fn send_with(&self, connection: ConnectionId, frame: Vec<u8>, haste: datagram::Haste) {
        let outbox = self.table().open.get(&connection).cloned();
        if let Some(outbox) = outbox {
            outbox.push_with(&frame, haste);
        }
    }

    /// Call it before an accepted connection's first frame. That much more, up to the largest
    /// [window](datagram::MAX_WINDOW_BYTES), may then go to an address that is not proved yet. Vouch only
    /// for bytes that have cost a proved sender as many, or the server amplifies floods.
    pub fn vouch(&self, connection: ConnectionId, bytes: usize) {
        self.table().open.get(&connection).inspect(|outbox| outbox.vouch(bytes));
    }

    /// For the [`Outlook`] of the next dial. `None` unless the connection began by datagram, and stands.
    pub fn experience(&self, connection: ConnectionId) -> Option<Experience> {
        self.table().open.get(&connection)?.experience()
    }

    /// Which of a dial's addresses has answered. `None` unless the connection stands, and has datagrams.
    pub fn address(&self, connection: ConnectionId) -> Option<SocketAddr> {
        self.table().open.get(&connection)?.address()
    }

    /// Closes once the frames sent so far are delivered, or after five seconds.
    pub fn close(&self, connection: ConnectionId) {
        self.end(connection, Ending::Close);
    }

    /// Falls silent and tells the peer nothing, like a phone that has lost coverage.
    pub fn abandon(&self, connection: ConnectionId) {
        self.end(connection, Ending::Abandon);
    }

    /// Closes every connection and ends every link. Listeners stay.
    pub fn close_all(&self) {
        self.close_all_but(&[]);
    }

    pub fn close_all_but(&self, kept: &[ConnectionId]) {
        let mut table = self.table();
        table.links.clear();
        let mut open = std::mem::take(&mut table.open);
        table.open.extend(kept.iter().filter_map(|it| open.remove_entry(it)));
        drop(table);
        open.values().for_each(|outbox| outbox.end(Ending::Close));
    }

    /// Stops accepting, closes everything and waits until that is done. Without it, a process that
    /// exits may lose its last frames.
    pub async fn shut_down(&self) {
        self.set_accepting(false);
        self.close_all();
        let none_running = self.0.none_running.notified();
        if self.table().running > 0 {
            // An owner that waits here reads no events, and a connection may be waiting to add one.
            let _ = timeout(CLOSE_TIMEOUT, none_running).await;
        }
    }

    pub fn traffic(&self) -> Traffic {
        self.0.meter.traffic()
    }

    fn end(&self, connection: ConnectionId, ending: Ending) {
        if let Some(outbox) = self.forget(connection) {
            outbox.end(ending);
        }
    }

    fn table(&self) -> MutexGuard<'_, Table> {
        self.0.table.lock().expect("no holder panics")
    }
}

/// What the tasks behind connections need.
impl Switchboard {
    pub(crate) fn register(&self, limits: Limits, budget: Option<Arc<Budget>>) -> Connection {
        self.register_in(&mut self.table(), Outbox::new(limits, budget))
    }

    /// `None` if the link has been ended.
    pub(crate) fn register_on_link(
        &self,
        link: LinkId,
        limits: Limits,
        way: Way,
    ) -> Option<Connection> {
        let mut table = self.table();
        table.links.get(&link)?;
        let connection = self.register_in(&mut table, Outbox::new(limits, None));
        table.links.insert(link, Some((connection.id, way)));
        Some(connection)
    }

    fn register_in(&self, table: &mut Table, outbox: Arc<Outbox>) -> Connection {
        let id = ConnectionId(table.next_id());
        table.open.insert(id, outbox.clone());
        table.running += 1;
        Connection { id, outbox, switchboard: self.clone() }
    }

    /// Whoever gets the outbox has ended the connection: the owner, or the connection itself.
    pub(crate) fn forget(&self, connection: ConnectionId) -> Option<Arc<Outbox>> {
        self.table().open.remove(&connection)
    }

    pub(crate) fn retire(&self) {
        let mut table = self.table();
        table.running -= 1;
        if table.running == 0 {
            self.0.none_running.notify_waiters();
        }
    }

    /// Keeps an abandoned socket open until the peer gives up, which should take `peer_timeout`.
    pub(crate) fn park_socket(&self, mut reader: Reader, peer_timeout: Duration) {
        self.park(async move { reader.discard_until_closed().await }, peer_timeout);
    }

    pub(crate) fn park(
        &self,
        until_closed: impl Future<Output = ()> + Send + 'static,
        peer_timeout: Duration,
    ) {
        let parked = self.0.runtime.spawn(timeout(peer_timeout.saturating_mul(2), until_closed));
        let mut table = self.table();
        table.abandoned.push_back(parked.abort_handle());
        let overflow = table.abandoned.len() > MAX_ABANDONED;
        if let Some(oldest) = table.abandoned.pop_front_if(|_| overflow) {
            oldest.abort();
        }
    }

    pub(crate) async fn report(&self, event: Event) {
        if self.0.events.send(event).await.is_err() {
            self.close_all();
        }
    }

    /// Gives the event back if it cannot be queued now.
    pub(crate) fn try_report(&self, event: Event) -> Result<(), Event> {
        self.0.events.try_send(event).map_err(mpsc::error::TrySendError::into_inner)
    }

    pub(crate) async fn report_all(&self, events: Vec<Event>) {
        let mut events = events.into_iter();
        while events.len() > 0 {
            let places = self.0.events.reserve_many(events.len().min(MAX_QUEUED_EVENTS / 4));
            let Ok(places) = places.await else { return self.close_all() };
            places.zip(&mut events).for_each(|(place, event)| place.send(event));
        }
    }

    pub(crate) fn has_link(&self, link: LinkId) -> bool {
        self.table().links.contains_key(&link)
    }

    pub(crate) fn is_accepting(&self) -> bool {
        *self.0.accepting.borrow()
    }

    pub(crate) fn may_accept_soon(&self) -> bool {
        self.is_accepting()
            || *self.0.holds_until.lock().expect("no holder panics") > Instant::now()
    }

    pub(crate) fn watch_accepting(&self) -> watch::Receiver<bool> {
        self.0.accepting.subscribe()
    }

    pub(crate) async fn accepts_soon(&self) -> bool {
        let until = *self.0.holds_until.lock().expect("no holder panics");
        if !self.is_accepting() && until > Instant::now() {
            let mut accepting = self.0.accepting.subscribe();
            let _ = timeout_at(until, accepting.wait_for(|&it| it)).await;
        }
        self.is_accepting()
    }

    /// Runs `work` for as long as the owner takes events.
    pub(crate) fn spawn(&self, work: impl Future<Output = ()> + Send + 'static) {
        let events = self.0.events.clone();
        self.0.runtime.spawn(async move {
            tokio::select! {
                () = work => {}
                () = events.closed() => {}
            }
        });
    }

    pub(crate) fn ferry(&self) -> Option<&Ferry> {
        self.0.ferry.get()
    }

    pub(crate) fn ferry_for_tunnels(&self) -> Option<&Ferry> {
        self.0.tunnels.get()
    }

    pub(crate) fn reflex(&self) -> Option<&Reflex> {
        self.0.reflex.get()
    }

    pub(crate) fn is_backed_up(&self) -> bool {
        self.0.events.capacity() < MAX_QUEUED_EVENTS / 2
    }

    pub(crate) fn post(&self) -> &Post {
        &self.0.post
    }

    pub(crate) fn sorter(&self) -> &Sorter {
        &self.0.sorter
    }

    pub(crate) fn meter(&self) -> &Arc<Meter> {
        &self.0.meter
    }

    pub(crate) fn epoch(&self) -> Instant {
        self.0.epoch
    }
}
