//! Carrying phones' questions and envelopes to their towers, and opening gated reveals.

mod allowances;
mod pages;

use std::collections::BTreeMap;

use tallyfern_channel::{Violation, require};
use tallyfern_wire::directory::Directory;
use tallyfern_wire::envelope::{Finding, GatedReveal, MAX_ENVELOPE_BYTES, Share};
use tallyfern_wire::frame::Frames;
use tallyfern_wire::phone::{Question, ToPhone, Upload};
use tallyfern_wire::tower::{FromTower, RequestId, Ticket, ToTower};
use tallyfern_wire::{ConnectionId, GroupId, Tag, TowerId};

use self::allowances::{Allowances, Cargo, Source};
pub(crate) use self::pages::Pages;
use crate::Relay;
use crate::channels::Party;
use crate::relay::Timer;
use crate::silence::{Lateness, Silence};

/// With the lifetime, this bounds what one phone can push at the towers' links unanswered.
const MAX_REQUESTS: usize = 8;
const REQUEST_LIFETIME_MS: u64 = 3000;
/// A new leader has its links by then. Sending all its phones to the towers directly would swamp them.
const DOWN_AFTER_MS: u64 = 1000;
/// What a tower may store for an envelope beyond its body.
const SHELVING_BYTES: u64 = 256;

pub(crate) struct Towers {
    /// By tower id.
    links: Vec<Option<(ConnectionId, Frames)>>,
    /// Since when each has had no link, if it has none.
    lost_ms: Vec<u64>,
    silences: Vec<Silence>,
    lateness: Vec<Lateness>,
    /// They outlive the phone's session, so that a phone that has revealed may sleep at once.
    requests: BTreeMap<(ConnectionId, u32), Request>,
    pub allowances: Allowances,
}

struct Request {
    tag: Tag,
    group: GroupId,
    reveal: Option<GatedReveal>,
    /// These have a place for each tower of the group.
    awaited: Vec<bool>,
    shares: Vec<Option<Share>>,
    good: usize,
}

impl Towers {
    pub fn new(count: usize, now_ms: u64) -> Self {
        let links = (0..count).map(|_| None).collect();
        Self {
            links,
            lost_ms: vec![now_ms; count],
            silences: vec![Silence::default(); count],
            lateness: vec![Lateness::default(); count],
            requests: BTreeMap::new(),
            allowances: Allowances::default(),
        }
    }

    pub fn on_linked(&mut self, tower: TowerId, connection: ConnectionId) {
        self.links[usize::from(tower.0)] = Some((connection, Frames::default()));
        self.silences[usize::from(tower.0)].end();
        self.lateness[usize::from(tower.0)].end();
    }

    pub fn on_lost(&mut self, tower: TowerId, now_ms: u64) {
        if self.links[usize::from(tower.0)].take().is_some() {
            self.lost_ms[usize::from(tower.0)] = now_ms;
        }
    }

    /// Also a group that this relay has not heard of.
    fn is_down(&self, group: GroupId, directory: &Directory, now_ms: u64) -> bool {
        let may_answer = |id: TowerId| {
            self.is_linked(id) || now_ms < self.lost_ms[usize::from(id.0)] + DOWN_AFTER_MS
        };
        let hopes = directory.group(group).filter(|tower| may_answer(tower.id)).count();
        hopes < directory.quorum(group).max(1) || directory.group_status(group).is_retired()
    }

    pub fn is_linked(&self, tower: TowerId) -> bool {
        self.links[usize::from(tower.0)].is_some()
    }

    /// It has a link, on which it neither keeps silent nor keeps answering too late.
    pub fn reaches(&self, tower: TowerId, now_ms: u64) -> bool {
        self.is_linked(tower)
            && !self.silences[usize::from(tower.0)].is_long(now_ms)
            && !self.lateness[usize::from(tower.0)].is_long(now_ms)
    }

    fn forget(&mut self, connection: ConnectionId, number: u32) {
        self.requests.remove(&(connection, number));
    }

    pub fn take_frames(
        &mut self,
    ) -> impl Iterator<Item = (ConnectionId, impl Iterator<Item = Vec<u8>>)> {
        self.links.iter_mut().flatten().map(|(connection, frames)| (*connection, frames.take()))
    }
}

impl Relay {
    /// Tells whether a quorum may answer.
    pub(crate) fn ask_towers(&mut self, connection: ConnectionId, question: Question) -> bool {
        let Question { request, group, challenge, reserve } = question;
        let mut choices = [(request, group)].into_iter().chain(reserve);
        let Some((request, group)) = choices.find(|&it| !self.turn_down(connection, it)) else {
            return false;
        };
        self.forward(
            (connection, request),
            group,
            None,
            |request, Ticket { tag, uploader, .. }, _| ToTower::Ask {
                request,
                tag,
                uploader,
                challenge,
            },
        )
    }

    /// Tells the phone if the group is down, so that it need not wait.
    fn turn_down(&mut self, connection: ConnectionId, (request, group): (u32, GroupId)) -> bool {
        let is_down = self.towers.is_down(group, &self.settings.directory, self.now_ms);
        if is_down {
            self.session(connection).tell(&ToPhone::Unreached(request));
        }
        is_down
    }

