//! A funded channel on a ledger, and the nodes that act on it.

use std::collections::BTreeMap;

use bitcoin::{OutPoint, Transaction};
use tallyfern_chain::Rejection;
use tallyfern_channel::closing::{Closing, HoldChoice, Resolution, Waiver};
use tallyfern_channel::records::{Plan, Remedy, claim_record, penalty_record, penalty_record_1};
use tallyfern_channel::tx::{ChainView, Commitment, FeeCoin, Funding, host_cost, reserve};
use tallyfern_channel::{LiveState, State, Terms};
use tallyfern_simchain::Ledger;
use tallyfern_wire::chain::{OutputStatus, Spend};
use tallyfern_wire::channel::{
    ChannelKind, ClaimLock, Coin, CommitmentSignatures, Contribution, Lock, Side, Sides,
};
use tallyfern_wire::crypto::{Secret, SignKey, digest};
use tallyfern_wire::deadlines::Margins;
use tallyfern_wire::envelope::RecordKind;
use tallyfern_wire::{Amount, Height, Preimage, RevocationSecret, StateNumber};

pub const WINDOW: u16 = 20;
pub const BALANCES: Amount = 10_000_000;
pub const TRUNK: ChannelKind = ChannelKind::trunk(1_000_000, Margins::SHORT);
pub const HOST_PAID_TRUNK: ChannelKind = ChannelKind::HostPaidTrunk { in_flight_cap: 1_000_000 };
pub const OLD_TRUNK: ChannelKind = ChannelKind::UnwaivableTrunk { in_flight_cap: 1_000_000 };
pub const SIDES: [Side; 2] = [Side::Host, Side::Guest];
pub const CLAIM: RecordKind = RecordKind::Claim { deadline: 0 };

pub fn key(name: &str) -> SignKey {
    SignKey::new(Secret(digest(name, &[])))
}

pub fn preimage(payment: u32) -> Preimage {
    Preimage(digest("preimage", &[&payment.to_le_bytes()]))
}

pub fn secret(side: Side, state: StateNumber) -> RevocationSecret {
    RevocationSecret(digest("secret", &[&[side as u8], &state.to_le_bytes()]))
}

pub fn lock(payment: u32, amount: Amount, expiry: Height, offered_by: Side) -> Lock {
    Lock { hash: preimage(payment).hash(), amount, expiry, offered_by }
}

pub fn hold(payment: u32, amount: Amount) -> Lock {
    lock(payment, amount, 60, Side::Guest)
}

pub fn claim(payments: std::ops::Range<u32>, amount: Amount) -> ClaimLock {
    let hashes = payments.map(|payment| preimage(payment).hash()).collect();
    ClaimLock { hashes, amount, timeout: 12, window: 5, is_waivable: false }
}

pub fn coin(ledger: &mut Ledger, key: &SignKey, amount: Amount) -> Coin {
    let outpoint = ledger.faucet(&[(key.public(), amount)]).unwrap()[0].outpoint;
    Coin { outpoint, amount, key: key.public() }
}

pub fn contribution(name: &str, balance: Amount, coins: Vec<Coin>) -> Contribution {
    let revocation_hashes = [0, 1].map(|state| secret(Side::Host, state).hash());
    let (channel_key, change_key) = (key(name).public(), key("change").public());
    Contribution { balance, channel_key, revocation_hashes, coins, change_key }
}

pub fn spends(ledger: &Ledger, watched: &[OutPoint]) -> BTreeMap<OutPoint, Spend> {
    let spend = |&outpoint: &OutPoint| match ledger.output(outpoint) {
        OutputStatus::Spent(spend) => Some((outpoint, spend)),
        _ => None,
    };
    watched.iter().filter_map(spend).collect()
}

