//! Promise 4, and that no honest party closes a channel but for a reason that the protocol names.

use bitcoin::{OutPoint, Transaction};
use tallyfern_channel::{Channel, LiveState, records};
use tallyfern_wallet::Event;
use tallyfern_wire::channel::{ClaimLock, Side};
use tallyfern_wire::{Height, PaymentHash, Tag};

use super::Findings;
use super::payments::Trails;
use crate::shape::THIEF;
use crate::{Noted, Party, World};

/// A payee that has had this long, undisturbed, has not vanished.
const CLAIM_MS: u64 = 10_000;

impl World {
    pub(super) fn check_closes(&self, trails: &Trails, findings: &mut Findings) {
        for close in self
            .env
            .history
            .commitments
            .iter()
            .filter(|it| it.party != THIEF && self.is_honest(it.party))
        {
            let Noted { party, height, what: tx, .. } = close;
            let (Some(tag), Some(state)) = (records::funding_tag(tx), records::state_number(tx))
            else {
                continue;
            };
            let stores = self.env.relay_stores.iter().zip(0..);
            let sides: Vec<_> =
                stores.filter_map(|(it, relay)| Some((relay, it.channel(tag)?))).collect();
            let phone = self.phone_that_spends(tx);
            let describe = || format!("{party:?} at height {height}: state {state} of {tag:?}");
            let is_other = |relay: u16| party.relay() != Some(relay);
            let wallets = phone.filter(|_| party.is_server()).map(|(_, channel)| channel);
            let mut others =
                sides.iter().filter(|it| is_other(it.0)).map(|it| &it.1.channel).chain(wallets);
            let is_unspliced = self.has_void_splice(tx.input[0].previous_output);
            let is_last_call = phone.is_some_and(|(_, it)| self.was_last_call(it, *height));
            findings.unless(
                ((is_unspliced || is_last_call) && party.is_server())
                    || others.all(|it| it.their_secret(state).is_none()),
                "revoked state",
                describe,
            );

            let own = sides.iter().find(|(relay, _)| !is_other(*relay));
            let is_expected = match (*party, own, phone) {
                (Party::Phone(_), _, Some((_, channel))) => self.phone_had_cause(channel),
                // Its phone may have signed the funding, and never have seen it confirm.
                (_, Some((relay, stored)), _)
                    if stored.peer().is_none()
                        && self
                            .env
                            .history
                            .retired_ms
                            .get(relay)
                            .is_some_and(|&ms| ms <= close.at_ms) =>
                {
                    true
                }
                (_, Some((_, stored)), Some((phone, _))) => {
                    self.env.wiretap.was_restored(phone, tag, close.at_ms)
                        || self.summons_of(&stored.channel).is_some_and(|it| it.height <= *height)
                        || self.was_spare(phone, &stored.channel, *height)
                        || self.payee_vanished(phone, &stored.channel, close)
                }
                (_, Some((relay, stored)), None) => match stored.peer() {
                    Some(peer) => self.trunk_lock_was_overdue(trails, [*relay, peer], *height),
                    // Its wallet was restored before it saw the funding, and has had no backup since.
                    None => (0..self.env.shape.phones).any(|phone| {
                        let id = self.env.shape.seed_of(Party::Phone(phone)).link_key().public();
                        stored.is_with(id) && self.env.wiretap.was_restored(phone, tag, close.at_ms)
                    }),
                },
                _ => false,
            };
            let follows_reorg = || {
                is_unspliced || sides.iter().any(|(_, it)| self.follows_reorg(&it.channel, close))
            };
            findings.unless(is_expected || follows_reorg(), "unexpected close", describe);
        }
        for (&tag, &(phone, side)) in &self.env.history.thefts {
            let describe =
                || format!("the {side:?} of phone-{phone}'s channel was not punished in time");
            findings.unless(self.is_punished(tag, side), "promise 4", describe);
        }
    }

    pub(super) fn is_trunk_close(&self, close: &Noted<Transaction>, relay: u16) -> bool {
        let store = &self.env.relay_stores[usize::from(relay)];
        records::funding_tag(&close.what).and_then(|tag| store.channel(tag)?.peer()).is_some()
    }

    /// The chain has those too that a test has put straight into a block.
    pub(super) fn had_trunk_close(&self, relay: u16, by: Height) -> bool {
        let mut offered = self.env.history.commitments.iter();
        let channels = self.env.relay_stores[usize::from(relay)].channels();
        let trunks = channels.filter(|it| it.peer().is_some());
        offered.any(|it| it.height <= by && self.is_trunk_close(it, relay))
            || trunks.filter_map(|it| self.commitment_of(&it.channel)).any(|it| it.height <= by)
    }

    fn phone_had_cause(&self, channel: &Channel) -> bool {
        let (history, tag) = (&self.env.history, channel.terms().tag());
        // A splice may have come between the user's word and the close.
        let phone = history.channels[&tag].0;
        history
            .user_closes
            .iter()
            .any(|asked| history.channels.get(asked).is_some_and(|it| it.0 == phone))
            || self.env.hosted(tag).is_some_and(|(relay, _)| !self.is_honest_relay(relay))
    }

