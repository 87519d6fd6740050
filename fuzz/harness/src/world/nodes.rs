//! Inputs for the real nodes, and what becomes of their outputs.

use std::convert::Infallible;

use tallyfern_chain::ChainEvent;
use tallyfern_net::{self as net, CloseCause};
use tallyfern_relay::{self as relay, Node};
use tallyfern_tower::{self as tower, ChainRequest, Store, Survey};
use tallyfern_wallet::{self as wallet, ChainQuery, Event, LinkId};
use tallyfern_wire::limits::{MAX_PHONE_FRAME_BYTES, MAX_SERVER_FRAME_BYTES};
use tallyfern_wire::{Amount, ConnectionId, RelayId, TowerId};

use super::{Packet, Payload, RELAYS, Route, Who, World, relay_of};

/// A node that asks for more turns than this with no input and no time passing will never stop.
const MAX_TURNS: usize = 1000;

impl World {
    pub fn deliver(&mut self, Packet { route, payload }: Packet) {
        if !self.network.is_heard(route) {
            return;
        }
        let (connection, now_ms) = (route.connection, self.disks.now_ms);
        let state = self.network.connections.get_mut(&connection).expect("it is heard");
        let (link, mut events) = (state.link, Vec::new());
        if route != state.route
            && matches!(payload, Payload::Frame(_))
            && !std::mem::replace(&mut state.answered, true)
        {
            let link = net::LinkId(connection.0);
            if let (Who::Tower(id), Who::Tower(mate)) = (route.to, route.from) {
                self.towers[id].name_link(link, tallyfern_wire::TowerId(mate as u16));
            }
            events.push(net::Event::Dialled { link, connection });
        }
        events.push(match payload {
            Payload::Hello(peer, hello) => net::Event::Accepted { connection, peer, hello },
            Payload::Frame(bytes) => net::Event::Frame { connection, bytes },
            Payload::Closed => {
                self.network.connections.remove(&connection);
                net::Event::Closed { connection, cause: CloseCause::PeerClosed }
            }
        });
        for event in events {
            match route.to {
                Who::Relay(id) => self.relays[id].handle(now_ms, relay_input(route.from, event)),
                Who::Tower(id) => self.tell_tower(id, tower::Input::Link(event)),
                Who::Phone(id) => {
                    if let Some(input) = wallet_input(link, event) {
                        self.wallets[id].handle(now_ms, input);
                    }
                }
            }
        }
        self.poll(route.to);
    }

    pub(super) fn follow_chain(&mut self, who: Who) {
        let cursor = match who {
            Who::Relay(id) => self.relays[id].cursor(),
            Who::Tower(id) => self.towers[id].cursor(),
            Who::Phone(_) => return,
        };
        let (now_ms, fee_rate) = (self.disks.now_ms, self.fee_rate());
        for event in self.disks.ledger.events_after(cursor).collect::<Vec<ChainEvent>>() {
            if let Who::Relay(id) = who {
                self.relays[id].handle(now_ms, relay::Input::FeeRate(fee_rate));
                self.relays[id].handle(now_ms, relay::Input::Chain(event));
            } else if let Who::Tower(id) = who {
                self.tell_tower(id, tower::Input::Chain(event));
            }
        }
    }

    pub fn poll(&mut self, who: Who) {
        let is_idle = (0..MAX_TURNS).any(|_| match who {
            Who::Relay(id) => !self.poll_relay(id),
            Who::Tower(id) => !self.poll_tower(id),
            Who::Phone(id) => !self.poll_wallet(id),
        });
        assert!(is_idle, "{who:?} spins");
    }

    fn fee_rate(&self) -> Amount {
        self.fee_rate.unwrap_or_else(|| self.disks.ledger.fee_rate())
    }

