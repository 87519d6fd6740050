//! The frames for phones that nobody waits for.

use tallyfern_net::datagram::Haste;
use tallyfern_wire::frame;
use tallyfern_wire::phone::ToPhone;

/// A longer frame is not worth reading again to find out.
const LONGEST_BYTES: usize = 128;

/// Only a phone's link heeds it, so it does not matter what a server's frame passes for. Towers'
/// attestations alone may bring a height that an offer waits for.
pub fn haste_of(frame: &[u8]) -> Haste {
    let is_news =
        |it: &ToPhone| matches!(it, ToPhone::Outcome(_) | ToPhone::PageAttestation { .. });
    let may_ride = |it: &ToPhone| is_news(it) || matches!(it, ToPhone::Attestation { .. });
    let can_wait = frame.len() <= LONGEST_BYTES
        && frame::messages(frame)
            .is_ok_and(|all| all.iter().any(is_news) && all.iter().all(may_ride));
    if can_wait { Haste::Unhurried } else { Haste::Awaited }
}

#[cfg(test)]
mod tests {
    use tallyfern_wire::phone::{Ending, Outcome, Verdict};
    use tallyfern_wire::{PaymentHash, codec};

    use super::*;

    #[test]
    fn an_outcome_can_wait_unless_a_verdict_is_with_it() {
        let hash = PaymentHash([1; 32]);
        let outcome = ToPhone::Outcome(Outcome { ending: Ending::Refunded(hash), decided: 7 });
        let [outcome, verdict] =
            [outcome, ToPhone::Verdict(hash, Verdict::Delivered)].map(|it| codec::encode(&it));
        assert_eq!(haste_of(&outcome), Haste::Unhurried);
        assert_eq!(haste_of(&[outcome, verdict].concat()), Haste::Awaited);
    }
}
