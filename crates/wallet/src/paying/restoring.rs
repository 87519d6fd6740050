//! Taking a payment back from a relay's backup, by the label that its offer carried.

use tallyfern_wire::backup::SentBackup;
use tallyfern_wire::crypto::Secret;
use tallyfern_wire::payment::Face;
use tallyfern_wire::{Amount, StateNumber, codec};

use super::Terms;
use super::record::Origin;
use crate::Wallet;
use crate::account::Home;
use crate::receipts::{Kind, Receipts};

/// The kinds of label have different keys, as one payment may be offered with each.
pub(super) const MARKED: &str = "marked label key";
const UNMARKED: &str = "label key";

impl Wallet {
    /// A hold that the backup's states lack needs a receipt for its return. Otherwise the relay could
    /// have any old payment called refunded.
    pub(crate) fn restore_sent(
        &mut self,
        home: &Home,
        receipts: &Receipts,
        SentBackup { face, fee, label, is_saved }: &SentBackup,
    ) {
        let Some((id, memo, origin)) = self.open_label(home, face, *fee, label) else { return };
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
                self.outgoing.recover(self.account.take_number(), terms, origin, back_from);
            }
        }
        if *is_saved && home.channel.state().lock(&face.hash).is_some() {
            self.mark_saved(&face.hash);
        }
    }

    fn open_label(
        &self,
        home: &Home,
        face: &Face,
        fee: Amount,
        label: &[u8],
    ) -> Option<(u64, String, Origin)> {
        let (offered_in, sealed) = codec::decode::<(_, Vec<u8>)>(label).ok()?;
        let open = |kind| self.label_key(kind, face, fee, offered_in).open([0; 12], &[], &sealed);
        if let Some(plain) = open(MARKED) {
            let (id, memo, mark) = codec::decode(&plain).ok()?;
            let origin = match offered_in {
                (index, state) if index == home.index => Origin::LabelInState(mark, state),
                _ => Origin::Label(mark),
            };
            return Some((id, memo, origin));
        }
        let (id, memo) = codec::decode(&open(UNMARKED)?).ok()?;
        Some((id, memo, Origin::UnmarkedLabel))
    }

    /// It seals the same words each time.
    pub(super) fn label_key(
        &self,
        kind: &str,
        face: &Face,
        fee: Amount,
        offered_in: (u32, StateNumber),
    ) -> Secret {
        self.setup.seed.derive(kind, &[&codec::encode(&(face, fee, offered_in))])
    }
}