    fn poll_relay(&mut self, id: usize) -> bool {
        let mut gate = relay::Gate::default();
        let mut turn = gate.pass(self.relays[id].poll(self.disks.now_ms));
        if let Some(proposal) = &turn.proposal {
            self.disks.write_relay(id, &proposal.batch);
            turn.outputs.extend(gate.on_committed(proposal.sequence));
        }
        for output in turn.outputs {
            match output {
                relay::Output::Send { connection, bytes } => {
                    self.send(Who::Relay(id), connection, bytes);
                }
                relay::Output::Vouch { .. } => {}
                relay::Output::Close { connection } => self.hang_up(Who::Relay(id), connection),
                relay::Output::Broadcast(packages) => self.broadcast(packages),
            }
        }
        if let Some(asked_ms) = turn.read_tip {
            let height = Some(self.disks.ledger.height());
            self.relays[id].handle(self.disks.now_ms, relay::Input::Tip { asked_ms, height });
        }
        turn.read_tip.is_some() || turn.wake_at_ms.is_some_and(|at_ms| at_ms <= self.disks.now_ms)
    }

    fn tell_tower(&mut self, id: usize, input: tower::Input) {
        self.towers[id].handle(self.disks.now_ms, input).unwrap();
    }

    fn poll_tower(&mut self, id: usize) -> bool {
        let is_busy = self.towers[id].step(self.disks.now_ms).unwrap();
        let outputs = self.towers[id].take_outputs();
        let is_busy = is_busy || !outputs.is_empty();
        for output in outputs {
            match output {
                tower::Output::Send(to, bytes) => self.send(Who::Tower(id), to, bytes),
                tower::Output::Close(connection) => self.hang_up(Who::Tower(id), connection),
                tower::Output::Write(writes) => {
                    self.disks.towers[id].write(&writes).unwrap();
                    self.tell_tower(id, tower::Input::Written);
                }
                tower::Output::AskChain(round, request) => {
                    let answer = self.answer_tower(request);
                    self.tell_tower(id, tower::Input::ChainAnswer(round, answer));
                }
            }
        }
        is_busy
    }

    fn answer_tower(&mut self, request: ChainRequest) -> tower::ChainAnswer {
        let (fee_rate, ledger) = (self.fee_rate(), &mut self.disks.ledger);
        match request {
            ChainRequest::Survey { outpoints, coins_of } => tower::ChainAnswer::Survey(Survey {
                statuses: outpoints.into_iter().map(|it| ledger.output(it)).collect(),
                fee_rate,
                coins: coins_of.map(|key| ledger.coins(&key)),
            }),
            ChainRequest::OldSpends(through, tags) => ledger
                .old_spends(through, &tags)
                .map_or(tower::ChainAnswer::Failed, tower::ChainAnswer::OldSpends),
            ChainRequest::Broadcast(txs) => {
                tower::ChainAnswer::Broadcast(txs.into_iter().map(|it| ledger.submit(it)).collect())
            }
        }
    }

    fn poll_wallet(&mut self, id: usize) -> bool {
        let (who, stored) = (Who::Phone(id), &self.disks.phones[id].payments);
        let Ok(turn) = self.wallets[id].poll(self.disks.now_ms, |hash| {
            Ok::<_, Infallible>(stored.values().any(|it| it.repeat_key() == Some(*hash)))
        });
        let disk = &mut self.disks.phones[id];
        disk.account = turn.account.or(disk.account.take());
        disk.payments.extend(turn.payments.into_iter().map(|payment| (payment.number, payment)));
        let is_in_good_hands = self.are_honest([who, Who::Relay(relay_of(id))]);
        // A restore asks every relay, and names the one at fault.
        let is_villain = |relay: &usize| self.villains.contains(&Who::Relay(*relay));
        let villains: Vec<_> =
            (0..RELAYS).filter(is_villain).map(|it| format!("relay-{it} ")).collect();
        for event in turn.events {
            tracing::debug!(?who, ?event);
            let is_quarrel = matches!(&event, Event::Trouble(it) if it.contains("broke the protocol")
                && !villains.iter().any(|name| it.starts_with(name)));
            assert!(!(is_quarrel && is_in_good_hands), "{who:?} of its honest relay: {event:?}");
            self.events.push((id, event));
        }
        // An app may ask at any moment.
        self.wallets[id].balance();
        let mut is_busy = turn.wake_at_ms.is_some_and(|at_ms| at_ms <= self.disks.now_ms);
        for output in turn.outputs {
            match output {
                wallet::Output::Dial { link, own_key, peer_key, hello, long_hello, .. } => {
                    let hello = long_hello.unwrap_or(hello);
                    let to = Who::with_key(&peer_key).expect("it dials by the directory");
                    self.network.dial((who, own_key.public()), link, to, hello);
                }
                wallet::Output::Send { link, bytes } => {
                    self.send(who, self.of_link(who, link), bytes)
                }
                wallet::Output::Close { link } => self.hang_up(who, self.of_link(who, link)),
                wallet::Output::AskChain(query) => {
                    let answer = wallet::Input::Chain(Some(self.answer_wallet(query)));
                    self.wallets[id].handle(self.disks.now_ms, answer);
                    is_busy = true;
                }
            }
        }
        is_busy
    }

