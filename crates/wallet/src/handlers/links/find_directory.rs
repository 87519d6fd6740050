//! Asking towers and other relays for a later directory, beside the link to a silent relay.
//!
//! A relay that was replaced while the phone slept is not there to say so. Each call has a key of
//! its own, so it names no phone and displaces no session.

use tallyfern_wire::crypto::DhKey;
use tallyfern_wire::directory::{RelayStatus, SignedDirectory};
use tallyfern_wire::phone::{Hello, ToPhone};
use tallyfern_wire::{Height, codec, frame};

use crate::borrows::FindDirectoryHandler;
use crate::io::{LinkId, Output};
use crate::parts::relays::directory_lookup::Source;
use crate::timing::{GLANCE_MS, SILENCE_MS, SILENT_WAKE_MS, SLOW_DIAL_MS, idle_silence_ms};

/// A claim with more left ends in time on any link.
const NEAR_BLOCKS: Height = 30;

impl FindDirectoryHandler<'_> {
    pub fn look_up_directory(&mut self) {
        if self.ownership.read_only().is_some() {
            return self.directory_lookup.end_round(self.effects);
        }
        self.note_silent_wake();
        let (relay, now_ms) = (self.relays.relay, self.context.now_ms());
        let is_heard = self.link.session().is_some() && !self.conversation().is_visiting();
        // A restore's own calls to towers bring any later directory, and more would clog a narrow link.
        let is_told = self.speed().is_link_unmeasured() && self.directory_lookup.has_heard_tower();
        let is_silent = self.link.session().is_none() && !self.link.is_in_line();
        let is_dialled = is_silent && !self.conversation().is_visiting() && !is_told;
        let since_ms = self.directory_lookup.time_silence(relay, is_dialled, is_heard, now_ms);
        if is_heard && !self.directory_lookup.is_for_towers() {
            self.directory_lookup.end_round(self.effects);
        }
        if is_heard && self.patience.waited_ms == SILENT_WAKE_MS {
            self.patience.set_waited_ms(0);
        }
        let was_cut = self.link.was_cut();
        let lot = self.context.lot();
        let idle_ms = if self.link.effort().is_idle() { idle_silence_ms(lot) } else { 0 };
        let at_ms = since_ms + SILENCE_MS + idle_ms + if was_cut { 0 } else { SLOW_DIAL_MS };
        let is_early = self.directory_lookup.follows_silence() && !self.needs_link_for_claim();
        if is_early || (is_dialled && self.effects.is_due(self.context, at_ms)) {
            self.doubt_ended_relay();
            self.begin_round(false);
        }
        self.call_next_source();
    }

    /// The relay closes over a claim that is still open at its deadline, and the link may be narrow.
    fn needs_link_for_claim(&self) -> bool {
        let states =
            self.channels.usable_home().into_iter().flat_map(|it| it.channel.live_states());
        let is_near = |deadline: Height| {
            self.chain
                .covered_tip()
                .is_none_or(|tip| tip < deadline && deadline - tip <= NEAR_BLOCKS)
        };
        states
            .flat_map(|live| &live.state.claims)
            .any(|claim| is_near(self.directory.margins.payee_deadline(claim)))
    }

    /// They may all have been retired, and the relay is not going to say so.
    pub fn seek_other_towers(&mut self) {
        self.begin_round(true);
        self.call_next_source();
    }

    /// The next wake then asks at once. The relay's answer takes the note away.
    fn note_silent_wake(&mut self) {
        let glance_ms = (GLANCE_MS.0 + 2 * self.link_history.round_trip_ms()).min(GLANCE_MS.1);
        let at_ms = self.context.online_since_ms() + glance_ms;
        if self.patience.waited_ms == 0
            && self.link.session().is_none()
            && !self.directory_lookup.has_heard_relay()
            && self.effects.is_due(self.context, at_ms)
        {
            self.patience.edit().waited_ms = SILENT_WAKE_MS;
        }
    }

    /// A relay that winds down closes its channels, which only the chain can still show.
    fn doubt_ended_relay(&mut self) {
        let status = self.directory.status(self.relays.relay);
        if status != RelayStatus::Serving && self.directory_lookup.doubt_as(status) {
            self.suspect_close().suspect_close();
        }
    }

    fn begin_round(&mut self, is_for_towers: bool) {
        let at_ms = self.directory_lookup.next_round_ms();
        if self.next_source().is_some() || !self.effects.is_due(self.context, at_ms) {
            return;
        }
        self.directory_lookup.end_round(self.effects);
        let (directory, own) = (self.directory.clone(), self.relays.relay);
        let towers = directory.towers.iter().filter(|_| !is_for_towers);
        let towers = towers.filter(|it| !directory.group_status(it.group).is_retired());
        let relays = directory.relays.iter().filter(|it| it.id != own && !it.status.has_ended());
        let mut kinds = [
            self.shuffled(towers.map(|it| Source::Tower(it.id)).collect()),
            self.shuffled(relays.map(|it| Source::Relay(it.id)).collect()),
        ];
        // Such a wake may last for one call only.
        if self.directory_lookup.follows_silence() && self.effects.draw().0[0].is_multiple_of(2) {
            kinds.reverse();
        }
        let places = 0..kinds[0].len().max(kinds[1].len());
        let untried = places.flat_map(|at| kinds.iter().filter_map(move |it| it.get(at).copied()));
        self.directory_lookup.begin_round(untried.collect(), is_for_towers);
        self.directory_lookup.put_next_round_off(self.context);
    }

    fn shuffled(&mut self, mut sources: Vec<Source>) -> Vec<Source> {
        sources.sort_by_cached_key(|_| self.effects.draw_bytes::<8>());
        sources
    }

    /// A tower's word does for a phone with a channel, or one relay's outage would load the others.
    fn next_source(&self) -> Option<Source> {
        self.directory_lookup.next_source(self.channels.usable_home().is_some())
    }

    fn call_next_source(&mut self) {
        let at_ms = self.directory_lookup.next_call_ms();
        let Some(source) = self.next_source().filter(|_| self.effects.is_due(self.context, at_ms))
        else {
            return;
        };
        if let Some(link) = self.directory_lookup.take_hasty_call() {
            self.effects.output(Output::Close { link });
        }
        let directory = self.directory.clone();
        let (link, own_key) = (self.effects.new_link(), DhKey::new(self.effects.draw()).into());
        match source {
            Source::Tower(id) => {
                let tower = directory.tower(id).expect("towers keep their numbers");
                self.effects.dial_tower(link, tower, own_key, &directory);
            }
            Source::Relay(id) => {
                let relay = directory.relay(id).expect("relays keep their numbers");
                let hello = Hello {
                    attempt: 1,
                    directory: directory.serial,
                    features: self.wake_token.features(),
                    ..Hello::default()
                };
                self.effects.dial_relay(link, relay, own_key, &hello);
            }
        }
        let next_call_ms =
            self.context.now_ms() + SILENCE_MS + 2 * self.link_history.round_trip_ms();
        self.directory_lookup.on_dial(link, source, next_call_ms, self.context);
        self.directory_lookup.put_next_round_off(self.context);
        self.effects.is_due(self.context, self.directory_lookup.next_call_ms());
    }

    pub fn on_source_frame(&mut self, link: LinkId, bytes: &[u8]) {
        let is_tower = self.directory_lookup.is_towers(link);
        let signed: Option<SignedDirectory> = if is_tower {
            codec::decode_padded(bytes).ok()
        } else {
            let messages: Vec<ToPhone> = frame::messages(bytes).unwrap_or_default();
            // A directory comes before either, and perhaps in a later frame than this.
            let is_last = |it: &ToPhone| matches!(it, ToPhone::Welcome(_) | ToPhone::Halted);
            let ends_greeting = messages.iter().any(is_last);
            let signed = messages.into_iter().find_map(|it| match it {
                ToPhone::Directory(signed) => Some(*signed),
                _ => None,
            });
            if signed.is_none() && !ends_greeting {
                return;
            }
            signed
        };
        let serial = self.directory.serial;
        signed.into_iter().for_each(|signed| _ = self.take_directory().on_directory(&signed));
        if self.directory.serial > serial {
            if self.link.session().is_none() {
                self.doubt_ended_relay();
            }
            return self.directory_lookup.end_round(self.effects);
        }
        let links = self.directory_lookup.on_no_news(is_tower);
        links.into_iter().for_each(|link| self.effects.output(Output::Close { link }));
    }
}
