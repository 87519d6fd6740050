//! States and commitments that `phone` does not make.

use bitcoin::hashes::Hash;
use bitcoin::sighash::{Prevouts, SighashCache};
use bitcoin::taproot::LeafVersion;
use bitcoin::{
    Amount, Script, ScriptBuf, TapLeafHash, TapSighashType, Transaction, TxOut, Witness,
};
use tallyfern_channel::records::{claim_record, claim_record_2, penalty_record, penalty_record_1};
use tallyfern_channel::tx::Commitment;
use tallyfern_channel::{LiveState, State, Terms};
use tallyfern_wire::channel::{ClaimLock, CommitmentSignatures, Side, Sides};
use tallyfern_wire::crypto::SignKey;
use tallyfern_wire::envelope::{Record, RecordKind};
use tallyfern_wire::{Height, Preimage};

use super::network::seed;
use super::phone::{BALANCES, CLAIM_WINDOW, CLAIMED, Channel, secret};

fn keys(channel: &Channel) -> Sides<SignKey> {
    Sides::from_fn(|side| SignKey::new(seed(&format!("{side:?}"), channel.number)))
}

/// State 1 of a channel, with claim locks.
pub struct Locked<'a> {
    channel: &'a Channel,
    state: State,
    preimages: Vec<Preimage>,
}

impl<'a> Locked<'a> {
    pub fn new(channel: &'a Channel, locks: usize, payments_each: usize) -> Self {
        let preimages = (0..locks * payments_each).map(|at| Preimage(seed("preimage", at).0));
        let preimages = Vec::from_iter(preimages);
        let lock = |own: &[Preimage]| ClaimLock {
            hashes: own.iter().map(Preimage::hash).collect(),
            amount: CLAIMED,
            timeout: 1,
            window: CLAIM_WINDOW,
            is_waivable: false,
        };
        let state = State {
            number: 1,
            balances: Sides { host: BALANCES - locks as u64 * CLAIMED, guest: 0 },
            locks: Vec::new(),
            claims: preimages.chunks(payments_each).map(lock).collect(),
            revocation_hashes: Sides::from_fn(|_| secret(1).hash()),
        };
        Self { channel, state, preimages }
    }

    pub fn with_window(mut self, window: u16) -> Self {
        self.state.claims.iter_mut().for_each(|lock| lock.window = window);
        self
    }

    pub fn with_timeout(mut self, timeout: Height) -> Self {
        self.state.claims.iter_mut().for_each(|lock| lock.timeout = timeout);
        self
    }

    pub fn with_amount(mut self, each: u64) -> Self {
        self.state.claims.iter_mut().for_each(|lock| lock.amount = each);
        self.state.balances.host = BALANCES - self.state.claims.len() as u64 * each;
        self
    }

    /// The relay's.
    pub fn commitment(&self) -> Transaction {
        self.commitment_of(Side::Host)
    }

    pub fn commitment_of(&self, publisher: Side) -> Transaction {
        let commitment = Commitment::new(&self.channel.terms, &self.state, publisher);
        let keys = keys(self.channel);
        commitment.signed(Sides::from_fn(|side| keys[side].sign(commitment.digest())))
    }

    pub fn penalty(&self) -> Record {
        let (terms, key) = (&self.channel.terms, &keys(self.channel).guest);
        let bytes = penalty_record(terms, &self.state, key, Side::Guest, &secret(1));
        Record { state: 1, kind: RecordKind::Penalty, bytes }
    }

    pub fn old_penalty(&self) -> Record {
        let (terms, key) = (&self.channel.terms, &keys(self.channel).guest);
        let bytes = penalty_record_1(terms, &self.state, key, Side::Guest, &secret(1));
        Record { state: 1, kind: RecordKind::Penalty, bytes }
    }

    pub fn claim(&self) -> Record {
        self.claim_by(claim_record)
    }

    /// As releases before 0.6.0 wrote it, for a channel of theirs. Anybody can rewrap its transaction.
    pub fn old_claim(&self) -> Record {
        self.claim_by(claim_record_2)
    }

    fn claim_by(
        &self,
        write: impl Fn(&Terms, &LiveState, &SignKey, &[Preimage]) -> Option<Vec<u8>>,
    ) -> Record {
        let (terms, keys) = (&self.channel.terms, keys(self.channel));
        let pair = Commitment::pair(terms, &self.state);
        let (own, successes) =
            (&pair.guest, Commitment::success_digests(&pair, terms, &self.state));
        let their_successes = successes.into_iter().map(|it| keys.host.sign(it)).collect();
        let second_stages = own.second_stage_digests().into_iter().map(|it| keys.host.sign(it));
        let their_commitment = Some(CommitmentSignatures {
            commitment: keys.host.sign(own.digest()),
            second_stages: second_stages.collect(),
        });
        let live = LiveState {
            their_successes,
            their_commitment,
            ..LiveState::unsigned(self.state.clone())
        };
        let bytes = write(terms, &live, &keys.guest, &self.preimages).unwrap();
        Record { state: 1, kind: RecordKind::Claim { deadline: Height::MAX }, bytes }
    }
}

/// State 0's commitment as `change` leaves it, for a channel of which one party has both keys.
pub fn reshaped(channel: &Channel, change: impl FnOnce(&mut Transaction)) -> Transaction {
    let mut tx = channel.commitment(0);
    change(&mut tx);
    let mut items = tx.input[0].witness.to_vec();
    let leaf = TapLeafHash::from_script(Script::from_bytes(&items[2]), LeafVersion::TapScript);
    let (value, script_pubkey) =
        (Amount::from_sat(channel.terms.capacity), channel.terms.funding_script());
    let spent = [TxOut { value, script_pubkey }];
    let digest = SighashCache::new(&tx)
        .taproot_script_spend_signature_hash(
            0,
            &Prevouts::All(&spent),
            leaf,
            TapSighashType::Default,
        )
        .unwrap()
        .to_byte_array();
    let keys = keys(channel);
    (items[0], items[1]) = (keys.guest.sign(digest).0.into(), keys.host.sign(digest).0.into());
    tx.input[0].witness = Witness::from_slice(&items);
    tx
}

/// An output that only takes room.
pub fn ballast() -> TxOut {
    TxOut { value: Amount::ZERO, script_pubkey: ScriptBuf::from(vec![0x6a]) }
}
