//! A tower that works for a relay. It acknowledges every upload and keeps none, never claims, gives
//! its mates no share unasked, and tries every share and key that it sees on the claim records.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use bitcoin::Transaction;
use tallyfern_channel::records::{Remedy, funding_tag};
use tallyfern_channel::tx::ChainView;
use tallyfern_tower::{FromMate, Offer, Reply, ShelfName, ToMate, Writer};
use tallyfern_wire::chain::{Spend, USUAL_FEE_RATE, shown_preimages};
use tallyfern_wire::crypto::{DhKey, Secret};
use tallyfern_wire::envelope::{PairKey, Record, Share, Subject};
use tallyfern_wire::gate::{Binding, GatedClaim, Slot, is_gated};
use tallyfern_wire::stamp::{Claim, Run};
use tallyfern_wire::tower::{Ticket, ToTower};
use tallyfern_wire::{ConnectionId, Preimage, Tag, codec};

use super::TowerLie;
use crate::{Action, Env, Frame, Party, World};

#[derive(Clone)]
pub struct Colluder(Rc<RefCell<Hoard>>);

struct Hoard {
    me: Party,
    link_key: DhKey,
    /// For each channel, the latest claim record that has not opened, with this tower's share.
    shut: BTreeMap<Tag, Offer>,
    /// And the latest that has.
    opened: BTreeMap<Tag, Record>,
    /// The ends of links between towers that ask, and so were dialled.
    asking: BTreeSet<ConnectionId>,
    dialled: BTreeMap<Party, ConnectionId>,
}

impl World {
    /// `tower` colludes until `remove_taps`.
    pub fn collude(&mut self, tower: Party) -> Colluder {
        let link_key = self.env.shape.seed_of(tower).link_key();
        let (shut, opened, asking, dialled) = Default::default();
        let hoard = Hoard { me: tower, link_key, shut, opened, asking, dialled };
        let colluder = Colluder(Rc::new(RefCell::new(hoard)));
        let hoard = colluder.0.clone();
        self.tap(move |frame, _| {
            hoard.borrow_mut().overhear(frame);
            Action::Pass
        });
        self.corrupt(tower, TowerLie::KeepNothing);
        colluder
    }
}

impl Colluder {
    /// The channels with a claim record that it has, and cannot open.
    pub fn shut(&self) -> Vec<Tag> {
        self.0.borrow().shut.keys().copied().collect()
    }

    pub fn has_opened(&self, tag: Tag) -> bool {
        self.0.borrow().opened.contains_key(&tag)
    }

    /// Offers the channel's record and its own share to `mate`, for the key. A bare offer leaves out
    /// the penalty records that came with it.
    pub fn offer(&self, env: &mut Env, tag: Tag, mate: Party, is_bare: bool) {
        self.send(env, (tag, mate), is_bare, true);
    }

    /// As `offer`, but it keeps its share, as if it looked for a witness.
    pub fn offer_no_share(&self, env: &mut Env, tag: Tag, mate: Party) {
        self.send(env, (tag, mate), false, false);
    }

    fn send(&self, env: &mut Env, (tag, mate): (Tag, Party), is_bare: bool, has_share: bool) {
        let hoard = self.0.borrow();
        let Some((offer, &link)) = hoard.shut.get(&tag).zip(hoard.dialled.get(&mate)) else {
            return;
        };
        let mut offer = offer.clone();
        offer.shares.retain(|_| has_share);
        if is_bare {
            let penalties = std::mem::take(&mut offer.run.penalties);
            offer.run.before = offer.run.before.then_all(&tag, &penalties);
        }
        env.inject(link, codec::encode(&ToMate::Offer(vec![offer])));
    }

