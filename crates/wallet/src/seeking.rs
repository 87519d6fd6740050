//! Asking towers and other relays for a later directory, beside the link to a silent relay.
//!
//! A relay that was replaced while the phone slept is not there to say so. Each call has a key of
//! its own, so it names no phone and displaces no session.

use std::collections::{BTreeMap, VecDeque};

use tallyfern_wire::crypto::DhKey;
use tallyfern_wire::directory::{RelayStatus, SignedDirectory};
use tallyfern_wire::phone::{Hello, ToPhone};
use tallyfern_wire::{Height, RelayId, TowerId, codec, frame};

use crate::{LinkId, Output, Wallet};

/// A relay's silence before the first call, beside its dial. And a call's before the next, beside two
/// round trips. A failover takes less.
const SILENCE_MS: u64 = 2000;
/// Two round trips of the slowest link, whatever the last one was like. A call would clog a narrow one.
const SLOW_DIAL_MS: u64 = 6000;
/// A claim with more left ends in time on any link.
const NEAR_BLOCKS: Height = 30;
/// A wake's silence is stored early, as the wake may end at any moment. Two round trips come on top
/// of the first bound.
const GLANCE_MS: (u64, u64) = (200, 800);
/// What such a wake stores as its wait, if nothing else has. After any wait the next wake asks at once.
const SILENT_WAKE_MS: u64 = 1;
/// The pause after a round's last call doubles within these bounds.
const PAUSE_MS: (u64, u64) = (10_000, 80_000);

#[derive(Clone, Copy)]
enum Source {
    Tower(TowerId),
    Relay(RelayId),
}

impl Source {
    fn is_tower(self) -> bool {
        matches!(self, Self::Tower(_))
    }
}

#[derive(Default)]
pub(crate) struct Seeking {
    /// The phone's relay, and since when it has been dialled in vain.
    silent: Option<(RelayId, u64)>,
    has_heard_relay: bool,
    has_heard_tower: bool,
    /// An earlier wake has waited in vain, and this one has had no word from the relay yet.
    follows_silence: bool,
    /// Set once a silent relay of the phone's has turned out to take no more phones: how it was listed.
    doubted_as: Option<RelayStatus>,
    rounds: u32,
    round: Round,
    next_round_ms: u64,
}

/// It goes on until a later directory has come, or a tower and a relay have said that there is none.
#[derive(Default)]
struct Round {
    untried: VecDeque<Source>,
    calls: BTreeMap<LinkId, Source>,
    next_call_ms: u64,
    has_towers_word: bool,
    /// The towers are silent, so the relay's answer does not end it.
    is_for_towers: bool,
}

impl Seeking {
    pub fn after(was_silent: bool) -> Self {
        Self { follows_silence: was_silent, ..Self::default() }
    }

    pub fn note_towers_greeting(&mut self) {
        self.has_heard_tower = true;
    }
}

impl Wallet {
    pub(crate) fn seek_directory(&mut self) {
        if self.read_only().is_some() {
            return self.end_round();
        }
        self.note_silent_wake();
        let (relay, now_ms) = (self.account.relay, self.now_ms);
        let is_heard = self.session().is_some() && !self.is_visiting();
        // A restore's own calls to towers bring any later directory, and more would clog a narrow link.
        let is_told = self.is_link_unmeasured() && self.covered().seeking.has_heard_tower;
        let is_silent = self.session().is_none() && !self.covered().link.is_in_line();
        let is_dialled = is_silent && !self.is_visiting() && !is_told;
        let seeking = &mut self.covered().seeking;
        let since = seeking.silent.filter(|it| it.0 == relay).unwrap_or((relay, now_ms));
        seeking.silent = is_dialled.then_some(since);
        seeking.has_heard_relay |= is_heard;
        seeking.follows_silence &= !is_heard;
        if is_heard && !seeking.round.is_for_towers {
            self.end_round();
        }
        if is_heard && self.account.waited_ms == SILENT_WAKE_MS {
            self.set_waited_ms(0);
        }
        let was_cut = self.covered().link.was_cut();
        let at_ms = since.1 + SILENCE_MS + if was_cut { 0 } else { SLOW_DIAL_MS };
        let is_early = self.covered().seeking.follows_silence && !self.needs_link_for_claim();
        if is_early || (is_dialled && self.is_due(at_ms)) {
            self.doubt_ended_relay();
            self.begin_round(false);
        }
        self.call_next_source();
    }

