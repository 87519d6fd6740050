//! Frames that wait for the tower. Whoever has had the least of its time goes next.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use tallyfern_net::ConnectionId;
use tallyfern_wire::frame::{self, Frames};
use tallyfern_wire::tower::{BACKLOG_EVERY_MS, Remark, ToTower};

use crate::settings::Role;

/// A relay's frame that is larger is served in parts. Few of an honest relay's are.
const WHOLE_FRAME_BYTES: usize = 16 << 10;
/// Past this, the party with the most waiting loses it all, and sends it again on new links.
const ROOM_BYTES: usize = 64 << 20;
const FRAME_OVERHEAD_BYTES: usize = 64;
const BACKLOG_EVERY: Duration = Duration::from_millis(BACKLOG_EVERY_MS);

/// All phones are one party, as anybody can be any number of them.
#[derive(Default)]
pub(super) struct Lobby {
    parties: BTreeMap<ConnectionId, Role>,
    lines: BTreeMap<Role, Line>,
    bytes: usize,
    /// What the party that was last served had used. One that comes back has saved up no more.
    level: Duration,
    warned_at: Option<Instant>,
}

#[derive(Default)]
struct Line {
    frames: VecDeque<Waiting>,
    bytes: usize,
    used: Duration,
}

struct Waiting {
    from: ConnectionId,
    frame: Vec<u8>,
    is_part: bool,
    since: Instant,
}

impl Waiting {
    fn bytes(&self) -> usize {
        FRAME_OVERHEAD_BYTES + self.frame.len()
    }
}

impl Lobby {
    pub fn is_empty(&self) -> bool {
        self.bytes == 0
    }

    pub fn open(&mut self, connection: ConnectionId, party: Role) {
        self.parties.insert(connection, party);
    }

    /// What it has sent is dropped too. Nobody could be told the answers.
    pub fn close(&mut self, connection: ConnectionId) {
        self.parties.remove(&connection);
    }

    /// Returns the connections that have lost frames, which must be closed.
    pub fn push(&mut self, from: ConnectionId, frame: Vec<u8>) -> BTreeSet<ConnectionId> {
        let Some(&party) = self.parties.get(&from) else { return BTreeSet::new() };
        let line = self.lines.entry(party).or_default();
        let waiting = Waiting { from, frame, is_part: false, since: Instant::now() };
        line.used = line.used.max(self.level);
        line.bytes += waiting.bytes();
        self.bytes += waiting.bytes();
        line.frames.push_back(waiting);
        if self.bytes <= ROOM_BYTES {
            return BTreeSet::new();
        }
        let longest = self.lines.values_mut().max_by_key(|line| line.bytes).expect("just added to");
        self.bytes -= std::mem::take(&mut longest.bytes);
        std::mem::take(&mut longest.frames).into_iter().map(|waiting| waiting.from).collect()
    }

    /// Follow it with [`Self::charge`].
    pub fn pop(&mut self) -> Option<(Role, ConnectionId, Vec<u8>)> {
        loop {
            let waiting = self.lines.iter_mut().filter(|(_, line)| !line.frames.is_empty());
            let (&party, line) = waiting.min_by_key(|(_, line)| line.used)?;
            let mut next = line.frames.pop_front()?;
            self.level = line.used;
            line.bytes -= next.bytes();
            self.bytes -= next.bytes();
            if !self.parties.contains_key(&next.from) {
                continue;
            }
            let is_large = !next.is_part && next.frame.len() > WHOLE_FRAME_BYTES;
            if is_large && matches!(party, Role::Relay(_)) {
                let mut parts = split(next.frame).into_iter();
                next.frame = parts.next().unwrap_or_default();
                for frame in parts.rev() {
                    let part = Waiting { frame, is_part: true, ..next };
                    line.bytes += part.bytes();
                    self.bytes += part.bytes();
                    line.frames.push_front(part);
                }
            }
            return Some((party, next.from, next.frame));
        }
    }

