//! R20, checked from what towers have answered and phones have revealed.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::OutPoint;
use tallyfern_wire::chain::OutputStatus;
use tallyfern_wire::envelope::Finding;
use tallyfern_wire::places::{PlaceWish, SHORT_WINDOW_BLOCKS, Windows};
use tallyfern_wire::tower::{FromTower, RequestId};
use tallyfern_wire::{StateNumber, Tag};

use super::Request;
use crate::{Env, Frame, Party};

/// A channel, its state, and that state's short windows.
type Take = (Tag, StateNumber, Vec<u16>);

#[derive(Default)]
pub(super) struct Places {
    asked: BTreeMap<Request, Take>,
    given: BTreeSet<(Party, Take)>,
    /// Each channel's last short claim, until a penalty record for it is on its way.
    revealed: BTreeMap<Tag, Revealed>,
    covered: BTreeSet<(Tag, StateNumber)>,
}

struct Revealed {
    relay: u16,
    funding: OutPoint,
    state: StateNumber,
    windows: Windows,
}

impl Places {
    pub fn note_wish(&mut self, frame: &Frame, request: RequestId, tag: Tag, wish: PlaceWish) {
        if let PlaceWish::Take(state, windows) = wish {
            let key = (frame.from, frame.to, request.session, request.number);
            self.asked.insert(key, (tag, state, windows));
        }
    }

    pub fn note_penalty(&mut self, tag: Tag, state: StateNumber) {
        self.covered.insert((tag, state));
    }
}

impl Env {
    /// Also for the answer that a lying tower gives in place of its own logic's.
    pub(crate) fn note_place_answer(&mut self, (tower, asker): (Party, Party), answer: &FromTower) {
        let key = (asker, tower, answer.request.session, answer.request.number);
        let places = &mut self.wiretap.envelopes.places;
        let Some(take) = places.asked.get(&key).cloned() else { return };
        match answer.attestation.finding {
            Finding::Good => drop(places.given.insert((tower, take))),
            Finding::Full => self.wiretap.rarities.push("places refused"),
            _ => {}
        }
    }

    /// The preimages of its claim locks are leaving the phone.
    pub(crate) fn check_placed(&mut self, phone: usize) {
        let Some(channel) = self.stored_channel(phone) else { return };
        let phone = Party::Phone(phone);
        let (tag, state) = (channel.terms().tag(), channel.state().number);
        let windows = Windows::of(&channel.state().claims);
        let Some((relay, _)) = self.hosted(tag).filter(|_| windows.longest().is_some()) else {
            return;
        };
        let (places, take) =
            (&self.wiretap.envelopes.places, (tag, state, windows.as_slice().to_vec()));
        let has_given = |tower: Party| places.given.contains(&(tower, take.clone()));
        let is_placed = self.directory.towers.iter().any(|entry| {
            let mates = self.directory.group(entry.group);
            mates.filter(|it| has_given(Party::Tower(it.id.0))).count()
                >= self.directory.quorum(entry.group)
        });
        self.require(phone, is_placed, "R20", "it reveals under a short window with no place");

        let funding = channel.terms().funding;
        self.wiretap
            .envelopes
            .places
            .revealed
            .insert(tag, Revealed { relay, funding, state, windows });
        let Places { revealed, covered, .. } = &mut self.wiretap.envelopes.places;
        revealed.retain(|&tag, it| {
            !covered.contains(&(tag, it.state))
                && !matches!(self.chain.ledger.output(it.funding), OutputStatus::Spent(_))
        });
        let fits = (4..SHORT_WINDOW_BLOCKS).all(|window| {
            let own = revealed.values().filter(|it| it.relay == relay);
            own.map(|it| it.windows.count_up_to(window)).sum::<u64>()
                <= u64::from(window - 3) * u64::from(self.shape.block_txs)
        });
        self.require(phone, fits, "R20", "one relay has more short claims than their blocks hold");
    }
}