    /// The relay closes over a claim that is still open at its deadline, and the link may be narrow.
    fn needs_link_for_claim(&self) -> bool {
        let states = self.account.usable_home().into_iter().flat_map(|it| it.channel.live_states());
        let is_near = |deadline: Height| {
            self.covered_tip().is_none_or(|tip| tip < deadline && deadline - tip <= NEAR_BLOCKS)
        };
        states
            .flat_map(|live| &live.state.claims)
            .any(|claim| is_near(self.margins().payee_deadline(claim)))
    }

    /// They may all have been retired, and the relay is not going to say so.
    pub(crate) fn seek_other_towers(&mut self) {
        self.begin_round(true);
        self.call_next_source();
    }

    /// The next wake then asks at once. The relay's answer takes the note away.
    fn note_silent_wake(&mut self) {
        let glance_ms = (GLANCE_MS.0 + 2 * self.round_trip_ms()).min(GLANCE_MS.1);
        let at_ms = self.covered().since_ms + glance_ms;
        if self.account.waited_ms == 0
            && self.session().is_none()
            && !self.covered().seeking.has_heard_relay
            && self.is_due(at_ms)
        {
            self.account.edit().waited_ms = SILENT_WAKE_MS;
        }
    }

    /// A relay that winds down closes its channels, which only the chain can still show.
    fn doubt_ended_relay(&mut self) {
        let status = self.setup.directory.status(self.account.relay);
        if status != RelayStatus::Serving
            && self.covered().seeking.doubted_as.replace(status) != Some(status)
        {
            self.suspect_close();
        }
    }

    /// Whether the phone has yet to learn if its silent relay was replaced, or is leaving one that was.
    pub fn may_leave_silent_relay(&self) -> bool {
        let Some(coverage) = self.coverage.as_ref() else { return false };
        let (seeking, account) = (&coverage.seeking, &self.account);
        let is_asking = match seeking.rounds {
            0 => seeking.silent.is_some(),
            1 => !seeking.round.calls.is_empty(),
            _ => false,
        };
        let can_move = match &account.home {
            Some(home) => !home.is_usable() || coverage.chain.suspicious,
            None if account.stays || account.opening.is_some() => true,
            None => !account.ended.is_empty() && self.is_sought_at_ended_relay(),
        };
        let has_choice = self.serving_relays().next().is_some();
        is_asking || (seeking.doubted_as.is_some() && can_move && has_choice)
    }

    /// Whether payers may still be led to a relay that has ended.
    pub(crate) fn is_sought_at_ended_relay(&self) -> bool {
        let has_ended = |&relay| self.setup.directory.status(relay).has_ended();
        // A `leave` can call off the channel that was to tell of the move.
        let is_untold =
            !self.account.move_is_stored && self.account.past_relays.iter().any(has_ended);
        has_ended(&self.account.relay) || is_untold
    }

    fn begin_round(&mut self, is_for_towers: bool) {
        let at_ms = self.covered().seeking.next_round_ms;
        if self.next_source().is_some() || !self.is_due(at_ms) {
            return;
        }
        self.end_round();
        let (directory, own) = (self.setup.directory.clone(), self.account.relay);
        let towers = directory.towers.iter().filter(|_| !is_for_towers);
        let towers = towers.filter(|it| !directory.group_status(it.group).is_retired());
        let relays = directory.relays.iter().filter(|it| it.id != own && !it.status.has_ended());
        let mut kinds = [
            self.shuffled(towers.map(|it| Source::Tower(it.id)).collect()),
            self.shuffled(relays.map(|it| Source::Relay(it.id)).collect()),
        ];
        // Such a wake may last for one call only.
        if self.covered().seeking.follows_silence && self.draw().0[0].is_multiple_of(2) {
            kinds.reverse();
        }
        let places = 0..kinds[0].len().max(kinds[1].len());
        let untried = places.flat_map(|at| kinds.iter().filter_map(move |it| it.get(at).copied()));
        let seeking = &mut self.covered().seeking;
        seeking.round = Round { untried: untried.collect(), is_for_towers, ..Round::default() };
        seeking.rounds += 1;
        self.put_next_round_off();
    }

