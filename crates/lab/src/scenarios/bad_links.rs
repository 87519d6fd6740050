//! A leader that alone is slow to its towers, a peer or the chain.

use tallyfern_wire::RelayId;

use super::draft::{Draft, every, traffic};
use super::{Figure, Options, Scenario};
use crate::cluster::Shape;
use crate::script::{Event, Millis, Node, Target};

const RELAY: RelayId = RelayId(1);
/// The first dials the relay, and the second is dialled by it.
const PEERS: [RelayId; 2] = [RelayId(0), RelayId(2)];
const LEADER: Target = Target::Leader(RELAY);
const FIRST_T: Millis = 5000;
const STEP_MS: Millis = 10_000;
const SERVED_MS: u32 = 5000;
/// One slow round trip would be longer.
const USUAL_MS: u32 = 1000;
const ONE_WAY_MS: u32 = 600;

/// No link is mended. Only the last fault may move the lead.
pub(super) fn bad_links(options: &Options) -> anyhow::Result<Scenario> {
    let mut draft = Draft::busy(&traffic(options, 4000, 200, 50))?;
    let nodes = Shape::from(&draft.world).nodes();
    let all = |is_meant: fn(&&Node) -> bool| {
        nodes.iter().filter(is_meant).map(|&it| Target::from(it)).collect()
    };
    let faults: [(_, Vec<_>); 4] = [
        ("its towers", all(|it| matches!(it, Node::Tower(_)))),
        ("a peer that dials it", vec![Target::Relay(PEERS[0])]),
        ("a peer that it dials", vec![Target::Relay(PEERS[1])]),
        ("the chain", all(|it| matches!(it, Node::Chain(_)))),
    ];
    let mut probes = Vec::new();
    for ((what, far), t) in faults.into_iter().zip((FIRST_T..).step_by(STEP_MS as usize)) {
        for (from, to) in far.into_iter().flat_map(|far| [(LEADER, far), (far, LEADER)]) {
            draft.at(t, Event::Delay { from, to, ms: ONE_WAY_MS });
        }
        let served_t = t + Millis::from(SERVED_MS);
        let [early, late] = [t..served_t, served_t..t + STEP_MS - 2000].map(|span| {
            let ways = PEERS.into_iter().flat_map(|peer| [(peer, RELAY), (RELAY, peer)]);
            Vec::from_iter(
                ways.flat_map(|(from, to)| draft.wakers(from, to, every(250, span.clone()))),
            )
        });
        probes.push((what, early, late));
    }
    Scenario::new(draft, move |evidence| {
        let mut figures = Vec::new();
        for (what, early, late) in probes {
            for (when, probes, limit) in
                [("at first", early, SERVED_MS), ("after 5 s", late, USUAL_MS)]
            {
                let longest = evidence.until_paid(&probes).longest();
                figures.push(
                    Figure::new(format!("slow to {what}: longest wait {when}, ms"), longest)
                        .at_most(limit),
                );
            }
        }
        figures.extend([
            evidence.needless_elections(1)?,
            evidence.no_closes(),
            evidence.no_misses(),
        ]);
        Ok(figures)
    })
}
