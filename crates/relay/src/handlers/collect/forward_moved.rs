//! Taking the forwarding records of phones that have moved, and exchanging them with other relays.

use tallyfern_channel::{Violation, require};
use tallyfern_wire::forwarding::Forwarding;
use tallyfern_wire::limits::MAX_BATCH;
use tallyfern_wire::peer::ToPeer;
use tallyfern_wire::phone::ToPhone;
use tallyfern_wire::{ConnectionId, RelayId};

use crate::borrows::ForwardMovedHandler;
use crate::parts::forwardings::MAX_LOG_RECORDS;

impl ForwardMovedHandler<'_> {
    pub fn on_moved(
        &mut self,
        connection: ConnectionId,
        record: Forwarding,
    ) -> Result<(), Violation> {
        let (phone, own) = (self.sessions[&connection].phone(), self.settings.id);
        let is_known = self.settings.directory.relay(record.from).is_some();
        require(
            is_known && record.to == own && record.is_signed(),
            "a forwarding record is not valid",
        )?;
        // It came behind a signature on a first channel that the relay has just refused.
        let Some(identity) = self.members.fix_identity(&phone, record.identity) else {
            return Ok(());
        };
        require(identity == record.identity, "a second identity")?;
        if let Some(number) = self.forwardings.log_own(record) {
            self.settings.other_relays().for_each(|relay| self.send_forwardings(relay, number));
            self.decide_payment().follow_record(&record);
        }
        self.sessions[&connection].tell(&ToPhone::MoveStored);
        Ok(())
    }

    pub fn send_forwardings(&mut self, relay: RelayId, from: u64) {
        let page = self.forwardings.page(from);
        if !page.is_empty() {
            let next = from + page.len() as u64;
            self.peers.tell(relay, ToPeer::Forwardings(page, next));
        }
    }

    pub fn on_forwardings(
        &mut self,
        relay: RelayId,
        page: &[Forwarding],
        next: u64,
    ) -> Result<(), Violation> {
        let read = self.forwardings.read(relay);
        require(page.len() <= MAX_BATCH && next <= MAX_LOG_RECORDS, "too many forwarding records")?;
        if next <= read {
            return Ok(());
        }
        if next - read <= page.len() as u64 {
            let is_valid = |record: &Forwarding| record.to == relay && record.is_signed();
            require(page.iter().all(is_valid), "a forwarding record is not valid")?;
            for record in page {
                if self.forwardings.keep(*record) || self.forwardings.is_crowded_out(record) {
                    self.decide_payment().follow_record(record);
                }
            }
            self.forwardings.set_read(relay, next);
        }
        self.peers.tell(relay, ToPeer::WantForwardings(self.forwardings.read(relay)));
        Ok(())
    }
}
