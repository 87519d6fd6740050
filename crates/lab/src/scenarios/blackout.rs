//! Four faults that three replicas sit out, on four sites with four replicas.

use super::draft::{Draft, Probe, traffic};
use super::sites::wakers;
use super::{Figure, Options, Scenario};
use crate::generate::{self, SiteOptions};
use crate::script::{Disk, Event, Millis, Node, Target};

const SITES: u8 = 4;
/// From a majority's return.
const LONGEST_WAIT_MS: u32 = 4000;

/// It begins at the given time, and gives the time at which a majority is back.
type Fault = fn(&mut Draft, Millis) -> Millis;

pub(super) fn with_four_sites(options: &Options) -> anyhow::Result<Scenario> {
    let sites = SiteOptions { sites: Some(SITES), site_rtt_ms: Some(20) };
    let mut draft = Draft::busy(&generate::Options { sites, ..traffic(options, 6000, 400, 125) })?;
    (draft.world.replicas, draft.world.chain_replicas) = (SITES, SITES);
    let faults: [(&str, Fault); 4] = [
        ("three of four sites have power again", blackout),
        ("a site restarts beside a silent one", restart_beside_silence),
        ("a silent site returns, and another is dead", stand_in),
        ("two sites start on empty disks", empty_disks),
    ];
    let mut probes = Vec::<(&str, Vec<Probe>)>::new();
    for ((when, fault), t) in faults.into_iter().zip((8000..).step_by(29_000)) {
        let majority_t = fault(&mut draft, t);
        // They begin 200 ms early.
        probes.push((when, wakers(&mut draft, majority_t + 200)));
    }
    Scenario::new(draft, move |evidence| {
        let longest = probes.iter().map(|(when, probes)| {
            let name = format!("longest wait, ms: {when}");
            Figure::new(name, evidence.until_paid(probes).longest()).at_most(LONGEST_WAIT_MS)
        });
        Ok(longest.chain([evidence.no_closes(), evidence.no_misses()]).collect())
    })
}

fn blackout(draft: &mut Draft, t: Millis) -> Millis {
    for site in 0..SITES {
        draft.kill(t, Target::Site(site));
        draft.start(t + if site == 0 { 20_000 } else { 5000 }, Target::Site(site), Disk::Kept);
    }
    t + 5000
}

fn restart_beside_silence(draft: &mut Draft, t: Millis) -> Millis {
    draft.at(t, Event::Pause { node: Target::Site(1) });
    draft.kill(t + 3000, Target::Site(2));
    draft.start(t + 5000, Target::Site(2), Disk::Kept);
    draft.at(t + 20_000, Event::Resume { node: Target::Site(1) });
    t + 5000
}

/// The first is silent for long enough to be marked as away among three.
fn stand_in(draft: &mut Draft, t: Millis) -> Millis {
    draft.at(t, Event::Pause { node: Target::Site(3) });
    draft.kill(t + 12_000, Target::Site(0));
    draft.at(t + 15_000, Event::Resume { node: Target::Site(3) });
    draft.start(t + 24_000, Target::Site(0), Disk::Kept);
    t + 15_000
}

/// Of replicas only: two towers of a group must not be emptied at once.
fn empty_disks(draft: &mut Draft, t: Millis) -> Millis {
    let nodes = [0, 1].map(|site| Target::Site(site).nodes(&draft.world)).concat();
    for node in nodes.into_iter().filter(|it| !matches!(it, Node::Tower(_))) {
        draft.kill(t, node);
        draft.start(t + 5000, node, Disk::Empty);
    }
    t + 5000
}
