//! What keeps a draining or retired relay from being stopped.

use tallyfern_admin::Remains;
use tallyfern_wire::directory::RelayStatus;

use crate::Relay;
use crate::channels::{Party, Phase};

impl Relay {
    /// Tells the operator of a relay that is winding down what is left, if that differs from `told`.
    pub(crate) fn log_remains(&self, told: &mut Option<Remains>) {
        let status = self.own_status();
        if status == RelayStatus::Serving {
            return;
        }
        let sent = self.payments.iter().filter(|(_, it)| it.outcome().is_none() || it.owes_peer);
        // What only waits in a retired relay's mailboxes is refunded by its payer's relay.
        let can_deliver = status == RelayStatus::Draining;
        let coming = (self.mail.iter())
            .filter(|(_, it)| it.upstream.is_some() || (can_deliver && it.is_waiting()));
        let mut left =
            Remains { payments: (sent.count() + coming.count()) as u64, ..Remains::default() };
        for (_, record) in self.channels.iter() {
            match record.party {
                _ if !record.is_alive() && !matches!(record.phase, Phase::Splicing) => {
                    left.closing += 1
                }
                Party::Phone { .. } => left.channels += 1,
                Party::Relay(_) => left.trunks += 1,
            }
        }
        if told.replace(left) != Some(left) {
            let Remains { channels, trunks, closing, payments } = left;
            tracing::info!(?status, channels, trunks, closing, payments, "winding down");
        }
    }
}
