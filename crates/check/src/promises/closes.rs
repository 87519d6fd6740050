//! Silence and outages close no phone's channel: each close has a cause that the manual lists.
//! And the phone gets another channel, or the wait for that could excuse everything.

use std::collections::HashMap;

use crate::blocks::Blocks;
use crate::moves::Gap;
use crate::record::{Height, Millis, Phone};
use crate::run::{Life, Payment, Run};
use crate::verdict::{Kind, Verdict};

pub fn check(run: &Run, blocks: &Blocks, verdict: &mut Verdict) {
    let mut incoming = HashMap::<_, Vec<_>>::new();
    for payment in run.payments.values().filter(|it| !run.phones[&it.to].gaps.is_empty()) {
        incoming.entry(payment.to).or_default().push(payment);
    }
    for (phone, life) in &run.phones {
        for gap in &life.gaps {
            if gap.end == Millis::MAX && gap.commitment.is_some() {
                check_reopened(run, *phone, gap, verdict);
            }
            let Some(commitment) = gap.commitment.filter(|it| !it.revoked) else { continue };
            let mut payments = incoming.get(phone).into_iter().flatten();
            let cause = if gap.is_scripted || life.cheats {
                "closes: the user's"
            } else if commitment.by == "phone" && blocks.has_locks(commitment.txid) {
                "closes: over a stalled claim"
            } else if commitment.by == "relay" && payments.any(|it| was_overdue(run, it, gap)) {
                "closes: at a payee's deadline"
            } else if commitment.by == "relay" && is_retired(life, gap) {
                "closes: at a restore"
            } else {
                let example = format_args!("phone {phone}, by the {}", commitment.by);
                verdict.require(false, Kind::NeedlessClose, example);
                "closes: needless"
            };
            verdict.count(cause);
        }
    }
}

/// Whether the phone was restored while it had this channel.
fn is_retired(life: &Life, gap: &Gap) -> bool {
    let opened = life.openings.iter().rfind(|it| it.t <= gap.start);
    life.was_wiped(opened.map_or(Millis::MIN, |it| it.t)..gap.start + 1)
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
    let claim_timeout = saved.expiry - 15;
    let longest = Height::from(run.record.world.penalty_window);
    let window = ((claim_timeout - run.height_at(payment.tapped)) / 4).max(5).min(longest);
    let (stays, height) = (&run.phones[&payment.to].stays, run.height_at(gap.start));
    stays.iter().any(|stay| stay.end >= payment.tapped && stay.start <= gap.start)
        && height >= claim_timeout - 2 - window
        && (height <= saved.expiry || run.relay_was_out(gap.old_relay, saved.expiry))
}
