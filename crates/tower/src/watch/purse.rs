//! The tower's own coins.
//!
//! A coin serves one transaction a block. With more cases than coins, a few shams would hold them
//! all, so the purse then cuts pieces off its coins, and lends those at once. If fees rise before a
//! cut confirms, the next cut pays for it too.

mod pools;

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{OutPoint, Transaction, Txid};
use tallyfern_chain::Rejection;
use tallyfern_channel::tx::{FeeCoin, recoin};
use tallyfern_wire::chain::Coin;
use tallyfern_wire::crypto::{SignKey, VerifyKey};
use tallyfern_wire::{Amount, Height, channel};

use self::pools::Lent;

const MAX_PIECES: usize = 64;
const MAX_CUTS: usize = 256;
const MAX_FEE_RATE: Amount = 1024;

#[derive(Clone, Copy)]
pub(super) struct Loan {
    /// The output that names the bid.
    pub to: OutPoint,
    pub amount: Amount,
    pub fee_rate: Amount,
    /// For a claim, or late in a window. While coins are scarce, others get only half of them.
    pub is_urgent: bool,
}

impl Loan {
    /// With its rate as the offer rounds it.
    fn rounded(self) -> Self {
        Self { fee_rate: self.fee_rate.clamp(1, MAX_FEE_RATE).next_power_of_two(), ..self }
    }
}

/// How a cut stands in the mempool.
struct Standing {
    parent: Txid,
    vbytes: u64,
    /// What it pays, or a later cut does for it.
    fee_rate: Amount,
    has_missed_a_block: bool,
    /// What it would have to pay to replace another spend of its coin, if one is in its way.
    toll: Option<Amount>,
}

pub(super) struct Purse {
    key: SignKey,
    owner: VerifyKey,
    /// Listing costs the chain, so it is done only in an emergency, and once a block.
    listed: Option<Height>,
    wanted: bool,
    is_scarce: bool,
    /// Those that are confirmed, and those of `cuts`.
    known: BTreeSet<Coin>,
    free: BTreeSet<(Amount, OutPoint)>,
    /// The last loan of each coin that is not free.
    lent: BTreeMap<Coin, Lent>,
    /// Those whose offers were below the going rate at the last listing.
    outbid: BTreeSet<(Amount, OutPoint)>,
    /// Yet to confirm, parents first.
    cuts: Vec<Transaction>,
    standings: BTreeMap<Txid, Standing>,
    /// Of the cuts that were given up at the last listing, by their coins.
    tolls: BTreeMap<OutPoint, Amount>,
    /// Since the last listing.
    loans: usize,
}

impl Purse {
    pub fn new(key: SignKey) -> Self {
        let (known, free, lent, outbid, cuts, standings, tolls) = Default::default();
        let (owner, listed, wanted, is_scarce) = (key.public(), None, false, false);
        Self {
            owner,
            key,
            listed,
            wanted,
            is_scarce,
            known,
            free,
            lent,
            outbid,
            cuts,
            standings,
            tolls,
            loans: 0,
        }
    }

    pub fn owner(&self) -> VerifyKey {
        self.owner
    }

    pub fn key(&self) -> &SignKey {
        &self.key
    }