    fn shuffled(&mut self, mut sources: Vec<Source>) -> Vec<Source> {
        sources.sort_by_cached_key(|_| self.draw_bytes::<8>());
        sources
    }

    fn put_next_round_off(&mut self) {
        let (now_ms, seeking) = (self.now_ms, &mut self.covered().seeking);
        let pause_ms = (PAUSE_MS.0 << seeking.rounds.saturating_sub(1).min(8)).min(PAUSE_MS.1);
        seeking.next_round_ms = now_ms + pause_ms;
    }

    /// A tower's word does for a phone with a channel, or one relay's outage would load the others.
    fn next_source(&self) -> Option<Source> {
        let round = &self.coverage.as_ref()?.seeking.round;
        let is_content = round.has_towers_word && self.account.usable_home().is_some();
        round.untried.front().copied().filter(|_| !is_content)
    }

    fn call_next_source(&mut self) {
        let at_ms = self.covered().seeking.round.next_call_ms;
        let Some(source) = self.next_source().filter(|_| self.is_due(at_ms)) else { return };
        let directory = self.setup.directory.clone();
        let (addresses, peer_key, hello) = match source {
            Source::Tower(id) => {
                let tower = directory.tower(id).expect("towers keep their numbers");
                (vec![tower.address.clone()], tower.link_key, codec::encode(&directory.serial))
            }
            Source::Relay(id) => {
                let relay = directory.relay(id).expect("relays keep their numbers");
                let hello = Hello { attempt: 1, directory: directory.serial, ..Hello::default() };
                (relay.addresses.clone(), relay.link_key, codec::encode(&hello))
            }
        };
        let (link, own_key) = (self.new_link(), DhKey::new(self.draw()).into());
        self.output(Output::Dial { link, addresses, own_key, peer_key, hello });
        let next_call_ms = self.now_ms + SILENCE_MS + 2 * self.round_trip_ms();
        let round = &mut self.covered().seeking.round;
        round.untried.pop_front();
        round.calls.insert(link, source);
        round.next_call_ms = next_call_ms;
        self.put_next_round_off();
        self.is_due(next_call_ms);
    }

    pub(crate) fn is_seeking_link(&self, link: LinkId) -> bool {
        self.coverage.as_ref().is_some_and(|it| it.seeking.round.calls.contains_key(&link))
    }

    pub(crate) fn on_source_closed(&mut self, link: LinkId) {
        let round = &mut self.covered().seeking.round;
        round.calls.remove(&link);
        round.next_call_ms = 0;
    }

    pub(crate) fn on_source_frame(&mut self, link: LinkId, bytes: &[u8]) {
        let is_tower = self.covered().seeking.round.calls[&link].is_tower();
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
        let serial = self.setup.directory.serial;
        signed.into_iter().for_each(|signed| _ = self.on_directory(&signed));
        if self.setup.directory.serial > serial {
            if self.session().is_none() {
                self.doubt_ended_relay();
            }
            return self.end_round();
        }
        let round = &mut self.covered().seeking.round;
        round.untried.retain(|it| it.is_tower() != is_tower);
        (round.has_towers_word, round.next_call_ms) = (round.has_towers_word || is_tower, 0);
        let needless = round.calls.extract_if(.., |_, it| it.is_tower() == is_tower);
        let links: Vec<_> = needless.map(|it| it.0).collect();
        links.into_iter().for_each(|link| self.output(Output::Close { link }));
    }

    pub(crate) fn end_round(&mut self) {
        for link in std::mem::take(&mut self.covered().seeking.round).calls.into_keys() {
            self.output(Output::Close { link });
        }
    }
}
