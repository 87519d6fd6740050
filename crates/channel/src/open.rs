//! Making a channel, from coins or as a splice of an old one. The guest signs last (R12).
//!
//! Neither side has anything to store, or to lose, until it signs the funding's inputs.

use bitcoin::{OutPoint, Transaction};
use tallyfern_wire::channel::{
    ChannelKind, Coin, CommitmentSignatures, Contribution, ExitSignatures, Open, Side, Sides,
    SplitSignatures,
};
use tallyfern_wire::crypto::{SignKey, Signature, VerifyKey};
use tallyfern_wire::{Amount, RevocationHash, Tag};

use crate::signing::{Digests, all_verify};
use crate::tx::{Exit, Funding, FundingError, Spliced};
use crate::{Channel, ChannelKeys, LiveState, State, Terms, Violation, require};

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
    pub contribution: Contribution,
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
            revocation_hashes: keys.first_hashes(),
            coins,
            change_key,
        };
        Self { keys, contribution, coin_keys }
    }

    /// For a channel that only whoever made `hashes` will be able to update.
    pub fn for_heir(mut self, hashes: [RevocationHash; 2]) -> Self {
        self.keys = ChannelKeys::without_seed(self.keys.signing_secret());
        self.contribution.revocation_hashes = hashes;
        self
    }

    pub fn coins(&self) -> impl Iterator<Item = OutPoint> {
        self.contribution.coins.iter().map(|coin| coin.outpoint)
    }
}

/// What both sides know before they say what they bring.
#[derive(Clone, Copy)]
pub struct Basis<'a> {
    /// Of the new channel.
    pub kind: ChannelKind,
    pub penalty_window: u16,
    /// The channel to splice, and what the guest pays the host for that.
    pub splice: Option<(&'a Channel, Amount)>,
}

/// A channel whose two contributions are known.
pub struct Draft {
    side: Side,
    stake: Stake,
    theirs: Contribution,
    funding: Funding,
    /// For each input that is the spliced channel's: this side's key there, and the other's.
    old_keys: Vec<(SignKey, VerifyKey)>,
    state: State,
    digests: Digests,
    their_splits: Option<SplitSignatures>,
    their_exit: Option<ExitSignatures>,
    is_free_deposit: bool,
}

/// A channel whose funding may now confirm. Store it before anything more is sent (R7).
pub struct Funded {
    pub channel: Channel,
    /// The funding's inputs. If another transaction spends one, the channel can never open.
    pub inputs: Vec<OutPoint>,
    /// It is a splice that takes coins of the guest's in, for no fee.
    pub is_free_deposit: bool,
}

impl Draft {
    /// The host's answer to a request.
    pub fn accept(
        basis: Basis,
        stake: Stake,
        guest: Contribution,
    ) -> Result<(Self, Open), OpenError> {
        let host = stake.contribution.clone();
        let draft = Self::new(basis, Side::Host, stake, guest)?;
        let splits = draft.digests.sign_splits(draft.stake.keys.signer());
        // The exit spends a funding that cannot confirm until this side has signed its inputs.
        let exit = Exit::new(&draft.funding.terms()).map(|it| it.sign(draft.stake.keys.signer()));
        Ok((draft, Open::Accept { host, splits, exit: exit.map(Box::new) }))
    }

    /// The guest's answer to `Open::Accept`.
    pub fn commit(basis: Basis, stake: Stake, answer: Open) -> Result<(Self, Open), OpenError> {
        let Open::Accept { host, splits, exit } = answer else { return Err(OUT_OF_TURN.into()) };
        let mut draft = Self::new(basis, Side::Guest, stake, host)?;
        draft.take_splits(splits)?;
        if let Some(built) = Exit::new(&draft.funding.terms()) {
            let given = *exit.ok_or(Violation("the exit's signatures are missing"))?;
            built.check(&given)?;
            draft.their_exit = Some(given);
        }
        let splits = draft.digests.sign_splits(draft.stake.keys.signer());
        let commitment = draft.sign_their_commitment();
        Ok((draft, Open::Commit { splits, commitment }))
    }

    /// The host's answer to `Open::Commit`.
    pub fn fund(mut self, answer: Open) -> Result<(Funded, Open), Violation> {
        let (Side::Host, Open::Commit { splits, commitment }) = (self.side, answer) else {
            return Err(OUT_OF_TURN);
        };
        self.take_splits(splits)?;
        let (funded, inputs) = self.sign_inputs(commitment)?;
        Ok((funded, Open::Fund { commitment: self.sign_their_commitment(), inputs }))
    }

