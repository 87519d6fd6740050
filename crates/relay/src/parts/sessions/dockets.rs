//! A payee's dockets, from their arrival until a quorum of towers has answered (R5).

use std::collections::VecDeque;

use tallyfern_wire::crypto::Secret;
use tallyfern_wire::diary::PageUpload;
use tallyfern_wire::docket::{GatedPage, MAX_DOCKETS};
use tallyfern_wire::envelope::Finding;
use tallyfern_wire::tower::Ticket;
use tallyfern_wire::{GroupId, PaymentHash, Preimage};

use crate::io::TurnNumber;

/// One session's. A phone whose docket is dropped sends it again once it has the verdicts.
#[derive(Default)]
pub(crate) struct Dockets {
    /// The latest that has opened. On a narrow link its dockets come later.
    reveal: Option<Reveal>,
    gated: VecDeque<(Filing, GatedPage)>,
    held: VecDeque<Held>,
    /// Those that are filed, each with the acknowledgements that it still lacks.
    awaited: VecDeque<(u32, usize)>,
}

struct Reveal {
    upload: u32,
    key: Secret,
    payments: Vec<PaymentHash>,
}

/// Where a docket goes, and who has paid for it.
#[derive(Clone, Copy)]
pub(crate) struct Filing {
    pub request: u32,
    pub group: GroupId,
    pub ticket: Ticket,
    pub is_earned: bool,
}

/// It is open, and waits for its verdicts.
pub(crate) struct Held {
    pub filing: Filing,
    pub page: PageUpload,
    /// The turn whose commit makes all its verdicts last, unless other relays' commits do.
    pub rests_on: Option<TurnNumber>,
    undelivered: Vec<PaymentHash>,
}

/// Which relay has recorded a delivery.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Decider {
    Own,
    Peer,
}

fn push_bounded<T>(queue: &mut VecDeque<T>, item: T) {
    queue.drain(..queue.len().saturating_sub(MAX_DOCKETS - 1));
    queue.push_back(item);
}

impl Dockets {
    pub fn keep(&mut self, filing: Filing, page: GatedPage) {
        push_bounded(&mut self.gated, (filing, page));
    }

    pub fn on_reveal(&mut self, (upload, key): (u32, Secret), preimages: &[Preimage]) {
        let payments = preimages.iter().map(Preimage::hash).collect();
        self.reveal = Some(Reveal { upload, key, payments });
    }

    /// Those whose payments are all delivered by this `turn`.
    pub fn take_due(
        &mut self,
        turn: TurnNumber,
        delivered_by: impl Fn(PaymentHash) -> Option<Decider>,
    ) -> Vec<Held> {
        while let Some(mut held) = self.open_next() {
            // The preimages may not be committed yet. A peer's later verdict shows that they are.
            let count = held.undelivered.len();
            held.undelivered.retain(|&hash| delivered_by(hash).is_none());
            held.rests_on = (held.undelivered.len() < count).then_some(turn);
            push_bounded(&mut self.held, held);
        }
        for held in &mut self.held {
            while let Some(decider) = held.undelivered.last().and_then(|&it| delivered_by(it)) {
                held.undelivered.pop();
                held.rests_on = held.rests_on.max((decider == Decider::Own).then_some(turn));
            }
        }
        let (due, rest): (Vec<_>, Vec<_>) =
            self.held.drain(..).partition(|it| it.undelivered.is_empty());
        self.held.extend(rest);
        due
    }

    fn open_next(&mut self) -> Option<Held> {
        let reveal = self.reveal.as_ref()?;
        loop {
            let at = self.gated.iter().position(|(_, it)| it.upload == reveal.upload)?;
            let (filing, gated) = self.gated.remove(at)?;
            let payments = reveal.payments.get(gated.places.0.into()..gated.places.1.into());
            if let Some((page, payments)) = gated.open(reveal.key).zip(payments) {
                return Some(Held { filing, page, rests_on: None, undelivered: payments.to_vec() });
            }
        }
    }

    pub fn on_filed(&mut self, request: u32, quorum: usize) {
        push_bounded(&mut self.awaited, (request, quorum));
    }

    /// If the phone was waiting for it, gives how many acknowledgements the docket still lacks.
    pub fn on_answer(&mut self, request: u32, finding: Finding) -> Option<usize> {
        let (_, lacks) = self.awaited.iter_mut().find(|it| it.0 == request && it.1 > 0)?;
        *lacks -= usize::from(finding == Finding::Good);
        Some(*lacks)
    }
}
