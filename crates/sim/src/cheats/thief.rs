//! A party that publishes any commitment that it holds, and takes each output as soon as it can.

use std::collections::BTreeMap;

use bitcoin::{OutPoint, Transaction};
use tallyfern_chain::ChainEvent;
use tallyfern_channel::closing::{Closing, HoldChoice, Resolution, Waiver};
use tallyfern_channel::tx::ChainView;
use tallyfern_channel::{Channel, LiveState};
use tallyfern_simchain::Ledger;
use tallyfern_wire::chain::{OutputStatus, Spend, USUAL_FEE_RATE};
use tallyfern_wire::channel::Side;
use tallyfern_wire::{Amount, Height, PaymentHash, Preimage};

use crate::{Actor, Env, Input, Party, World};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Miner {
    /// The thief queues in the mempool like everybody else.
    Neutral,
    /// Whatever is valid goes into the next block, outside its cap.
    Bribed,
}

/// One channel, as the thief's side once had it.
pub struct Job {
    channel: Channel,
    live: Vec<LiveState>,
    /// `None` leaves the close to the other side.
    publish_at: Option<Height>,
    punishes: bool,
    preimages: BTreeMap<PaymentHash, Preimage>,
    waivers: BTreeMap<PaymentHash, Waiver>,
    fee_rate: Amount,
    spends: BTreeMap<OutPoint, Spend>,
}

impl Job {
    /// Publishes the newest state that the other side has signed, at once.
    pub fn new(channel: &Channel) -> Self {
        let (channel, live) = (channel.clone(), channel.live_states().cloned().collect());
        let ((preimages, waivers, spends), fee_rate) = (Default::default(), USUAL_FEE_RATE);
        Self {
            channel,
            live,
            publish_at: Some(0),
            punishes: false,
            preimages,
            waivers,
            fee_rate,
            spends,
        }
    }

    /// Follows a close by either side with one of `live`, and punishes a revoked one.
    pub(crate) fn following(channel: &Channel, live: Vec<LiveState>) -> Self {
        Self { live, publish_at: None, punishes: true, ..Self::new(channel) }
    }

    /// Publishes the last complete state, even if a later one is signed.
    pub fn without_pending(mut self) -> Self {
        self.live.truncate(1);
        self
    }

    pub fn publishing_at(self, publish_at: Option<Height>) -> Self {
        Self { publish_at, ..self }
    }

    pub fn knowing(self, preimages: &[Preimage]) -> Self {
        Self { preimages: preimages.iter().map(|&it| (it.hash(), it)).collect(), ..self }
    }

    pub(crate) fn waiving(self, waivers: BTreeMap<PaymentHash, Waiver>) -> Self {
        Self { waivers, ..self }
    }

    /// As if the chain asked this much.
    pub(crate) fn bidding(self, fee_rate: Amount) -> Self {
        Self { fee_rate, ..self }
    }

    /// Signed, while the funding is unspent.
    pub fn commitment(mut self, ledger: &Ledger) -> Transaction {
        self.resolve(ledger).packages.remove(0).remove(0)
    }

    /// Offers all that it can take now. Losing a race is the expected outcome. Tells whether that is all.
    pub(crate) fn take(&mut self, ledger: &mut Ledger, miner: Miner) -> bool {
        let Resolution { packages, done, .. } = self.resolve(ledger);
        for tx in packages.into_iter().flatten() {
            match miner {
                Miner::Neutral => drop(ledger.submit(tx)),
                Miner::Bribed => drop(ledger.force(tx)),
            }
        }
        done
    }

    pub(crate) fn resolve(&mut self, ledger: &Ledger) -> Resolution {
        let Self { channel, live, publish_at, punishes, preimages, waivers, fee_rate, spends } =
            self;
        // An honest host leaves a claim lock to the payee once it has the preimages.
        let is_own_claim = |hash: &PaymentHash| {
            let mut claimed = live.iter().flat_map(|live| live.state.claimed_hashes());
            channel.side() == Side::Host && claimed.any(|it| it == hash)
        };
        let closing = Closing {
            terms: channel.terms(),
            side: channel.side(),
            key: channel.keys().signer(),
            live,
            publish: publish_at.is_some_and(|height| height <= ledger.height()),
            may_be_behind: false,
            their_secret: &|state| channel.their_secret(state).filter(|_| *punishes),
            preimage: &|hash| preimages.get(hash).copied().filter(|_| !is_own_claim(hash)),
            hold: &|_| HoldChoice::Take,
        };
        loop {
            let (tip, fee_rate) = (ledger.height(), *fee_rate);
            let chain = ChainView { spends, tip, fee_rate, fee_coin: None };
            let resolution = closing.resolve_with(chain, &|hash| waivers.get(hash).copied());
            let spent = resolution.watch.iter().filter_map(|&it| match ledger.output(it) {
                OutputStatus::Spent(spend) => Some((it, spend)),
                _ => None,
            });
            let spent = spent.collect();
            if *spends == spent {
                return resolution;
            }
            *spends = spent;
        }
    }
}

pub struct Thief {
    jobs: Vec<Job>,
    miner: Miner,
    acted_at: Option<tallyfern_chain::Cursor>,
}

impl Actor for Thief {
    fn handle(&mut self, env: &mut Env, me: Party, input: Input) {
        let tip = env.chain.ledger.tip();
        match input {
            Input::Start => env.follow_chain(me, tip),
            Input::Chain(ChainEvent::AtTip { .. }) if self.acted_at != Some(tip) => {}
            _ => return,
        }
        self.acted_at = Some(tip);
        for job in &mut self.jobs {
            job.take(&mut env.chain.ledger, self.miner);
        }
    }
}

impl World {
    /// `party` stops serving, and only steals from now on. A stranger can steal beside a party.
    pub fn turn_thief(&mut self, party: Party, jobs: Vec<Job>, miner: Miner) {
        party.relay().inspect(|&relay| self.kill_relay(relay));
        self.replace(party, Thief { jobs, miner, acted_at: None });
        self.run_for(0);
    }
}