    /// The guest's answer to `Open::Fund`: the whole transaction.
    pub fn sign(self, answer: Open) -> Result<(Funded, Transaction), Violation> {
        let (Side::Guest, Open::Fund { commitment, inputs: host }) = (self.side, answer) else {
            return Err(OUT_OF_TURN);
        };
        let old_key = self.old_keys.iter().map(|(_, theirs)| theirs);
        let keys = old_key.chain(self.theirs.coins.iter().map(|coin| &coin.key));
        let digests = self.funding.input_digests(Side::Host);
        require(
            all_verify(keys.map(VerifyKey::verifier), &digests, &host),
            "an input's signature is wrong or missing",
        )?;
        let (funded, guest) = self.sign_inputs(commitment)?;
        Ok((funded, self.funding.signed(Sides { host, guest })))
    }

    pub fn tag(&self) -> Tag {
        self.funding.terms().tag()
    }

    pub fn terms(&self) -> Terms {
        self.funding.terms()
    }

    /// On the guest: the host's signatures, checked.
    pub fn exit(&self) -> Option<ExitSignatures> {
        self.their_exit
    }

    /// On the guest: the channel as its diary keeps it.
    pub fn recalled(&self) -> Channel {
        let first = LiveState {
            their_splits: self.their_splits,
            ..LiveState::unsigned(self.state.clone())
        };
        Channel::recalled(self.terms(), self.their_exit, self.stake.keys.signing_secret(), first)
    }

    pub fn their_coins(&self) -> &[Coin] {
        &self.theirs.coins
    }

    pub fn stake(&self) -> &Stake {
        &self.stake
    }

    fn new(
        basis: Basis,
        side: Side,
        stake: Stake,
        theirs: Contribution,
    ) -> Result<Self, OpenError> {
        let sides =
            Sides::from_fn(|of| if of == side { &stake.contribution } else { &theirs }.clone());
        let old = basis.splice.map(|(old, _)| old);
        require(old.is_none_or(Channel::is_at_rest), "a splice of a channel in mid-update")?;
        let funding = match basis.splice {
            None => Funding::new(basis.kind, basis.penalty_window, &sides)?,
            Some((old, guest_fee)) => Funding::splice(
                basis.kind,
                Spliced { terms: old.terms(), state: old.state(), guest_fee },
                &sides,
            )?,
        };
        let state = State {
            number: 0,
            balances: Sides::from_fn(|of| sides[of].balance),
            locks: old.map(|old| old.state().locks.clone()).unwrap_or_default(),
            claims: Vec::new(),
            revocation_hashes: Sides::from_fn(|of| sides[of].revocation_hashes[0]),
        };
        state.check_limits(funding.terms().kind)?;
        let old_keys = old.map(|old| (old.keys().signer().clone(), old.terms().keys[side.other()]));
        let old_keys = old_keys.into_iter().cycle().take(funding.joint_inputs()).collect();
        let digests = Digests::new(&funding.terms(), &state);
        let (their_splits, their_exit) = (None, None);
        Ok(Self {
            side,
            stake,
            theirs,
            funding,
            old_keys,
            state,
            digests,
            their_splits,
            their_exit,
            is_free_deposit: matches!(basis.splice, Some((_, 0))) && !sides.guest.coins.is_empty(),
        })
    }

    /// R9: before this side signs the other's commitment.
    fn take_splits(&mut self, splits: Option<SplitSignatures>) -> Result<(), Violation> {
        require(splits.is_some() || !self.digests.has_splits(), "split signatures are missing")?;
        splits.iter().try_for_each(|given| {
            self.digests.check_splits(self.theirs.channel_key.verifier(), given)
        })?;
        self.their_splits = splits;
        Ok(())
    }

    fn sign_their_commitment(&self) -> Signature {
        self.digests.sign_commitment(self.stake.keys.signer(), self.side.other()).commitment
    }

    /// Inputs are signed only once this side can get its money out again.
    fn sign_inputs(&self, commitment: Signature) -> Result<(Funded, Vec<Signature>), Violation> {
        let given = CommitmentSignatures { commitment, second_stages: Vec::new() };
        self.digests.check_commitment(self.theirs.channel_key.verifier(), self.side, &given)?;
        let keys = self.old_keys.iter().map(|(own, _)| own).chain(&self.stake.coin_keys);
        let signatures =
            keys.zip(self.funding.input_digests(self.side)).map(|(key, d)| key.sign(d));
        let (state, their_splits) = (self.state.clone(), self.their_splits);
        let current =
            LiveState { their_splits, their_commitment: Some(given), ..LiveState::unsigned(state) };
        let (keys, next_hash) = (self.stake.keys.clone(), self.theirs.revocation_hashes[1]);
        let mut channel = Channel::new(self.funding.terms(), self.side, keys, current, next_hash);
        channel.their_exit = self.their_exit.map(Box::new);
        let (inputs, is_free_deposit) = (self.funding.inputs(), self.is_free_deposit);
        Ok((Funded { channel, inputs, is_free_deposit }, signatures.collect()))
    }
}

const OUT_OF_TURN: Violation = Violation("an opening message out of turn");
