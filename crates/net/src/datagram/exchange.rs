//! One loop and one timer for all the connections of a port, or of a dialler.
//!
//! Only a handshake has a task and an inbox. After it a connection is a [`Carrier`] in a table, which
//! gets a turn when a datagram has come for it, its owner or its pipe has rung, or its time is up.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Wake, Waker};

use futures_util::task::AtomicWaker;
use tokio::task::yield_now;
use tokio::time::{Instant, sleep_until};

use super::carrier::{Carrier, Turn};
use super::neighbours::Neighbours;
use super::routes::{Arrival, Inbox, Routes, Source};
use super::tray::Tray;
use super::{Datagram, Id, MAX_DATAGRAM_BYTES};
use crate::Switchboard;
use crate::udp::Sack;

/// Sockets are read between passes. An acknowledgement that is left unread makes its flight go again.
const TURNS_A_PASS: usize = 1024;

#[derive(Clone, Default)]
pub struct Exchange(Arc<Shared>);

#[derive(Default)]
struct Shared {
    floor: Mutex<Floor>,
    handshakes: Routes,
    bell: Arc<Bell>,
}

#[derive(Default)]
struct Floor {
    lines: HashMap<Id, Box<Line>>,
    alarms: BTreeSet<(Instant, Id)>,
    /// Those whose frames have found the tray full, longest first.
    held_up: VecDeque<Id>,
    tray: Tray,
    sack: Sack,
    neighbours: Neighbours,
    is_running: bool,
}

struct Line {
    carrier: Carrier,
    pull: Arc<Pull>,
    alarm: Option<Instant>,
    is_held_up: bool,
}

/// Those that want a turn. It has a lock of its own, so that an owner never waits for a pass.
#[derive(Default)]
struct Bell {
    rung: Mutex<VecDeque<Id>>,
    waker: AtomicWaker,
}

/// Rings for one connection.
struct Pull {
    id: Id,
    has_rung: AtomicBool,
    bell: Arc<Bell>,
}

impl Bell {
    fn rung(&self) -> MutexGuard<'_, VecDeque<Id>> {
        self.rung.lock().expect("no holder panics")
    }
}

impl Wake for Pull {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if !self.has_rung.swap(true, SeqCst) {
            self.bell.rung().push_back(self.id);
            self.bell.waker.wake();
        }
    }
}

impl Exchange {
    fn floor(&self) -> MutexGuard<'_, Floor> {
        self.0.floor.lock().expect("no holder panics")
    }

    pub fn has(&self, id: &Id) -> bool {
        let floor = self.floor();
        floor.lines.contains_key(id) || self.0.handshakes.has(id)
    }

    /// `None` if the id is in use.
    pub fn inbox(&self, id: Id) -> Option<Inbox> {
        let floor = self.floor();
        if floor.lines.contains_key(&id) { None } else { self.0.handshakes.inbox(id) }
    }

    /// Gives it back if it is well formed, and its id is not in use.
    pub fn deliver(&self, bytes: &[u8], mut source: Source, at: Instant) -> Option<Box<Arrival>> {
        let datagram = Datagram::read(bytes).filter(|_| bytes.len() <= MAX_DATAGRAM_BYTES)?;
        let mut floor = self.floor();
        let Some(line) = floor.lines.get_mut(&datagram.id()) else {
            return self.0.handshakes.deliver(Arrival::new(bytes, source, at));
        };
        if let Source::Pipe(socket) = &mut source
            && line.carrier.has_pipes()
        {
            socket.keep(self.0.handshakes.place_for_further_pipe()?);
        }
        line.carrier.take(datagram, source, at);
        line.pull.wake_by_ref();
        None
    }

    /// Takes a connection over from its handshake, with all that has come to `inbox`.
    pub fn adopt(&self, mut carrier: Carrier, inbox: Inbox) {
        let (mut floor, id) = (self.floor(), carrier.id());
        inbox.close().for_each(|arrival| carrier.take_arrival(*arrival));
        let pull = Arc::new(Pull { id, has_rung: false.into(), bell: self.0.bell.clone() });
        carrier.connection().outbox.ring_at(pull.clone().into());
        pull.wake_by_ref();
        if !std::mem::replace(&mut floor.is_running, true) {
            let switchboard = carrier.connection().switchboard.clone();
            tokio::spawn(self.clone().run(switchboard, CutShort(Some(self.clone()))));
        }
        floor.lines.insert(id, Box::new(Line { carrier, pull, alarm: None, is_held_up: false }));
    }

    /// Lasts for as long as there are connections.
    async fn run(self, switchboard: Switchboard, mut cut_short: CutShort) {
        let shared = &*self.0;
        let mut alarm = pin!(sleep_until(Instant::now()));
        // Ready with whether there is more to do.
        let mut pass = |context: &mut Context| {
            let mut floor = self.floor();
            floor.pass(shared, &switchboard, context);
            shared.bell.waker.register(context.waker());
            if let Some(&(due, _)) = floor.alarms.first() {
                if alarm.deadline() != due {
                    alarm.as_mut().reset(due);
                }
                if due <= Instant::now() || alarm.as_mut().poll(context).is_ready() {
                    return Poll::Ready(true);
                }
            }
            if floor.lines.is_empty() && floor.tray.is_empty() {
                *floor = Floor::default();
                return Poll::Ready(false);
            }
            let can_hand_over = floor.tray.has_room() && !floor.held_up.is_empty();
            if can_hand_over || !shared.bell.rung().is_empty() {
                Poll::Ready(true)
            } else {
                Poll::Pending
            }
        };
        while poll_fn(&mut pass).await {
            yield_now().await;
        }
        cut_short.0.take();
    }
}

