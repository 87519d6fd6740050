//! R28: only a restored wallet summons, and only a relay that is out loses its channel to an exit.

use tallyfern_channel::Channel;
use tallyfern_wire::Height;
use tallyfern_wire::chain::{Spend, is_exit, is_summons};

use super::Findings;
use crate::{Party, World};

/// Penalty windows from a summons to its exit.
const WAIT_WINDOWS: Height = 36;
/// A relay that has run for this many blocks in a row has had time to answer.
const ANSWER_BLOCKS: Height = 10;

impl World {
    pub(super) fn summons_of(&self, channel: &Channel) -> Option<Spend> {
        self.spend(channel.terms().bell()?).filter(|spend| is_summons(&spend.tx))
    }

    pub(super) fn exit_of(&self, channel: &Channel) -> Option<Spend> {
        self.spend(channel.terms().funding).filter(|spend| is_exit(&spend.tx))
    }

    /// Whether the channel's summons had a penalty window left at most.
    pub(super) fn was_last_call(&self, channel: &Channel, height: Height) -> bool {
        let wait = (WAIT_WINDOWS - 1) * Height::from(self.env.shape.penalty_window);
        self.summons_of(channel).is_some_and(|summons| summons.height + wait <= height)
    }

    pub(super) fn check_summonses(&self, findings: &mut Findings) {
        for (&tag, (phone, channel)) in &self.env.history.channels {
            let Some(summons) = self.summons_of(channel) else { continue };
            let (party, describe) = (Party::Phone(*phone), || format!("{tag:?} of phone-{phone}"));
            let may_ring = self.has_lost_a_store(party) || !self.is_honest(party);
            findings.unless(may_ring, "unexpected summons", describe);
            let Some((exit, (relay, _))) = self.exit_of(channel).zip(self.env.hosted(tag)) else {
                continue;
            };
            let wait = WAIT_WINDOWS * Height::from(self.env.shape.penalty_window);
            findings.unless(exit.height >= summons.height + wait, "early exit", describe);
            let was_out = (summons.height..exit.height.saturating_sub(ANSWER_BLOCKS)).all(|from| {
                (from..=from + ANSWER_BLOCKS).any(|it| self.env.history.was_down(relay, it))
            });
            findings.unless(
                was_out || !self.is_honest_relay(relay),
                "unanswered summons",
                describe,
            );
        }
    }
}
