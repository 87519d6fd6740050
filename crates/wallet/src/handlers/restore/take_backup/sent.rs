//! Taking a payment back from a relay's backup, by the label that its offer carried.

use tallyfern_wire::backup::SentBackup;
use tallyfern_wire::payment::Face;
use tallyfern_wire::{Amount, PaymentHash, StateNumber, Tag, codec};

use crate::borrows::TakeBackupHandler;
use crate::handlers::pay::offer_payment::MARKED;
use crate::parts::payer::Terms;
use crate::records::home::Home;
use crate::records::outgoing::{Origin, Outgoing};
use crate::records::purchase::Purchase;
use crate::records::receipts::{Kind, Receipts};

const UNMARKED: &str = "label key";

pub(super) struct Label {
    id: u64,
    memo: String,
    purchase: Purchase,
    origin: Origin,
    /// The digests of a batch that had no page yet.
    batch: Option<[u64; 2]>,
}

impl TakeBackupHandler<'_> {
    /// A hold that the backup's states lack needs a receipt for its return. Otherwise the relay could
    /// have any old payment called refunded. With none, the label still proves that its id is used.
    pub(super) fn restore_sent(
        &mut self,
        home: &Home,
        receipts: &Receipts,
        SentBackup { face, fee, label, is_saved }: &SentBackup,
    ) {
        let Some(Label { id, memo, purchase, origin, batch }) =
            self.open_label(home, face, *fee, label)
        else {
            return;
        };
        let vouched = |kind| self.vouched_from((kind, home.ticket.tag), receipts, face.hash);
        let back_from = match (vouched(Kind::ReturnedHold), vouched(Kind::WithdrawnHold)) {
            (None, Some(_)) if self.outgoing.get(&face.hash).is_none() => return,
            (None, withdrawn) => withdrawn.filter(|_| self.has_line_in_diary(&face.hash)),
            (returned, _) => returned,
        };
        let is_held = home.states().any(|state| state.lock(&face.hash).is_some());
        // The money of one that was offered after that state is still in the state's balance.
        let is_later = matches!(origin,
            Origin::LabelInState(_, offered_in) if home.channel.state().number <= offered_in);
        if !((*is_saved && !is_later) || is_held || back_from.is_some()) {
            return;
        }
        if let Some(batch) = batch {
            self.diary.tell_batch(batch, self.effects);
        }
        let (line, is_restored) =
            (home.line, |it| self.channels.line(it).is_some_and(Home::is_restored));
        match self.outgoing.get(&face.hash) {
            Some(sent) if !is_restored(sent.line) => {}
            Some(_) => self.outgoing.rejoin(&face.hash, line, back_from),
            None if self.channels.has_shown(home, &face.hash) => {}
            None if self.outgoing.finished().any(|sent| sent.face.hash == face.hash) => {}
            None => {
                let terms = Terms { id, face: *face, fee: *fee, memo, purchase, line };
                self.outgoing.recover(self.numbers.take(), terms, origin, back_from);
            }
        }
        if *is_saved && home.channel.state().lock(&face.hash).is_some() {
            self.offer_payment().mark_saved(&face.hash);
        }
    }

    /// An order is renewed only once towers have withdrawn its line. So one that a whole diary still
    /// has was never offered again.
    fn has_line_in_diary(&self, hash: &PaymentHash) -> bool {
        let is_told = |it: &Outgoing| it.sealing().is_none();
        self.outgoing.get(hash).is_some_and(is_told)
            && !self.diary.awaits_groups()
            && !self.diary.has_lost_pages()
    }

    pub(super) fn open_label(
        &self,
        home: &Home,
        face: &Face,
        fee: Amount,
        label: &[u8],
    ) -> Option<Label> {
        let (offered_in, sealed) = codec::decode::<(_, Vec<u8>)>(label).ok()?;
        let open = |kind, sealed: &[u8]| {
            self.payments().label_key(kind, face, fee, offered_in).open([0; 12], &[], sealed)
        };
        let with_batch = || {
            let (rest, rows) = sealed.split_last_chunk()?;
            let (rest, key) = rest.split_last_chunk()?;
            Some((open(MARKED, rest)?, Some([*key, *rows].map(u64::from_le_bytes))))
        };
        if let Some((plain, batch)) = open(MARKED, &sealed).map(|it| (it, None)).or_else(with_batch)
        {
            let bare = |_| codec::decode_padded(&plain).map(|words| (words, Purchase::default()));
            let ((id, memo, mark), purchase) = codec::decode_padded(&plain).or_else(bare).ok()?;
            let origin = match offered_in {
                (index, state) if index == home.index => Origin::LabelInState(mark, state),
                _ => Origin::Label(mark),
            };
            return Some(Label { id, memo, purchase, origin, batch });
        }
        let (id, memo) = codec::decode(&open(UNMARKED, &sealed)?).ok()?;
        Some(Label {
            id,
            memo,
            purchase: Purchase::default(),
            origin: Origin::UnmarkedLabel,
            batch: None,
        })
    }

    /// The first state of `tag` that the lost phone has vouched for.
    pub(super) fn vouched_from(
        &self,
        (kind, tag): (Kind, Tag),
        receipts: &Receipts,
        hash: PaymentHash,
    ) -> Option<StateNumber> {
        self.vouched_states((kind, tag), receipts, hash).min()
    }

    pub(super) fn vouched_states(
        &self,
        (kind, tag): (Kind, Tag),
        receipts: &Receipts,
        hash: PaymentHash,
    ) -> impl Iterator<Item = StateNumber> {
        let given = receipts.of(hash);
        given
            .filter(move |it| **it == self.payments().receipt(kind, tag, hash, it.state))
            .map(|it| it.state)
    }
}
