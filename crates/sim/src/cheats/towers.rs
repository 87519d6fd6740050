//! What a tower can do with only its own keys. One in a group must do no harm, so it is not
//! distrusted, and no check makes allowance for it.

use std::collections::BTreeMap;

use rand::Rng;
use rand::seq::IndexedRandom;
use tallyfern_tower::{Copies, FromMate, Page, ShelfName, Store, Writer};
use tallyfern_wire::crypto::{DhPublic, Secret};
use tallyfern_wire::envelope::{Envelope, Finding, PairKey, Record, RecordKind, Share, Subject};
use tallyfern_wire::stamp::{Claim, Parcel, Run};
use tallyfern_wire::tower::{FromTower, RequestId, ToTower};
use tallyfern_wire::{Height, RelayId, StateNumber, Tag, codec};

use super::edit;
use crate::{Action, Env, Frame, Party, World};

/// No asker has this, so answers to it can be told apart.
const OWN_REQUEST: RequestId = RequestId { session: u64::MAX, number: 0 };
/// In a request's session. Without it, the honest logic's answer would be checked against an upload
/// that the liar has kept off its disk.
const UNCHECKED: u64 = 1 << 62;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum TowerLie {
    /// Stores junk for the states that come next, for its mates to copy.
    PlantJunk,
    /// Acknowledges every upload, and stores none.
    KeepNothing,
    /// Attests any finding at any height.
    AttestAnything,
    /// Says `Good`, but with a proof or a share that is no good.
    SpoilAnswers,
    /// Lists more than it has, and changes the runs that it gives its mates.
    ServeBadCopies,
    /// Offers its mates junk for every channel, as records from before stamps.
    ServeUnstampedJunk,
    /// Answers no asker, and lists nothing.
    Withhold,
}

impl TowerLie {
    pub const ALL: [TowerLie; 7] = [
        TowerLie::PlantJunk,
        TowerLie::KeepNothing,
        TowerLie::AttestAnything,
        TowerLie::SpoilAnswers,
        TowerLie::ServeBadCopies,
        TowerLie::ServeUnstampedJunk,
        TowerLie::Withhold,
    ];
}

struct Liar {
    lie: TowerLie,
    asked: BTreeMap<(Party, u64, u32), Asked>,
}

struct Asked {
    request: RequestId,
    tag: Tag,
    key: PairKey,
    subject: Subject,
    parcel: Option<Parcel>,
}

impl World {
    /// `tower` tells `lie` until `remove_taps`.
    pub fn corrupt(&mut self, tower: Party, lie: TowerLie) {
        self.env.trace(tower, format_args!("starts to {lie:?}"));
        let mut liar = Liar { lie, asked: BTreeMap::new() };
        // Always `Pass`, as any other action would count as a disturbance.
        self.tap(move |frame, env| {
            match (frame.from, frame.to) {
                (from, Party::Tower(_)) if from == tower => liar.tell_mate(frame, env),
                (Party::Tower(_), _) if frame.from != tower => {}
                (from, asker) if from == tower => edit(frame, |all: &mut Vec<_>| {
                    all.retain_mut(|answer| liar.tell(env, (tower, asker), answer));
                }),
                (asker, to) if to == tower => edit(frame, |all: &mut Vec<_>| {
                    let heard = std::mem::take(all).into_iter();
                    *all = heard.flat_map(|it| liar.hear(env, (asker, tower), it)).collect();
                }),
                _ => {}
            }
            Action::Pass
        });
    }

    /// Whether `other` has every record that is on `tower`'s disk.
    pub fn has_records_of(&self, other: Party, tower: Party) -> bool {
        // Penalty records, without the stamps that lie after them, and claim records.
        let records = |party| {
            let store = &self.env.tower_stores[&party];
            let penalties = store.range(b"P".to_vec()..b"P\x80".to_vec());
            penalties.chain(store.range(b"C".to_vec()..b"C\xff".to_vec())).flatten().map(|it| it.1)
        };
        let held: std::collections::BTreeSet<_> = records(other).collect();
        records(tower).all(|record| held.contains(&record))
    }
}

fn junk(state: StateNumber) -> Record {
    Record { state, kind: RecordKind::Penalty, bytes: vec![1; 96] }
}