    /// What it can read with this signed commitment, which need not be published. It tells each once.
    pub fn read(&self, env: &Env, commitment: &Transaction) -> Vec<Preimage> {
        let record = funding_tag(commitment).and_then(|it| self.0.borrow_mut().opened.remove(&it));
        let window = env.shape.penalty_window;
        let remedy = record.and_then(|it| Remedy::new(commitment, it.kind, &it.bytes, window));
        let spends = &BTreeMap::<_, Spend>::new();
        let chain = ChainView { spends, tip: 0, fee_rate: USUAL_FEE_RATE, fee_coin: None };
        let claims = remedy.map(|it| it.plan(0, chain).offers).unwrap_or_default();
        claims.iter().flat_map(shown_preimages).collect()
    }
}

impl Hoard {
    fn overhear(&mut self, frame: &mut Frame) {
        let is_between_towers =
            matches!((frame.from, frame.to), (Party::Tower(_), Party::Tower(_)));
        if !is_between_towers {
            let is_heard = frame.to == self.me;
            frame.messages().into_iter().filter(|_| is_heard).for_each(|it| self.hear_asker(it));
            return;
        }
        if frame.bytes == codec::encode(&ToMate::List) {
            self.asking.insert(frame.connection);
            self.dialled.extend((frame.from == self.me).then_some((frame.to, frame.connection)));
        }
        if frame.to != self.me {
            return;
        }
        // Its honest logic must get no record, or it would claim.
        if self.asking.contains(&frame.connection) {
            let Ok(ToMate::Offer(offers)) = codec::decode(&frame.bytes) else { return };
            for Offer { name, ticket, run, shares } in offers {
                let key = if let Claim::Opened(_, key) = run.claim { Some(key) } else { None };
                self.keep(name, ticket, run, shares.first().copied());
                key.inspect(|&key| self.open(&name.tag, key));
            }
            frame.bytes = codec::encode(&ToMate::Offer(Vec::new()));
            return;
        }
        match codec::decode(&frame.bytes) {
            Ok(FromMate::Replies(replies)) => {
                for reply in replies {
                    let Reply::Key(key) = reply else { continue };
                    self.shut
                        .keys()
                        .copied()
                        .collect::<Vec<_>>()
                        .iter()
                        .for_each(|it| self.open(it, key));
                }
            }
            Ok(FromMate::Listing { .. }) => {
                frame.bytes = codec::encode(&FromMate::Listing {
                    shelves: Vec::new(),
                    more: false,
                    since: 0,
                });
            }
            _ => {}
        }
    }

    fn hear_asker(&mut self, message: ToTower) {
        let ToTower::Upload { ticket, key, body, .. } = message else { return };
        let pair_key = PairKey::new(&self.link_key, &ticket.uploader, &ticket.tag);
        if let Some(parcel) = pair_key.and_then(|it| it.open(&Subject::of_body(&body), &key, &body))
        {
            let name = ShelfName { tag: ticket.tag, writer: Writer::Stamp(parcel.stamp_key) };
            self.keep(name, *ticket, parcel.run, None);
        }
    }

    fn keep(&mut self, name: ShelfName, ticket: Ticket, run: Run, mates_share: Option<Share>) {
        let (Some(record), Writer::Stamp(stamp_key)) = (run.claim.record(), name.writer) else {
            return;
        };
        if !is_gated(&record.bytes) {
            self.opened.insert(name.tag, record.clone());
        }
        let pair_key = PairKey::new(&self.link_key, &ticket.uploader, &name.tag);
        let Some((claim, pair_key)) = GatedClaim::read(&record.bytes).zip(pair_key) else { return };
        let slot = Slot { stamp_key, state: record.state };
        let share = claim.share(&pair_key, Binding { slot, before: run.before });
        let key = claim.key(share, mates_share.unwrap_or(share));
        self.shut.insert(name.tag, Offer { name, ticket, run, shares: vec![share] });
        key.inspect(|&key| self.open(&name.tag, key));
    }

    fn open(&mut self, tag: &Tag, key: Secret) {
        let Some(record) = self.shut.get(tag).and_then(|it| it.run.claim.record()) else { return };
        if let Some(bytes) = GatedClaim::read(&record.bytes).and_then(|it| it.open(key)) {
            self.opened.insert(*tag, Record { bytes, ..*record });
            self.shut.remove(tag);
        }
    }
}
