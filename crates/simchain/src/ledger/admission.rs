//! How offered transactions get in. Script checks are a step apart, so that a server can run
//! them on every core while the ledger does other work: `screen`, `verify`, `admit`.

use std::collections::{BTreeSet, HashMap, HashSet};

use bitcoin::{OutPoint, Transaction, Txid};
use tallyfern_chain::Rejection;
use tallyfern_wire::Amount;
use tallyfern_wire::chain::{USUAL_FEE_RATE, is_commitment};

use super::Ledger;
use super::mempool::{Arrival, Bid};
use super::records::Output;
use super::rules::{self, Offer};
use crate::Store;

/// Bounds the work that one mempool transaction can cause.
pub const MAX_ANCESTORS: usize = 100;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Route {
    Mempool,
    /// Into the next block, whatever it pays and whatever it conflicts with in the mempool.
    Forced,
}

/// Transactions, parents first, that get in together or not at all.
pub(crate) type Package = Result<Vec<Offer>, Rejection>;

pub(crate) fn package(txs: Vec<Transaction>, route: Route) -> Package {
    rules::check_package(&txs)?;
    if route == Route::Mempool {
        tallyfern_chain::package::check_package_cost(&txs)?;
    }
    Ok(txs.into_iter().map(Offer::new).collect())
}

/// A transaction that is new to the ledger and breaks no rule, scripts aside.
struct Candidate {
    offer: Offer,
    spent: Vec<Output>,
    bid: Bid,
}

/// A package that waits for its script checks.
pub(crate) struct Screened {
    offers: Vec<Offer>,
    candidates: Vec<Candidate>,
}

/// A package whose scripts pass. An outpoint names its output for good, so they always will.
pub(crate) struct Verified(Vec<Offer>);

impl Verified {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl Screened {
    /// `run` gets each new transaction with its script check, and gives the verdict.
    pub fn verify(
        self,
        run: impl Fn(&Transaction, &dyn Fn() -> Result<(), Rejection>) -> Result<(), Rejection>,
    ) -> Result<Verified, Rejection> {
        for Candidate { offer, spent, .. } in &self.candidates {
            run(&offer.tx, &|| rules::check_scripts(offer, spent))?;
        }
        Ok(Verified(self.offers))
    }
}

/// Transactions that are not in the ledger yet, but that later ones may spend from.
type Earlier = HashMap<Txid, Offer>;

impl<S: Store> Ledger<S> {
    /// Turns away all that it can without running a script. A package may spend from earlier ones.
    pub(crate) fn screen(
        &self,
        packages: Vec<Package>,
        route: Route,
    ) -> Vec<Result<Screened, Rejection>> {
        let mut earlier = Earlier::new();
        let screen = |package: Package| {
            let offers = package?;
            let mut candidates = self.candidates(&offers, &mut earlier)?;
            if route == Route::Mempool
                && let Err(rejection) = self.check_policy(&candidates)
                && !self.may_compete(&rejection)
            {
                return Err(rejection);
            }
            for lighter in offers.iter().filter(|offer| self.mempool.has_heavier(offer)) {
                candidates.push(self.candidate(lighter.clone(), &earlier)?);
            }
            // Any other known one's witness goes unchecked, so the ledger's own copy stands in for it.
            let checked = |offer: &Offer| {
                let new = candidates.iter().map(|it| &it.offer).find(|it| it.txid == offer.txid);
                new.or_else(|| self.unconfirmed(offer.txid)).cloned()
            };
            Ok(Screened { offers: offers.iter().filter_map(checked).collect(), candidates })
        };
        packages.into_iter().map(screen).collect()
    }

    /// It keeps every refused offer for the next block, however many there are.
    pub(crate) fn admit(
        &mut self,
        packages: Vec<Result<Verified, Rejection>>,
        route: Route,
    ) -> Vec<Result<(), Rejection>> {
        let admit = |package: Result<_, _>| self.admit_one(package?, route, u64::MAX).map(drop);
        let results = packages.into_iter().map(admit).collect();
        self.store_promises();
        results
    }

