//! A line every ten seconds on what the phones have done, so that a long run can be watched.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use tokio::time::sleep;

use super::say;
use crate::fleet::{Crew, Pulse};

const PAUSE: Duration = Duration::from_secs(10);

pub(super) async fn show(fleet: &Crew) -> anyhow::Result<Infallible> {
    let began = Instant::now();
    let (mut before, mut since) = (Pulse::default(), began);
    loop {
        sleep(PAUSE).await;
        let now = fleet.pulse().await?;
        let seconds = since.elapsed().as_secs_f64();
        let counts = [
            ("opened", now.opened, before.opened),
            ("saved", now.saved, before.saved),
            ("received", now.received, before.received),
            ("decided", now.decided, before.decided),
        ];
        let moved = counts.into_iter().filter(|(_, now, before)| now > before);
        let rate = |(name, now, before): (&str, u64, u64)| {
            format!("{now} {name} ({:.0}/s), ", (now - before) as f64 / seconds)
        };
        let (rates, at_s): (String, _) = (moved.map(rate).collect(), began.elapsed().as_secs());
        let Pulse { awake, lag_ms, .. } = now;
        say(format_args!(
            "  {}:{:02}  {rates}{awake} awake, phones up to {lag_ms:.0} ms late",
            at_s / 60,
            at_s % 60
        ));
        (before, since) = (now, Instant::now());
    }
}
