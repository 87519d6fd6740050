//! Envelopes and attestations that are authentic, and say anything.

use tallyfern_channel::LiveState;
use tallyfern_channel::records::{claim_record, penalty_record, stamp_signer};
use tallyfern_wire::crypto::{DhKey, Secret};
use tallyfern_wire::envelope::{Envelope, GatedReveal, PairKey, Record, RecordKind, Subject};
use tallyfern_wire::phone::{ToRelay, Upload};
use tallyfern_wire::stamp::Parcel;
use tallyfern_wire::tower::{FromTower, Ticket, ToTower};
use tallyfern_wire::{GroupId, RelayId, codec};

use super::Villain;
use crate::dice::Dice;
use crate::world::{DIRECTORY, Route, Who, World, relay_of};

impl Villain {
    pub(super) fn attest(&self, world: &mut World, route: Route, asked: ToTower) -> bool {
        let (request, tag, uploader, subject) = match asked {
            ToTower::Ask { request, tag, uploader, challenge, .. } => {
                (request, tag, uploader, Subject::of_challenge(&challenge))
            }
            ToTower::Upload { request, ticket, body, .. } => {
                (request, ticket.tag, ticket.uploader, Subject::of_body(&body))
            }
            ToTower::Keep(_) | ToTower::Diary(_) | ToTower::Grant(_) => return false,
        };
        let Some((height, finding)) = self.lie else { return false };
        let Some(key) = PairKey::new(&route.from.seed().link_key(), &uploader, &tag) else {
            return false;
        };
        let (attestation, share) =
            (key.attest(&subject, height, finding, u64::MAX), key.share(&subject));
        world.network.send(
            route,
            codec::encode(&FromTower {
                request,
                attestation,
                share: (!self.withholds_shares).then_some(share),
            }),
        );
        true
    }

    /// For a puppet's channel: real records, forged ones, and real ones under another state.
    pub(crate) fn upload(&mut self, world: &mut World, dice: &mut Dice) -> Option<()> {
        let puppet = dice.recent(&self.puppets)?;
        let (channel, live @ LiveState { state, .. }) =
            (&puppet.channel, dice.recent(&puppet.states)?);
        let (terms, key, side) = (channel.terms(), channel.keys().signer(), channel.side());
        let secret = channel.their_secret(state.number);
        let penalty = secret.map(|secret| penalty_record(terms, state, key, side, &secret));
        let preimages: Vec<_> =
            state.claimed_hashes().filter_map(|it| Some(self.secrets.get(it)?.0)).collect();
        let claim = claim_record(terms, live, key, &preimages);
        let deadline = dice.height(self.forge.tip);
        let mut records: Vec<Record> = self.forge.value(dice)?;
        for (kind, bytes) in
            [(RecordKind::Penalty, penalty), (RecordKind::Claim { deadline }, claim)]
        {
            let state = if dice.one_in(4) { dice.amount() } else { state.number };
            records.extend(bytes.map(|bytes| Record { state, kind, bytes }));
        }
        self.forge.remember(&records);
        let (uploader, tag) = (DhKey::new(channel.keys().uploader_secret()), terms.tag());
        let pair_key = |tower| PairKey::new(&uploader, tower, &tag);
        let keys = DIRECTORY.towers.iter().map(|tower| pair_key(&tower.link_key));
        let keys = keys.collect::<Option<Vec<_>>>()?;
        let relay = match puppet.owner {
            Who::Phone(phone) => relay_of(phone),
            Who::Relay(relay) => relay,
            Who::Tower(_) => return None,
        };
        let identity = Who::Relay(relay).seed().identity_key();
        let ticket = Ticket::new(RelayId(relay as u16), &identity, tag, uploader.public());
        let is_claim = |record: &mut Record| record.kind != RecordKind::Penalty;
        let claim = records.extract_if(.., is_claim).last();
        records.sort_by_key(|record| record.state);
        let (stamp_key, before) = (stamp_signer(terms, key), self.forge.value(dice)?);
        let parcel = Parcel::stamp(&stamp_key, &ticket, before, records, claim);
        self.forge.remember(&parcel);
        let (envelope, subject) = Envelope::seal(Secret([dice.byte(); 32]), &parcel, &keys);
        match puppet.owner {
            from @ Who::Phone(phone) => {
                let shares: Vec<_> = keys.iter().map(|key| key.share(&subject)).collect();
                let reveal = Some(GatedReveal::seal(Secret([0; 32]), &preimages, &shares));
                let upload = Upload {
                    request: self.forge.value(dice)?,
                    group: GroupId(0),
                    envelope,
                    reveal,
                };
                Self::say(
                    world,
                    from,
                    Who::Relay(relay_of(phone)),
                    &ToRelay::Upload(Box::new(upload)),
                );
            }
            from @ Who::Relay(_) => {
                let (request, tower) = (self.forge.value(dice)?, dice.below(keys.len()));
                let (ticket, key, body) = (Box::new(ticket), envelope.keys[tower], envelope.body);
                Self::say(
                    world,
                    from,
                    Who::Tower(tower),
                    &ToTower::Upload { request, ticket, key, body, is_earned: true },
                );
            }
            Who::Tower(_) => {}
        }
        Some(())
    }
}
