//! Asking the chain about the blocks before a late start, while those who wait for that are held.
//!
//! The archive has the rule. Without this, the desk would only tell them that the tower is behind.

use std::collections::VecDeque;

use tallyfern_net::ConnectionId;
use tallyfern_wire::Tag;
use tallyfern_wire::tower::ToTower;

use super::Tower;
use crate::io::Output;
use crate::store::{Result, Store};
use crate::watch::{ChainAnswer, ChainRequest, Round};

/// Further ones, and larger ones, are answered at once.
const MAX_HELD: usize = 1024;
const MAX_HELD_BODY_BYTES: usize = 32 << 10;
const ASK_AGAIN_MS: u64 = 1000;

#[derive(Default)]
pub(super) struct Checking {
    held: VecDeque<(Tag, ConnectionId, ToTower)>,
    asked: Option<Vec<Tag>>,
    not_before_ms: u64,
}

impl<S: Store> Tower<S> {
    /// Gives the message back if the desk is to have it now.
    pub(super) fn unless_unchecked(
        &mut self,
        is_fresh: bool,
        from: ConnectionId,
        message: ToTower,
    ) -> Result<Option<ToTower>> {
        let tag = match &message {
            ToTower::Ask { tag, .. } => *tag,
            ToTower::Upload { ticket, body, .. } if body.len() <= MAX_HELD_BODY_BYTES => ticket.tag,
            // It comes as a channel opens, well before that channel's first payment.
            ToTower::Grant(grant) if self.askers.relay_at(from).is_some() => {
                return self.archive.check_funding(&grant.tag).map(|_| Some(message));
            }
            _ => return Ok(Some(message)),
        };
        if self.archive.knows_funding(&tag)? || !is_fresh || self.checking.held.len() >= MAX_HELD {
            return Ok(Some(message));
        }
        self.checking.held.push_back((tag, from, message));
        Ok(None)
    }

    pub(super) fn ask_for_old_spends(&mut self, now_ms: u64) -> Result<()> {
        let Checking { held, asked, not_before_ms } = &mut self.checking;
        if asked.is_none()
            && now_ms >= *not_before_ms
            && let Some((start, tags)) = self.archive.next_check(held.iter().map(|it| it.0))?
        {
            *asked = Some(tags.clone());
            self.outputs
                .push(Output::AskChain(Round::OLD_SPENDS, ChainRequest::OldSpends(start, tags)));
        }
        Ok(())
    }

    pub(super) fn hear_old_spends(&mut self, now_ms: u64, answer: ChainAnswer) -> Result<()> {
        let tags = self.checking.asked.take().unwrap_or_default();
        let has_failed = match answer {
            ChainAnswer::OldSpends(spends) if spends.len() == tags.len() => {
                for (tag, spend) in tags.into_iter().zip(spends) {
                    self.archive.note_check(tag, spend)?.inspect(|it| self.watch.note_closing(it));
                }
                false
            }
            _ => true,
        };
        self.checking.not_before_ms = if has_failed { now_ms + ASK_AGAIN_MS } else { 0 };
        let is_fresh = self.freshness.is_fresh(now_ms);
        for (tag, from, message) in std::mem::take(&mut self.checking.held) {
            if !has_failed && !self.archive.knows_funding(&tag)? {
                self.checking.held.push_back((tag, from, message));
            } else if self.askers.has(from) {
                self.messages += 1;
                let asker = (from, self.askers.relay_at(from));
                self.desk.handle(&mut self.archive, is_fresh, asker, message)?;
            }
        }
        Ok(())
    }
}
