//! Leaving a claim record with towers after its commitment has confirmed (R15).
//!
//! The channel may have been set aside, and its relay has no part in this. So each try dials one
//! group under that channel's key, and hangs up when it is over.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tallyfern_channel::LiveState;
use tallyfern_channel::records::gated_claim_record;
use tallyfern_wire::envelope::{Envelope, Finding, PairKey, Subject};
use tallyfern_wire::stamp::Parcel;
use tallyfern_wire::tower::{FromTower, RequestId, ToTower};
use tallyfern_wire::{PaymentHash, Preimage, codec, frame};

use super::keys::Keys;
use super::route::Route;
use super::sending::DIRECT_ROUND_TRIPS;
use crate::account::Line;
use crate::{LinkId, Output, Wallet};

/// Each try waits twice as long as the last, for its answers and for its successor, so many times.
const MAX_DOUBLINGS: u32 = 6;

/// The tries of one coverage.
#[derive(Default)]
pub(crate) struct ClosedClaims(BTreeMap<Line, Try>);

struct Try {
    number: u32,
    /// The next begins no sooner.
    until_ms: u64,
    /// The same, once every tower has answered or hung up.
    rests_until_ms: u64,
    subject: Subject,
    /// Those that have yet to answer.
    links: BTreeMap<LinkId, PairKey>,
    greeted: BTreeSet<LinkId>,
    /// How many more towers must take the record.
    lacking: usize,
    payments: Vec<PaymentHash>,
}

impl ClosedClaims {
    pub fn has_link(&self, link: LinkId) -> bool {
        self.0.values().any(|it| it.links.contains_key(&link))
    }

    /// The number of the try that is due, if one is.
    fn due(&self, line: Line, now_ms: u64) -> Option<u32> {
        let Some(last) = self.0.get(&line) else { return Some(0) };
        let at_ms = if last.links.is_empty() { last.rests_until_ms } else { last.until_ms };
        (now_ms >= at_ms).then_some(last.number + 1)
    }

    /// Gives the links that the last try still had.
    fn begin(&mut self, line: Line, new: Try) -> Vec<LinkId> {
        self.0.insert(line, new).into_iter().flat_map(|old| old.links.into_keys()).collect()
    }

    pub fn on_closed(&mut self, link: LinkId) {
        self.0.values_mut().for_each(|it| _ = it.links.remove(&link));
    }

    /// Gives the links that are done with, and the payments whose record a quorum now has.
    fn on_frame(&mut self, link: LinkId, bytes: &[u8]) -> (Vec<LinkId>, Vec<PaymentHash>) {
        let own = self.0.values_mut().find(|it| it.links.contains_key(&link));
        let Some(own) = own else { return Default::default() };
        // A tower's first frame answers the dial.
        if own.greeted.insert(link) {
            return Default::default();
        }
        let key = own.links.remove(&link).expect("it was found by the link");
        // A tower that has yet to read the commitment's block says `Good`.
        let has_taken = |FromTower { attestation, .. }: &FromTower| {
            matches!(attestation.finding, Finding::Taken | Finding::Good)
                && key.verifies(&own.subject, attestation)
        };
        let has_taken = frame::messages(bytes).unwrap_or_default().iter().any(has_taken);
        own.lacking = own.lacking.saturating_sub(has_taken.into());
        if own.lacking > 0 {
            return (vec![link], Vec::new());
        }
        let links = std::mem::take(&mut own.links).into_keys().chain([link]);
        (links.collect(), std::mem::take(&mut own.payments))
    }

    pub fn into_links(self) -> impl Iterator<Item = LinkId> {
        self.0.into_values().flat_map(|it| it.links.into_keys())
    }
}

impl Wallet {
    /// For each reading of the chain, until a quorum has the record. `preimages` open all of `live`'s locks.
    pub(crate) fn send_closed_claim(
        &mut self,
        line: Line,
        live: &LiveState,
        preimages: &[Preimage],
    ) {
        let (now_ms, directory) = (self.now_ms, self.setup.directory.clone());
        let Some(number) = self.covered().closed_claims.due(line, now_ms) else { return };
        let (fresh, mut keys) = (self.draw(), Keys::default());
        let home = self.account.line(line).expect("the caller has resolved it");
        // Two groups in turn, as for any record (R14).
        let order = directory.group_order(&home.ticket.tag);
        let first = Route::first(&order, |group| self.account.silences.contains(group, now_ms));
        let group = order[(first.offset() + number as usize % 2) % order.len()];
        let (towers, pairs): (Vec<_>, Vec<_>) =
            directory.group(group).filter_map(|it| Some((it, keys.pair(home, it)?))).unzip();
        let (ticket, own_key, stamp_key) = (home.ticket, keys.uploader(home), keys.stamp(home));
        let gate = (stamp_key.public(), home.covered_hash, &pairs[..]);
        let record = gated_claim_record((&home.channel, live), preimages, directory.margins, gate);
        // A backup may lack the relay's signatures.
        let Some(record) = record else { return };
        let parcel = Parcel::stamp(stamp_key, &ticket, home.covered_hash, Vec::new(), Some(record));
        let (Envelope { body, keys }, subject) = Envelope::seal(fresh, &parcel, &pairs);

        let mut links = BTreeMap::new();
        for ((tower, pair), key) in towers.iter().zip(pairs).zip(keys) {
            let (link, own_key) = (self.new_link(), Arc::clone(&own_key));
            let (addresses, hello) =
                (vec![tower.address.clone()], codec::encode(&directory.serial));
            self.output(Output::Dial { link, addresses, own_key, peer_key: tower.link_key, hello });
            let (request, ticket) = (RequestId { session: 0, number }, Box::new(ticket));
            let bytes = codec::encode(&ToTower::Upload {
                request,
                ticket,
                key,
                body: body.clone(),
                is_earned: false,
            });
            self.share_link(bytes.len() as u64);
            self.output(Output::Send { link, bytes });
            links.insert(link, pair);
        }
        let (bytes, doublings) = ((towers.len() * body.len()) as u64, number.min(MAX_DOUBLINGS));
        let wait_ms = self.patience_ms(DIRECT_ROUND_TRIPS) + self.transfer_ms(bytes);
        let new = Try {
            number,
            until_ms: now_ms + (wait_ms << doublings),
            rests_until_ms: now_ms + ((directory.block_ms / 2) << doublings),
            subject,
            links,
            greeted: BTreeSet::new(),
            lacking: directory.quorum(group).max(1),
            payments: preimages.iter().map(Preimage::hash).collect(),
        };
        let stale = self.covered().closed_claims.begin(line, new);
        stale.into_iter().for_each(|link| self.output(Output::Close { link }));
    }

    pub(crate) fn on_closed_claim_frame(&mut self, link: LinkId, bytes: &[u8]) {
        let (done, guarded) = self.covered().closed_claims.on_frame(link, bytes);
        done.into_iter().for_each(|link| self.output(Output::Close { link }));
        guarded.iter().for_each(|hash| self.on_claim_guarded(hash));
        if !guarded.is_empty() {
            self.read_chain_now();
        }
    }
}
