//! What the set-up must know of a script's events before any is played.

use std::collections::{BTreeSet, HashSet};
use std::path::Path;

use crate::fleet::Needs;
use crate::script::{Disk, Event, LineError, Node, Reader, Target};

#[derive(Default)]
pub(super) struct Outline {
    pub needs: Needs,
    /// Nodes between which a `partition` or a `delay` will stand.
    pub proxied: BTreeSet<(Node, Node)>,
    pub deepest_reorg: u32,
    pub most_awake: usize,
    pub silent_sleeps: usize,
}

impl Outline {
    /// With `is_remote`, the nodes are out of the run's reach.
    pub fn read(script: &Path, is_remote: bool) -> Result<Self, LineError> {
        let (mut reader, mut outline) = (Reader::open(script)?, Self::default());
        let replicas = reader.world().replicas;
        let mut awake = HashSet::new();
        while let Some(line) = reader.next().transpose()? {
            match line.event {
                Event::Kill { .. }
                | Event::Pause { .. }
                | Event::Resume { .. }
                | Event::Snapshot { .. }
                | Event::Start { .. }
                | Event::Partition { .. }
                | Event::Delay { .. }
                    if is_remote =>
                {
                    return Err(reader.error(
                        "a run cannot act on nodes of other machines: \
                         stage the fault there, and add it with `remote note`",
                    ));
                }
                Event::Wake { phone, .. } => {
                    awake.insert(phone);
                    outline.most_awake = outline.most_awake.max(awake.len());
                }
                Event::Sleep { phone, silent } => {
                    outline.silent_sleeps += usize::from(awake.remove(&phone) && silent);
                }
                Event::Restart { phone, disk: Disk::Empty } => _ = outline.needs.lost.insert(phone),
                Event::Breach { relay, .. } => _ = outline.needs.breached.insert(relay),
                Event::Cheat { phone } => _ = outline.needs.cheaters.insert(phone),
                Event::Replay { phone } => _ = outline.needs.replayers.insert(phone),
                Event::Reorg { depth } => outline.deepest_reorg = outline.deepest_reorg.max(depth),
                Event::Delay { from, to, .. } => outline.separate(&[from], &[to], replicas),
                Event::Partition { sides } => {
                    for (place, side) in sides.iter().enumerate() {
                        outline.separate(side, &sides[place + 1..].concat(), replicas);
                    }
                }
                _ => {}
            }
        }
        Ok(outline)
    }

    fn separate(&mut self, these: &[Target], those: &[Target], replicas: u8) {
        let those: Vec<_> = those.iter().flat_map(|target| target.nodes(replicas)).collect();
        for this in these.iter().flat_map(|target| target.nodes(replicas)) {
            self.proxied.extend(those.iter().map(|&that| (this.min(that), this.max(that))));
        }
    }
}