    /// Two phones with the same words each had a channel at this relay.
    fn was_spare(&self, phone: usize, channel: &Channel, height: Height) -> bool {
        let (tag, opened) = (channel.terms().tag(), self.funded_at(channel));
        let overlaps = |other: &Channel| {
            other.terms().tag() != tag
                && self.funded_at(other) <= Some(height)
                && self.spend(other.terms().funding).is_none_or(|spend| Some(spend.height) > opened)
        };
        let hosted = self.env.relay_stores.iter().flat_map(|store| store.channels());
        let id = self.env.shape.seed_of(Party::Phone(phone)).link_key().public();
        let mut own = hosted.filter(|it| it.is_with(id) && self.funded_at(&it.channel).is_some());
        let relay_of = |channel: &Channel| self.env.hosted(channel.terms().tag()).map(|it| it.0);
        let is_seen = |other: &Channel| relay_of(other) == relay_of(channel);
        self.has_lost_a_store(Party::Phone(phone))
            && own.any(|it| overlaps(&it.channel) && is_seen(&it.channel))
    }

    fn payee_vanished(&self, phone: usize, channel: &Channel, close: &Noted<Transaction>) -> bool {
        let (history, party) = (&self.env.history, Party::Phone(phone));
        let had_no_time_by = |at_ms| {
            let slept = history.sleeps.iter().filter(|it| it.0 == phone && it.1 <= at_ms);
            let away_ms = slept.map(|&(.., until_ms)| until_ms).max().unwrap_or(0);
            away_ms.max(history.calm_since_ms(at_ms)).saturating_add(CLAIM_MS) > at_ms
        };
        let had_no_chance = history.chain_is_harsh
            || history.user_closes.contains(&channel.terms().tag())
            || history.thefts.contains_key(&channel.terms().tag())
            || self.has_lost_a_store(party)
            || history.commitments.iter().any(|it| it.party == party)
            || !self.is_honest(party);
        // A payee that has shown a payment as received may sleep for good.
        let was_received = |hash: &PaymentHash| {
            let mut shown = history.events.iter().filter(|it| it.at_ms <= close.at_ms);
            shown.any(|it| matches!(&it.what, Event::Received { hash: own, .. } if own == hash))
        };
        let is_open = |claim: &&ClaimLock| {
            !history.cheats.is_empty() || !claim.hashes.iter().all(was_received)
        };
        claims(channel).filter(is_open).any(|claim| {
            // R27: a draft is void from its deadline on, however late the relay hears that it is signed.
            let is_drafted = channel.binding_states().all(|it| !it.claims.contains(claim));
            let deadline = match is_drafted {
                true => self.margins().draft_deadline(claim),
                false => self.margins().payee_deadline(claim),
            };
            let void = history.tips.iter().find(|&(_, &tip)| is_drafted && tip >= deadline);
            let too_late_ms = void.map_or(close.at_ms, |(&at_ms, _)| at_ms);
            deadline <= close.height && (had_no_chance || had_no_time_by(too_late_ms))
        })
    }

    fn trunk_lock_was_overdue(&self, trails: &Trails, relays: [u16; 2], height: Height) -> bool {
        let history = &self.env.history;
        let is_overdue = |trail: &super::payments::Trail| {
            let (ends, Some(sent)) = (trail.relays, trail.sent) else {
                return false;
            };
            let last_blocks = self.margins().cutoff(sent.face.expiry)
                ..=self.margins().trunk_close(sent.face.expiry);
            let had_cause =
                self.env.had_outage(&relays, last_blocks.clone()) || history.chain_is_harsh;
            relays.iter().all(|relay| ends.contains(relay))
                && self.env.history.was_released_in_time(sent.face)
                && *last_blocks.end() <= height
                && had_cause
        };
        !history.cheats.is_empty() || trails.values().any(is_overdue)
    }

    /// Only a penalty can spend the vault within the window.
    fn is_punished(&self, tag: Tag, side: Side) -> bool {
        let (_, channel) = &self.env.history.channels[&tag];
        let Some(theft) = self.spend(channel.terms().funding) else { return true };
        let txid = theft.tx.compute_txid();
        let (relay, stored) = self.env.hosted(tag).expect("only a hosted channel is robbed");
        let victim = if side == Side::Host { channel } else { &stored.channel };
        // An honest close may have come first, or the revocation may never have arrived.
        let state = records::state_number(&theft.tx);
        let is_honest =
            |it: &Noted<Transaction>| it.party != THIEF && it.what.compute_txid() == txid;
        if self.env.history.commitments.iter().any(is_honest)
            || state.is_none_or(|state| victim.their_secret(state).is_none())
        {
            return true;
        }
        let window_ends = theft.height + Height::from(self.env.shape.penalty_window);
        // A relay that is away for half the window has only itself to blame.
        let away = (theft.height..window_ends).filter(|&it| self.env.history.was_down(relay, it));
        let is_excused =
            side == Side::Guest && away.count() >= usize::from(self.env.shape.penalty_window / 2);
        is_excused
            || theft.tx.output[0].value.to_sat() <= super::money::DUST
            || self.spend(OutPoint::new(txid, 0)).is_some_and(|it| it.height < window_ends)
    }
}

/// A blank lock has no deadline (R32).
fn claims(channel: &Channel) -> impl Iterator<Item = &ClaimLock> {
    channel.live_states().flat_map(LiveState::backed_claims)
}