    /// As [`Self::admit`], but a refused package for which there is no room comes back, and must be
    /// admitted after the next block. Of a package that got in, nothing comes back.
    pub(crate) fn admit_what_fits(
        &mut self,
        packages: Vec<Result<Verified, Rejection>>,
        route: Route,
    ) -> Vec<Result<Verified, Rejection>> {
        let max_bytes = self.params.max_mempool_bytes;
        let left = packages.into_iter().map(|it| self.admit_one(it?, route, max_bytes)).collect();
        self.store_promises();
        left
    }

    /// Judges the package again, as the ledger may have changed while its scripts ran.
    fn admit_one(
        &mut self,
        Verified(offers): Verified,
        route: Route,
        max_refused_bytes: u64,
    ) -> Result<Verified, Rejection> {
        offers.iter().for_each(|offer| self.mempool.lighten(offer));
        let candidates = self.candidates(&offers, &mut Earlier::new())?;
        match route {
            Route::Mempool => match self.enter_mempool(&candidates) {
                Err(rejection) if self.may_compete(&rejection) => {
                    if self.refused.room(max_refused_bytes) == 0 {
                        return Ok(Verified(offers));
                    }
                    candidates.into_iter().for_each(|it| self.refused.add(it.offer, it.bid));
                    return Err(rejection);
                }
                verdict => verdict?,
            },
            Route::Forced => {
                self.check_room_to_promise()?;
                offers.into_iter().try_for_each(|offer| self.promise(offer))?;
            }
        }
        Ok(Verified(Vec::new()))
    }

    /// Whether a refused package still competes for the next block. The offers in its way may never
    /// be paid for, so their price proves nothing.
    fn may_compete(&self, rejection: &Rejection) -> bool {
        use Rejection::{MempoolFull, ReplacementTooCheap, TooManyReplacements};
        matches!(rejection, ReplacementTooCheap { .. } | MempoolFull | TooManyReplacements)
            && !self.forgets_replaced
    }

    /// Into the mempool, with no fee asked, for a transaction that conflicts with nothing there
    /// and whose scripts are known to pass.
    pub(super) fn readmit(&mut self, offer: Offer) {
        if let Ok(candidate) = self.candidate(offer, &Earlier::new())
            && self.conflicts(&candidate.offer).is_empty()
        {
            self.enter(candidate);
        }
    }

    pub(super) fn is_still_valid(&self, family: &[Offer]) -> bool {
        self.candidates(family, &mut Earlier::new()).is_ok()
    }

    /// Returns a replaced family to the mempool in place of its rivals, if it is still valid.
    pub(super) fn take_back(&mut self, family: &[Offer]) -> bool {
        let Ok(family) = self.candidates(family, &mut Earlier::new()) else { return false };
        let conflicts = family.iter().flat_map(|member| self.conflicts(&member.offer)).collect();
        let rivals = self.mempool.with_descendants(conflicts);
        // Its members were replaced at different times, and may be rivals of each other.
        let mut spent = HashSet::new();
        if !inputs(&family).all(|outpoint| spent.insert(outpoint))
            || self.check_spends_none_of(&family, &rivals).is_err()
        {
            return false;
        }
        self.mempool.evict(rivals);
        family.into_iter().for_each(|member| self.enter(member));
        true
    }

    fn enter(&mut self, Candidate { offer, bid, .. }: Candidate) {
        self.replaced.remove(offer.txid);
        self.mempool.insert(offer, bid);
    }

    pub(super) fn check_room_to_promise(&self) -> Result<(), Rejection> {
        let full = self.promised.memory_bytes > self.params.max_mempool_bytes;
        if full { Err(Rejection::MempoolFull) } else { Ok(()) }
    }

    pub(super) fn knows(&self, txid: Txid) -> bool {
        self.in_mempool(txid) || self.height_of(txid).is_some()
    }

    fn candidates(
        &self,
        offers: &[Offer],
        earlier: &mut Earlier,
    ) -> Result<Vec<Candidate>, Rejection> {
        let mut candidates = Vec::new();
        for offer in offers.iter().filter(|offer| !self.knows(offer.txid)) {
            // Or a padded twin would take the place of what was replaced.
            let kept = self.replaced.get(offer.txid).map(|(kept, _)| kept);
            let offer = kept.filter(|kept| kept.vbytes < offer.vbytes).unwrap_or(offer);
            candidates.push(self.candidate(offer.clone(), earlier)?);
            earlier.insert(offer.txid, offer.clone());
        }
        Ok(candidates)
    }