    pub(crate) fn upload(
        &mut self,
        connection: ConnectionId,
        upload: Upload,
    ) -> Result<(), Violation> {
        let Upload { request, group, envelope, reveal } = upload;
        if self.turn_down(connection, (request, group)) {
            return Ok(());
        }
        let has_keys = envelope.keys.len() == self.settings.directory.group(group).count();
        require(has_keys && envelope.body.len() <= MAX_ENVELOPE_BYTES, "an envelope does not fit")?;
        let Some(source) = self.pay_for_envelope(connection, envelope.body.len()) else {
            self.session(connection).tell(&ToPhone::Unreached(request));
            return Ok(());
        };
        self.forward((connection, request), group, reveal, |request, ticket, place| {
            ToTower::Upload {
                request,
                ticket: Box::new(ticket),
                key: envelope.keys[place],
                body: envelope.body.clone(),
                is_earned: source == Source::Earned,
            }
        });
        Ok(())
    }

    /// A channel has no records before it is funded.
    fn pay_for_envelope(&mut self, connection: ConnectionId, bytes: usize) -> Option<Source> {
        let tag = self.sessions[&connection].tag;
        // With no channel, nothing is forwarded.
        let Some((tag, record)) = tag.and_then(|tag| Some((tag, self.channels.get(&tag)?))) else {
            return Some(Source::Credit);
        };
        record.funding().is_none_or(|funding| funding.is_in_a_block()).then_some(())?;
        let bytes = bytes as u64 + SHELVING_BYTES;
        self.towers.allowances.take((tag, Cargo::Records), &record.channel, bytes, self.now_ms)
    }

    fn forward(
        &mut self,
        (connection, number): (ConnectionId, u32),
        group: GroupId,
        reveal: Option<GatedReveal>,
        message: impl Fn(RequestId, Ticket, usize) -> ToTower,
    ) -> bool {
        let record = self.sessions[&connection].tag.and_then(|tag| self.channels.get(&tag));
        let Some(Party::Phone { ticket, .. }) = record.map(|record| record.party) else {
            return false;
        };
        let Towers { links, silences, requests, .. } = &mut self.towers;
        let (directory, own) = (&self.settings.directory, (connection, 0)..=(connection, u32::MAX));
        let is_full = requests.range(own).count() >= MAX_REQUESTS;
        if is_full || requests.contains_key(&(connection, number)) {
            return false;
        }
        let awaited: Vec<_> = directory
            .group(group)
            .enumerate()
            .map(|(place, tower)| {
                let Some((_, frames)) = &mut links[usize::from(tower.id.0)] else { return false };
                frames.push(&message(RequestId { session: connection.0, number }, ticket, place));
                silences[usize::from(tower.id.0)].expect_answer(self.now_ms);
                true
            })
            .collect();
        let reached = awaited.iter().filter(|&&reached| reached).count();
        let has_quorum = reached > 0 && reached >= directory.quorum(group);
        // Counted even with no quorum, or one tower's link could be flooded.
        if reached > 0 {
            let shares = vec![None; awaited.len()];
            let request = Request { tag: ticket.tag, group, reveal, awaited, shares, good: 0 };
            requests.insert((connection, number), request);
            self.is_due(self.now_ms + REQUEST_LIFETIME_MS, Timer::TowerRequest(connection, number));
        }
        has_quorum
    }

    pub(crate) fn give_up_tower_request(&mut self, connection: ConnectionId, number: u32) {
        let Some(request) = self.towers.requests.remove(&(connection, number)) else { return };
        let towers = self.settings.directory.group(request.group).zip(request.awaited);
        for (tower, _) in towers.filter(|(_, is_awaited)| *is_awaited) {
            self.towers.lateness[usize::from(tower.id.0)].miss_answer(self.now_ms);
        }
    }

    pub(crate) fn on_tower_answer(&mut self, tower: TowerId, answer: FromTower) {
        if self.on_page_answer(answer.request, tower, answer.attestation) {
            return;
        }
        let FromTower { request: RequestId { session, number }, attestation, share } = answer;
        self.towers.silences[usize::from(tower.0)].end();
        let height = self.height();
        let (connection, directory) = (ConnectionId(session), &self.settings.directory);
        let Some(request) = self.towers.requests.get_mut(&(connection, number)) else { return };
        let place = directory.group(request.group).position(|member| member.id == tower);
        let Some(place) = place.filter(|&place| std::mem::take(&mut request.awaited[place])) else {
            return;
        };
        self.towers.lateness[usize::from(tower.0)].end();
        request.shares[place] = share;
        request.good += usize::from(attestation.finding == Finding::Good);
        if attestation.finding == Finding::Good {
            self.rollback.note_keeping(request.group, attestation.height.max(height));
        }
        let preimages = request.reveal.as_ref().and_then(|reveal| reveal.open(&request.shares));
        let has_quorum = request.good >= directory.quorum(request.group)
            && request.reveal.is_some() == preimages.is_some();
        let (tag, is_over) = (request.tag, has_quorum || !request.awaited.contains(&true));
        if is_over {
            // An answer that follows the quorum's cannot be timed, and has the benefit of the doubt.
            for member in directory.group(request.group) {
                self.towers.lateness[usize::from(member.id.0)].end();
            }
            self.towers.forget(connection, number);
        }
        if let Some(session) = self.sessions.get_mut(&connection) {
            session.tell(&ToPhone::Attestation { request: number, tower, attestation });
            if has_quorum {
                session.presence.on_towers_answered();
            }
            if is_over {
                session.greet_now();
            }
            self.sessions.touch(connection);
        }
        preimages.inspect(|preimages| self.on_reveal(tag, preimages));
    }
}
