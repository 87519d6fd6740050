//! Leaving a claim record with towers after its commitment has confirmed (R15).
//!
//! The channel may have been set aside, and its relay has no part in this. So each try dials one
//! group under that channel's key, and hangs up when it is over.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tallyfern_channel::LiveState;
use tallyfern_channel::records::{gated_claim_record, mark_claim_record};
use tallyfern_wire::envelope::Envelope;
use tallyfern_wire::stamp::Parcel;
use tallyfern_wire::tower::{RequestId, ToTower};
use tallyfern_wire::{Preimage, codec};

use crate::borrows::GuardClaimHandler;
use crate::io::{LinkId, Output};
use crate::parts::towers::closed_claims::Try;
use crate::parts::towers::keys::Keys;
use crate::parts::towers::route::{DIRECT_ROUND_TRIPS, Route};
use crate::records::home::Line;

/// Each try waits twice as long as the last, for its answers and for its successor, so many times.
const MAX_DOUBLINGS: u32 = 6;

impl GuardClaimHandler<'_> {
    pub fn note_owed_claim(&mut self, line: Line, is_owed: bool) {
        self.closed_claims.note_owed(line, is_owed);
    }

    /// For each reading of the chain, until a quorum has the record. `preimages` open all of `live`'s locks.
    pub fn send_closed_claim(&mut self, line: Line, live: &LiveState, preimages: &[Preimage]) {
        let (now_ms, directory) = (self.context.now_ms(), self.directory.clone());
        let Some(number) = self.closed_claims.due(line, now_ms) else { return };
        let (fresh, mut keys) = (self.effects.draw(), Keys::default());
        let home = self.channels.line(line).expect("the caller has resolved it");
        // Two groups in turn, as for any record (R14).
        let order = directory.group_order(&home.ticket.tag);
        let first = Route::first(&order, |group| self.silences.contains(group, now_ms));
        let group = order[(first.offset() + number as usize % 2) % order.len()];
        let (towers, pairs): (Vec<_>, Vec<_>) =
            directory.group(group).filter_map(|it| Some((it, keys.pair(home, it)?))).unzip();
        let (ticket, own_key, stamp_key) = (home.ticket, keys.uploader(home), keys.stamp(home));
        let gate = (stamp_key.public(), home.covered_hash, &pairs[..]);
        let record = gated_claim_record((&home.channel, live), preimages, directory.margins, gate);
        // A backup may lack the relay's signatures.
        let Some(mut record) = record else { return self.note_owed_claim(line, false) };
        if directory.has_witnesses(group) {
            mark_claim_record(&mut record, gate);
        }
        // R4 holds here too, as a reorg can undo the close.
        let owed = home.owed.clone();
        let parcel = Parcel::stamp(stamp_key, &ticket, home.covered_hash, owed, Some(record));
        let (Envelope { body, keys }, subject) = Envelope::seal(fresh, &parcel, &pairs);

        let mut links = BTreeMap::new();
        for ((tower, pair), key) in towers.iter().zip(pairs).zip(keys) {
            let (link, own_key) = (self.effects.new_link(), Arc::clone(&own_key));
            self.effects.dial_tower(link, tower, own_key, &directory);
            let (request, ticket) = (RequestId { session: 0, number }, Box::new(ticket));
            let bytes = codec::encode(&ToTower::Upload {
                request,
                ticket,
                key,
                body: body.clone(),
                is_earned: false,
            });
            self.link.share_link(bytes.len() as u64, self.context);
            self.effects.output(Output::Send { link, bytes });
            links.insert(link, pair);
        }
        let (bytes, doublings) = ((towers.len() * body.len()) as u64, number.min(MAX_DOUBLINGS));
        let wait_ms =
            self.speed().patience_ms(DIRECT_ROUND_TRIPS) + self.speed().transfer_ms(bytes);
        let new = Try {
            number,
            until_ms: now_ms + (wait_ms << doublings),
            rests_until_ms: now_ms + ((directory.block_ms / 2) << doublings),
            subject,
            links,
            greeted: BTreeSet::new(),
            lacking: directory.claim_quorum(group).max(1),
            payments: preimages.iter().map(Preimage::hash).collect(),
        };
        let stale = self.closed_claims.begin(line, new);
        stale.into_iter().for_each(|link| self.effects.output(Output::Close { link }));
    }

    pub fn on_closed_claim_frame(&mut self, link: LinkId, bytes: &[u8]) {
        let (done, guarded) = self.closed_claims.on_frame(link, bytes);
        done.into_iter().for_each(|link| self.effects.output(Output::Close { link }));
        guarded.iter().for_each(|hash| self.end_claim().on_claim_guarded(hash));
        if !guarded.is_empty() {
            self.chain.read_chain_now();
        }
    }
}