    fn candidate(&self, offer: Offer, earlier: &Earlier) -> Result<Candidate, Rejection> {
        let tx = &offer.tx;
        let spent = tx.input.iter().map(|input| self.spendable(input.previous_output, earlier));
        let spent = spent.collect::<Result<Vec<_>, _>>()?;
        let fee = rules::fee(tx, &spent)?.into();
        rules::check_locks(tx, &spent, self.height())?;
        let bid = Bid { fee, vbytes: offer.vbytes, slots: rules::slots(tx, &spent) };
        Ok(Candidate { offer, spent, bid })
    }

    /// An unconfirmed output counts as being in the next block.
    fn spendable(&self, outpoint: OutPoint, earlier: &Earlier) -> Result<Output, Rejection> {
        let output = match earlier.get(&outpoint.txid).or_else(|| self.unconfirmed(outpoint.txid)) {
            Some(Offer { tx, .. }) => tx.output.get(outpoint.vout as usize).map(|out| Output {
                out: out.clone(),
                height: self.height() + 1,
                of_commitment: is_commitment(tx),
                spender: None,
            }),
            None => self.history().output(outpoint),
        };
        let output = output.ok_or(Rejection::MissingInput(outpoint))?;
        if output.spender.is_some() || self.promised.spends(outpoint) {
            return Err(Rejection::AlreadySpent(outpoint));
        }
        Ok(output)
    }

    pub(super) fn conflicts(&self, offer: &Offer) -> BTreeSet<Arrival> {
        let inputs = offer.tx.input.iter();
        inputs.filter_map(|input| self.mempool.spender(input.previous_output)).collect()
    }

    /// The mempool's terms. Returns what the package would replace.
    fn check_policy(&self, package: &[Candidate]) -> Result<BTreeSet<Arrival>, Rejection> {
        let (mut whole, block_txs) = (Bid::default(), self.params.block_txs);
        let (mut parents, mut conflicts) = (BTreeSet::new(), BTreeSet::new());
        for (place, Candidate { offer, bid, .. }) in package.iter().enumerate().rev() {
            if bid.slots > block_txs.into() {
                return Err(Rejection::TooManySlots { slots: bid.slots, block_txs });
            }
            whole += *bid;
            // Only a child can make up for a transaction that pays too little.
            let mut later_inputs =
                package[place + 1..].iter().flat_map(|later| &later.offer.tx.input);
            let has_child = later_inputs.any(|input| input.previous_output.txid == offer.txid);
            check_usual_fee(if has_child { whole } else { *bid })?;
            parents.extend(self.mempool.parents_of(offer));
            conflicts.extend(self.conflicts(offer));
        }
        if !self.has_few_ancestors(parents, package.len()) {
            return Err(Rejection::TooManyAncestors { limit: MAX_ANCESTORS });
        }
        let replaced = self.mempool.with_descendants(conflicts.clone());
        self.check_spends_none_of(package, &replaced)?;
        self.check_replacement(whole, &conflicts)?;
        // Or a stranger's dear transaction would put a cheap spend in the place of a dearer one.
        for family in families(package).into_iter().filter(|it| it.len() < package.len()) {
            let mut bid = Bid::default();
            family.iter().for_each(|member| bid += member.bid);
            check_usual_fee(bid)?;
            let conflicts = family.iter().flat_map(|member| self.conflicts(&member.offer));
            self.check_replacement(bid, &conflicts.collect())?;
        }
        Ok(conflicts)
    }

    pub(super) fn has_few_ancestors(&self, parents: BTreeSet<Arrival>, new_txs: usize) -> bool {
        self.mempool.with_ancestors(parents).len() + new_txs <= MAX_ANCESTORS + 1
    }

