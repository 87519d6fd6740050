//! Timers that suit a process that may itself be stalled, and that has many links.

use std::time::Duration;

use tokio::time::{Instant, sleep, sleep_until};

const SLICES: u32 = 3;

/// Gives up on `work` after `timeout`. However long this process is stalled, that uses up only one
/// slice of the time, so what arrived meanwhile is read before the peer is blamed.
pub async fn patiently<T>(timeout: Duration, work: impl Future<Output = T>) -> Option<T> {
    let slices = async {
        for _ in 0..SLICES {
            sleep(timeout / SLICES).await;
        }
    };
    tokio::select! {
        biased;
        output = work => Some(output),
        () = slices => None,
    }
}

/// Sleeps for a quarter of `period` or more, up to a beat that all links share, so that one
/// wake-up of the process serves them all.
pub async fn next_beat(epoch: Instant, period: Duration) {
    let earliest = epoch.elapsed() + period / 4;
    let past_beat_ns = earliest.as_nanos() % period.as_nanos().max(1);
    sleep_until(epoch + earliest + period - Duration::from_nanos_u128(past_beat_ns)).await;
}