/// If the runtime ends first, the connections go with it. They hold the switchboard that holds them.
struct CutShort(Option<Exchange>);

impl Drop for CutShort {
    fn drop(&mut self) {
        if let Some(Ok(mut floor)) = self.0.as_ref().map(|it| it.0.floor.lock()) {
            *floor = Floor::default();
        }
    }
}

impl Floor {
    fn pass(&mut self, shared: &Shared, switchboard: &Switchboard, context: &mut Context) {
        let began = Instant::now();
        while let Some(&(_, id)) = self.alarms.first().filter(|(due, _)| *due <= began) {
            self.alarms.pop_first();
            let line = self.lines.get_mut(&id).expect("an alarm goes with its line");
            line.alarm = None;
            line.pull.wake_by_ref();
        }
        let waiting = self.held_up.len() + shared.bell.rung().len();
        for _ in 0..waiting.min(TURNS_A_PASS) {
            if !self.tray.has_room() {
                self.tray.hand_over(switchboard, context);
            }
            let Some(id) = self.next_held_up().or_else(|| shared.bell.rung().pop_front()) else {
                break;
            };
            self.give_turn(id, &shared.handshakes);
        }
        self.sack.flush();
        self.tray.hand_over(switchboard, context);
    }

    fn next_held_up(&mut self) -> Option<Id> {
        let id = self.held_up.pop_front_if(|_| self.tray.has_room())?;
        self.lines.entry(id).and_modify(|line| line.is_held_up = false);
        Some(id)
    }

    fn give_turn(&mut self, id: Id, handshakes: &Routes) {
        let Some(line) = self.lines.get_mut(&id) else { return };
        line.pull.has_rung.store(false, SeqCst);
        let waker = Waker::from(line.pull.clone());
        let (tray, sack, neighbours) = (&mut self.tray, &mut self.sack, &mut self.neighbours);
        let mut turn = Turn { now: Instant::now(), waker: &waker, tray, sack, neighbours };
        match line.carrier.take_turn(&mut turn) {
            Ok(due) => {
                // An alarm that rings early costs less than moving it for every packet.
                if line.alarm.is_none_or(|it| due < it) {
                    line.alarm.replace(due).map(|old| self.alarms.remove(&(old, id)));
                    self.alarms.insert((due, id));
                }
                if !self.tray.has_room() && line.carrier.has_frames() && !line.is_held_up {
                    line.is_held_up = true;
                    self.held_up.push_back(id);
                }
            }
            Err(ending) => {
                let line = self.lines.remove(&id).expect("it has just had its turn");
                line.alarm.map(|old| self.alarms.remove(&(old, id)));
                line.carrier.finish(ending, &mut turn, handshakes);
            }
        }
    }
}
