//! What the end of a channel proves of each of its payments. Nothing else is shown (R18).

use std::collections::BTreeSet;

use bitcoin::Txid;
use tallyfern_channel::closing::{Ending, Fate, Published, Resolution, Standing};
use tallyfern_wire::channel::Side;
use tallyfern_wire::deadlines::{BURIED_BLOCKS, is_final};
use tallyfern_wire::{Amount, Height, PaymentHash, StateNumber};

use crate::borrows::JudgingHandler;
use crate::records::home::{Home, Line};
use crate::records::incoming::{Incoming, IncomingStage};

/// A final spend of a funding, and what has become of it.
struct End<'a> {
    resolution: &'a Resolution,
    /// `None` for a friendly close or a splice.
    published: Option<Published>,
    tip: Height,
    is_restored: bool,
    /// The published state is revoked, and no tower has its record. So it is kept if it has holds.
    is_uncovered: bool,
    /// A void channel's gains are proved only by their payment.
    lacks_amends: bool,
}

impl End<'_> {
    fn is_live(&self) -> bool {
        self.published.is_some_and(|it| it.standing == Standing::Live)
    }

    fn is_forfeited(&self) -> bool {
        self.published.is_some_and(|it| it.by == Side::Guest && it.standing == Standing::Revoked)
    }

    /// An empty vault is never taken, so no penalty shows a restored wallet that its own commitment
    /// was revoked. Its receipt does, which no backup can make up.
    fn has_forfeited(&self, got: &Incoming) -> bool {
        let is_outlived = |it: Published| {
            (it.by, it.standing) == (Side::Guest, Standing::Unknown) && got.has_outlived(it.state)
        };
        self.is_restored && !self.lacks_amends && self.published.is_some_and(is_outlived)
    }

    /// What a revoked commitment leaves out comes back only with the penalty.
    fn has_paid_out(&self) -> bool {
        self.resolution.done || (self.is_live() && !self.lacks_amends)
    }

    /// Whether the phone has been paid money that was in its balance `from` that state on.
    fn has_paid(&self, from: Option<StateNumber>) -> bool {
        let is_punished =
            |fate| matches!(fate, Fate::Penalized { height } if self.is_final(height));
        if self.lacks_amends {
            return false;
        }
        let Some(published) = self.published else { return !self.is_restored };
        from.is_some_and(|from| from <= published.state)
            || (self.resolution.penalty.is_some_and(is_punished) && self.penalty_pays(from))
            || (!self.is_restored && self.is_live())
            // A phone that cheats has been paid, and has forfeited that.
            || ((self.is_forfeited() || self.resolution.penalty_suffered > 0)
                && self.penalty_pays(from))
    }

    /// A penalty takes only what the relay has left. A backup may be from before the payment went
    /// the relay's way, so a restored wallet needs its receipt too.
    fn penalty_pays(&self, from: Option<StateNumber>) -> bool {
        !self.is_restored || from.is_some()
    }

    fn is_all_stolen(&self) -> bool {
        matches!(self.resolution.penalty, Some(Fate::Stolen { .. }))
            && self.resolution.penalty_taken == 0
    }

    fn is_final(&self, height: Height) -> bool {
        is_final(height, self.tip)
    }
}

