//! Handing on the events that the fleet does not play by itself, a moment before they are due.

use std::time::Instant;

use anyhow::anyhow;
use tokio::sync::mpsc;

use super::Run;
use crate::script::{Event, Line, Reader};

/// Returns just before `end` is due, which goes to `faults` like every event of the nodes.
pub(super) async fn play(
    run: &Run,
    lines: Reader,
    faults: mpsc::Sender<(Instant, Event)>,
    heists: mpsc::Sender<Line>,
) -> anyhow::Result<()> {
    for line in lines {
        let line = line?;
        let due = run.recorder.approach(line.t).await;
        if matches!(line.event, Event::Breach { .. } | Event::Cheat { .. }) {
            heists.send(line).await.map_err(|_| anyhow!("the thief has stopped"))?;
        } else if line.event.phone().is_none() {
            faults.send((due, line.event)).await?;
        }
    }
    Ok(())
}