/// Losing to a rival in the mempool is normal. Any other refusal is a fault.
pub fn broadcast(ledger: &mut Ledger, package: Vec<Transaction>) {
    match ledger.submit_package(package) {
        Ok(()) | Err(Rejection::ReplacementTooCheap { .. }) => {}
        Err(rejection) => panic!("refused at height {}: {rejection}", ledger.height()),
    }
}

pub struct Channel {
    pub terms: Terms,
    pub keys: Sides<SignKey>,
}

/// A ledger at height 2, with one channel.
pub fn open(kind: ChannelKind) -> (Ledger, Channel) {
    let mut ledger = Ledger::default();
    let channel = Channel::open(&mut ledger, kind, WINDOW, "first");
    ledger.mine(2);
    (ledger, channel)
}

impl Channel {
    pub fn open(ledger: &mut Ledger, kind: ChannelKind, window: u16, name: &str) -> Self {
        let names = Sides::from_fn(|side| format!("{name} {side:?}"));
        let coins = vec![coin(ledger, &key("coins"), host_cost(kind, BALANCES, 1))];
        let host = contribution(&names.host, BALANCES, coins);
        let sides = Sides { host, guest: contribution(&names.guest, 0, vec![]) };
        let funding = Funding::new(kind, window, &sides).unwrap();
        let host = vec![key("coins").sign(funding.input_digests(Side::Host)[0])];
        ledger.force(funding.signed(Sides { host, guest: vec![] })).unwrap();
        Self { terms: funding.terms(), keys: Sides::from_fn(|side| key(&names[side])) }
    }

    pub fn reserve(&self) -> Amount {
        reserve(self.terms.kind)
    }

    /// State 7. The host has what is left.
    pub fn state(&self, guest: Amount, mut locks: Vec<Lock>, claims: Vec<ClaimLock>) -> State {
        locks.sort_by_key(|lock| lock.hash);
        let locked =
            locks.iter().map(|lock| lock.amount).chain(claims.iter().map(|claim| claim.amount));
        let balances = Sides { host: BALANCES - guest - locked.sum::<Amount>(), guest };
        let revocation_hashes = Sides::from_fn(|side| secret(side, 7).hash());
        State { number: 7, balances, locks, claims, revocation_hashes }
    }

    pub fn commitment(&self, state: &State, publisher: Side) -> Transaction {
        let commitment = Commitment::new(&self.terms, state, publisher);
        commitment.signed(Sides::from_fn(|side| self.keys[side].sign(commitment.digest())))
    }

    /// A side that holds the other's signatures on `state`.
    pub fn node(&self, side: Side, state: &State) -> Node {
        let (pair, theirs) = (Commitment::pair(&self.terms, state), &self.keys[side.other()]);
        let splits = pair.host.split_digest().zip(pair.guest.split_digest());
        let their_splits = splits
            .map(|(host, guest)| Sides { host: theirs.sign(host), guest: theirs.sign(guest) });
        let stages = pair[side].second_stage_digests().into_iter();
        let their_commitment = Some(CommitmentSignatures {
            commitment: theirs.sign(pair[side].digest()),
            second_stages: stages.map(|digest| theirs.sign(digest)).collect(),
        });
        let successes = Commitment::success_digests(&pair, &self.terms, state).into_iter();
        let their_successes =
            successes.filter(|_| side == Side::Guest).map(|it| theirs.sign(it)).collect();
        let state = state.clone();
        let live = vec![LiveState {
            their_splits,
            their_successes,
            their_commitment,
            ..LiveState::unsigned(state)
        }];
        Node { live, revoked_below: 0, ..self.victim(side) }
    }

    /// A side that keeps no state, and has the other's secret for state 7.
    pub fn victim(&self, side: Side) -> Node {
        Node {
            terms: self.terms.clone(),
            side,
            key: self.keys[side].clone(),
            live: vec![],
            publish: false,
            may_be_behind: false,
            revoked_below: 8,
            preimages: BTreeMap::new(),
            holds: BTreeMap::new(),
            waivers: BTreeMap::new(),
            fee_coin: None,
        }
    }