impl JudgingHandler<'_> {
    pub fn record_fates(&mut self, line: Line, resolution: &Resolution, tip: Height) {
        let Some(Ending { commitment: published, txid, .. }) =
            resolution.ending.filter(|ending| is_final(ending.height, tip))
        else {
            return;
        };
        self.carry_holds_over(line, txid);
        let home = self.channels.line(line).expect("it was just resolved");
        let (is_restored, lacks_amends) = (home.is_restored(), self.lacks_amends(line));
        let is_uncovered =
            home.owed.iter().any(|it| Some(it.state) == published.map(|it| it.state));
        let end = End { resolution, published, tip, is_restored, is_uncovered, lacks_amends };
        let held = self.outgoing.select(|it| it.line == line && it.is_undecided() && !it.safe);
        // No receipt has reached the relay for these, and the commitment itself is the proof.
        // A relay that can publish a state has heard the phone sign it.
        if let Some(own) = published.filter(|it| it.by == Side::Guest) {
            let returned = returned_unheard(home, txid);
            let returned = held.iter().filter(|hash| returned.contains(hash));
            returned.for_each(|hash| self.outgoing.prove_return(hash, own.state));
        }
        // The lost phone had offered these, and never signed the relay's draft with their holds.
        if let Some(live) = published.filter(|_| end.is_live()) {
            let unheld = self
                .outgoing
                .select(|it| it.line == line && !it.safe && it.is_offered_after(live.state));
            unheld.iter().for_each(|hash| self.outgoing.prove_return(hash, live.state));
        }
        held.iter().for_each(|hash| self.follow_hold(hash, &end));
        let claimed = self.incoming.select(|got| got.line == line && !got.settled);
        let is_taken = |hash| matches!(resolution.claims.get(hash), Some(Fate::Succeeded { .. }));
        if is_restored && claimed.iter().any(is_taken) {
            self.doubt_overstated_claims(line, txid);
        }
        claimed.iter().for_each(|hash| self.follow_claim(hash, &end));
        self.follow_paid_claims(line, &end);
        let unproved = self.incoming.select(|got| got.line == line && got.settled && !got.guarded);
        unproved.iter().for_each(|hash| self.follow_settled(hash, &end));
    }

    /// With no verdict, its relay may not have seen the claim, and would not offer it again (R22).
    fn follow_paid_claims(&mut self, line: Line, end: &End) {
        let is_buried = |height| end.tip >= height + BURIED_BLOCKS;
        let buried = self.incoming.select(|got| {
            got.line == line && timely_claim(got, end.resolution).is_some_and(is_buried)
        });
        buried.iter().for_each(|hash| self.receiving().show_received(hash));
        let was_undone = self.channels.line(line).is_some_and(|home| home.was_undone());
        let lost = self.incoming.select(|got| {
            let fate = end.resolution.claims.get(&got.face.hash);
            (was_undone && got.line == line && got.stage == IncomingStage::Pending)
                && matches!(fate, Some(&Fate::TimedOut { height }) if end.is_final(height))
        });
        lost.iter().for_each(|hash| self.incoming.on_claim_lost(hash, self.effects));
    }

    /// A payer can write many letters with one hash, and a backup can lock any of them in a state that
    /// is not the published one. So the published lock must bear each amount out, or a receipt must.
    fn doubt_overstated_claims(&mut self, line: Line, txid: Txid) {
        let home = self.channels.line(line).expect("it was just resolved");
        let unheard = home.unheard.iter().map(|it| &it.live().state);
        let published = home.states().chain(unheard).find(|it| home.is_commitment_of(it, txid));
        let mut overstated = Vec::new();
        for lock in published.iter().flat_map(|state| &state.claims) {
            let known = || lock.hashes.iter().filter_map(|hash| self.incoming.get(hash));
            let total = known().map(|got| got.face.amount).fold(0, Amount::saturating_add);
            let is_whole = self.incoming.pays_incoming_in_full(lock);
            let is_proved = |got: &Incoming| is_whole || (got.is_vouched() && total <= lock.amount);
            let unproved =
                known().filter(|got| got.line == line && !got.settled && !is_proved(got));
            overstated.extend(unproved.map(|got| got.face.hash));
        }
        overstated.iter().for_each(|hash| self.receiving().leave_unproved(hash));
    }

    /// A relay that has yet to see a splice through lists its holds with the channel before it.
    fn carry_holds_over(&mut self, old: Line, splice: Txid) {
        let is_next = |it: &&Home| it.line != old && it.channel.terms().funding.txid == splice;
        let Some(next) = self.channels.homes().filter(|it| it.is_restored()).find(is_next) else {
            return;
        };
        let is_carried = |hash: &PaymentHash| next.states().any(|it| it.lock(hash).is_some());
        let holds = self.outgoing.select(|it| it.line == old && is_carried(&it.face.hash));
        let next = next.line;
        for hash in &holds {
            self.outgoing.carry_over(hash, next);
            self.channels.follow_again(next);
        }
    }

    fn follow_hold(&mut self, hash: &PaymentHash, end: &End) {
        let Some(sent) = self.outgoing.get(hash) else { return };
        let is_gone = match end.resolution.locks.get(hash).copied().unwrap_or(Fate::Absent) {
            Fate::Succeeded { preimage, height } => {
                // A relay takes a hold long after it has decided.
                let decided = height.min(sent.face.expiry);
                self.paying().show_delivered(&preimage, decided);
                return self.outgoing.finish(hash);
            }
            Fate::Penalized { height } if end.is_final(height) => {
                return match end.penalty_pays(sent.back_from) {
                    true => self.paying().on_money_safe(hash),
                    false => self.paying().on_hold_vanished(hash),
                };
            }
            Fate::TimedOut { height } | Fate::Returned { height } if end.is_final(height) => {
                return self.paying().on_money_safe(hash);
            }
            // The state was from before the hold.
            Fate::Stolen { height } => {
                end.is_final(height) && (end.is_uncovered || end.is_restored)
            }
            Fate::Absent => end.has_paid_out(),
            // A hold that is not worth its fee, or a commitment that the phone has no record of.
            Fate::Open => end.resolution.done,
            _ => false,
        };
        let stands = end.is_live() && end.resolution.locks.get(hash) == Some(&Fate::Open);
        match is_gone {
            true if !end.is_restored || stands || end.has_paid(sent.back_from) => {
                self.paying().on_money_safe(hash)
            }
            true => self.paying().on_hold_vanished(hash),
            false => {}
        }
    }

    fn follow_claim(&mut self, hash: &PaymentHash, end: &End) {
        let is_forfeited =
            end.is_forfeited() || self.incoming.get(hash).is_some_and(|got| end.has_forfeited(got));
        match end.resolution.claims.get(hash).copied().unwrap_or(Fate::Absent) {
            Fate::Succeeded { height, .. } if end.is_final(height) => {
                self.receiving().on_claim_guarded(hash);
                self.receiving().on_claim_settled(hash);
            }
            Fate::Penalized { height } if end.is_final(height) => {
                self.receiving().on_claim_settled(hash)
            }
            Fate::Absent if end.has_paid_out() => self.receiving().on_claim_settled(hash),
            // The relay may never take its penalty, and can offer the payment again already.
            Fate::Open if is_forfeited => self.receiving().on_claim_settled(hash),
            // The lock of a live state stands, and it is too late to take it (R4).
            Fate::Open if end.resolution.done && end.is_live() => {
                self.incoming.on_claim_lost(hash, self.effects)
            }
            Fate::Open if end.resolution.done => self.receiving().on_claim_settled(hash),
            Fate::TimedOut { height } if end.is_final(height) => {
                self.incoming.on_claim_lost(hash, self.effects)
            }
            Fate::Stolen { height } if end.is_final(height) => self.on_claim_stolen(hash, end),
            _ => {}
        }
    }

    fn follow_settled(&mut self, hash: &PaymentHash, end: &End) {
        let paying_state = |got: &Incoming| match end.published.filter(|_| end.is_restored) {
            Some(published) => got.paying_state_up_to(published.state),
            None => got.paying_state(),
        };
        let is_paid = |got: &Incoming| end.has_paid(paying_state(got)) || end.has_forfeited(got);
        if self.incoming.get(hash).is_some_and(is_paid) {
            self.receiving().on_claim_guarded(hash);
        } else if end.resolution.done && end.is_all_stolen() {
            self.on_claim_stolen(hash, end);
        } else if end.has_paid_out() {
            self.receiving().leave_unproved(hash);
        }
    }

    /// A backup can make any swept commitment look revoked, and that one may have paid the payment.
    fn on_claim_stolen(&mut self, hash: &PaymentHash, end: &End) {
        if end.is_restored {
            self.receiving().leave_unproved(hash);
            self.incoming.finish(hash);
        } else {
            self.incoming.on_claim_lost(hash, self.effects);
        }
    }

    fn lacks_amends(&self, line: Line) -> bool {
        self.reorgs()
            .void_homes()
            .any(|home| home.line == line && self.reorgs().unpaid_amends(home) > 0)
    }
}

/// R5: the height of a pending payment's claim, if the payer's relay sees that before it could refund.
pub(crate) fn timely_claim(got: &Incoming, resolution: &Resolution) -> Option<Height> {
    let &Fate::Succeeded { height, .. } = resolution.claims.get(&got.face.hash)? else {
        return None;
    };
    (got.stage == IncomingStage::Pending && is_final(height, got.face.expiry)).then_some(height)
}

fn returned_unheard(home: &Home, txid: Txid) -> BTreeSet<PaymentHash> {
    let Some(unheard) = home.unheard_published_as(txid) else { return BTreeSet::new() };
    home.channel.live_states().flat_map(|signed| unheard.returned_since(&signed.state)).collect()
}
