//! Reading a script as a stream, and checking all of it before a run.

use std::collections::{BTreeMap, HashSet};
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;

use super::json::{self, LineError, Lines};
use super::{Disk, Event, Line, Millis, Pay, Sale, Target, World};

const MAX_WARNINGS: usize = 20;

/// Yields a script's events, `end` included, in constant memory. It stops after an error.
pub struct Reader<R = BufReader<File>> {
    lines: Lines<R>,
    world: World,
    last_t: Millis,
    ended: bool,
    failed: bool,
    /// With the line where each first appeared.
    unknown_keys: BTreeMap<String, u64>,
}

impl Reader {
    pub fn open(path: &Path) -> Result<Self, LineError> {
        Self::new(json::open(path)?)
    }
}

impl<R: BufRead> Reader<R> {
    pub fn new(input: R) -> Result<Self, LineError> {
        let mut lines = Lines::new(input);
        let first = lines.parse_next(World::parse)?;
        let (world, unknown) = first.ok_or_else(|| lines.error("the script is empty"))?;
        let mut reader = Self {
            lines,
            world,
            last_t: Millis::MIN,
            ended: false,
            failed: false,
            unknown_keys: BTreeMap::new(),
        };
        reader.note_unknown(unknown);
        Ok(reader)
    }

    pub fn world(&self) -> &World {
        &self.world
    }

    /// An error about the line that was read last.
    pub fn error(&self, cause: impl Into<String>) -> LineError {
        self.lines.error(cause)
    }

    /// Reads to the end, and also finds the problems that span lines.
    pub fn check(mut self) -> Result<Checked, LineError> {
        let mut ids = HashSet::new();
        let mut snapshots = HashSet::new();
        let (mut events, mut held_at_start) = (0, 0);
        while let Some(Line { t, event }) = self.next().transpose()? {
            events += 1;
            held_at_start += u64::from(t < 0);
            match event {
                Event::Pay(Pay { id, .. }) | Event::Sale(Sale { id, .. }) if !ids.insert(id) => {
                    return Err(self.error(format!("payment id {id} is used twice")));
                }
                Event::Snapshot { node } => snapshots.extend(node.nodes(&self.world)),
                Event::Start { node, disk: Disk::Old } => {
                    let nodes = node.nodes(&self.world);
                    let copied = nodes.iter().filter(|&node| snapshots.contains(node)).count();
                    // A whole relay is often started to bring back the one replica that died.
                    if copied == 0 {
                        return Err(self.error(no_snapshot(node)));
                    }
                }
                _ => {}
            }
        }
        let mut unknown: Vec<_> = self.unknown_keys.into_iter().collect();
        unknown.sort_by_key(|&(_, line)| line);
        let warn = |(key, line)| format!("line {line}: unknown key {key} is ignored");
        Ok(Checked {
            world: self.world,
            events,
            payments: ids.len() as u64,
            held_at_start,
            end_ms: self.last_t,
            warnings: unknown.into_iter().map(warn).collect(),
        })
    }

    fn note_unknown(&mut self, keys: Vec<String>) {
        for key in keys {
            if self.unknown_keys.len() < MAX_WARNINGS {
                self.unknown_keys.entry(key).or_insert(self.lines.number());
            }
        }
    }

    fn read_event(&mut self) -> Result<Option<Line>, LineError> {
        let parsed = self.lines.parse_next(|text| Line::parse(text, &self.world))?;
        let (line, unknown) = match (parsed, self.ended) {
            (None, true) => return Ok(None),
            (None, false) => return Err(self.error("the script stops without an `end` event")),
            (Some(_), true) => return Err(self.error("`end` must be the last line")),
            (Some(parsed), false) => parsed,
        };
        if line.t < self.last_t {
            let (t, last_t) = (line.t, self.last_t);
            return Err(self.error(format!("`t` is out of order: {t} comes after {last_t}")));
        }
        self.last_t = line.t;
        self.ended = line.event == Event::End;
        self.note_unknown(unknown);
        Ok(Some(line))
    }
}

fn no_snapshot(node: Target) -> String {
    format!("{node} starts from an old disk, but no `snapshot` of it comes before")
}

impl<R: BufRead> Iterator for Reader<R> {
    type Item = Result<Line, LineError>;

    fn next(&mut self) -> Option<Self::Item> {
        if self.failed {
            return None;
        }
        let next = self.read_event();
        self.failed = next.is_err();
        next.transpose()
    }
}

/// What a sound script holds.
#[derive(Clone, Debug, PartialEq)]
pub struct Checked {
    pub world: World,
    pub events: u64,
    pub payments: u64,
    /// Payments with a negative `t`.
    pub held_at_start: u64,
    /// The `t` of `end`.
    pub end_ms: Millis,
    /// To show to the user: keys that are ignored.
    pub warnings: Vec<String>,
}

/// Finds the first problem in a script, if it has one.
pub fn check(path: &Path) -> Result<Checked, LineError> {
    Reader::open(path)?.check()
}
