//! Silence and outages close no phone's channel: each close has a cause that the manual lists.
//! And the phone gets another channel, or the wait for that could excuse everything.

use std::collections::HashMap;
use std::ops::Range;

use bitcoin::Txid;

use super::waits::{first_chance, poor_link, restarts};
use crate::blocks::Blocks;
use crate::moves::Gap;
use crate::record::{Event, Height, Line, Millis, Phone};
use crate::run::{Life, Payment, Run, Saved};
use crate::verdict::{Kind, Verdict};

/// Two blocks to confirm, and one that may have been on its way.
const CLOSING_BLOCKS: Height = 3;
/// How a relay's cause begins, for a claim lock at its deadline and for a void draft.
const MID_CLAIM: &str = "its phone vanished in mid-claim";

pub fn check(run: &Run, blocks: &Blocks, verdict: &mut Verdict) {
    let mut incoming = HashMap::<_, Vec<_>>::new();
    for payment in run.payments.values().filter(|it| !run.phones[&it.to].gaps.is_empty()) {
        incoming.entry(payment.to).or_default().push(payment);
    }
    let causes = stated_causes(run);
    for (phone, life) in &run.phones {
        for gap in &life.gaps {
            if gap.end == Millis::MAX && gap.commitment.is_some() {
                check_reopened(run, *phone, gap, verdict);
            }
            let Some(commitment) = gap.commitment.filter(|it| !it.revoked) else { continue };
            let payments = incoming.get(phone).map_or(&[][..], Vec::as_slice);
            let stated = causes.get(&commitment.txid);
            let says_mid_claim = stated.map(|all| all.iter().any(|it| it.starts_with(MID_CLAIM)));
            let cause = if gap.is_scripted || life.cheats {
                "closes: the user's"
            } else if commitment.by == "relay"
                && says_mid_claim.unwrap_or_else(|| blocks.has_locks(commitment.txid))
                && payments.iter().any(|it| was_overdue(run, it, gap))
            {
                "closes: at a payee's deadline"
            } else if commitment.by == "relay" && is_retired(life, gap) {
                "closes: at a restore"
            } else if commitment.by == "relay"
                && says_mid_claim != Some(false)
                && payments.iter().any(|it| left_void_draft(run, it, payments, gap))
            {
                "closes: over a void draft"
            } else {
                let example = format_args!("phone {phone}, by the {}: {stated:?}", commitment.by);
                verdict.require(false, Kind::NeedlessClose, example);
                "closes: needless"
            };
            verdict.count(cause);
        }
    }
}

/// By commitment. A record from other machines has none.
fn stated_causes<'a>(run: &Run<'a>) -> HashMap<Txid, Vec<&'a str>> {
    let mut causes = HashMap::<_, Vec<_>>::new();
    for line in &run.record.history {
        if let Event::Cause { txid, cause } = &line.event {
            causes.entry(*txid).or_default().push(cause.as_str());
        }
    }
    causes
}

/// Whether the phone was restored while it had this channel.
fn is_retired(life: &Life, gap: &Gap) -> bool {
    life.was_wiped(opened_t(life, gap)..gap.start + 1)
}

/// Of the channel that ends in this gap.
fn opened_t(life: &Life, gap: &Gap) -> Millis {
    life.openings.iter().rfind(|it| it.t <= gap.start).map_or(Millis::MIN, |it| it.t)
}

/// For a close with no `opened` line after it.
fn check_reopened(run: &Run, phone: Phone, gap: &Gap, verdict: &mut Verdict) {
    let life = &run.phones[&phone];
    let had_chance =
        run.record.world.relays.get() > 1 && life.stays.iter().any(|stay| stay.end > gap.start);
    verdict.require(!had_chance, Kind::NeverReopened, format_args!("phone {phone}"));
}

/// Whether the payee may have begun to claim it, and the channel closed between its deadline and
/// its expiry, or later after an outage. The phone signs last, so only its state may have the lock.
fn was_overdue(run: &Run, payment: &Payment, gap: &Gap) -> bool {
    let Some(saved) = payment.saved.first() else { return false };
    let (stays, height) = (&run.phones[&payment.to].stays, run.height_at(gap.start));
    stays.iter().any(|stay| stay.end >= payment.tapped && stay.start <= gap.start)
        && height >= deadline(run, saved)
        && (height <= saved.expiry || run.relay_was_out(gap.old_relay, saved.expiry))
}

fn deadline(run: &Run, saved: &Saved) -> Height {
    let margins = run.record.world.margins;
    saved.expiry - margins.cutoff_blocks() + margins.grace()
}

/// Whether the payee may have signed a draft for it and vanished until its deadline, and the channel
/// closed as soon as the payee was back (R27). No record shows the signature itself.
fn left_void_draft(run: &Run, payment: &Payment, incoming: &[&Payment], gap: &Gap) -> bool {
    let Some(saved) = payment.saved.first() else { return false };
    let (life, deadline) = (&run.phones[&payment.to], deadline(run, saved));
    // A draft keeps its lock until the deadline. The payer's relay may be a block behind.
    let is_early = |line: &&Line| matches!(line.event, Event::Refunded { decided, .. } if decided < deadline - 1);
    if payment.outcomes.iter().any(is_early) || payment.received.iter().any(|it| it.t < gap.start) {
        return false;
    }
    let sent = run.height_at(gap.start) - CLOSING_BLOCKS;
    let is_return = |stay: &&Range<Millis>| {
        let left = run.height_at(stay.end);
        stay.start <= gap.start
            && left >= deadline
            && (left >= sent
                || run.relay_was_out(gap.old_relay, left + 1)
                    && run.relay_was_out(gap.old_relay, sent))
    };
    let Some(back) = life.stays.iter().rfind(is_return) else { return false };
    let too_late_t = run.time_of(deadline).min(back.start);
    let Some(last) = life.stays.iter().rfind(|stay| stay.start < too_late_t) else { return false };
    last.end >= payment.tapped.max(opened_t(life, gap))
        && !reached_relay(run, life, incoming, gap.old_relay, last.end..run.time_of(sent))
}

/// Whether it surely did: it was paid, or had coverage for as long as a payment may take.
fn reached_relay(
    run: &Run,
    life: &Life,
    incoming: &[&Payment],
    relay: u16,
    within: Range<Millis>,
) -> bool {
    let had_chance = |stay: &Range<Millis>| {
        let mut spans = run.outages.spans_without(|weather| weather.relay_serves(relay));
        spans.extend(restarts(life).chain(poor_link(life, stay)));
        first_chance(&(stay.start..stay.end.min(within.end)), &mut spans).is_some()
    };
    let was_paid = |stay: &Range<Millis>| {
        let mut receipts = incoming.iter().flat_map(|it| &it.received);
        receipts.any(|line| stay.contains(&line.t) && line.t < within.end)
    };
    let mut stays = life.stays.iter().filter(|stay| within.contains(&stay.start));
    stays.any(|stay| was_paid(stay) || had_chance(stay))
}
