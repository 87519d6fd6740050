//! How two towers of a group get the key of a gated claim record (R15).
//!
//! A tower that has stored such a record offers it to its mates, with its share, once the record has
//! stood for a while or its commitment has confirmed. A mate that takes it answers with the key.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use tallyfern_wire::crypto::Secret;
use tallyfern_wire::directory::Directory;
use tallyfern_wire::envelope::{PairKey, Share};
use tallyfern_wire::gate::{Binding, GatedClaim};
use tallyfern_wire::secrets::{LinkKeys, MAX_LINK_KEYS};
use tallyfern_wire::stamp::{Claim, Run};
use tallyfern_wire::tower::Ticket;
use tallyfern_wire::{StateNumber, TowerId};

use super::{PAGE_BYTES, ToMate};
use crate::archive::{Archive, Bearer, Filed, Funding, Line, Room, ShelfName};
use crate::store::{Result, Store};

/// A usual payment's state is revoked sooner, and its record is never offered.
const STANDING_MS: u64 = 5000;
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
    /// As the phone sent it, with the penalty records that it owed.
    pub run: Run,
    /// One for each link key that the offerer has had, as it cannot tell which the phone knew.
    pub shares: Vec<Share>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Reply {
    /// The mate has the record and this key on its disk, and will claim.
    Key(Secret),
    NotNow,
    /// The record is junk, revoked or too late.
    Never,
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
    pub fn update(&mut self, now_ms: u64, next_number: u64) -> u64 {
        if self.seen.back().map_or(self.below, |&(_, number)| number) < next_number {
            self.seen.pop_back_if(|(at_ms, _)| *at_ms == now_ms);
            self.seen.push_back((now_ms, next_number));
        }
        while let Some((_, number)) = self.seen.pop_front_if(|it| it.0 + STANDING_MS <= now_ms) {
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
    unanswered: VecDeque<(Line, Vec<(ShelfName, StateNumber)>)>,
    has_ended: bool,
}

#[derive(Clone, Copy, Default)]
struct Pass {
    from: u64,
    again_ms: Option<u64>,
}

impl Offerer {
    pub fn new(mate: TowerId) -> Self {
        Self { mate, passes: Default::default(), unanswered: VecDeque::new(), has_ended: false }
    }

    /// Gives the last word, once for each link.
    pub fn end(&mut self) -> Option<ToMate> {
        (!std::mem::replace(&mut self.has_ended, true)).then_some(ToMate::NoMoreOffers)
    }

    /// Records of open channels are due if their numbers are below `ripe`.
    pub fn next_offers<S: Store>(
        &mut self,
        archive: &Archive<S>,
        link_keys: &LinkKeys,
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
                let (ticket, run) = archive.keyless_run(&name)?;
                let Some((_, shares)) = own_shares(link_keys, &name, &ticket, &run) else {
                    continue;
                };
                names.extend(run.claim.record().map(|record| (name, record.state)));
                bytes += run.records().map(|record| record.bytes.len()).sum::<usize>();
                offers.push(Offer { name, ticket, run, shares });
            }
            if !offers.is_empty() {
                self.unanswered.push_back((line, names));
                return Ok(Some(offers));
            }
        }
        Ok(None)
    }

    /// One mate's word drops nothing. A record goes once all `mates` have declined it.
    pub fn hear<S: Store>(
        &mut self,
        archive: &mut Archive<S>,
        (now_ms, mates): (u64, usize),
        replies: Vec<Reply>,
    ) -> Result<()> {
        let Some((line, offered)) = self.unanswered.pop_front() else { return Ok(()) };
        let replies = replies.into_iter().chain(std::iter::repeat(Reply::NotNow));
        for ((name, state), reply) in offered.into_iter().zip(replies) {
            if archive.keyless.state(&name) != Some(state) {
                continue;
            }
            let is_declined = match reply {
                Reply::Key(key) => {
                    let (ticket, run) = archive.keyless_run(&name)?;
                    file_opened(archive, (&name, &ticket), run, key, Room::Any)? == Filed::Refused
                }
                Reply::NotNow => {
                    self.passes[line as usize]
                        .again_ms
                        .get_or_insert(now_ms + RETRY_MS[line as usize]);
                    false
                }
                Reply::Never => true,
            };
            if is_declined && archive.keyless.decline(&name, self.mate) >= mates {
                archive.drop_keyless(&name, state)?;
            }
        }
        Ok(())
    }
}

