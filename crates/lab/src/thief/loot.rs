//! Picking, as a channel is used, the revoked state that would pay one side best.

use std::collections::VecDeque;

use bitcoin::Transaction;
use tallyfern_channel::tx::Commitment;
use tallyfern_channel::{Channel, ChannelKeys, LiveState, Terms};
use tallyfern_wire::channel::{CommitmentSignatures, Side, Sides};
use tallyfern_wire::crypto::Secret;
use tallyfern_wire::{Amount, StateNumber};

use super::Theft;

/// What a cheater on one side of a phone's channel could publish, learnt from the phone's wallet.
#[derive(Clone)]
pub struct Loot {
    side: Side,
    terms: Terms,
    phone_keys: ChannelKeys,
    current: LiveState,
    /// Revoked by the relay, and not yet acknowledged by towers. A wallet owes only a few.
    unacknowledged: VecDeque<LiveState>,
    /// The phone has sent its revocation of `current`, so the relay's will show that it arrived.
    has_revoked: bool,
    /// The phone revoked it with an update's last message, which the relay may never have got.
    unanswered: Option<LiveState>,
    is_hasty: bool,
    best: Option<LiveState>,
}

impl Loot {
    /// `side` is the cheater's: `Host` for the relay. `channel` is the phone's.
    pub fn new(side: Side, channel: &Channel) -> Self {
        Self {
            side,
            terms: channel.terms().clone(),
            phone_keys: channel.keys().clone(),
            current: complete_state(channel),
            unacknowledged: VecDeque::new(),
            has_revoked: false,
            unanswered: None,
            is_hasty: false,
            best: None,
        }
    }

    /// It also takes a state whose revocation may have been lost, which nobody need be able to punish.
    pub fn hasty(side: Side, channel: &Channel) -> Self {
        Self { is_hasty: true, ..Self::new(side, channel) }
    }

    /// For a side that publishes the channel's present state, to see what its locks bring.
    pub fn present(side: Side, channel: &Channel) -> Self {
        Self { best: Some(complete_state(channel)), ..Self::new(side, channel) }
    }

    /// Call it after every turn of the wallet.
    pub fn observe(&mut self, channel: &Channel) {
        if channel.state().number != self.current.state.number {
            let revoked = std::mem::replace(&mut self.current, complete_state(channel));
            match self.side {
                Side::Host => self.unacknowledged.push_back(revoked),
                // A backup need not have the relay's signatures.
                Side::Guest if revoked.their_commitment.is_none() => {}
                Side::Guest if self.has_revoked => self.consider(revoked),
                Side::Guest => {
                    let earlier = self.unanswered.replace(revoked);
                    earlier.into_iter().for_each(|earlier| self.consider(earlier));
                }
            }
        }
        // A relay signs only once the update before is complete. It sends a draft sooner.
        let signed = channel.publishable().state.number;
        let last = if self.is_hasty { channel.newest_state().number } else { signed };
        let is_passed = |it: &mut LiveState| last > it.state.number + 1;
        if let Some(revoked) = self.unanswered.take_if(is_passed) {
            self.consider(revoked);
        }
        self.has_revoked = signed > channel.state().number;
    }

    /// Call it for every `TowerAck`. Records are acknowledged in order.
    pub fn acknowledge(&mut self, state: StateNumber) {
        while let Some(live) = self.unacknowledged.pop_front_if(|live| live.state.number <= state) {
            if live.state.number == state {
                self.consider(live);
            }
        }
    }

    /// The state that a theft would publish, if there is one yet.
    pub fn best(&self) -> Option<StateNumber> {
        self.best.as_ref().map(|live| live.state.number)
    }

    pub fn terms(&self) -> &Terms {
        &self.terms
    }

    /// For loot on the phone's side.
    pub fn cheat(self) -> Option<Theft> {
        let live = self.best.filter(|_| self.side == Side::Guest)?;
        Some(Theft::new(self.terms, Side::Guest, self.phone_keys.signer().clone(), live))
    }

    /// For loot on the relay's side. `funding` is the transaction that opened the channel.
    pub fn breach(self, relay_seed: &Secret, funding: &Transaction) -> Option<Theft> {
        let state = self.best.filter(|_| self.side == Side::Host)?.state;
        let keys =
            tallyfern_relay::channel_keys(relay_seed, funding.input.first()?.previous_output);
        // Signatures are deterministic, so these are the ones that the phone gave its relay.
        let sign = |digest| self.phone_keys.signer().sign(digest);
        let Sides { host, guest } = Commitment::pair(&self.terms, &state);
        let splits = host.split_digest().zip(guest.split_digest());
        let live = LiveState {
            their_splits: splits
                .map(|(host, guest)| Sides { host: sign(host), guest: sign(guest) }),
            their_commitment: Some(CommitmentSignatures {
                commitment: sign(host.digest()),
                second_stages: host.second_stage_digests().into_iter().map(sign).collect(),
            }),
            ..LiveState::unsigned(state)
        };
        Some(Theft::new(self.terms, Side::Host, keys.signer().clone(), live))
    }

    /// Of states that pay the same, the latest has the most locks for a penalty to deal with.
    fn consider(&mut self, revoked: LiveState) {
        let pays = |LiveState { state, .. }: &LiveState| {
            // Claim locks time out to the relay.
            let claims = state.claims.iter().filter(|_| self.side == Side::Host);
            state.balances[self.side] + claims.map(|claim| claim.amount).sum::<Amount>()
        };
        if self.best.as_ref().is_none_or(|best| pays(&revoked) >= pays(best)) {
            self.best = Some(revoked);
        }
    }
}

fn complete_state(channel: &Channel) -> LiveState {
    channel.live_states().next().expect("the complete state comes first").clone()
}
