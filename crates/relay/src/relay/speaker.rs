//! Whose conversation the relay is working on, for a panic hook to read.

use std::cell::Cell;

use tallyfern_wire::ConnectionId;

thread_local!(static SPEAKER: Cell<Option<ConnectionId>> = const { Cell::new(None) });

/// A panic in `work` leaves the speaker set.
pub(crate) fn hear<T>(connection: Option<ConnectionId>, work: impl FnOnce() -> T) -> T {
    let before = SPEAKER.replace(connection);
    let done = work();
    SPEAKER.set(before);
    done
}

pub(crate) fn current() -> Option<ConnectionId> {
    SPEAKER.get()
}
