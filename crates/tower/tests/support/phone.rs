//! A phone's channel, its records, and its side of the talk with a tower.

use bitcoin::{OutPoint, Transaction};
use tallyfern_channel::records::{claim_record, penalty_record, penalty_record_1, stamp_signer};
use tallyfern_channel::tx::{Commitment, Funding, host_cost};
use tallyfern_channel::{LiveState, State, Terms};
use tallyfern_wire::channel::{self, ChannelKind, ClaimLock, Contribution, Side, Sides};
use tallyfern_wire::crypto::{Secret, SignKey, VerifyKey};
use tallyfern_wire::envelope::{
    Challenge, Envelope, Finding, PairKey, Record, RecordKind, Subject,
};
use tallyfern_wire::stamp::{Parcel, RecordHash};
use tallyfern_wire::tower::{FromTower, RequestId, Ticket, ToTower};
use tallyfern_wire::{Amount, Height, Preimage, RelayId, RevocationSecret, StateNumber, Tag};
use tallyfern_wire::{chain::Coin, codec};

use super::network::seed;

pub const BALANCES: Amount = 1_000_000;
pub const CLAIMED: Amount = 50_000;
pub const CLAIM_WINDOW: u16 = 6;

/// The right to upload for one tag, and the keys for one tower.
#[derive(Clone)]
pub struct Uploader {
    pub ticket: Ticket,
    pub pair_key: PairKey,
    pub stamp_key: SignKey,
}

/// A request, and what its answer must attest.
#[derive(Clone)]
pub struct Question {
    pub message: ToTower,
    subject: Subject,
    pair_key: PairKey,
}

impl Uploader {
    pub fn new(tag: Tag, number: usize, relay: u16, tower: usize) -> Self {
        let (key, identity) = (seed("uploader", number).link_key(), seed("relay", relay.into()));
        let tower = seed("tower", tower).link_key().public();
        Self {
            ticket: Ticket::new(RelayId(relay), &identity.identity_key(), tag, key.public()),
            pair_key: PairKey::new(&key, &tower, &tag).unwrap(),
            stamp_key: seed("stamp", number).identity_key(),
        }
    }

    /// As a run of its own.
    pub fn upload(&self, records: &[Record]) -> Question {
        self.seal(&self.stamp(RecordHash::START, records))
    }

    /// As the run goes on from `hash`.
    pub fn upload_next(&self, hash: &mut RecordHash, records: &[Record]) -> Question {
        let parcel = self.stamp(*hash, records);
        *hash = hash.then_all(&self.ticket.tag, &parcel.run.penalties);
        self.seal(&parcel)
    }

    pub fn stamp(&self, before: RecordHash, records: &[Record]) -> Parcel {
        let is_penalty = |record: &Record| record.kind == RecordKind::Penalty;
        let (penalties, mut claims): (_, Vec<_>) = records.iter().cloned().partition(is_penalty);
        assert!(claims.len() <= 1);
        Parcel::stamp(&self.stamp_key, &self.ticket, before, penalties, claims.pop())
    }

    pub fn seal(&self, parcel: &Parcel) -> Question {
        let fresh = Secret(self.ticket.uploader.0).derive("envelope", &[&codec::encode(parcel)]);
        let (Envelope { body, keys }, subject) = Envelope::seal(fresh, parcel, &[self.pair_key]);
        let (request, ticket) = (RequestId { session: 0, number: 0 }, Box::new(self.ticket));
        let message = ToTower::Upload { request, ticket, key: keys[0], body, is_earned: true };
        Question { message, subject, pair_key: self.pair_key }
    }

    pub fn ask(&self) -> Question {
        let (Ticket { tag, uploader, .. }, challenge) = (self.ticket, Challenge([7; 16]));
        let request = RequestId { session: 0, number: 0 };
        let message = ToTower::Ask { request, tag, uploader, challenge };
        Question { message, subject: Subject::of_challenge(&challenge), pair_key: self.pair_key }
    }
}

impl Question {
    pub fn numbered(mut self, session: usize) -> Self {
        let (ToTower::Ask { request, .. } | ToTower::Upload { request, .. }) = &mut self.message
        else {
            panic!("it is no question")
        };
        request.session = session as u64;
        self
    }

    /// Checks that the answer is the tower's, and that a share comes with a good upload alone.
    pub fn finding(&self, answer: &FromTower) -> Finding {
        assert!(self.pair_key.verifies(&self.subject, &answer.attestation));
        let finding = answer.attestation.finding;
        let earned = finding == Finding::Good && matches!(self.message, ToTower::Upload { .. });
        assert_eq!(answer.share, earned.then(|| self.pair_key.share(&self.subject)));
        finding
    }
}

/// A record of the right size that opens nothing.
pub fn junk(state: StateNumber) -> Record {
    Record { state, kind: RecordKind::Penalty, bytes: seed("junk", state as usize).0.repeat(3) }
}

