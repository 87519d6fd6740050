//! Opening a channel: request, accept, fund.

use bitcoin::{OutPoint, Transaction};
use tallyfern_wire::Amount;
use tallyfern_wire::channel::{
    ChannelKind, Coin, CommitmentSignatures, Contribution, Open, Side, Sides,
};
use tallyfern_wire::crypto::{SignKey, Signature, VerifyKey};

use crate::signing::Digests;
use crate::tx::{Funding, FundingError};
use crate::{Channel, ChannelKeys, LiveState, State, Violation, require};

#[derive(Clone, Debug, thiserror::Error)]
pub enum OpenError {
    #[error(transparent)]
    Funding(#[from] FundingError),
    #[error(transparent)]
    Violation(#[from] Violation),
}

/// What one side brings, with the keys that spend it.
#[derive(Clone)]
pub struct Stake {
    keys: ChannelKeys,
    contribution: Contribution,
    coin_keys: Vec<SignKey>,
}

impl Stake {
    pub fn new(
        keys: ChannelKeys,
        balance: Amount,
        coins: Vec<(OutPoint, Amount, SignKey)>,
        change_key: VerifyKey,
    ) -> Self {
        let (coins, coin_keys) = coins
            .into_iter()
            .map(|(outpoint, amount, key)| (Coin { outpoint, amount, key: key.public() }, key))
            .unzip();
        let contribution = Contribution {
            balance,
            channel_key: keys.signer().public(),
            revocation_hashes: [0, 1].map(|state| keys.revocation_secret(state).hash()),
            coins,
            change_key,
        };
        Self { keys, contribution, coin_keys }
    }

    pub fn coins(&self) -> impl Iterator<Item = OutPoint> {
        self.contribution.coins.iter().map(|coin| coin.outpoint)
    }
}

/// A channel whose two contributions are known.
struct Draft {
    side: Side,
    stake: Stake,
    theirs: Contribution,
    funding: Funding,
    state: State,
    digests: Digests,
}

/// A channel whose funding may now confirm. Store it before anything more is sent (R7).
pub struct Funded {
    pub channel: Channel,
    /// The funding's inputs. If another transaction spends one, the channel can never open.
    pub inputs: Vec<OutPoint>,
}

impl Draft {
    fn new(
        (kind, penalty_window): (ChannelKind, u16),
        side: Side,
        stake: Stake,
        theirs: Contribution,
    ) -> Result<Self, OpenError> {
        let sides =
            Sides::from_fn(|of| if of == side { &stake.contribution } else { &theirs }.clone());
        let funding = Funding::new(kind, penalty_window, &sides)?;
        let state = State {
            number: 0,
            balances: Sides::from_fn(|of| sides[of].balance),
            locks: Vec::new(),
            claims: Vec::new(),
            revocation_hashes: Sides::from_fn(|of| sides[of].revocation_hashes[0]),
        };
        state.check_limits(kind)?;
        let digests = Digests::new(&funding.terms(), &state);
        Ok(Self { side, stake, theirs, funding, state, digests })
    }

    fn sign_their_commitment(&self) -> Signature {
        self.digests.sign_commitment(self.stake.keys.signer(), self.side.other()).commitment
    }

    /// Coins are signed only once this side can get its money out again.
    fn sign_coins(&self, commitment: Signature) -> Result<(Funded, Vec<Signature>), Violation> {
        let given = CommitmentSignatures { commitment, second_stages: Vec::new() };
        self.digests.check_commitment(&self.theirs.channel_key, self.side, &given)?;
        let digests = self.funding.coin_digests(self.side);
        let signatures = self.stake.coin_keys.iter().zip(digests).map(|(key, d)| key.sign(d));
        let current = LiveState {
            state: self.state.clone(),
            their_splits: None,
            their_commitment: Some(given),
        };
        let (keys, next_hash) = (self.stake.keys.clone(), self.theirs.revocation_hashes[1]);
        let channel = Channel::new(self.funding.terms(), self.side, keys, current, next_hash);
        let their_coins = self.theirs.coins.iter().map(|coin| coin.outpoint);
        let inputs = self.stake.coins().chain(their_coins).collect();
        Ok((Funded { channel, inputs }, signatures.collect()))
    }
}

/// The guest, between its request and the host's answer. It has signed nothing.
#[derive(Clone)]
pub struct Applicant {
    pub kind: ChannelKind,
    pub stake: Stake,
    pub host_balance: Amount,
}

impl Applicant {
    pub fn request(&self) -> Open {
        let guest = self.stake.contribution.clone();
        Open::Request { kind: self.kind, guest, host_balance: self.host_balance }
    }

    pub fn fund(self, penalty_window: u16, answer: Open) -> Result<(Funded, Open), OpenError> {
        let Open::Accept { host, commitment } = answer else {
            return Err(Violation("an opening message out of turn").into());
        };
        require(host.balance == self.host_balance, "the host brings another balance than asked")?;
        let draft = Draft::new((self.kind, penalty_window), Side::Guest, self.stake, host)?;
        let (funded, coins) = draft.sign_coins(commitment)?;
        Ok((funded, Open::Fund { commitment: draft.sign_their_commitment(), coins }))
    }
}

/// The host, between its answer and the guest's signatures. Dropping it costs nothing.
pub struct Acceptor(Draft);

impl Acceptor {
    pub fn new(
        kind: ChannelKind,
        penalty_window: u16,
        stake: Stake,
        guest: Contribution,
    ) -> Result<(Self, Open), OpenError> {
        let host = stake.contribution.clone();
        let draft = Draft::new((kind, penalty_window), Side::Host, stake, guest)?;
        let commitment = draft.sign_their_commitment();
        Ok((Self(draft), Open::Accept { host, commitment }))
    }

    pub fn tag(&self) -> tallyfern_wire::Tag {
        self.0.funding.terms().tag()
    }

    pub fn own_coins(&self) -> impl Iterator<Item = OutPoint> {
        self.0.stake.coins()
    }

    /// Gives the signed funding transaction, to broadcast.
    pub fn finish(
        &self,
        commitment: Signature,
        guest: Vec<Signature>,
    ) -> Result<(Funded, Transaction), Violation> {
        let Self(draft) = self;
        let mut signed =
            draft.theirs.coins.iter().zip(draft.funding.coin_digests(Side::Guest)).zip(&guest);
        let valid = guest.len() == draft.theirs.coins.len()
            && signed.all(|((coin, digest), signature)| coin.key.verifies(digest, signature));
        require(valid, "a coin's signature is wrong or missing")?;
        let (funded, host) = draft.sign_coins(commitment)?;
        Ok((funded, draft.funding.signed(Sides { host, guest })))
    }
}
