//! The idle phones of a leader that has lost the lead. If it hung up on all at once, their dials would
//! keep its heir from those that have business. The heir calls each that gets a letter meanwhile.

use std::time::Duration;

use tallyfern_net::{ConnectionId, Switchboard};
use tokio::task::JoinSet;
use tokio::time::interval;

const STEP: Duration = Duration::from_millis(100);
/// A phone that blocks UDP hears from no heir, and must still be paid within its 30 s.
const STEPS: usize = 150;
const LEAST_A_STEP: usize = 20;

/// Closes all other connections now, and these a few at a time, until it is dropped.
pub(super) fn hang_up_slowly(switchboard: Switchboard, idle: Vec<ConnectionId>) -> JoinSet<()> {
    switchboard.close_all_but(&idle);
    JoinSet::from_iter([async move {
        let mut steps = interval(STEP);
        for some in idle.chunks(idle.len().div_ceil(STEPS).max(LEAST_A_STEP)) {
            steps.tick().await;
            some.iter().for_each(|&it| switchboard.close(it));
        }
    }])
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tallyfern_net::{Dial, Event, Limits};
    use tallyfern_wire::crypto::Secret;
    use tokio::time::Instant;

    use super::*;

    #[tokio::test]
    async fn idle_phones_are_hung_up_on_in_steps_and_none_is_left() {
        const PHONES: usize = 3 * LEAST_A_STEP + 1;
        let ((relay, mut callers), (phones, mut heard)) = (Switchboard::new(), Switchboard::new());
        let key = Arc::new(Secret::random().link_key());
        let address = relay.listen("127.0.0.1:0", key.clone(), |_| Some(Limits::phones()));
        let (addresses, limits) = (vec![address.await.unwrap().to_string()], Limits::phones());
        let dial = Dial { addresses, peer_key: key.public(), own_key: key, hello: vec![], limits };
        let mut idle = Vec::new();
        while idle.len() < PHONES {
            phones.dial(dial.clone());
            let Some(Event::Accepted { connection, .. }) = callers.recv().await else { panic!() };
            relay.send(connection, vec![0]);
            assert!(matches!(heard.recv().await, Some(Event::Frame { .. })));
            idle.push(connection);
        }
        let (began, _closing) = (Instant::now(), hang_up_slowly(relay, idle.split_off(1)));
        for _ in 0..PHONES {
            assert!(matches!(heard.recv().await, Some(Event::Closed { .. })));
        }
        assert!(began.elapsed() >= 2 * STEP);
    }
}
