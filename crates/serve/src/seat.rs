//! Sharing the one phone between the daemon and the commands that run inside it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tallyfern_wallet::Event;
use tallyfern_wallet::phone::Phone;
use tokio::sync::{Mutex, Notify, OwnedMutexGuard, broadcast};
use tokio::time::{Instant, timeout_at};

/// Turns that a command may fall behind by. It then misses their events.
const MAX_UNSEEN_TURNS: usize = 1024;

pub(crate) struct SharedPhone {
    phone: Arc<Mutex<Phone>>,
    wanted: Notify,
    /// How often a command has found the phone up to date, and has had it dial again.
    redials: Arc<AtomicU64>,
    turns: broadcast::Sender<Arc<[Event]>>,
}

impl SharedPhone {
    pub fn new(phone: Phone) -> Arc<Self> {
        let turns = broadcast::Sender::new(MAX_UNSEEN_TURNS);
        Arc::new(Self {
            phone: Arc::new(Mutex::new(phone)),
            wanted: Notify::new(),
            redials: Arc::default(),
            turns,
        })
    }

    /// For the daemon, which must let go once the phone is [wanted](Self::wanted).
    pub async fn hold(&self) -> OwnedMutexGuard<Phone> {
        self.phone.clone().lock_owned().await
    }

    pub async fn wanted(&self) {
        self.wanted.notified().await;
    }

    pub fn announce(&self, events: Arc<[Event]>) {
        _ = self.turns.send(events);
    }

    /// It joins the lock's queue before it asks, so the daemon cannot take the phone back first.
    async fn borrow(&self) -> OwnedMutexGuard<Phone> {
        let asking = async { self.wanted.notify_one() };
        tokio::task::unconstrained(async { tokio::join!(biased; self.hold(), asking).0 }).await
    }

    pub async fn seat(self: &Arc<Self>) -> Seat {
        let phone = Some(self.borrow().await);
        Seat { phone, turns: self.turns.subscribe(), shared: self.clone() }
    }
}

/// A command's use of the daemon's phone. It has the phone to itself, except while it waits.
pub struct Seat {
    shared: Arc<SharedPhone>,
    /// `None` only within [`Self::meanwhile`], so a seat whose wait was cancelled must be dropped.
    phone: Option<OwnedMutexGuard<Phone>>,
    turns: broadcast::Receiver<Arc<[Event]>>,
}

impl Seat {
    /// For a call on the phone that waits for the chain, as the wallet does nothing else meanwhile.
    pub const LONGEST_CALL: Duration = Duration::from_secs(5);
    /// For a cancel's page. A daemon first gives its relay 4 s to carry that.
    pub const PAGE_WAIT: Duration = Duration::from_secs(8);

    pub fn phone(&self) -> &Phone {
        self.phone.as_ref().expect("it is not waiting")
    }

    pub fn phone_mut(&mut self) -> &mut Phone {
        self.phone.as_mut().expect("it is not waiting")
    }

    /// Leaves the phone to the daemon until `wait` is over.
    pub async fn meanwhile<T>(&mut self, wait: impl Future<Output = T>) -> T {
        step_aside(&self.shared, &mut self.phone, wait).await
    }

    /// A daemon notices a dead link only after seconds. A new one shows what the relay holds now.
    /// It ends no link that has work, and gives whether a link from after this call has been up to date.
    pub async fn renew_link(
        &mut self,
        budget: Duration,
        on_event: impl FnMut(Event),
    ) -> Box<dyn Fn(&Phone) -> bool + Send> {
        let redials = self.shared.redials.clone();
        let before = redials.load(Ordering::Relaxed);
        let since = move || redials.load(Ordering::Relaxed) - before;
        if self.run_until(budget, on_event, |it| since() > 0 || it.is_up_to_date()).await
            && since() == 0
        {
            self.shared.redials.fetch_add(1, Ordering::Relaxed);
            self.phone_mut().go_offline().await;
        }
        Box::new(move |phone| since() > 1 || (since() == 1 && phone.is_up_to_date()))
    }

    /// A relay says what the wallet has paid only when a link begins. Gives whether it has said so anew.
    pub async fn renew_pass(&mut self) -> bool {
        if self.phone().wallet().pass().is_none() || self.phone().relay_outage().is_some() {
            return false;
        }
        let is_renewed = self.renew_link(Self::LONGEST_CALL, drop).await;
        self.run_until(Self::LONGEST_CALL, drop, is_renewed).await
    }

    /// As [`Phone::run_until`], while the daemon does the running.
    pub async fn run_until(
        &mut self,
        budget: Duration,
        mut on_event: impl FnMut(Event),
        mut is_done: impl FnMut(&Phone) -> bool,
    ) -> bool {
        let deadline = Instant::now() + budget;
        self.phone_mut().take_events().for_each(&mut on_event);
        loop {
            while let Ok(events) = self.turns.try_recv() {
                events.iter().cloned().for_each(&mut on_event);
            }
            let is_done = is_done(self.phone());
            if is_done || Instant::now() >= deadline {
                return is_done;
            }
            let next = timeout_at(deadline, self.turns.recv());
            if let Ok(Ok(events)) = step_aside(&self.shared, &mut self.phone, next).await {
                events.iter().cloned().for_each(&mut on_event);
            }
        }
    }
}

async fn step_aside<T>(
    shared: &SharedPhone,
    phone: &mut Option<OwnedMutexGuard<Phone>>,
    wait: impl Future<Output = T>,
) -> T {
    *phone = None;
    let done = wait.await;
    *phone = Some(shared.borrow().await);
    done
}