    fn answer_wallet(&mut self, query: ChainQuery) -> wallet::ChainAnswer {
        query.broadcast.into_iter().for_each(|it| _ = self.disks.ledger.submit_package(it));
        let outputs = query.outputs.into_iter().map(|it| self.disks.ledger.output(it)).collect();
        let coins = query.keys.iter().map(|key| self.disks.ledger.coins(key)).collect();
        let (tip, fee_rate) = (self.disks.ledger.tip(), self.fee_rate());
        wallet::ChainAnswer {
            tip,
            fee_rate,
            outputs,
            coins,
            found: query.promised,
            directory: None,
        }
    }

    pub fn broadcast(&mut self, packages: Vec<Vec<bitcoin::Transaction>>) {
        packages.into_iter().for_each(|package| drop(self.disks.ledger.submit_package(package)));
    }

    fn of_link(&self, who: Who, link: LinkId) -> ConnectionId {
        let mut newest_first = self.network.connections.values().rev();
        let found = newest_first.find(|it| it.route.from == who && it.link == link);
        found.map_or(ConnectionId(0), |it| it.route.connection)
    }

    fn route(&self, from: Who, connection: ConnectionId) -> Option<Route> {
        let route = self.network.connections.get(&connection)?.route;
        Some(if route.from == from { route } else { route.back() })
    }

    fn are_honest(&self, ends: [Who; 2]) -> bool {
        !ends.iter().any(|end| self.villains.contains(end))
    }

    fn send(&mut self, from: Who, connection: ConnectionId, frame: Vec<u8>) {
        let Some(route) = self.route(from, connection) else { return };
        let limit = if has_phone(route) { MAX_PHONE_FRAME_BYTES } else { MAX_SERVER_FRAME_BYTES };
        assert!(frame.len() <= limit, "{} bytes on {route:?}", frame.len());
        self.network.send(route, frame);
    }

    fn hang_up(&mut self, from: Who, connection: ConnectionId) {
        let Some(route) = self.route(from, connection) else { return };
        tracing::debug!(?route, "hangs up");
        let is_quarrel = !has_phone(route) && self.are_honest([from, route.to]);
        assert!(!is_quarrel, "an honest server hangs up on another: {route:?}");
        self.network.close(route);
    }
}

fn has_phone(route: Route) -> bool {
    matches!((route.from, route.to), (Who::Phone(_), _) | (_, Who::Phone(_)))
}

fn relay_input(other: Who, event: net::Event) -> relay::Input {
    match event {
        net::Event::Accepted { connection, peer, hello } => {
            relay::Input::Accepted { connection, peer, hello }
        }
        net::Event::Dialled { connection, .. } => {
            let node = match other {
                Who::Relay(id) => Node::Relay(RelayId(id as u16)),
                Who::Tower(id) => Node::Tower(TowerId(id as u16)),
                Who::Phone(_) => unreachable!("nobody dials a phone"),
            };
            relay::Input::Dialled { connection, node }
        }
        net::Event::Frame { connection, bytes } => relay::Input::Frame { connection, bytes },
        net::Event::Closed { connection, .. } => relay::Input::Closed { connection },
    }
}

fn wallet_input(link: LinkId, event: net::Event) -> Option<wallet::Input> {
    match event {
        net::Event::Frame { bytes, .. } => Some(wallet::Input::Frame { link, bytes }),
        net::Event::Closed { .. } => Some(wallet::Input::Closed { link }),
        net::Event::Accepted { .. } | net::Event::Dialled { .. } => None,
    }
}
