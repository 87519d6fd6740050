//! A registrar that says whatever it is told to.

use std::sync::LazyLock;

use tallyfern_relay::Input;
use tallyfern_wire::ConnectionId;
use tallyfern_wire::crypto::Secret;
use tallyfern_wire::number::Dialling;
use tallyfern_wire::pass::PASS_LINK_HELLO;
use tallyfern_wire::pass::Tier;
use tallyfern_wire::policy::Policy;
use tallyfern_wire::registrar::Registrar;

use super::{Who, World};

pub const REGISTRAR_SEED: Secret = Secret([9; 32]);
/// The network gives no connection this number, so what a relay sends on it goes nowhere.
const LINK: ConnectionId = ConnectionId(u64::MAX);

/// It requires passes.
pub static POLICY: LazyLock<Policy> = LazyLock::new(|| {
    let registrar = Registrar {
        key: REGISTRAR_SEED.identity_key().public(),
        link_key: REGISTRAR_SEED.link_key().public(),
        address: "127.0.0.1:7440".into(),
        dialling: Dialling::new(254, "0", vec![9]),
    };
    let mut policy = Policy { registrar: Some(registrar), ..Policy::default() };
    for (name, payment) in [("basic", 5000), ("firm", u64::MAX)] {
        let most = payment.saturating_mul(1000);
        policy
            .passes
            .set_tier(Tier { name: name.into(), payment, day: most, balance: most })
            .unwrap();
    }
    policy.passes.require(true).unwrap();
    policy
});

impl World {
    /// Restarts every node with a directory that has [`POLICY`].
    pub fn require_passes(&mut self) {
        self.disks.later = Some((&*POLICY).into());
        Who::all().for_each(|who| self.restart(who));
    }

    /// An empty frame is the first of a new link.
    pub fn say_as_registrar(&mut self, relay: usize, bytes: Vec<u8>) {
        let (connection, peer) = (LINK, REGISTRAR_SEED.link_key().public());
        let dial = [
            Input::Closed { connection },
            Input::Accepted { connection, peer, hello: PASS_LINK_HELLO.into() },
        ];
        let dial = dial.into_iter().filter(|_| bytes.is_empty());
        for input in Vec::from_iter(dial).into_iter().chain([Input::Frame { connection, bytes }]) {
            self.relays[relay].handle(self.disks.now_ms, input);
        }
        self.poll(Who::Relay(relay));
    }
}