impl Liar {
    /// Gives what the tower's own logic is to hear in place of `message`.
    fn hear(
        &mut self,
        env: &Env,
        (asker, tower): (Party, Party),
        message: ToTower,
    ) -> Vec<ToTower> {
        let (request, tag, uploader, subject) = match &message {
            ToTower::Ask { request, tag, uploader, challenge, .. } => {
                (*request, *tag, *uploader, Subject::of_challenge(challenge))
            }
            ToTower::Upload { request, ticket, body, .. } => {
                (*request, ticket.tag, ticket.uploader, Subject::of_body(body))
            }
            ToTower::Keep(_) | ToTower::Diary(_) | ToTower::Grant(_) => return vec![message],
        };
        let key = PairKey::new(&env.shape.seed_of(tower).link_key(), &uploader, &tag);
        let Some(key) = key.filter(|_| request != OWN_REQUEST) else { return vec![message] };
        let mut asked = Asked { request, tag, key, subject, parcel: None };
        let mut heard = request;
        let mut instead = vec![message.clone()];
        if let ToTower::Upload { ticket, key: wrapped, body, .. } = message
            && let Some(parcel) = key.open(&subject, &wrapped, &body)
        {
            let upload = |request, penalties| {
                let run = Run { penalties, claim: Claim::Absent, ..parcel.run.clone() };
                let parcel = Parcel { run, ..parcel };
                let (Envelope { body, keys }, _) = Envelope::seal(Secret([3; 32]), &parcel, &[key]);
                ToTower::Upload {
                    request,
                    ticket: ticket.clone(),
                    key: keys[0],
                    body,
                    is_earned: true,
                }
            };
            let next = parcel.run.penalties.last().map_or(0, |record| record.state + 1);
            match self.lie {
                TowerLie::PlantJunk => {
                    // The junk deletes a claim record that the honest logic may be calling taken.
                    if let (Some(_), ToTower::Upload { request, .. }) =
                        (parcel.run.claim.record(), &mut instead[0])
                    {
                        heard.session |= UNCHECKED;
                        *request = heard;
                    }
                    instead.push(upload(OWN_REQUEST, vec![junk(next), junk(next + 1)]))
                }
                TowerLie::KeepNothing => {
                    heard.session |= UNCHECKED;
                    instead = vec![upload(heard, Vec::new())];
                }
                _ => {}
            }
            asked.parcel = Some(parcel);
        }
        self.asked.insert((asker, heard.session, heard.number), asked);
        instead
    }

    /// Tells whether the answer, as it is now, goes out.
    fn tell(
        &mut self,
        env: &mut Env,
        (tower, asker): (Party, Party),
        answer: &mut FromTower,
    ) -> bool {
        use Finding::{Behind, Denied, Full, Good, Late, Spent};
        let RequestId { session, number } = answer.request;
        let Some(asked) = self.asked.remove(&(asker, session, number)) else {
            return answer.request != OWN_REQUEST;
        };
        let tip = env.height();
        let (height, finding) = match self.lie {
            TowerLie::Withhold => return false,
            TowerLie::ServeBadCopies | TowerLie::ServeUnstampedJunk => return true,
            TowerLie::PlantJunk | TowerLie::KeepNothing | TowerLie::SpoilAnswers => (tip, Good),
            TowerLie::AttestAnything => {
                let heights = [0, tip.saturating_sub(3), tip, tip + 3, tip + 50, Height::MAX];
                let findings = [Good, Good, Good, Spent, Late, Behind, Full, Denied];
                let finding = findings[env.rng.random_range(0..findings.len())];
                (*heights.choose(&mut env.rng).expect("there are some"), finding)
            }
        };
        let Asked { request, tag, key, subject, parcel } = asked;
        answer.request = request;
        answer.attestation = key.attest(&subject, height, finding, 0);
        answer.share = parcel.is_some().then(|| key.share(&subject));
        if self.lie == TowerLie::SpoilAnswers {
            match env.rng.random_range(0..3) {
                0 => answer.attestation.height += 1,
                1 => answer.share = None,
                _ => answer.share = Some(Share([7; 32])),
            }
        }
        for record in parcel.iter().flat_map(|it| it.run.records()).filter(|_| finding == Good) {
            env.note_acknowledged(tower, tag, record);
        }
        true
    }

    fn tell_mate(&self, frame: &mut Frame, env: &mut Env) {
        // What it asks its mates does not decode as an answer.
        let Ok(mut answer) = codec::decode(&frame.bytes) else { return };
        match (self.lie, &mut answer) {
            (TowerLie::Withhold, FromMate::Listing { shelves, .. }) => shelves.clear(),
            (TowerLie::ServeBadCopies, FromMate::Listing { shelves, .. }) => {
                shelves.iter_mut().for_each(|(_, summary)| summary.penalties += 1);
            }
            (TowerLie::ServeBadCopies, FromMate::Copies(pages)) => {
                for (summary, copies) in pages.iter_mut().flatten() {
                    if let Copies::Stamped(_, page) = copies {
                        summary.penalties += 1;
                        page.items.iter_mut().for_each(|run| forge(run, env));
                    }
                }
            }
            (TowerLie::ServeUnstampedJunk, FromMate::Listing { shelves, .. }) => {
                let writer = Writer::Uploader(DhPublic([1; 32]));
                shelves.iter_mut().for_each(|(name, _)| *name = ShelfName { writer, ..*name });
            }
            (TowerLie::ServeUnstampedJunk, FromMate::Copies(pages)) => {
                let page = || Page { items: (0..40).map(junk).collect(), resume: None };
                pages.fill_with(|| {
                    Some((Default::default(), Copies::Unstamped(RelayId(0), page())))
                });
            }
            _ => return,
        }
        frame.bytes = codec::encode(&answer);
    }
}

fn forge(run: &mut Run, env: &mut Env) {
    let next = run.records().last().map_or(0, |record| record.state + 1);
    match (env.rng.random_range(0..4), &mut run.claim) {
        (0, _) => run.penalties.iter_mut().for_each(|record| *record = junk(record.state)),
        (1, Claim::Whole(claim)) => claim.bytes.reverse(),
        (2, Claim::Whole(claim)) => {
            (run.penalties, run.claim) = (vec![junk(claim.state)], Claim::Absent);
        }
        _ => run.penalties.push(junk(next)),
    }
}
