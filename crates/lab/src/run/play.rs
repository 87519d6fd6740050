//! Handing each event to whoever carries it out, a moment before it is due.

use std::time::{Duration, Instant};

use anyhow::anyhow;
use tokio::sync::mpsc;
use tokio::time::sleep_until;

use super::Run;
use super::heists::{Heist, Plan};
use crate::script::{Event, Line, LineError};

/// So that a busy moment of the reader makes no event late.
pub(super) const LOOKAHEAD: Duration = Duration::from_millis(200);

/// Returns just before `end` is due, which goes to `faults` like every event of the nodes.
pub(super) async fn play(
    run: &Run,
    lines: impl Iterator<Item = Result<Line, LineError>>,
    faults: mpsc::Sender<(Instant, Event)>,
    heists: mpsc::Sender<Heist>,
) -> anyhow::Result<()> {
    for line in lines {
        let Line { t, event } = line?;
        let due = run.recorder.instant_of(t);
        if due > Instant::now() + LOOKAHEAD {
            sleep_until((due - LOOKAHEAD / 2).into()).await;
        }
        let plan = match event {
            Event::Breach { relay, channels, spread } => {
                Plan::Breach { prey: run.fleet.rob(due, relay).await?, relay, channels, spread }
            }
            Event::Cheat { phone } => Plan::Cheat(run.fleet.cheat(due, phone).await?),
            _ if event.phone().is_some() => {
                run.fleet.play(due, event).await?;
                continue;
            }
            _ => {
                faults.send((due, event)).await?;
                continue;
            }
        };
        heists.send(Heist { t, plan }).await.map_err(|_| anyhow!("the thief has stopped"))?;
    }
    Ok(())
}
