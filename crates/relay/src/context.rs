//! What every handler may read, and none may change.

use tallyfern_wire::channel::Side;
use tallyfern_wire::crypto::SignKey;
use tallyfern_wire::deadlines::Margins;
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::limits::MAX_AMOUNT;
use tallyfern_wire::treasury::WithdrawalOrder;
use tallyfern_wire::{Amount, RelayId};

use crate::config::Settings;
use crate::plan::Size;

pub(crate) struct Context {
    /// The time of the input or the turn that is being handled.
    pub now_ms: u64,
    /// The relay runs on one replica's own copy of the records, and writes nothing.
    pub is_sentry: bool,
    pub identity_key: SignKey,
    /// The Unix time in seconds, if the replicas agree that this one's clock has the right day.
    pub date: Option<u64>,
}

impl Context {
    pub fn new(settings: &Settings, now_ms: u64) -> Self {
        Self { now_ms, is_sentry: false, identity_key: settings.seed.identity_key(), date: None }
    }
}

impl Settings {
    pub(crate) fn margins(&self) -> Margins {
        self.directory.margins
    }

    pub(crate) fn own_status(&self) -> RelayStatus {
        self.directory.status(self.id)
    }

    pub(crate) fn withdrawal(&self) -> Option<&WithdrawalOrder> {
        self.directory.withdrawal_of(self.id)
    }

    pub(crate) fn is_abandoned(&self) -> bool {
        self.own_status() == RelayStatus::Abandoned
    }

    pub(crate) fn other_relays(&self) -> impl Iterator<Item = RelayId> + use<> {
        let own = self.id;
        (0..self.directory.relays.len() as u16).map(RelayId).filter(move |&relay| relay != own)
    }

    /// On its trunks with `relay`.
    pub(crate) fn own_side(&self, relay: RelayId) -> Side {
        if self.id < relay { Side::Host } else { Side::Guest }
    }

    /// A payee at this relay may move to any other, and a trunk must then carry its payment.
    pub(crate) fn largest_payment(&self, payee_relay: RelayId) -> Amount {
        match self.directory.relays.len() {
            1 => MAX_AMOUNT,
            _ if payee_relay == self.id => self.most_on_trunk(),
            _ => self.largest_on_trunk(),
        }
    }

    /// What the largest trunk takes when it has no other lock.
    pub(crate) fn most_on_trunk(&self) -> Amount {
        Size::most_under(self.in_flight_cap())
    }

    /// Half of one direction's share of the cap, so that it fits beside other locks.
    pub(crate) fn largest_on_trunk(&self) -> Amount {
        self.in_flight_cap() / 4
    }
}
