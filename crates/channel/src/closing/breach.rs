//! Commitments whose state is no longer kept.

use tallyfern_wire::channel::Side;
use tallyfern_wire::{Amount, Height, RevocationSecret};

use super::resolver::{Resolver, worth_taking};
use super::{Fate, Published, Standing};
use crate::tx::BUDGET;
use crate::tx::bidding::{Urgency, Window};
use crate::tx::commitment::VAULT;
use crate::tx::published::{Outline, secrets_shown};
use crate::tx::sweep::Take;

impl Resolver<'_> {
    /// Takes the vault, the claim locks and their second stages, knowing only `secret`. A trunk's
    /// old locks are left: its vault is worth more than they are (R11).
    pub(super) fn punish(
        &mut self,
        outline: &Outline,
        height: Height,
        secret: &RevocationSecret,
        vault: Take,
    ) {
        let (mut open, mut locks, mut rests) = (Vec::new(), Vec::new(), Vec::new());
        let fate = self.punish_revocable(vault, height, &mut open);
        self.set_every_fate(fate);
        let mut fates = vec![fate];
        for claim in (0..outline.claim_count()).filter_map(|at| outline.claim_penalty(at, secret)) {
            let Some(spend) = self.spend(claim.outpoint) else {
                locks.push(claim);
                continue;
            };
            // Its second stage is the publisher's only way to spend a claim lock.
            match outline.second_stage_penalty(&spend.tx, spend.txid(), secret) {
                Some(staged) => {
                    // Whatever that stage has burned was the host's.
                    self.wins(Side::Host, claim.value.saturating_sub(staged.value));
                    fates.push(self.punish_revocable(staged, spend.height, &mut open));
                }
                None if secrets_shown(&spend.tx, claim.outpoint) == [secret.0] => {
                    self.penalized(outline.publisher, claim.value);
                }
                // Taken with the claim record, whose budget has paid the fee.
                None => {
                    self.penalized(outline.publisher, claim.value.saturating_sub(BUDGET));
                    // The rest is the host's own, so it is no theft if that gets away.
                    if let Some(rest) = outline.rest_penalty(spend, secret) {
                        self.punish_revocable(rest, spend.height, &mut rests);
                    }
                }
            }
        }
        let stolen = fates.into_iter().find(|fate| matches!(fate, Fate::Stolen { .. }));
        let taken = Fate::Penalized { height: self.out.last_spend.unwrap_or(height) };
        let is_over = open.is_empty() && locks.is_empty();
        self.out.penalty = stolen.or(Some(if is_over { taken } else { Fate::Open }));
        // Each goes alone. A cheater can replace a spend of a lock by its second stage, and would
        // so keep out whatever shared that transaction.
        for (take, confirmed) in open.iter().chain(&rests) {
            let window = self.scripts.penalty_wait().window(*confirmed);
            self.offer_sweep(&[take], Urgency::Patient(window), 0);
        }
        // That stage has a window of its own, so a lock can wait behind all the vaults. But a
        // phone's stage spends much of the lock on its fee.
        let urgency = match outline.publisher {
            Side::Host => Urgency::None { from: height },
            Side::Guest => Urgency::Race(Window::at_once(height)),
        };
        for lock in &locks {
            self.offer_sweep(&[lock], urgency, 0);
        }
    }

    /// A vault or a second stage's output. It joins `open` if it is still there to take.
    fn punish_revocable(
        &mut self,
        take: Take,
        confirmed: Height,
        open: &mut Vec<(Take, Height)>,
    ) -> Fate {
        let height = match self.spend(take.outpoint) {
            Some(spend) if secrets_shown(&spend.tx, take.outpoint).is_empty() => {
                return Fate::Stolen { height: spend.height };
            }
            Some(spend) => spend.height,
            None if worth_taking(&take) => {
                open.push((take, confirmed));
                return Fate::Open;
            }
            None => confirmed,
        };
        self.penalized(self.closing.side.other(), take.value);
        Fate::Penalized { height }
    }

    /// This side's own revoked commitment, or one that it has no record of. It can only look on,
    /// unless a lost phone has published it and it shows how to sweep the vault.
    pub(super) fn follow_forgotten(&mut self, outline: &Outline, height: Height) {
        let vault = outline.outpoint(VAULT);
        let Some(spend) = self.spend(vault) else {
            let from = self.scripts.penalty_wait().first_tip(height);
            let may_be_live = outline.publisher == self.closing.side && self.closing.may_be_behind;
            match outline.shown_vault().filter(|take| may_be_live && worth_taking(take)) {
                Some(take) if self.reached(from) => {
                    self.offer_sweep(&[&take], Urgency::None { from }, 0)
                }
                Some(_) => {}
                None => self.wait_for_them(from),
            }
            return;
        };
        if secrets_shown(&spend.tx, vault).is_empty() {
            // A phone sweeps to one output. The rest of a split is in holds, and is no fee.
            let won = match (outline.publisher, &spend.tx.output[..]) {
                (Side::Guest, [balance, _, ..]) => balance.value.to_sat(),
                _ => outline.value(VAULT),
            };
            self.wins(outline.publisher, won);
        } else {
            self.penalized(outline.publisher, outline.value(VAULT));
            self.set_every_fate(Fate::Penalized { height: spend.height });
        }
    }

    /// The exit has paid the guest `value`, less its fee.
    pub(super) fn follow_exit(&mut self, value: Amount, height: Height) -> Published {
        let fate = Fate::Penalized { height };
        self.set_every_fate(fate);
        self.penalized(Side::Host, value);
        self.out.penalty = Some(fate).filter(|_| self.closing.side == Side::Guest);
        Published { by: Side::Host, state: 0, standing: Standing::Unanswered }
    }

    /// A penalty took `value` from `publisher`.
    pub(super) fn penalized(&mut self, publisher: Side, value: Amount) {
        if publisher == self.closing.side {
            self.out.penalty_suffered += value;
        } else {
            self.out.penalty_taken += value;
        }
        self.wins(publisher.other(), value);
    }
}
