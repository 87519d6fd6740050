//! Carrying phones' requests to their towers, and opening gated reveals.

use std::collections::BTreeMap;

use tallyfern_net::LinkId;
use tallyfern_wire::channel::ClaimEnd;
use tallyfern_wire::crypto::Secret;
use tallyfern_wire::envelope::{GatedReveal, Share};
use tallyfern_wire::phone::{Question, ToPhone, Upload};
use tallyfern_wire::tower::{FromTower, RequestId, Ticket, ToTower};
use tallyfern_wire::{ConnectionId, GroupId, Height, StateNumber, Tag, TowerId, codec, frame};

use super::moves::Move;
use super::{Host, ME};
use crate::{Dial, Env};

#[derive(Default)]
pub(super) struct Towers {
    dials: BTreeMap<LinkId, TowerId>,
    links: BTreeMap<TowerId, ConnectionId>,
    requests: BTreeMap<(ConnectionId, u32), Request>,
    /// Each with the height from which it may go.
    waiting: Vec<(Height, TowerId, ToTower)>,
}

struct Request {
    /// The channel, and its state as the request came.
    of: (Tag, StateNumber),
    reveal: Option<GatedReveal>,
    shares: Vec<Option<Share>>,
    is_hidden: bool,
}

impl Towers {
    pub fn dial(&mut self, env: &mut Env, seed: &Secret) {
        for tower in env.directory.clone().running_towers() {
            let addresses = std::slice::from_ref(&tower.address);
            let dial = Dial::new(addresses, seed.link_key().public(), Vec::new());
            self.dials.insert(env.keep_dialling(ME, dial), tower.id);
        }
    }

    pub fn on_linked(&mut self, link: LinkId, connection: ConnectionId) {
        self.links.insert(self.dials[&link], connection);
    }

    pub fn send_due(&mut self, env: &mut Env) {
        let height = env.height();
        for (_, tower, message) in self.waiting.extract_if(.., |it| it.0 <= height) {
            self.links.get(&tower).inspect(|&&it| env.send(it, codec::encode(&message)));
        }
    }

    pub fn at(&self, connection: ConnectionId) -> Option<TowerId> {
        self.links.iter().find(|it| *it.1 == connection).map(|it| *it.0)
    }
}

impl Host {
    pub(super) fn ask_towers(
        &mut self,
        env: &mut Env,
        connection: ConnectionId,
        question: Question,
    ) {
        let Question { request, group, challenge, .. } = question;
        self.forward(env, (connection, request), group, None, |request, ticket, _| ToTower::Ask {
            request,
            tag: ticket.tag,
            uploader: ticket.uploader,
            challenge,
        });
    }

    pub(super) fn upload(&mut self, env: &mut Env, connection: ConnectionId, upload: Upload) {
        let Upload { request, group, envelope, reveal } = upload;
        if !self.dice.plays(env, Move::DropUpload) {
            self.forward(env, (connection, request), group, reveal, |request, ticket, place| {
                let (key, body) = (envelope.keys[place], envelope.body.clone());
                ToTower::Upload { request, ticket: Box::new(ticket), key, body, is_earned: true }
            });
        }
    }

    fn forward(
        &mut self,
        env: &mut Env,
        (connection, number): (ConnectionId, u32),
        group: GroupId,
        reveal: Option<GatedReveal>,
        message: impl Fn(RequestId, Ticket, usize) -> ToTower,
    ) {
        let Some(line) = self.sessions[&connection].tag.map(|tag| &self.lines[&tag]) else {
            return;
        };
        let (ticket, state) = (line.ticket, line.channel.state().number);
        let is_late = reveal.is_some() && self.dice.plays(env, Move::LateUpload);
        let late = if is_late { self.moment(env, ticket.tag) } else { 0 };
        let favoured = reveal.as_ref().and_then(|_| self.favoured(env, connection));
        for (place, tower) in env.directory.group(group).enumerate() {
            let message = message(RequestId { session: connection.0, number }, ticket, place);
            let at = if is_late { self.dice.of([0, late, late, late + 2, Height::MAX]) } else { 0 };
            if favoured.as_ref().is_none_or(|it| it.contains(&tower.id)) {
                self.towers.waiting.push((at, tower.id, message));
            }
        }
        self.towers.send_due(env);
        if is_late || favoured.is_some() {
            self.close_if_odd(env, ticket.tag);
        }
        let request = Request {
            of: (ticket.tag, state),
            reveal,
            shares: vec![None; env.shape.towers.into()],
            is_hidden: self.dice.one_in(2) && self.dice.plays(env, Move::HideAnswers),
        };
        self.towers.requests.insert((connection, number), request);
    }

    pub(super) fn on_tower_frame(&mut self, env: &mut Env, tower: TowerId, bytes: &[u8]) {
        for FromTower { request, attestation, share } in frame::messages(bytes).unwrap_or_default()
        {
            let (connection, number) = (ConnectionId(request.session), request.number);
            let Some(request) = self.towers.requests.get_mut(&(connection, number)) else {
                continue;
            };
            request.shares[usize::from(tower.0)] = share;
            let (tag, state) = request.of;
            let preimages = request.reveal.as_ref().and_then(|it| it.open(&request.shares));
            if let Some(session) = self.sessions.get_mut(&connection).filter(|_| !request.is_hidden)
            {
                session.tell(&ToPhone::Attestation { request: number, tower, attestation });
            }
            if let Some(preimages) = preimages {
                request.reveal = None;
                self.post.learn(preimages);
                self.line(tag).claim_end = Some((state, ClaimEnd::Settled));
                self.close_if_odd(env, tag);
            }
        }
    }
}
