//! What the set-up must know of a script's events before any is played.

use std::collections::{BTreeSet, HashSet};
use std::path::Path;

use crate::cluster::Cores;
use crate::fleet::Needs;
use crate::script::{Disk, Event, LineError, Link, Links, Node, Reader, Target, World};

#[derive(Default)]
pub(super) struct Outline {
    pub needs: Needs,
    pub links: Links,
    /// Nodes between which a `partition`, a `delay` or the way between sites will stand.
    pub proxied: BTreeSet<(Node, Node)>,
    pub deepest_reorg: u32,
    pub most_awake: usize,
    pub silent_sleeps: usize,
    /// The servers' and the phones', if the world keeps them apart.
    pub cores: Option<(Cores, Cores)>,
}

impl Outline {
    /// With `is_remote`, the nodes are out of the run's reach.
    pub fn read(script: &Path, is_remote: bool) -> Result<Self, LineError> {
        let (mut reader, mut outline) = (Reader::open(script)?, Self::default());
        let world = &reader.world().clone();
        let mut awake = HashSet::new();
        let chosen = reader.world().links;
        if chosen == Some(Links::Real) && !is_remote {
            return Err(reader.error(r#"`links` is "real", which is for `tallyfern remote`"#));
        }
        if world.site_rtt_ms > 0 {
            if is_remote {
                return Err(reader.error(
                    "the lab keeps sites apart on one machine only: \
                     make the network do it, and leave out `site_rtt_ms`",
                ));
            }
            outline.separate_all(
                &Vec::from_iter((0..world.sites).map(|it| vec![Target::Site(it)])),
                world,
            );
        }
        if let Some(count) = world.server_cores {
            if is_remote {
                return Err(reader.error("`server_cores` is for a run on one machine"));
            }
            let cores = Cores::own().and_then(|own| own.split(count));
            outline.cores = Some(cores.map_err(|error| reader.error(error.to_string()))?);
        }
        outline.links = chosen.unwrap_or_default();
        outline.note_link(&reader, Some(reader.world().link()), is_remote)?;
        while let Some(line) = reader.next().transpose()? {
            outline.note_link(&reader, line.event.link(reader.world()), is_remote)?;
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
                Event::Sale(sale) => _ = outline.needs.traders.insert(sale.to),
                Event::Replay { phone } => _ = outline.needs.replayers.insert(phone),
                Event::Reorg { depth } => outline.deepest_reorg = outline.deepest_reorg.max(depth),
                Event::Delay { from, to, .. } => outline.separate(&[from], &[to], world),
                Event::Partition { sides } => outline.separate_all(&sides, world),
                _ => {}
            }
        }
        Ok(outline)
    }

    fn note_link(
        &mut self,
        reader: &Reader,
        link: Option<Link>,
        is_remote: bool,
    ) -> Result<(), LineError> {
        if self.links == Links::Frames && link.is_some_and(|link| link.drops_packets()) {
            self.links = Links::Packets;
        }
        if self.links == Links::Packets && is_remote {
            return Err(reader.error(
                "the lab drops packets on one machine only: \
                 make the network do it, and give the world `\"links\": \"real\"`",
            ));
        }
        Ok(())
    }

    fn separate_all(&mut self, sides: &[Vec<Target>], world: &World) {
        for (place, side) in sides.iter().enumerate() {
            self.separate(side, &sides[place + 1..].concat(), world);
        }
    }

    fn separate(&mut self, these: &[Target], those: &[Target], world: &World) {
        let those: Vec<_> = those.iter().flat_map(|target| target.nodes(world)).collect();
        for this in these.iter().flat_map(|target| target.nodes(world)) {
            self.proxied.extend(those.iter().map(|&that| (this.min(that), this.max(that))));
        }
    }
}