pub fn junk_claim(state: StateNumber, deadline: Height) -> Record {
    Record { state, kind: RecordKind::Claim { deadline }, bytes: vec![1; 136] }
}

/// What the faucet must grant for each channel.
pub fn grant(kind: ChannelKind) -> (VerifyKey, Amount) {
    (seed("coins", 0).coin_key().public(), host_cost(kind, BALANCES, 1))
}

/// Every odd state has a claim lock.
pub struct Channel {
    pub number: usize,
    pub terms: Terms,
    keys: Sides<SignKey>,
}

impl Channel {
    /// Also returns the funding transaction.
    pub fn open(
        kind: ChannelKind,
        number: usize,
        coin: Coin,
        penalty_window: u16,
    ) -> (Self, Transaction) {
        let keys = Sides::from_fn(|side| SignKey::new(seed(&format!("{side:?}"), number)));
        let payer = seed("coins", 0).coin_key();
        let coin =
            channel::Coin { outpoint: coin.outpoint, amount: coin.amount, key: payer.public() };
        let sides = Sides::from_fn(|side| Contribution {
            balance: if side == Side::Host { BALANCES } else { 0 },
            channel_key: keys[side].public(),
            revocation_hashes: [0, 1].map(|state| secret(state).hash()),
            coins: if side == Side::Host { vec![coin] } else { Vec::new() },
            change_key: payer.public(),
        });
        let funding = Funding::new(kind, penalty_window, &sides).unwrap();
        let host = vec![payer.sign(funding.input_digests(Side::Host)[0])];
        let tx = funding.signed(Sides { host, guest: Vec::new() });
        (Self { number, terms: funding.terms(), keys }, tx)
    }

    pub fn uploader(&self, tower: usize) -> Uploader {
        let stamp_key = stamp_signer(&self.terms, &self.keys.guest);
        Uploader { stamp_key, ..Uploader::new(self.terms.tag(), self.number, 0, tower) }
    }

    pub fn phone_key(&self) -> VerifyKey {
        self.keys.guest.public()
    }

    /// The relay's.
    pub fn commitment(&self, state: StateNumber) -> Transaction {
        let commitment = Commitment::new(&self.terms, &self.state(state), Side::Host);
        commitment.signed(Sides::from_fn(|side| self.keys[side].sign(commitment.digest())))
    }

    /// What a penalty takes first.
    pub fn vault(&self, state: StateNumber) -> OutPoint {
        let tx = self.commitment(state);
        let largest = (0..).zip(&tx.output).max_by_key(|(_, output)| output.value).unwrap();
        OutPoint::new(tx.compute_txid(), largest.0)
    }

    pub fn penalty(&self, state: StateNumber) -> Record {
        let (contents, key) = (self.state(state), &self.keys.guest);
        let bytes = penalty_record(&self.terms, &contents, key, Side::Guest, &secret(state));
        Record { state, kind: RecordKind::Penalty, bytes }
    }

    /// As releases before 0.6.0 wrote it. Anybody can rewrap its transaction.
    pub fn old_penalty(&self, state: StateNumber) -> Record {
        let (contents, key) = (self.state(state), &self.keys.guest);
        let bytes = penalty_record_1(&self.terms, &contents, key, Side::Guest, &secret(state));
        Record { state, kind: RecordKind::Penalty, bytes }
    }

    pub fn claim(&self, state: StateNumber, deadline: Height) -> Record {
        let contents = self.state(state);
        let pair = Commitment::pair(&self.terms, &contents);
        let (own, successes) =
            (&pair.guest, Commitment::success_digests(&pair, &self.terms, &contents));
        let their_successes = successes.into_iter().map(|it| self.keys.host.sign(it)).collect();
        let their_commitment = Some(channel::CommitmentSignatures {
            commitment: self.keys.host.sign(own.digest()),
            second_stages: vec![self.keys.host.sign(own.second_stage_digests()[0])],
        });
        let live = LiveState { their_successes, their_commitment, ..LiveState::unsigned(contents) };
        let bytes = claim_record(&self.terms, &live, &self.keys.guest, &[preimage()]);
        Record { state, kind: RecordKind::Claim { deadline }, bytes: bytes.unwrap() }
    }

    fn state(&self, number: StateNumber) -> State {
        let hashes = vec![preimage().hash()];
        let claim = ClaimLock {
            hashes,
            amount: CLAIMED,
            timeout: 1,
            window: CLAIM_WINDOW,
            is_waivable: false,
        };
        State {
            number,
            balances: Sides { host: BALANCES - number % 2 * CLAIMED, guest: 0 },
            locks: Vec::new(),
            claims: Vec::from_iter((number % 2 == 1).then_some(claim)),
            revocation_hashes: Sides::from_fn(|_| secret(number).hash()),
        }
    }
}

pub fn preimage() -> Preimage {
    Preimage(seed("preimage", 0).0)
}

pub fn secret(state: StateNumber) -> RevocationSecret {
    RevocationSecret(seed("revocation", state as usize).0)
}
