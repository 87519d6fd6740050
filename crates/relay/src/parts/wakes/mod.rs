//! Calling payees: phones' wake tokens, when each is next given to the push gateway, and whom the
//! next leader must call.

mod reminders;

use std::collections::{BTreeMap, BTreeSet};

use tallyfern_admin::PushReason;
use tallyfern_net::TakeoverToken;
use tallyfern_replica::StateView;
use tallyfern_wire::deadlines::Margins;
use tallyfern_wire::{Height, PhoneId};

use self::reminders::Reminders;
pub(crate) use self::reminders::reason_for;
use crate::effects::{Effects, Timer};
use crate::parts::mail::Mailboxes;
use crate::store::{LoadError, PagedTable, Prefix, Roster, stored};

/// A phone that is online has collected by then, and needs no push.
const FIRST_WAIT_MS: u64 = 2000;
/// Between two pushes to one phone, so that no payer can drain its battery.
const PAUSE_MS: u64 = 60_000;
/// Each may read a token and a letter from the disk.
const MAX_LOOKS_A_TURN: usize = 64;

/// A phone is in `looks` exactly when it is in `has_news` and `to_push`.
pub(crate) struct Wakes {
    tokens: PagedTable<PhoneId, Vec<u8>>,
    looks: BTreeSet<(u64, PhoneId)>,
    /// Whether a letter has come since the phone's last push.
    has_news: BTreeMap<PhoneId, bool>,
    /// The next leader pushes these, as this one may die before its push arrives.
    to_push: Roster<PhoneId>,
    /// Of the sessions whose phones have mail or an outcome. Idle phones hear of a takeover only slowly.
    to_summon: Roster<TakeoverToken>,
    reminders: Option<Reminders>,
}

stored!(Wakes: tokens, to_push, to_summon);

impl Wakes {
    pub fn load(state: &StateView) -> Result<Self, LoadError> {
        Ok(Self {
            tokens: PagedTable::open(state, Prefix::WakeTokens)?,
            looks: BTreeSet::new(),
            has_news: BTreeMap::new(),
            to_push: Roster::load(state, Prefix::PayeesToPush)?,
            to_summon: Roster::load(state, Prefix::PayeesToSummon)?,
            reminders: None,
        })
    }

    /// For a new leader.
    pub fn call_payees(&mut self, now_ms: u64, effects: &mut Effects) {
        for token in Vec::from_iter(self.to_summon.iter()) {
            effects.summon([token]);
            self.to_summon.set(token, false);
        }
        for payee in Vec::from_iter(self.to_push.iter()) {
            self.on_letter(payee, now_ms);
        }
    }

    /// For a new leader. `tip` is the last that its records have.
    pub fn begin_reminders(&mut self, tip: Height, margins: Margins) {
        self.reminders = Some(Reminders::new(tip, margins));
    }

    /// Notes a bounded share of the payees that are due for a reminder, as if they had new letters.
    pub fn take_reminders(
        &mut self,
        mail: &Mailboxes,
        (tip, margins): (Height, Margins),
        now_ms: u64,
        effects: &mut Effects,
    ) {
        let Some(reminders) = self.reminders.as_mut().filter(|it| it.has_more(tip)) else { return };
        reminders.take_due(mail, tip, margins).into_iter().for_each(|it| effects.note_payee(it));
        if reminders.has_more(tip) {
            effects.is_due(now_ms + 1, Timer::Pushes);
        }
    }

    /// Whether the session with this token stands, and its phone has mail or may not have heard an outcome.
    pub fn set_collecting(&mut self, token: TakeoverToken, is_collecting: bool) {
        self.to_summon.set(token, is_collecting);
    }

    /// An empty token takes the last one back.
    pub fn keep_token(&mut self, phone: PhoneId, token: Vec<u8>) {
        match token.is_empty() {
            true => drop(self.tokens.remove(&phone)),
            false => self.tokens.insert(phone, token),
        }
    }

    pub fn on_letter(&mut self, payee: PhoneId, now_ms: u64) {
        if self.has_news.insert(payee, true).is_none() {
            self.looks.insert((now_ms + FIRST_WAIT_MS, payee));
            self.to_push.set(payee, true);
        }
    }

    /// Pushes for the phones that are due, if there is a `reason`: a letter still waits for them.
    pub fn push_due(
        &mut self,
        now_ms: u64,
        effects: &mut Effects,
        reason: impl Fn(PhoneId) -> Option<PushReason>,
    ) {
        for _ in 0..MAX_LOOKS_A_TURN {
            let due = self.looks.first().filter(|(at_ms, _)| effects.is_due(*at_ms, Timer::Pushes));
            let Some(&(_, phone)) = due else { return };
            self.looks.pop_first();
            if self.has_news.remove(&phone) == Some(true)
                && let Some(reason) = reason(phone)
                && let Some(token) = self.tokens.peek(&phone, Vec::clone)
            {
                effects.push((reason, token));
                self.has_news.insert(phone, false);
                self.looks.insert((now_ms + PAUSE_MS, phone));
            } else {
                self.to_push.set(phone, false);
            }
        }
        effects.is_due(now_ms + 1, Timer::Pushes);
    }
}

#[cfg(test)]
mod tests {
    use crate::fixtures::{parts, phone};

    #[test]
    fn a_phone_is_pushed_once_a_minute_at_most_and_only_for_new_letters_that_still_wait() {
        let mut parts = parts();
        (1..4).for_each(|number| parts.wakes.keep_token(phone(number), vec![number]));
        parts.wakes.keep_token(phone(3), Vec::new());
        let mut pushes = Vec::new();
        for second in 0..400 {
            let now_ms = second * 1000;
            if [0, 1, 10, 11, 300].contains(&second) {
                (1..4).for_each(|number| parts.wakes.on_letter(phone(number), now_ms));
            }
            parts.set_time(now_ms);
            parts.wakes.push_due(now_ms, &mut parts.effects, |it| {
                (it != phone(2)).then_some(super::PushReason::Payment)
            });
            let turn = parts.effects.end_turn(Default::default(), false);
            pushes.extend(turn.pushes.iter().map(|(_, token)| (second, token[0])));
        }
        assert_eq!(pushes, [(2, 1), (62, 1), (302, 1)]);
    }
}
