//! Heralds: a payer can be told *delivered* before towers have a docket or a page. A restore would
//! then let its order be paid again, so the first entries of such a claim go ahead of its reveal.
//!
//! A herald lies among the dockets. It begins with a docket of no payments, which dates it.

use std::collections::BTreeSet;

use tallyfern_wire::codec;

use super::DocketEntry;
use crate::parts::diary::entry::{Begun, Entry, Progress, Step};
use crate::parts::diary::keys::MAX_ENTRY_BYTES;
use crate::records::incoming::Incoming;

/// Gives the entries of each page. One payment keeps its order from others, so the rest of a sale's
/// notes need none.
pub(crate) fn all_of<'a>(
    claims: impl Iterator<Item = (u64, &'a Incoming)>,
    head: &DocketEntry,
) -> Vec<Vec<Entry>> {
    let (mut pages, mut free, mut orders) = (Vec::<Vec<_>>::new(), 0, BTreeSet::new());
    let is_first = |it: &(_, &Incoming)| it.1.bill().is_some_and(|it| orders.insert(it.identity()));
    for (number, got) in claims.filter(is_first) {
        let progress = Progress { line: got.line, is_open: true, step: Step::of_claimed(got) };
        let entries = [
            Entry::Payment(number, head.began_s, Begun::of_claimed(got)),
            Entry::Progress(number, progress),
        ];
        let bytes = codec::encode(&entries).len();
        if bytes > free {
            let head = Entry::Docket(head.clone());
            free = MAX_ENTRY_BYTES - codec::encode(&head).len();
            pages.push(vec![head]);
        }
        pages.last_mut().expect("the first has begun one").extend(entries);
        free -= bytes;
    }
    pages
}
