//! Faults that someone else stages, and their way into the history.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::time::SystemTime;

use anyhow::{Context, bail, ensure};
use serde::{Deserialize, Serialize};

use crate::cluster::{Cluster, Folder};
use crate::fleet::Recorder;
use crate::history::{self, Event, Fault, FaultOp, Line, Writer};
use crate::script::{Disk, Millis, RunHeight, Target};

/// One moment, on the wall clock and on the run's.
#[derive(Serialize, Deserialize)]
struct Tick {
    unix_ms: Millis,
    t: Millis,
    height: RunHeight,
}

pub fn unix_ms() -> Millis {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as Millis)
}

/// Notes the time and the height, so that a fault can be dated later.
pub(super) fn tick(folder: &Folder, recorder: &Recorder) -> anyhow::Result<()> {
    let Line { t, height, .. } = recorder.line(Event::Drain);
    let line = serde_json::to_string(&Tick { unix_ms: unix_ms(), t, height })? + "\n";
    let file = File::options().create(true).append(true).open(folder.clock());
    file.and_then(|mut file| file.write_all(line.as_bytes())).context("cannot write the clock")
}

/// Adds a `fault` line to the history in `dir`, during its run or after. Each of `names` is a
/// host or a node, or several joined by commas; for a partition, each is a side.
pub fn note(
    dir: &Path,
    op: FaultOp,
    names: &[String],
    disk: Option<Disk>,
    at_unix_ms: Millis,
) -> anyhow::Result<Line> {
    let placed = Cluster::placement(dir)?;
    let nodes_of = |name: &str| {
        let is_named = |(node, host): &&(_, String)| host == name || name == format!("{node}");
        let nodes: Vec<_> = placed.iter().filter(is_named).map(|it| Target::Node(it.0)).collect();
        ensure!(!nodes.is_empty(), "the plan has no host or node {name:?}");
        Ok(nodes)
    };
    let side = |names: &String| names.split(',').map(nodes_of).collect::<anyhow::Result<Vec<_>>>();
    let sides = names.iter().map(|names| Ok(side(names)?.concat()));
    let mut sides = sides.collect::<anyhow::Result<Vec<_>>>()?;
    match (op, sides.len()) {
        (FaultOp::Heal, 0) => {}
        (FaultOp::Heal, _) => bail!("a heal names nothing"),
        (_, 0) => bail!("name the hosts or nodes"),
        (FaultOp::Partition, 1) => {
            let all = placed.iter().map(|it| Target::Node(it.0));
            sides.push(all.filter(|node| !sides[0].contains(node)).collect());
        }
        _ => {}
    }
    ensure!(disk.is_none() || op == FaultOp::Start, "only a start has a disk");
    let mut fault = Fault { disk, ..Fault::new(op, sides.concat()) };
    if op == FaultOp::Partition {
        fault.sides = sides;
    }
    let Tick { t, height, .. } = date(&Folder(dir.into()), at_unix_ms)?;
    let line = Line { t, height, event: Event::Fault(fault) };
    let history = Writer::append(&dir.join(history::FILE_NAME));
    let written = history.and_then(|it| it.write(&line).and_then(|()| it.flush()));
    written.map(|()| line).context("cannot write the history")
}

fn date(folder: &Folder, at_unix_ms: Millis) -> anyhow::Result<Tick> {
    ensure!(at_unix_ms <= unix_ms(), "that time has not come yet");
    let clock = fs::read_to_string(folder.clock());
    let clock = clock.context("this folder's run has not begun to play its script")?;
    let ticks = clock.lines().map_while(|line| serde_json::from_str::<Tick>(line).ok());
    let last = ticks.take_while(|tick| tick.unix_ms <= at_unix_ms).last();
    let last = last.context("that time is before the script began")?;
    Ok(Tick { unix_ms: at_unix_ms, t: last.t + (at_unix_ms - last.unix_ms), ..last })
}
