//! The `cause` lines: why the relays' logs say that they closed channels.

use std::collections::{BTreeSet, HashMap};
use std::fs::File;
use std::io::{BufRead, BufReader};

use anyhow::Context;

use super::Run;
use crate::history::Event;

const CLOSING: &str = "closing a channel";

/// For the commitments that have confirmed. The nodes must run on this machine.
pub(super) fn record(run: &Run) -> anyhow::Result<()> {
    let commitments: HashMap<_, _> =
        run.seen.borrow().commitments.iter().map(|(tag, txid)| (tag.to_string(), *txid)).collect();
    if commitments.is_empty() {
        return Ok(());
    }
    let (shape, mut causes) = (run.cluster.shape(), BTreeSet::new());
    for node in shape.relay_ids().flat_map(|relay| shape.replicas_of(relay)) {
        let unreadable = || format!("cannot read {node}'s log");
        let log = File::open(run.cluster.folder().log(node)).with_context(unreadable)?;
        for line in BufReader::new(log).split(b'\n') {
            let line = line.with_context(unreadable)?;
            if let Some((tag, cause)) = tag_and_cause(&String::from_utf8_lossy(&line)) {
                causes.extend(commitments.get(tag).map(|&txid| (txid, cause.to_owned())));
            }
        }
    }
    causes.into_iter().for_each(|(txid, cause)| run.recorder.record(Event::Cause { txid, cause }));
    Ok(())
}

fn tag_and_cause(line: &str) -> Option<(&str, &str)> {
    let (_, fields) = line.split_once(CLOSING)?;
    let value = |start, end| Some(fields.split_once(start)?.1.split_once(end)?.0);
    Some((value(" tag=", ' ')?, value(" cause=\"", '"')?))
}

#[cfg(test)]
mod tests {
    use super::tag_and_cause;

    #[test]
    fn only_a_whole_line_about_a_close_has_a_cause() {
        let line =
            r#"WARN relay: closing a channel tag=0a1b cause="its phone's words were restored""#;
        assert_eq!(tag_and_cause(line), Some(("0a1b", "its phone's words were restored")));
        assert_eq!(tag_and_cause(&line[..line.len() - 1]), None);
        assert_eq!(tag_and_cause(&line.replace("closing a", "opening a")), None);
    }
}
