//! A network that loses each of its sites in turn, for good.

use tallyfern_wire::RelayId;

use super::draft::{Draft, Probe, every, traffic};
use super::{Figure, Options, Scenario};
use crate::generate::{self, SiteOptions};
use crate::script::{Disk, Event, Millis, Node, Target};

const SITES: u8 = 3;
const LONGEST_WAIT_MS: u32 = 3000;
/// From one site's loss to the next one's.
const ROUND_MS: Millis = 40_000;
/// By then the other replicas have marked the lost ones as away.
const RESTART_AFTER_MS: Millis = 15_000;
const REPLACED_AFTER_MS: Millis = 24_000;

pub(super) fn lost(options: &Options) -> anyhow::Result<Scenario> {
    let sites = SiteOptions { sites: Some(SITES), site_rtt_ms: Some(20) };
    let mut draft =
        Draft::busy(&generate::Options { sites, ..traffic(options, 12_000, 1000, 120) })?;
    let (mut at_loss, mut at_restart) = (Vec::new(), Vec::new());
    for site in 0..SITES {
        let (lost, t) = (Target::Site(site), 8000 + Millis::from(site) * ROUND_MS);
        // A site that loses its power closes no connection.
        draft.at(t, Event::Pause { node: lost });
        at_loss.extend(wakers(&mut draft, t));

        let mut next = Target::Site((site + 1) % SITES).nodes(&draft.world).into_iter();
        let replica =
            next.find(|node| matches!(node, Node::Replica(..))).expect("each site has one");
        draft.kill(t + RESTART_AFTER_MS, replica);
        draft.start(t + RESTART_AFTER_MS + 1000, replica, Disk::Kept);
        at_restart.extend(wakers(&mut draft, t + RESTART_AFTER_MS));

        draft.kill(t + REPLACED_AFTER_MS - 1000, lost);
        draft.start(t + REPLACED_AFTER_MS, lost, Disk::Empty);
    }
    Scenario::new(draft, move |evidence| {
        let longest = |when, probes: &[Probe]| {
            let name = format!("longest wait, ms: a phone that wakes as {when}");
            Figure::new(name, evidence.until_paid(probes).longest()).at_most(LONGEST_WAIT_MS)
        };
        Ok(vec![
            longest("a site is lost", &at_loss),
            longest("one more replica restarts", &at_restart),
            evidence.no_closes(),
            evidence.no_misses(),
        ])
    })
}

/// At every relay, phones wake to a payment from the next one.
pub(super) fn wakers(draft: &mut Draft, t: Millis) -> Vec<Probe> {
    let relays = draft.world.relays;
    let at = |relay| {
        draft.wakers(RelayId((relay + 1) % relays), RelayId(relay), every(200, t - 200..t + 3000))
    };
    (0..relays).flat_map(at).collect()
}
