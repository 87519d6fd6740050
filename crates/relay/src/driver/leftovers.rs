//! The idle phones of a logic that has ended, with the lead or for a reload. If it hung up on all at
//! once, their dials would keep its successor from those that have business. That one calls each that
//! gets a letter or an outcome meanwhile.

use std::collections::HashMap;
use std::time::Duration;

use tallyfern_net::{ConnectionId, Switchboard, TakeoverToken};
use tokio::task::JoinSet;
use tokio::time::interval;

use crate::timing::SUMMONS_MS;

const STEP: Duration = Duration::from_millis(100);

#[derive(Clone, Copy)]
pub(super) struct Pace {
    steps: usize,
    least_a_step: usize,
}

/// A phone that blocks UDP hears from no heir, and must still be paid within its 30 s.
pub(super) const DEPOSED: Pace = Pace { steps: 150, least_a_step: 20 };
/// Every relay reloads at about the same time, and its own successor can call any phone.
pub(super) const RELOADING: Pace =
    Pace { steps: (SUMMONS_MS * 5 / 6 / STEP.as_millis() as u64) as usize, least_a_step: 2 };

/// It hangs up on them a few at a time, until it is dropped.
#[derive(Default)]
pub(super) struct Leftovers {
    by_token: HashMap<TakeoverToken, ConnectionId>,
    /// Later connections have higher numbers.
    last: Option<ConnectionId>,
    _closing: JoinSet<()>,
}

impl Leftovers {
    /// Closes all other connections now.
    pub fn new(
        switchboard: Switchboard,
        phones: Vec<(TakeoverToken, ConnectionId)>,
        Pace { steps, least_a_step }: Pace,
    ) -> Self {
        let idle = Vec::from_iter(phones.iter().map(|it| it.1));
        switchboard.close_all_but(&idle);
        let last = idle.iter().copied().max();
        let closing = async move {
            let mut ticks = interval(STEP);
            for some in idle.chunks(idle.len().div_ceil(steps).max(least_a_step)) {
                ticks.tick().await;
                some.iter().for_each(|&it| switchboard.close(it));
            }
        };
        Self {
            by_token: phones.into_iter().collect(),
            last,
            _closing: JoinSet::from_iter([closing]),
        }
    }

    /// Hangs up at once on those that are summoned, so that they dial again.
    pub fn summon(&self, tokens: &[TakeoverToken], switchboard: &Switchboard) {
        tokens.iter().filter_map(|it| self.by_token.get(it)).for_each(|&it| switchboard.close(it));
    }

    /// The same for one that has business of its own.
    pub fn on_frame(&self, connection: ConnectionId, switchboard: &Switchboard) {
        if Some(connection) <= self.last {
            switchboard.close(connection);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tallyfern_net::{Dial, Event, Limits};
    use tallyfern_wire::crypto::Secret;
    use tokio::sync::mpsc::Receiver;
    use tokio::time::Instant;

    use super::*;

    struct Scene {
        relay: Switchboard,
        _callers: Receiver<Event>,
        /// The relay's ends, each with a token.
        idle: Vec<(TakeoverToken, ConnectionId)>,
        /// The phones' ends, and what they hear.
        dialled: Vec<ConnectionId>,
        heard: Receiver<Event>,
    }

    async fn with_phones(count: usize) -> Scene {
        let ((relay, mut callers), (phones, mut heard)) = (Switchboard::new(), Switchboard::new());
        let key = Arc::new(Secret::random().link_key());
        let address = relay.listen("127.0.0.1:0", key.clone(), |_| Some(Limits::phones()));
        let (addresses, limits) = (vec![address.await.unwrap().to_string()], Limits::phones());
        let dial = Dial { addresses, peer_key: key.public(), own_key: key, hello: vec![], limits };
        let (mut idle, mut dialled) = (Vec::new(), Vec::new());
        for number in 0..count {
            dialled.push(phones.dial(dial.clone()));
            let Some(Event::Accepted { connection, .. }) = callers.recv().await else { panic!() };
            relay.send(connection, vec![0]);
            assert!(matches!(heard.recv().await, Some(Event::Frame { .. })));
            idle.push(([number as u8; _], connection));
        }
        Scene { relay, _callers: callers, idle, dialled, heard }
    }

    #[tokio::test]
    async fn idle_phones_are_hung_up_on_in_steps_and_none_is_left() {
        const PHONES: usize = 3 * DEPOSED.least_a_step + 1;
        let Scene { relay, _callers, mut idle, mut heard, .. } = with_phones(PHONES).await;
        let (began, _closing) = (Instant::now(), Leftovers::new(relay, idle.split_off(1), DEPOSED));
        for _ in 0..PHONES {
            assert!(matches!(heard.recv().await, Some(Event::Closed { .. })));
        }
        assert!(began.elapsed() >= 2 * STEP);
    }

    #[tokio::test]
    async fn one_that_is_summoned_or_speaks_does_not_wait_for_its_turn() {
        let Scene { relay, _callers, mut idle, dialled, mut heard } = with_phones(3).await;
        let (_, later) = idle.pop().unwrap();
        let mut leftovers = Leftovers::new(relay.clone(), idle.clone(), RELOADING);
        leftovers._closing.abort_all();
        let mut next_closed = async || match heard.recv().await {
            Some(Event::Closed { connection, .. }) => connection,
            _ => panic!("it has only to hang up"),
        };
        assert_eq!(next_closed().await, dialled[2]);
        assert!(Some(later) > leftovers.last);
        leftovers.summon(&[idle[1].0, [9; _]], &relay);
        assert_eq!(next_closed().await, dialled[1]);
        leftovers.on_frame(idle[0].1, &relay);
        assert_eq!(next_closed().await, dialled[0]);
    }
}