    /// A frame for each relay whose own have waited long, so that it starts less.
    pub fn take_warnings(&mut self, now: Instant) -> Vec<(ConnectionId, Vec<u8>)> {
        if self.is_empty() || self.warned_at.is_some_and(|at| now < at + BACKLOG_EVERY) {
            return Vec::new();
        }
        self.warned_at = Some(now);
        let relays = self.lines.iter().filter(|(party, _)| matches!(party, Role::Relay(_)));
        let warn = |(_, line): (_, &Line)| {
            let waited = now.saturating_duration_since(line.frames.front()?.since);
            (waited >= BACKLOG_EVERY).then_some(())?;
            let (mut frames, ms) = (Frames::default(), waited.as_millis().try_into());
            frames.push_wrapped(&Remark::Backlog(ms.unwrap_or(u16::MAX)));
            Some((line.frames.back()?.from, frames.take().next()?))
        };
        relays.filter_map(warn).collect()
    }

    pub fn charge(&mut self, party: Role, time: Duration) {
        self.lines.entry(party).or_default().used += time;
    }
}

/// Nonsense stays whole, for the tower to refuse.
fn split(frame: Vec<u8>) -> Vec<Vec<u8>> {
    let Ok(messages) = frame::messages::<ToTower>(&frame) else { return vec![frame] };
    let mut parts = Frames::small();
    messages.iter().for_each(|message| parts.push(message));
    parts.take().collect()
}

#[cfg(test)]
mod tests {
    use tallyfern_wire::RelayId;

    use super::*;

    fn lobby_of_two_relays() -> Lobby {
        let mut lobby = Lobby::default();
        (0..2).for_each(|it| lobby.open(ConnectionId(it.into()), Role::Relay(RelayId(it))));
        lobby
    }

    #[test]
    fn a_relay_whose_frames_take_ten_times_as_long_has_a_tenth_as_many_served() {
        let (mut lobby, mut served) = (lobby_of_two_relays(), [0; 2]);
        (0..400).for_each(|it| assert!(lobby.push(ConnectionId(it % 2), vec![1]).is_empty()));
        for _ in 0..110 {
            let (party, ConnectionId(from), _) = lobby.pop().unwrap();
            lobby.charge(party, Duration::from_millis(if from == 0 { 10 } else { 1 }));
            served[from as usize] += 1;
        }
        assert_eq!(served, [10, 100]);
    }

    #[test]
    fn a_relay_whose_frames_wait_long_is_told_so_and_not_too_often() {
        let mut lobby = lobby_of_two_relays();
        lobby.open(ConnectionId(2), Role::Phone);
        [1, 2].into_iter().for_each(|it| _ = lobby.push(ConnectionId(it), vec![1]));
        let since = lobby.lines[&Role::Relay(RelayId(1))].frames[0].since;
        let told = [50, 300, 350, 400].map(|ms| {
            let warnings = lobby.take_warnings(since + Duration::from_millis(ms)).into_iter();
            Vec::from_iter(warnings.map(|(to, it)| (to.0, frame::messages(&it).unwrap())))
        });
        let warning = |ms| vec![(1, vec![Remark::Backlog(ms)])];
        assert_eq!(told, [vec![], warning(300), vec![], warning(400)]);
    }

    #[test]
    fn the_relay_that_has_filled_the_room_loses_its_link_and_not_the_next_to_come() {
        let mut lobby = lobby_of_two_relays();
        assert!(lobby.push(ConnectionId(0), vec![0; ROOM_BYTES - FRAME_OVERHEAD_BYTES]).is_empty());
        assert_eq!(lobby.push(ConnectionId(1), vec![1]), [ConnectionId(0)].into());
        assert!(matches!(lobby.pop(), Some((_, ConnectionId(1), _))));
        assert!(lobby.pop().is_none() && lobby.is_empty());
    }

    #[test]
    #[should_panic(expected = "the other phone loses its link")]
    fn a_direct_phone_that_has_filled_the_room_costs_no_other_its_link() {
        let (mut lobby, [hog, phone]) = (Lobby::default(), [0, 1].map(ConnectionId));
        [hog, phone].into_iter().for_each(|it| lobby.open(it, Role::Phone));
        assert!(lobby.push(phone, vec![1]).is_empty());
        let mut losers = (0..ROOM_BYTES).map(|_| lobby.push(hog, vec![0; WHOLE_FRAME_BYTES]));
        let losers = losers.find(|it| !it.is_empty()).unwrap();
        assert!(losers.contains(&hog));
        assert!(!losers.contains(&phone), "the other phone loses its link");
    }
}