    fn check_spends_none_of(
        &self,
        package: &[Candidate],
        replaced: &BTreeSet<Arrival>,
    ) -> Result<(), Rejection> {
        let goes = |txid| self.mempool.arrival(txid).is_some_and(|at| replaced.contains(&at));
        let orphan = inputs(package).find(|outpoint| goes(outpoint.txid));
        orphan.map_or(Ok(()), |outpoint| Err(Rejection::SpendsReplaced(outpoint)))
    }

    /// A replacement beats each conflict's rate, and pays for all that goes and for its own size.
    fn check_replacement(
        &self,
        whole: Bid,
        conflicts: &BTreeSet<Arrival>,
    ) -> Result<(), Rejection> {
        let Some(&first) = conflicts.first() else { return Ok(()) };
        let replaced = self.mempool.with_descendants(conflicts.clone());
        let bid = |&arrival: &Arrival| self.mempool.entry(arrival).bid_to_beat();
        let vbytes = u128::from(whole.vbytes);
        let lost_fees: u128 = replaced.iter().filter_map(bid).map(|old| old.fee).sum();
        let to_beat = conflicts
            .iter()
            .filter_map(bid)
            .map(|old| old.fee * vbytes / u128::from(old.vbytes) + 1);
        let required = to_beat.fold(lost_fees + vbytes * u128::from(USUAL_FEE_RATE), u128::max);
        if whole.fee < required {
            let conflict = self.mempool.entry(first).offer.txid;
            let (fee, required) = (clamp(whole.fee), clamp(required));
            return Err(Rejection::ReplacementTooCheap { conflict, fee, required });
        }
        Ok(())
    }

    fn enter_mempool(&mut self, package: &[Candidate]) -> Result<(), Rejection> {
        let conflicts = self.check_policy(package)?;
        let offers = package.iter().map(|candidate| (candidate.offer.clone(), candidate.bid));
        let max_bytes = self.params.max_mempool_bytes;
        // To make room by forgetting would let a cheat flush out the spend that it has replaced.
        let room = self.replaced.room(max_bytes);
        let replaced = self.mempool.replace(conflicts, offers, max_bytes, room)?;
        for Candidate { offer, spent, .. } in package {
            self.replaced.remove(offer.txid);
            self.shown.note(&offer.tx, spent, self.height());
        }
        for (offer, bid) in replaced.into_iter().filter(|_| !self.forgets_replaced) {
            self.replaced.keep(offer, bid, max_bytes);
        }
        Ok(())
    }

    /// Puts a valid transaction in the next block, with its ancestors from the mempool.
    fn promise(&mut self, offer: Offer) -> Result<(), Rejection> {
        if !self.knows(offer.txid) {
            self.mempool.evict(self.conflicts(&offer));
            // What it just evicted may have been its own ancestor.
            self.enter(self.candidate(offer.clone(), &Earlier::new())?);
        }
        self.promise_waiting(offer.txid);
        Ok(())
    }

    pub(super) fn promise_waiting(&mut self, txid: Txid) {
        for offer in self.mempool.take(self.mempool.arrival(txid).into_iter().collect()) {
            self.promised.push(offer);
        }
    }
}

fn check_usual_fee(paying: Bid) -> Result<(), Rejection> {
    let (fee, required) = (clamp(paying.fee), paying.usual_fee());
    if fee < required { Err(Rejection::FeeTooLow { fee, required }) } else { Ok(()) }
}

fn inputs(package: &[Candidate]) -> impl Iterator<Item = OutPoint> {
    package.iter().flat_map(|it| &it.offer.tx.input).map(|input| input.previous_output)
}

/// The parts of a package that are linked by spending from each other.
fn families(package: &[Candidate]) -> Vec<Vec<&Candidate>> {
    let mut families: Vec<Vec<&Candidate>> = Vec::new();
    for member in package {
        let parents: HashSet<_> =
            member.offer.tx.input.iter().map(|input| input.previous_output.txid).collect();
        let is_kin = |family: &mut Vec<&Candidate>| {
            family.iter().any(|earlier| parents.contains(&earlier.offer.txid))
        };
        let joined = families.extract_if(.., is_kin).flatten().chain([member]).collect();
        families.push(joined);
    }
    families
}

fn clamp(fee: u128) -> Amount {
    fee.try_into().unwrap_or(Amount::MAX)
}
