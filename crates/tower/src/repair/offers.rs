//! How two towers of a group get the key of a gated claim record (R15).
//!
//! A tower that has stored such a record offers it to its mates, with its share, once the record has
//! stood for a while or its commitment has confirmed. A mate that takes it answers with the key.
//! A marked record goes *bare*, with no share or key, until it has a [witness](super::witnesses).

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use tallyfern_wire::crypto::Secret;
use tallyfern_wire::envelope::Share;
use tallyfern_wire::frame::Frames;
use tallyfern_wire::gate::{Binding, GatedClaim};
use tallyfern_wire::secrets::LinkKeys;
use tallyfern_wire::stamp::{Claim, Run};
use tallyfern_wire::tower::Ticket;
use tallyfern_wire::{StateNumber, TowerId};

use super::memo::Memo;
use super::parting::LAST_WORDS;
use super::witnesses::Witnesses;
use super::{PAGE_BYTES, ToMate};
use crate::archive::{Answers, Archive, Filed, Line, Room, ShelfName};
use crate::store::{Result, Store};

/// A usual payment's state is revoked sooner, and its record is never offered.
pub(crate) const STANDING_MS: u64 = 5000;
/// Between passes over the records that a mate has put off, for each line. No window runs in the second.
const RETRY_MS: [u64; 2] = [2000, 30_000];
/// Each takes a key agreement and a signature check.
pub(crate) const MAX_OFFERS: usize = 32;
/// So that a relay's large records cannot hold the others back for long.
pub(crate) const MAX_UNANSWERED: usize = 16;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Offer {
    pub name: ShelfName,
    pub ticket: Ticket,
    /// As the phone sent it, with the penalty records that it owed. A marked one may have its key.
    pub run: Run,
    /// One for each link key that the offerer has had, as it cannot tell which the phone knew.
    /// A bare offer has none.
    pub shares: Vec<Share>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Reply {
    /// The mate has the record and this key on its disk, and will claim.
    Key(Secret),
    NotNow,
    /// The record is junk, revoked or too late.
    Never,
    /// The mate has the marked record on its disk, and gives no key yet.
    Held,
    /// The mate lacks the marked record, and it is too late for an offer of this kind.
    Missed,
}

/// Tells which records have stood for long enough.
#[derive(Default)]
pub(crate) struct Ripeness {
    /// When each was the next number.
    seen: VecDeque<(u64, u64)>,
    below: u64,
}

impl Ripeness {
    /// Gives the number below which they have.
    pub fn update(&mut self, now_ms: u64, age_ms: u64, next_number: u64) -> u64 {
        if self.seen.back().map_or(self.below, |&(_, number)| number) < next_number {
            self.seen.pop_back_if(|(at_ms, _)| *at_ms == now_ms);
            self.seen.push_back((now_ms, next_number));
        }
        while let Some((_, number)) = self.seen.pop_front_if(|it| it.0 + age_ms <= now_ms) {
            self.below = number;
        }
        self.below
    }
}

/// The side of a link that offers.
pub(crate) struct Offerer {
    mate: TowerId,
    /// For each line, the most urgent first.
    passes: [Pass; 2],
    /// Each with its line, and when it left.
    unanswered: VecDeque<(Line, u64, Vec<Offered>)>,
    /// How many steps of a retirement the mate has been told of.
    told_steps: usize,
}

struct Offered {
    name: ShelfName,
    state: StateNumber,
    is_bare: bool,
}

#[derive(Clone, Copy, Default)]
struct Pass {
    from: u64,
    again_ms: Option<u64>,
}

impl Pass {
    fn repeat_by(&mut self, at_ms: u64) {
        self.again_ms = Some(self.again_ms.map_or(at_ms, |it| it.min(at_ms)));
    }
}

impl Offerer {
    pub fn new(mate: TowerId) -> Self {
        Self { mate, passes: Default::default(), unanswered: VecDeque::new(), told_steps: 0 }
    }

    pub fn mate(&self) -> TowerId {
        self.mate
    }

    /// The mate may have lost what it has taken.
    pub fn repeat_all(&mut self) {
        self.passes = Default::default();
    }

    /// Gives a frame for each finished step that this link has not carried yet.
    pub fn tell_steps(&mut self, finished: usize) -> impl Iterator<Item = Vec<u8>> + use<> {
        let mut frames = Frames::default();
        for word in LAST_WORDS.iter().take(finished).skip(self.told_steps) {
            match word {
                ToMate::NoMoreOffers => frames.push(word),
                _ => frames.push_wrapped(word),
            }
            frames.end_frame();
        }
        self.told_steps = self.told_steps.max(finished);
        frames.take()
    }

    /// Records of open channels are due if their numbers are below `ripe`.
    pub fn next_offers<S: Store>(
        &mut self,
        archive: &Archive<S>,
        (link_keys, witnesses, memo): (&LinkKeys, &Witnesses, &mut Memo),
        now_ms: u64,
        ripe: u64,
    ) -> Result<Option<Vec<Offer>>> {
        if self.unanswered.len() >= MAX_UNANSWERED {
            return Ok(None);
        }
        for (line, end) in [(Line::Published, u64::MAX), (Line::Unspent, ripe)] {
            let pass = &mut self.passes[line as usize];
            // A share must never outlive its record, so a record that is not on disk is not due.
            let due = |from: &mut u64| {
                let next = archive.keyless.next(line, from, self.mate);
                next.filter(|&(_, number, mark)| number < end && archive.is_durable(mark))
            };
            if due(&mut pass.from).is_none() && pass.again_ms.take_if(|it| *it <= now_ms).is_some()
            {
                pass.from = 0;
            }
            let (mut offers, mut names, mut bytes) = (Vec::new(), Vec::new(), 0);
            while offers.len() < MAX_OFFERS
                && bytes < PAGE_BYTES
                && let Some((name, number, _)) = due(&mut pass.from)
            {
                pass.from = number + 1;
                let (ticket, mut run) = archive.keyless_run(&name)?;
                let Some((claim, mut shares)) = own_shares((link_keys, memo), &name, &ticket, &run)
                else {
                    continue;
                };
                let record = (&name, claim.term(), matches!(run.claim, Claim::Opened(..)));
                let is_bare = claim.is_marked() && !witnesses.allow(archive, record, self.mate);
                if is_bare {
                    (run, shares) = (with_key(run, None), Vec::new());
                }
                names.extend(run.claim.record().map(|it| Offered {
                    name,
                    state: it.state,
                    is_bare,
                }));
                bytes += run.records().map(|record| record.bytes.len()).sum::<usize>();
                offers.push(Offer { name, ticket, run, shares });
            }
            if !offers.is_empty() {
                self.unanswered.push_back((line, now_ms, names));
                return Ok(Some(offers));
            }
        }
        Ok(None)
    }

    /// One mate's word drops nothing. A record goes once all `mates` have declined it.
    /// `on_settled` gets each that the mate needs no further offer of, and when this one left.
    pub fn hear<S: Store>(
        &mut self,
        archive: &mut Archive<S>,
        (now_ms, mates, witnesses): (u64, usize, &Witnesses),
        replies: Vec<Reply>,
        mut on_settled: impl FnMut(&ShelfName, u64),
    ) -> Result<()> {
        let Some((line, offered_ms, offered)) = self.unanswered.pop_front() else { return Ok(()) };
        let replies = replies.into_iter().chain(std::iter::repeat(Reply::NotNow));
        for (Offered { name, state, is_bare }, reply) in offered.into_iter().zip(replies) {
            if archive.keyless.state(&name) != Some(state) {
                continue;
            }
            if !matches!(reply, Reply::NotNow) {
                on_settled(&name, offered_ms);
            }
            let (pass, retry_ms) =
                (&mut self.passes[line as usize], now_ms + RETRY_MS[line as usize]);
            let is_declined = match reply {
                Reply::Key(key) => {
                    let (ticket, run) = archive.keyless_run(&name)?;
                    archive.file_claim(&name, &ticket, &with_key(run, Some(key)), Room::Any)?
                        == Filed::Refused
                }
                Reply::NotNow => {
                    pass.repeat_by(retry_ms);
                    false
                }
                Reply::Held => {
                    archive.keyless.note_holder(&name, self.mate);
                    let has_witness = |it: &Answers| it.has_holder_beside(self.mate);
                    let has_more =
                        is_bare && archive.keyless.answers(&name).is_some_and(has_witness);
                    pass.repeat_by(if has_more { now_ms } else { retry_ms });
                    false
                }
                Reply::Missed => {
                    archive.keyless.note_missed(&name, self.mate, is_bare);
                    pass.repeat_by(retry_ms);
                    false
                }
                Reply::Never => true,
            };
            if is_declined && archive.keyless.decline(&name, self.mate) >= mates
                || archive.keyless.answers(&name).is_some_and(|it| witnesses.is_hopeless(it))
            {
                archive.drop_keyless(&name, state)?;
            }
        }
        Ok(())
    }
}

pub(super) fn own_shares<'a>(
    (link_keys, memo): (&LinkKeys, &mut Memo),
    name: &ShelfName,
    ticket: &Ticket,
    run: &'a Run,
) -> Option<(GatedClaim<'a>, Vec<Share>)> {
    let record = run.claim.record().filter(|_| run.is_well_formed())?;
    let (claim, slot) = (GatedClaim::read(&record.bytes)?, name.slot(record.state)?);
    let pair_keys = link_keys.all().map(|key| memo.pair_key(key, &ticket.uploader, &name.tag));
    let shares = pair_keys.map(|it| Some(claim.share(&it?, Binding { slot, before: run.before })));
    Some((claim, shares.collect::<Option<_>>()?))
}

pub(super) fn with_key(run: Run, key: Option<Secret>) -> Run {
    let claim = match (run.claim, key) {
        (Claim::Whole(record) | Claim::Opened(record, _), Some(key)) => Claim::Opened(record, key),
        (Claim::Opened(record, _), None) => Claim::Whole(record),
        (claim, _) => claim,
    };
    Run { claim, ..run }
}
