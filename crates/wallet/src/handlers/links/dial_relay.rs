//! Keeping one live connection to the relay's leader: dialling, pinging and backing off.

use tallyfern_wire::phone::Hello;

use crate::borrows::DialRelayHandler;
use crate::io::Output;
use crate::parts::link::effort::Stake;
use crate::timing::{NEAR_DEADLINE_MS, PASSING_MS};

/// An earlier relay is passed over after this many failures.
const GIVE_UP_AFTER: u32 = 1;

impl DialRelayHandler<'_> {
    pub fn keep_link(&mut self) {
        self.visit_old_relays().skip_called_relays();
        // A relay has one session for each phone.
        let would_displace = self.ownership.read_only().is_some()
            || self.recovery.restore.is_some()
            || self.backup_fetch.is_calling(self.conversation().dialled_relay());
        if (would_displace || self.context.is_for_pages()) && self.link.relay_link().is_none() {
            return;
        }
        if self.conversation().is_visiting() {
            let until_ms = self.link.began_ms().map(|ms| ms + PASSING_MS);
            let (is_courtesy, usual) = (self.is_last_courtesy(), self.link_history.round_trip);
            let allowed = if is_courtesy { 0 } else { GIVE_UP_AFTER };
            // The silences that showed a relay to be gone are no reason to wait longer for it.
            let silent_ms = self.link.undoubled_due_ms(usual).filter(|_| is_courtesy);
            if until_ms
                .into_iter()
                .chain(silent_ms)
                .any(|at_ms| self.effects.is_due(self.context, at_ms))
                || (self.link.failures() > allowed && self.link.session().is_none())
            {
                self.visit_old_relays().end_visit();
            }
        }
        if self.link.session().is_none() || self.link.effort().is_sparing(self.context.now_ms()) {
            let stake = self.stake();
            self.link.set_stake(stake);
        }
        let relay = self.directory.relay(self.conversation().dialled_relay());
        let left = relay.and_then(|it| self.link.leave_dial_for(&it.addresses));
        if let Some(link) =
            left.or_else(|| self.link.leave_line_for(|| !self.outgoing.lookups().is_empty()))
        {
            self.effects.output(Output::Close { link });
        }
        if self.link.may_be_gone() {
            self.visit_old_relays().make_put_off_visits();
        }
        let (now_ms, usual) = (self.context.now_ms(), self.link_history.round_trip);
        if !self.link.due_ms(usual).is_some_and(|at_ms| self.effects.is_due(self.context, at_ms)) {
            return;
        }
        if let Some(link) = self.link.on_due(now_ms) {
            self.effects.output(Output::Close { link });
        }
        if self.link.relay_link().is_none() {
            self.dial();
        }
        self.keep_link();
    }

    fn stake(&self) -> Stake {
        let is_uploading = self.towers.routing.owed_since_ms().is_some();
        let has_work = self.channels.has_channel_work()
            || self.payments().has_paying_work()
            || self.funds.wish.is_some()
            || self.channels.next.is_some()
            || self.channels.usable_home().is_none();
        if self.channels.is_closing()
            || self.claims().time_left_ms() < NEAR_DEADLINE_MS
            || (is_uploading && !self.towers.routing.is_lost())
        {
            Stake::Deadline
        } else if has_work {
            Stake::Waiting
        } else {
            Stake::Nothing
        }
    }

    fn dial(&mut self) {
        let (link, since_ms) = (self.effects.new_link(), self.context.now_ms());
        let directory = self.directory.clone();
        let relay = directory
            .relay(self.conversation().dialled_relay())
            .expect("relays keep their numbers");
        self.link.on_dial(link, &relay.addresses, since_ms);
        let next = self.channels.next.as_ref().map(|next| &next.home);
        let home =
            self.channels.home.as_ref().or(next).filter(|_| !self.conversation().is_visiting());
        let channel = home.map(|home| (home.ticket.tag, home.channel.state().number));
        let mut hello = Hello {
            signed_ahead: home.map_or(0, |home| home.channel.live_changes().count() as u8),
            attempt: self.attempts.take(self.reserved_attempts),
            channel,
            question: self.consult_towers().first_question(),
            directory: self.directory.serial,
            lookups: self.outgoing.lookups(),
            generation: self.backups().generation(),
            features: self.wake_token.features(),
            ..Hello::default()
        };
        self.link.note_hello(!hello.lookups.is_empty());
        self.offer_payment().offer_early(&mut hello);
        let seed = self.settings.seed;
        let own_key = self.link.key(&seed);
        self.effects.dial_relay(link, relay, own_key, &hello);
    }

    /// Whether the visit is for the sake of a relay that has ended, and has probably been switched off.
    fn is_last_courtesy(&self) -> bool {
        let relay = self.conversation().dialled_relay();
        self.directory.status(relay).has_ended()
            && !self.standing().awaited_relays().contains(&relay)
    }
}
