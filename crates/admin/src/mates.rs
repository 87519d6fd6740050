//! Nodes that answer their operator, though their own relay or group cannot dial them.

use crate::Report;

/// By then a node's mates have dialled it again.
const DIALLED_AFTER_MS: u64 = 20_000;

fn has_settled(report: &Report) -> bool {
    report.status.as_ref().is_some_and(|it| it.uptime_ms >= DIALLED_AFTER_MS)
}

/// Whether `mate` fails to dial the node at `place` of their family. `None` if it cannot tell.
fn misses(mate: &Report, (place, node): (usize, &Report)) -> Option<bool> {
    let serial = |it: &Report| it.status.as_ref()?.directory_serial();
    (mate.node != node.node && serial(mate)? == serial(node)?).then_some(())?;
    (has_settled(mate) && has_settled(node)).then_some(())?;
    match mate.tower().zip(node.tower()) {
        Some((mate, node)) => Some(mate.mates_unreached.contains(&node.id)),
        None => Some(mate.replica()?.mates_unreached.contains(&place)),
    }
}

/// A tower needs a link from each mate. A replica's port counts as shut only if no mate reaches it.
pub(crate) fn mark_unreached(family: &mut [Report]) {
    let places = || 0..family.len();
    let word = |mate: usize, node: usize| misses(&family[mate], (node, &family[node]));
    let missed_by = |node| places().filter(|&mate| word(mate, node) == Some(true)).count();
    let breaks = |it| missed_by(it) + places().filter(|&node| word(it, node) == Some(true)).count();
    // One that has hung misses all its mates, and they miss only that one.
    let is_worse = |mate, node| missed_by(mate) > 0 && breaks(mate) > breaks(node);
    let marks = Vec::from_iter(places().map(|node| {
        let mates = places().filter(|&mate| !is_worse(mate, node));
        let words = Vec::from_iter(mates.filter_map(|mate| word(mate, node)));
        words.contains(&true) && !(family[node].replica().is_some() && words.contains(&false))
    }));
    family.iter_mut().zip(marks).for_each(|(report, mark)| report.is_unreached = mark);
}