    pub fn penalty_record(&self, state: &State, victim: Side) -> Vec<u8> {
        let secret = secret(victim.other(), state.number);
        penalty_record(&self.terms, state, &self.keys[victim], victim, &secret)
    }

    /// As releases before 0.6.0 wrote it.
    pub fn old_penalty_record(&self, state: &State) -> Vec<u8> {
        let secret = secret(Side::Host, state.number);
        penalty_record_1(&self.terms, state, &self.keys.guest, Side::Guest, &secret)
    }

    pub fn claim_record(&self, state: &State, payments: std::ops::Range<u32>) -> Option<Vec<u8>> {
        let preimages: Vec<_> = payments.map(preimage).collect();
        claim_record(
            &self.terms,
            &self.node(Side::Guest, state).live[0],
            &self.keys.guest,
            &preimages,
        )
    }

    /// Publishes the host's commitment, and opens `record` for it as a tower would.
    pub fn tower(
        &self,
        ledger: &mut Ledger,
        state: &State,
        kind: RecordKind,
        record: &[u8],
    ) -> Tower {
        let commitment = self.commitment(state, Side::Host);
        let remedy = Remedy::new(&commitment, kind, record, self.terms.penalty_window).unwrap();
        ledger.force(commitment).unwrap();
        Tower { remedy, published: ledger.height() + 1, fee_coin: None }
    }

    pub fn on_chain(&self, ledger: &Ledger, side: Side) -> Amount {
        ledger.coins(&self.keys[side].public()).iter().map(|coin| coin.amount).sum()
    }
}

fn view<'a>(
    ledger: &Ledger,
    spends: &'a BTreeMap<OutPoint, Spend>,
    coin: &'a Option<(Coin, SignKey)>,
) -> ChainView<'a> {
    let unspent =
        |coin: &Coin| matches!(ledger.output(coin.outpoint), OutputStatus::Unspent { .. });
    let coin = coin.as_ref().filter(|(coin, _)| unspent(coin));
    let fee_coin = coin.map(|(coin, key)| FeeCoin { coin: *coin, key });
    ChainView { spends, tip: ledger.height(), fee_rate: ledger.fee_rate(), fee_coin }
}

pub fn fee_coin(ledger: &mut Ledger) -> Option<(Coin, SignKey)> {
    Some((coin(ledger, &key("fees"), 1_000_000), key("fees")))
}

pub struct Tower {
    pub remedy: Remedy,
    pub published: Height,
    pub fee_coin: Option<(Coin, SignKey)>,
}

impl Tower {
    pub fn plan(&self, ledger: &Ledger) -> Plan {
        let spends = spends(ledger, &self.remedy.watch());
        self.remedy.plan(self.published, view(ledger, &spends, &self.fee_coin))
    }

    pub fn act(&self, ledger: &mut Ledger) -> Plan {
        let plan = self.plan(ledger);
        plan.offers.iter().for_each(|offer| broadcast(ledger, vec![offer.clone()]));
        plan
    }

    pub fn finish(&self, ledger: &mut Ledger) -> Plan {
        for _ in 0..200 {
            let plan = self.act(ledger);
            if plan.finished.is_some() {
                return plan;
            }
            ledger.mine(1);
        }
        panic!("the tower never finished");
    }
}

/// Starts from nothing at every block, as after a restart.
pub struct Node {
    terms: Terms,
    pub side: Side,
    pub key: SignKey,
    pub live: Vec<LiveState>,
    pub publish: bool,
    pub may_be_behind: bool,
    pub revoked_below: StateNumber,
    preimages: BTreeMap<tallyfern_wire::PaymentHash, Preimage>,
    /// `Take` unless listed.
    pub holds: BTreeMap<tallyfern_wire::PaymentHash, HoldChoice>,
    pub waivers: BTreeMap<tallyfern_wire::PaymentHash, Waiver>,
    pub fee_coin: Option<(Coin, SignKey)>,
}

