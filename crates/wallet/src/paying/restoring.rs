//! Taking a payment back from a relay's backup, by the label that its offer carried.

use tallyfern_wire::backup::SentBackup;
use tallyfern_wire::crypto::Secret;
use tallyfern_wire::payment::Face;
use tallyfern_wire::{Amount, StateNumber, codec};

use super::Terms;
use crate::Wallet;
use crate::account::Home;
use crate::receipts::{Kind, Receipts};

impl Wallet {
    /// A hold that the backup's states lack needs a receipt for its return. Otherwise the relay could
    /// have any old payment called refunded.
    pub(crate) fn restore_sent(
        &mut self,
        home: &Home,
        receipts: &Receipts,
        SentBackup { face, fee, label, is_saved }: &SentBackup,
    ) {
        let Ok((offered_in, sealed)) = codec::decode::<(_, Vec<u8>)>(label) else { return };
        let opened = self.label_key(face, *fee, offered_in).open([0; 12], &[], &sealed);
        let Some((id, memo)) = opened.and_then(|plain| codec::decode(&plain).ok()) else { return };
        let back_from =
            self.vouched_from((Kind::ReturnedHold, home.ticket.tag), receipts, face.hash);
        if back_from.is_none() && home.states().all(|state| state.lock(&face.hash).is_none()) {
            return;
        }
        let (line, is_restored) =
            (home.line, |it| self.account.line(it).is_some_and(Home::is_restored));
        match self.outgoing.get(&face.hash) {
            Some(sent) if !is_restored(sent.line) => {}
            Some(_) => self.outgoing.rejoin(&face.hash, line, back_from),
            None if self.has_shown(home, &face.hash) => {}
            None => {
                let terms = Terms { id, face: *face, fee: *fee, memo, line };
                self.outgoing.recover(self.account.take_number(), terms, back_from);
            }
        }
        if *is_saved && home.channel.state().lock(&face.hash).is_some() {
            self.mark_saved(&face.hash);
        }
    }

    /// It seals the same words each time.
    pub(super) fn label_key(
        &self,
        face: &Face,
        fee: Amount,
        offered_in: (u32, StateNumber),
    ) -> Secret {
        self.setup.seed.derive("label key", &[&codec::encode(&(face, fee, offered_in))])
    }
}