    pub fn fee_coin(&self, Coin { outpoint, amount }: Coin) -> FeeCoin<'_> {
        FeeCoin { coin: channel::Coin { outpoint, amount, key: self.owner }, key: &self.key }
    }

    /// To offer ahead of whatever spends a coin that was lent.
    pub fn cuts(&self) -> &[Transaction] {
        &self.cuts
    }

    /// A spend that a restart has made it forget may be in a cut's way.
    pub fn hear(&mut self, cut: Txid, result: &Result<(), Rejection>) {
        let toll = match result {
            Err(Rejection::ReplacementTooCheap { required, .. }) => Some(*required),
            _ => None,
        };
        self.standings.entry(cut).and_modify(|it| it.toll = toll);
    }

    /// For a coin that has not reached the mempool.
    pub fn take_back(&mut self, coin: Coin, bid: OutPoint) {
        if self.is_still_with(&coin, bid) {
            self.lent.remove(&coin);
            self.outbid.remove(&(coin.amount, coin.outpoint));
            self.free.insert((coin.amount, coin.outpoint));
        }
    }

    /// The key whose coins to list now, if it is time to.
    pub fn key_to_list(&mut self, tip: Height, claims_open: bool) -> Option<VerifyKey> {
        // A claim's window can be too short to spend a block on finding out that it needs a coin.
        let due = (self.wanted || claims_open || !self.cuts.is_empty()) && self.listed != Some(tip);
        due.then(|| {
            (self.listed, self.wanted) = (Some(tip), false);
            self.owner
        })
    }

    pub fn list(&mut self, coins: Vec<Coin>, held: impl Iterator<Item = Coin>, going_rate: Amount) {
        let mut unspent = BTreeMap::from_iter(coins.iter().map(|it| (it.outpoint, it.amount)));
        self.tolls.clear();
        self.cuts.retain(|cut| {
            let coin = cut.input[0].previous_output;
            if let Some(toll) = self.standings.get(&cut.compute_txid()).and_then(|it| it.toll) {
                let is_worth_it = unspent.get(&coin).is_some_and(|amount| toll <= amount / 4);
                self.tolls.extend(is_worth_it.then_some((coin, toll)));
                return false;
            }
            let waits = unspent.remove(&coin).is_some();
            unspent.extend(outputs(cut).filter(|_| waits).map(|it| (it.outpoint, it.amount)));
            waits
        });
        let waiting = BTreeSet::from_iter(self.cuts.iter().map(Transaction::compute_txid));
        self.standings.retain(|txid, _| waiting.contains(txid));
        self.standings.values_mut().for_each(|it| it.has_missed_a_block = true);
        self.known =
            unspent.into_iter().map(|(outpoint, amount)| Coin { outpoint, amount }).collect();
        self.free = self.known.iter().map(|coin| (coin.amount, coin.outpoint)).collect();
        self.loans = 0;
        let held = BTreeSet::from_iter(held.filter(|coin| self.known.contains(coin)));
        self.lent.retain(|coin, _| held.contains(coin));
        self.outbid.clear();
        for coin in held {
            self.free.remove(&(coin.amount, coin.outpoint));
            if self.lent.get(&coin).is_none_or(|it| it.fee_rate < going_rate) {
                self.outbid.insert((coin.amount, coin.outpoint));
            }
        }
    }

    /// So many cases may want a coin in this block.
    pub fn expect(&mut self, borrowers: usize) {
        self.is_scarce = borrowers > self.free.len().max(1);
    }

    /// The coin that a bid holds if that will do, or else the smallest free one that will.
    pub fn lend(&mut self, held: &[Coin], loan: Loan) -> Option<Coin> {
        self.wanted = true;
        let coin = self.find(held, loan.rounded())?;
        self.note_loan(coin, loan.rounded());
        Some(coin)
    }

    /// Whether a coin that a bid has had is unspent, and no other has taken it over.
    fn is_still_with(&self, coin: &Coin, bid: OutPoint) -> bool {
        self.known.contains(coin) && self.lent.get(coin).is_none_or(|it| it.to == bid)
    }

    fn note_loan(&mut self, coin: Coin, Loan { to, amount, fee_rate, .. }: Loan) {
        self.free.remove(&(coin.amount, coin.outpoint));
        self.outbid.remove(&(coin.amount, coin.outpoint));
        self.lent.insert(coin, Lent { to, fee: amount, fee_rate });
    }

    fn find(&mut self, held: &[Coin], loan: Loan) -> Option<Coin> {
        let will_do = |coin: &Coin| coin.amount >= loan.amount && self.is_still_with(coin, loan.to);
        let (held, fee_rate) = (held.iter().copied().find(will_do), loan.fee_rate);
        let keeps_the_rest = self.is_scarce && self.free.len() <= self.known.len() / 2;
        if held.is_some_and(|coin| self.arrears(coin, fee_rate) == 0)
            || keeps_the_rest && !loan.is_urgent
        {
            return held;
        }
        let Some(coin) = self.choose(loan) else { return held };
        self.loans += 1;
        let lent = match self.cut(coin, loan) {
            Some(cut) => self.note_cut(cut, coin, fee_rate),
            None if self.arrears(coin, fee_rate) == 0 => coin,
            None => return held,
        };
        self.free.remove(&(coin.amount, coin.outpoint));
        Some(lent)
    }

    /// If each waits for a cut that is stuck, it is the largest, as it may have arrears to pay.
    fn choose(&self, loan: Loan) -> Option<Coin> {
        let smallest = (loan.amount, OutPoint { vout: 0, ..OutPoint::null() });
        let mut coins =
            self.free.range(smallest..).map(|&(amount, outpoint)| Coin { outpoint, amount });
        let keeps_up = |coin: &Coin| {
            let standing = self.standings.get(&coin.outpoint.txid);
            standing.is_none_or(|it| !it.has_missed_a_block && it.fee_rate >= loan.fee_rate)
        };
        coins.clone().find(keeps_up).or_else(|| coins.next_back())
    }

    /// The cuts that `coin` waits for, the last first.
    fn lineage(&self, coin: Coin) -> impl Iterator<Item = (&Txid, &Standing)> {
        let last = self.standings.get_key_value(&coin.outpoint.txid);
        std::iter::successors(last, |(_, it)| self.standings.get_key_value(&it.parent))
    }

    /// The fee for those that pay under `fee_rate`, and the coin's toll. Either would hold an offer back.
    fn arrears(&self, coin: Coin, fee_rate: Amount) -> Amount {
        let lagging = self.lineage(coin).filter(|(_, it)| it.fee_rate < fee_rate);
        let toll = self.tolls.get(&coin.outpoint).copied();
        lagging.map(|(_, it)| it.vbytes * fee_rate).chain(toll).sum()
    }

    /// Its first output is for the loan. Few sizes, and no more pieces than loans so far, leave few
    /// unused. One with no pieces only pays the arrears.
    fn cut(&self, coin: Coin, loan: Loan) -> Option<Transaction> {
        let (piece, arrears) =
            (loan.amount.checked_next_power_of_two()?, self.arrears(coin, loan.fee_rate));
        // One piece's worth is left for the fee and the rest.
        let fit = usize::try_from((coin.amount / piece).saturating_sub(1)).unwrap_or(MAX_PIECES);
        let wants_pieces = self.is_scarce && loan.is_urgent && self.cuts.len() < MAX_CUTS;
        let most = if wants_pieces { fit.min(self.loans).min(MAX_PIECES) } else { 0 };
        let least = usize::from(arrears == 0 || self.cuts.len() >= 2 * MAX_CUTS);
        let whole = self.fee_coin(coin).coin;
        (least..=most)
            .rev()
            .find_map(|pieces| {
                recoin(&whole, &self.key, &vec![piece; pieces], loan.fee_rate, arrears)
            })
            .filter(|cut| cut.output[0].value.to_sat() >= loan.amount)
    }

    /// Gives its first output.
    fn note_cut(&mut self, cut: Transaction, coin: Coin, fee_rate: Amount) -> Coin {
        for txid in Vec::from_iter(self.lineage(coin).map(|(txid, _)| *txid)) {
            self.standings.entry(txid).and_modify(|it| it.fee_rate = it.fee_rate.max(fee_rate));
        }
        let (parent, vbytes) = (coin.outpoint.txid, cut.vsize() as u64);
        let standing = Standing { parent, vbytes, fee_rate, has_missed_a_block: false, toll: None };
        self.standings.insert(cut.compute_txid(), standing);
        self.known.remove(&coin);
        self.known.extend(outputs(&cut));
        self.free.extend(outputs(&cut).skip(1).map(|it| (it.amount, it.outpoint)));
        let first = outputs(&cut).next().expect("a cut has a rest");
        self.cuts.push(cut);
        first
    }
}

fn outputs(tx: &Transaction) -> impl Iterator<Item = Coin> {
    let txid = tx.compute_txid();
    (0..).zip(&tx.output).map(move |(vout, output)| Coin {
        outpoint: OutPoint::new(txid, vout),
        amount: output.value.to_sat(),
    })
}