/// The offerer may collude with the relay. So a tower gives the key only if it is sure to have the
/// time to claim, or has given its share already. The reply must wait until the key is on disk.
pub(crate) fn take_offer<S: Store>(
    archive: &mut Archive<S>,
    (directory, link_keys): (&Directory, &LinkKeys),
    is_following: bool,
    Offer { name, ticket: given, run, shares }: Offer,
) -> Result<Reply> {
    let Some(ticket) = archive.ticket_for(directory, &name, &given)? else {
        // This tower's directory may be the older.
        return Ok(Reply::NotNow);
    };
    let opened = own_shares(link_keys, &name, &ticket, &run).and_then(|(claim, own)| {
        let open = |&theirs: &Share| own.iter().find_map(|&own| claim.key(own, theirs));
        Some((claim.term(), shares.iter().take(MAX_LINK_KEYS).find_map(open)?))
    });
    let slot = run.claim.record().and_then(|record| name.slot(record.state));
    // A restored wallet may have been given another relay's ticket, which a mate with no shelf took.
    let is_stamped = slot.is_some_and(|slot| {
        [ticket, given].iter().any(|ticket| run.is_stamped_by(&slot.stamp_key, ticket))
    });
    let Some(((term, key), slot)) = opened.zip(slot).filter(|_| is_stamped) else {
        return Ok(Reply::Never);
    };
    if archive.is_revoked(&name, slot.state)? || archive.is_buried(&name.tag)? {
        return Ok(Reply::Never);
    }
    let (funding, tip) = (archive.funding(name.tag)?, archive.totals.cursor.height);
    let (bearer, room) = match funding.published(slot) {
        // Its penalty records came with it.
        _ if archive.holds_claim(&name, slot.state)? => (None, Room::Any),
        _ if archive.totals.is_sealed => return Ok(Reply::Never),
        _ if !is_following => return Ok(Reply::NotNow),
        // The relay can fill its own quota, and a close makes room for only one run.
        Some(published) if term.admits_offer(published, tip) => {
            (Some(Bearer::LateClaimant), Room::Any)
        }
        Some(_) => return Ok(Reply::Never),
        None if funding == Funding::Unspent => (Some(Bearer::Copier), Room::Quotas),
        None => return Ok(Reply::NotNow),
    };
    let filed = bearer.map(|it| archive.file_penalties(&name, &ticket, &run, it)).transpose()?;
    let filed = match filed.filter(|&it| it > Filed::Stored) {
        Some(refusal) => refusal,
        None => file_opened(archive, (&name, &ticket), run, key, room)?,
    };
    Ok(match filed {
        Filed::Needless | Filed::Stored => {
            archive.keys_mark = archive.mark();
            Reply::Key(key)
        }
        Filed::Full => Reply::NotNow,
        Filed::Refused => Reply::Never,
    })
}

fn own_shares<'a>(
    link_keys: &LinkKeys,
    name: &ShelfName,
    ticket: &Ticket,
    run: &'a Run,
) -> Option<(GatedClaim<'a>, Vec<Share>)> {
    let record = run.claim.record().filter(|_| run.is_well_formed())?;
    let (claim, slot) = (GatedClaim::read(&record.bytes)?, name.slot(record.state)?);
    let pair_keys = link_keys.all().map(|key| PairKey::new(key, &ticket.uploader, &name.tag));
    let shares = pair_keys.map(|it| Some(claim.share(&it?, Binding { slot, before: run.before })));
    Some((claim, shares.collect::<Option<_>>()?))
}

fn file_opened<S: Store>(
    archive: &mut Archive<S>,
    (name, ticket): (&ShelfName, &Ticket),
    run: Run,
    key: Secret,
    room: Room,
) -> Result<Filed> {
    let Claim::Whole(record) = run.claim else { return Ok(Filed::Refused) };
    archive.file_claim(name, ticket, &Run { claim: Claim::Opened(record, key), ..run }, room)
}
