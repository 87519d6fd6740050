//! Waking the calls that wait. A shop can have thousands that each wait for one order, and an event
//! must not have all of them read again.

use std::hash::{BuildHasher, RandomState};
use std::time::Duration;

use tokio::sync::watch;

use crate::{Key, Office, Refusal};

/// Orders that share one only cause each other a reading.
const ORDERS_BELLS: usize = 1024;
/// After more, every bell is rung.
const MOST_READ_EVENTS: u32 = 256;
/// An order expires, and a command changes the office, with no event.
const LEAST_SLEEP: Duration = Duration::from_secs(1);
/// The calls that wait for orders read about so often in all, while nothing happens.
const READINGS_IN_A_SLEEP: usize = 250;

pub(crate) struct Bells {
    last_event: watch::Sender<u64>,
    of_orders: Vec<watch::Sender<u64>>,
    hasher: RandomState,
}

impl Bells {
    pub fn new() -> Self {
        let of_orders = Vec::from_iter((0..ORDERS_BELLS).map(|_| watch::Sender::new(0)));
        Self { last_event: watch::Sender::new(0), of_orders, hasher: RandomState::new() }
    }

    fn of(&self, order: &Key) -> &watch::Sender<u64> {
        let name: &[u8] = order.as_ref();
        &self.of_orders[self.hasher.hash_one(name) as usize % ORDERS_BELLS]
    }

    fn awaited_orders(&self) -> usize {
        self.of_orders.iter().map(watch::Sender::receiver_count).sum()
    }

    /// For the events of one order, or for all.
    pub fn listen(&self, order: Option<&Key>) -> watch::Receiver<u64> {
        order.map_or(&self.last_event, |it| self.of(it)).subscribe()
    }

    /// How long a call may go without reading, if its bell is silent.
    pub fn longest_sleep(&self, order: Option<&Key>) -> Duration {
        let crowd = order.map_or(0, |_| self.awaited_orders() / READINGS_IN_A_SLEEP);
        LEAST_SLEEP * crowd.max(1) as u32
    }

    /// For the events that the office has taken in since the last call.
    pub fn ring(&self, office: &Office) -> Result<(), Refusal> {
        let (last, rung) = (office.last_event()?, *self.last_event.borrow());
        if last == rung {
            return Ok(());
        }
        self.last_event.send_replace(last);
        if self.awaited_orders() == 0 {
            return Ok(());
        }
        // A damaged event must not stop the daemon.
        match office.events(rung, MOST_READ_EVENTS) {
            Ok(events) if events.len() < MOST_READ_EVENTS as usize => {
                let orders = events.iter().filter_map(|it| it.subject.order.as_ref());
                orders.for_each(|it| _ = self.of(it).send_replace(last));
            }
            _ => self.of_orders.iter().for_each(|it| _ = it.send_replace(last)),
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Time;
    use crate::events::{Event, EventKind, Subject};
    use crate::office::tests::office;

    #[test]
    fn an_orders_event_wakes_its_own_calls_and_few_others() {
        let ((office, _folder), bells) = (office(), Bells::new());
        let keys = Vec::from_iter((0..3000).map(|it| Key::try_from(format!("A{it}")).unwrap()));
        let calls = Vec::from_iter(keys.iter().map(|it| bells.listen(Some(it))));
        let (all, mut subject) = (bells.listen(None), Subject::default());
        subject.order = Some(keys[7].clone());
        let (time, kind) = (Time::from_unix_ms(1), EventKind::Received);
        office.add_event(b"1", &Event { number: 0, event_id: None, time, kind, subject }).unwrap();
        bells.ring(&office).unwrap();
        let is_woken = |it: &watch::Receiver<u64>| it.has_changed().unwrap();
        assert!(is_woken(&all) && is_woken(&calls[7]));
        assert!(calls.iter().filter(|it| is_woken(it)).count() < 100);
    }
}
