//! Checking a backup against what the lost phone has noted in its last signature.

use std::collections::{BTreeMap, BTreeSet};

use tallyfern_wire::backup::Backup;
use tallyfern_wire::{PaymentHash, StateNumber};

use crate::borrows::TakeBackupHandler;
use crate::records::home::Home;
use crate::records::incoming::is_owed_back;
use crate::records::trail::{first_gap, note};

/// Each try of a note costs a signature. A trail that ends further back counts as broken at its start.
const MOST_TRIED_STATES: usize = 2048;

impl TakeBackupHandler<'_> {
    /// `homes` are the backup's channels.
    pub(super) fn look_for_hidden_payments(
        &mut self,
        homes: &[Home],
        backup: &Backup,
        has_bookmark: bool,
    ) {
        // A payment that has gone through a splice is listed only in the later channel.
        let (mut listed, mut sums) = (BTreeSet::new(), Vec::new());
        for (home, channel) in homes.iter().zip(&backup.channels) {
            let mut totals = BTreeMap::new();
            for sent in &channel.sent {
                if self.open_label(home, &sent.face, sent.fee, &sent.label).is_some() {
                    let hash = sent.face.hash;
                    totals.insert(hash, sent.face.amount + sent.fee);
                    let is_held = home.channel.state().lock(&hash).is_some();
                    listed.extend((sent.is_saved || is_held).then_some(hash));
                }
            }
            sums.push(has_bookmark.then(|| totals.values().sum()));
        }
        let receipts = backup.channels.iter().flat_map(|it| &it.receipts).copied();
        let receipts = receipts.filter(|(hash, _)| listed.contains(hash));
        for ((home, channel), sum) in homes.iter().zip(&backup.channels).zip(sums) {
            let (state, last_update) =
                (home.channel.state(), self.read_note(home, &channel.mirror));
            let is_known = |hash: &PaymentHash| {
                listed.contains(hash)
                    || self.outgoing.get(hash).is_some()
                    || self.channels.has_shown(home, hash)
            };
            let hidden_in = match last_update {
                _ if !state.locks.iter().all(|it| is_known(&it.hash)) => state.number,
                0 => 0,
                _ => first_gap(&self.settings.seed, home.ticket.tag, last_update, receipts.clone())
                    .saturating_sub(1),
            };
            self.recover_channel().compare_with_diary(home, sum, hidden_in);
        }
    }

    /// Gives the trail's last update, and learns which debts the state has not handed back.
    fn read_note(&mut self, home: &Home, mirror: &[u8]) -> StateNumber {
        let Some(is_note) = home.channel.note_in(mirror) else { return 0 };
        let line =
            self.channels.homes().find(|it| it.ticket.tag == home.ticket.tag).map(|it| it.line);
        let guesses = BTreeSet::from(
            [
                Vec::new(),
                self.incoming.select(|got| is_owed_back(got) && Some(got.line) == line),
                self.incoming.select(is_owed_back),
                self.incoming.select(|got| got.settled),
            ]
            .map(BTreeSet::from_iter),
        );
        let state = home.channel.state().number;
        let updates = [0].into_iter().chain((1..=state).rev().take(MOST_TRIED_STATES));
        let mut guesses = updates.flat_map(|update| guesses.iter().map(move |it| (update, it)));
        let found =
            guesses.find(|&(update, debts)| note(update, debts).is_some_and(|it| is_note(&it)));
        let Some((update, debts)) = found else { return state };
        for hash in debts {
            if self.incoming.get(hash).map(|got| got.line) == line {
                self.incoming.note_kept(hash, state);
            }
        }
        update
    }
}
