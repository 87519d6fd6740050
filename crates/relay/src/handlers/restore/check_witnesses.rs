//! Showing witnesses' editions to their owners, handing out this relay's own, and judging those
//! that come back (R24).

use tallyfern_channel::{Violation, require};
use tallyfern_wire::peer::{Edition, Revoked, ToPeer};
use tallyfern_wire::tower::{Greeting, ToTower};
use tallyfern_wire::{ConnectionId, RelayId, codec};

use crate::borrows::CheckWitnessesHandler;
use crate::io::Node;
use crate::parts::rollback::sealed_edition;

/// Far more trunks than two relays ever have.
const MAX_SECRETS: usize = 1024;

impl CheckWitnessesHandler<'_> {
    /// The first message on each link to a peer.
    pub fn bear_witness(&mut self, relay: RelayId) {
        let trunks = self.peers.trunks(relay).tags().filter_map(|tag| self.channels.get(tag));
        let secrets = trunks.filter_map(|it| it.channel.last_revoked()).take(MAX_SECRETS).collect();
        let edition = self.rollback.kept_edition(relay);
        self.peers.tell(relay, ToPeer::Witness(edition, secrets));
    }

    pub fn on_peers_greeting(
        &mut self,
        (relay, connection): (RelayId, ConnectionId),
        edition: Option<Edition>,
        secrets: &[Revoked],
    ) -> Result<(), Violation> {
        require(secrets.len() <= MAX_SECRETS, "too many secrets")?;
        if secrets.iter().any(|secret| self.halt_if_old().is_later_secret(secret)) {
            self.halt_if_old().halt(format!("{relay} has its secret for a later state of a trunk"));
        }
        self.on_answer(Node::Relay(relay), connection, edition);
        self.settle_abandoned().ask_for_letters(relay);
        Ok(())
    }

    /// Gives the links to hang up on, so that their towers greet again.
    pub fn on_towers_greeting(
        &mut self,
        connection: ConnectionId,
        bytes: &[u8],
    ) -> Vec<ConnectionId> {
        let Some(Node::Tower(tower)) = self.servers.get(&connection) else { return Vec::new() };
        let Greeting { edition, records_since, grants } = codec::decode(bytes).unwrap_or_default();
        self.towers.grants_mut().on_greeting(tower, grants);
        self.on_answer(Node::Tower(tower), connection, edition);
        let mut links =
            self.rollback.on_records_since(tower, records_since, &self.settings.directory);
        links.retain(|link| self.servers.get(link).is_some());
        links
    }

    fn on_answer(&mut self, witness: Node, connection: ConnectionId, edition: Option<Edition>) {
        let edition =
            edition.filter(|it| *it == sealed_edition(&self.settings.seed, witness, it.number));
        if edition.is_some_and(|it| self.rollback.is_later_edition(witness, it)) {
            self.halt_if_old()
                .halt(format!("{witness} has its seal on a later edition of its records"));
        }
        self.rollback.on_answer(witness, connection, edition.is_some());
    }

    pub fn hand_out_edition(&mut self) {
        let due = self.rollback.take_due_editions(
            self.servers,
            &self.settings.seed,
            self.context.now_ms,
            self.effects,
        );
        for (witness, connection, edition) in due {
            match witness {
                Node::Relay(relay) => self.peers.tell(relay, ToPeer::Keep(edition)),
                Node::Tower(_) => {
                    let bytes = codec::encode(&ToTower::Keep(edition));
                    self.effects.send(connection, bytes);
                }
            }
        }
    }
}
