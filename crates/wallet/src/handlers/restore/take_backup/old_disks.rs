//! The channels that a halted relay still knows (R24).
//!
//! Their states may be old, so they tell nothing of payments, and the relay has still not answered.
//! But a channel's exit is the same in every state, and the wallet needs no more to summon (R28).

use tallyfern_channel::Violation;
use tallyfern_wire::RelayId;

use super::decode;
use crate::borrows::TakeBackupHandler;
use crate::io::Event;

impl TakeBackupHandler<'_> {
    pub fn take_old_channels(&mut self, relay: RelayId, bytes: &[u8]) -> Result<(), Violation> {
        let (backup, _) = decode(bytes)?;
        for channel in &backup.channels {
            let home = self.read_channel(relay, channel)?;
            if self.channels.homes().any(|known| known.ticket.tag == home.ticket.tag) {
                continue;
            }
            let (index, was_unknown) = (home.index, self.channels.homes().next().is_none());
            if self.keep_restored(home).is_none() {
                continue;
            }
            self.diary.on_unknown_channel();
            self.diary.await_relay(relay);
            self.recover_channel().recall_whereabouts(relay, std::iter::empty(), Some(index));
            self.chain.outdate();
            if was_unknown && self.recovery.restore.is_none() {
                self.funds.want_channel(true);
                self.effects.emit(Event::Restored { found: true });
            }
        }
        Ok(())
    }
}