impl Node {
    pub fn publishing(self) -> Self {
        Self { publish: true, ..self }
    }

    pub fn knowing(mut self, payments: impl IntoIterator<Item = u32>) -> Self {
        self.preimages.extend(payments.into_iter().map(preimage).map(|it| (it.hash(), it)));
        self
    }

    pub fn leaving(mut self, payments: impl IntoIterator<Item = u32>) -> Self {
        self.holds.extend(payments.into_iter().map(|it| (preimage(it).hash(), HoldChoice::Leave)));
        self
    }

    pub fn resolve(&self, ledger: &Ledger) -> Resolution {
        self.resolve_seeing(ledger, |watched| spends(ledger, watched))
    }

    pub fn resolve_seeing(
        &self,
        ledger: &Ledger,
        look: impl Fn(&[OutPoint]) -> BTreeMap<OutPoint, Spend>,
    ) -> Resolution {
        let closing = Closing {
            terms: &self.terms,
            side: self.side,
            key: &self.key,
            live: &self.live,
            publish: self.publish,
            may_be_behind: self.may_be_behind,
            their_secret: &|state| {
                (state < self.revoked_below).then(|| secret(self.side.other(), state))
            },
            preimage: &|hash| self.preimages.get(hash).copied(),
            hold: &|hold| self.holds.get(&hold.hash).copied().unwrap_or(HoldChoice::Take),
        };
        let mut watched = Vec::new();
        loop {
            let spends = look(&watched);
            let waivers = |hash: &_| self.waivers.get(hash).copied();
            let resolution = closing.resolve_with(view(ledger, &spends, &self.fee_coin), &waivers);
            if resolution.watch == watched {
                return resolution;
            }
            watched = resolution.watch;
        }
    }

    pub fn act(&self, ledger: &mut Ledger) -> Resolution {
        let resolution = self.resolve(ledger);
        resolution.packages.iter().for_each(|package| broadcast(ledger, package.clone()));
        resolution
    }
}

/// Runs until all are done. Idle blocks are skipped by `wake_at`, so a wrong one fails a test.
/// Checks that each node's list of coins is the chain's.
pub fn finish<const N: usize>(ledger: &mut Ledger, nodes: [&Node; N]) -> [Resolution; N] {
    for _ in 0..200 {
        let all = nodes.map(|node| node.act(ledger));
        let Some(next) = all.iter().filter_map(|resolution| resolution.wake_at).min() else {
            for (node, resolution) in nodes.iter().zip(&all) {
                assert!(resolution.done, "{:?} is stuck", node.side);
                let on_chain = ledger.coins(&node.key.public());
                assert_eq!(
                    received(resolution),
                    on_chain.iter().map(|coin| coin.amount).sum::<u64>()
                );
            }
            return all;
        };
        ledger.mine(next - ledger.height());
    }
    panic!("the close never ended");
}

pub fn received(resolution: &Resolution) -> Amount {
    resolution.coins.iter().map(|coin| coin.amount).sum()
}

/// Before fees.
pub fn won(resolution: &Resolution) -> Amount {
    received(resolution) + resolution.chain_fees
}

/// The host has published a state with one claim lock, and a tower has a record of `kind` for it.
pub fn claim_lock_published(kind: RecordKind) -> (Ledger, Channel, Tower) {
    let (mut ledger, channel) = open(ChannelKind::Phone);
    let state = channel.state(10, vec![], vec![claim(0..1, 5000)]);
    let record = match kind {
        RecordKind::Penalty => channel.penalty_record(&state, Side::Guest),
        RecordKind::Claim { .. } => channel.claim_record(&state, 0..1).unwrap(),
    };
    let tower = channel.tower(&mut ledger, &state, kind, &record);
    ledger.mine(1);
    (ledger, channel, tower)
}
