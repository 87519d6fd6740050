//! Connections to the other replicas. Only holders of the group's key get past the handshake.
//!
//! Either side dials when a pair has no connection, and a connection carries both directions, so a
//! replica that comes back at a new address is reached without restarting the others.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tallyfern_net::{CloseCause, ConnectionId, Dial, Event, Ferry, Limits, Switchboard};
use tallyfern_wire::crypto::DhKey;
use tokio::sync::mpsc::Receiver;
use tokio::time::Instant;

use crate::machine::MAX_MESSAGES_IN_FLIGHT;
use crate::{Config, Error, MAX_VALUE_BYTES, Machine};

const REDIAL_AFTER: Duration = Duration::from_millis(100);
pub const LINK_LIMITS: Limits = Limits {
    max_frame_bytes: MAX_VALUE_BYTES + (1 << 20),
    max_connections: 32,
    max_sockets: 32,
    max_connections_of_a_key: Some(8),
    max_queued_bytes: (MAX_MESSAGES_IN_FLIGHT + 2) * MAX_VALUE_BYTES,
    // Two round trips.
    handshake_timeout: Duration::from_secs(4),
    idle_timeout: Duration::from_secs(3),
    keep_alive: Some(Duration::from_secs(1)),
    ..Limits::servers()
};

struct Peer {
    dial: Dial,
    redial_at: Instant,
    /// The connection to send on. A frame has arrived on it, so its handshake was no replay.
    current: Option<ConnectionId>,
    /// Why there is no connection, so that each new cause is logged once.
    failure: Option<CloseCause>,
    /// The last date that it was sent, and on which connection.
    told: Option<(ConnectionId, u32)>,
}

struct Connection {
    peer: usize,
    is_dialled: bool,
    is_proven: bool,
}

pub(super) struct Links {
    index: usize,
    switchboard: Switchboard,
    peers: BTreeMap<usize, Peer>,
    connections: BTreeMap<ConnectionId, Connection>,
}

/// Names the version of the messages too, so that releases which differ in it never connect.
/// And it names the seat, so that a machine whose replica has moved is no second voter.
fn link_key(config: &Config, index: usize) -> DhKey {
    let seat = config.seats.get(index).copied().unwrap_or(0).to_le_bytes();
    DhKey::new(config.key.derive("replica link key, version 5", &[&[index as u8], &seat]))
}

/// By this machine's clock: the days since 1970, in UTC.
fn today() -> u32 {
    std::time::UNIX_EPOCH.elapsed().map_or(0, |it| (it.as_secs() / 86_400) as u32)
}

impl Links {
    pub async fn listen(config: &Config) -> Result<(Self, Receiver<Event>), Error> {
        let (switchboard, events) = Switchboard::new();
        let own_key = Arc::new(link_key(config, config.index));
        let mut peers = BTreeMap::new();
        for (index, address) in config.addresses.iter().enumerate() {
            let dial = Dial {
                addresses: vec![address.clone()],
                own_key: own_key.clone(),
                peer_key: link_key(config, index).public(),
                hello: Vec::new(),
                limits: LINK_LIMITS,
            };
            peers.insert(
                index,
                Peer { dial, redial_at: Instant::now(), current: None, failure: None, told: None },
            );
        }
        peers.remove(&config.index);
        if !peers.is_empty() {
            let keys: Vec<_> = peers.values().map(|peer| peer.dial.peer_key).collect();
            let limits_for = move |key: &_| keys.contains(key).then_some(LINK_LIMITS);
            let listening =
                switchboard.listen(&config.addresses[config.index], own_key, limits_for);
            listening.await?;
        }
        Ok((Self { index: config.index, switchboard, peers, connections: BTreeMap::new() }, events))
    }

    pub fn pass_tunnels_to(&self, ferry: Ferry) {
        self.switchboard.pass_tunnels_to(ferry);
    }

    /// A date is a frame of four bytes, which no message is. 0.7.0 drops it as malformed.
    fn tell_date(&mut self) {
        let day = today();
        for peer in self.peers.values_mut() {
            if let Some(connection) = peer.current
                && peer.told.replace((connection, day)) != Some((connection, day))
            {
                self.switchboard.send(connection, day.to_be_bytes().to_vec());
            }
        }
    }

    /// Also tells those that it has a link to of a new date.
    pub fn dial_missing(&mut self) {
        self.tell_date();
        for (&index, peer) in &self.peers {
            let is_dialling = self.connections.values().any(|it| it.peer == index && it.is_dialled);
            if peer.current.is_none() && !is_dialling && peer.redial_at <= Instant::now() {
                let connection = Connection { peer: index, is_dialled: true, is_proven: false };
                self.connections.insert(self.switchboard.dial(peer.dial.clone()), connection);
            }
        }
    }

    /// With no connection the frame is dropped, and the machine sends it again in time.
    pub fn send(&self, peer: usize, frame: Vec<u8>) {
        if let Some(connection) = self.peers[&peer].current {
            self.switchboard.send(connection, frame);
        }
    }

    pub fn handle(&mut self, event: Event, machine: &mut Machine) -> Result<(), Error> {
        match event {
            Event::Accepted { connection, peer: key, .. } => {
                if let Some((&peer, _)) = self.peers.iter().find(|(_, it)| it.dial.peer_key == key)
                {
                    let accepted = Connection { peer, is_dialled: false, is_proven: false };
                    self.connections.insert(connection, accepted);
                    self.switchboard.send(connection, Vec::new());
                }
            }
            Event::Frame { connection, bytes } => match self.heard_on(connection) {
                Some(peer) if bytes.is_empty() => machine.link_opened(peer),
                Some(peer) => match bytes[..].try_into() {
                    Ok(day) => machine.hear_day(peer, Some(u32::from_be_bytes(day))),
                    Err(_) => machine.receive(peer, &bytes)?,
                },
                None => {}
            },
            Event::Closed { connection, cause } => {
                let Some(closed) = self.connections.remove(&connection) else { return Ok(()) };
                let peer = self.peers.get_mut(&closed.peer).expect("connections are to peers");
                peer.redial_at = Instant::now() + REDIAL_AFTER;
                if peer.current == Some(connection) {
                    peer.failure = None;
                    let mut others = self.connections.iter();
                    let spare = others.rfind(|(_, it)| it.peer == closed.peer && it.is_proven);
                    peer.current = spare.map(|(&id, _)| id);
                    if peer.current.is_none() {
                        machine.hear_day(closed.peer, None);
                    }
                    match cause {
                        CloseCause::PeerClosed => machine.link_closed(closed.peer),
                        _ => machine.link_failed(closed.peer),
                    }
                }
                if peer.current.is_none() && peer.failure.as_ref() != Some(&cause) {
                    tracing::info!("no link to replica {}: {cause}", closed.peer);
                    peer.failure = Some(cause);
                }
            }
            Event::Dialled { .. } => {}
        }
        Ok(())
    }

    fn heard_on(&mut self, id: ConnectionId) -> Option<usize> {
        let connection = self.connections.get_mut(&id)?;
        let is_new = !std::mem::replace(&mut connection.is_proven, true);
        if is_new && connection.is_dialled {
            // Proves the connection to the other side.
            self.switchboard.send(id, Vec::new());
        }
        // If both dialled at once the lower index chooses, so that TCP's acknowledgements can ride
        // on answers.
        if is_new || connection.peer < self.index {
            self.peers.get_mut(&connection.peer)?.current = Some(id);
        }
        Some(connection.peer)
    }
}
