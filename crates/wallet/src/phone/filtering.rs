//! Pages of the history that have one status.

use std::str::FromStr;

use super::{Error, HistoryLine};

/// Of payments, and then of the other lines.
const STATUSES: &str = "queued, saved, overdue, delivered, refunded, rejected, cancelling, cancelled, \
    pending, received, lapsed, interrupted, elsewhere, brought_forward, deposited, chain_fee, \
    withdrawing, withdrawn, left, closing, closed, penalized, reversed, corrected";
const READ_AT_ONCE: u32 = 1000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StatusFilter(&'static str);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a status is one of {STATUSES}")]
pub struct NoSuchStatus;

impl FromStr for StatusFilter {
    type Err = NoSuchStatus;

    fn from_str(text: &str) -> Result<Self, NoSuchStatus> {
        let known = STATUSES.split(", ").find(|it| it.eq_ignore_ascii_case(text.trim()));
        known.map(Self).ok_or(NoSuchStatus)
    }
}

impl StatusFilter {
    /// `read` gives a page of all lines, for a `before` and a limit. Statuses are sealed, so no
    /// index has them, and a rare one takes reading the whole history.
    pub fn page(
        filter: Option<Self>,
        (mut before, limit): (Option<u64>, u32),
        mut read: impl FnMut(Option<u64>, u32) -> Result<Vec<HistoryLine>, Error>,
    ) -> Result<Vec<HistoryLine>, Error> {
        let Some(Self(wanted)) = filter else { return read(before, limit) };
        let mut found = Vec::new();
        while found.len() < limit as usize {
            let lines = read(before, READ_AT_ONCE)?;
            let Some(last) = lines.last() else { break };
            before = Some(last.number());
            found.extend(lines.into_iter().filter(|it| status_of(it) == wanted));
        }
        found.truncate(limit as usize);
        Ok(found)
    }
}

fn status_of(line: &HistoryLine) -> String {
    match line {
        HistoryLine::Payment(entry) => entry.payment.status().name(),
        HistoryLine::Transfer { transfer, .. } => transfer.status.name(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::phone::tests::{Rig, turn};
    use crate::{Direction, IncomingStage, Payment, Turn};

    #[test]
    fn a_rare_status_is_found_page_by_page_in_a_long_history() {
        let (mut rig, mut kinds) = (Rig::new(), turn(1..3, &[]).payments);
        let Direction::Incoming(got) = &mut kinds[0].direction else { unreachable!() };
        got.stage = IncomingStage::Lapsed;
        let line = |number| Payment { number, ..kinds[usize::from(number % 1100 == 7)].clone() };
        let turn = Turn { payments: (0..2500).map(line).collect(), ..Turn::default() };
        rig.phone.store.write(&turn, &Default::default(), 1).unwrap();
        let page = |before| {
            let read = |before, limit| rig.phone.store.history(before, limit);
            let lines = StatusFilter::page(" Pending".parse().ok(), (before, 2), read).unwrap();
            Vec::from_iter(lines.iter().map(HistoryLine::number))
        };
        assert_eq!([page(None), page(Some(1107))], [vec![2207, 1107], vec![7]]);
    }
}
