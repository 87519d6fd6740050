//! The leader's answers. Their cost grows with the directory and the phones that wait, and not with channels or payments.

use std::collections::BTreeSet;

use tallyfern_admin::{
    Incoming, LeaderStatus, Liquidity, Outgoing, Peer, Sighting, Trace, Waiting,
};
use tallyfern_wire::phone::Verdict;
use tallyfern_wire::{GroupId, Reference, RelayId};

use crate::borrows::ReportQuery;
use crate::parts::gauges::ended;
use crate::parts::mail::Mail;
use crate::parts::payments::Payment;
use crate::parts::utxos::FEE_RESERVE;

/// Fewer phones that stop answering have lost their coverage. More may be the fault of the relay's link.
const SILENT_BY_NO_CHANCE: usize = 3;

impl ReportQuery<'_> {
    fn groups_unreached(&self) -> Vec<GroupId> {
        let directory = &self.settings.directory;
        let is_unreached = |&group: &GroupId| {
            let reached =
                directory.group(group).filter(|it| self.towers.reaches(it.id, self.context.now_ms));
            reached.count() < directory.claim_quorum(group)
        };
        let groups = BTreeSet::from_iter(directory.running_towers().map(|it| it.group));
        groups.into_iter().filter(is_unreached).collect()
    }

    fn peer_status(&self, relay: RelayId) -> Peer {
        Peer {
            relay,
            is_linked: self.peers.reaches(relay, self.context.now_ms),
            should_serve: !self.settings.directory.status(relay).has_ended(),
            open_trunks: self
                .peers
                .trunks(relay)
                .tags()
                .filter_map(|tag| self.channels.open(tag))
                .count() as u64,
            spare: self.position().spare_on_trunks(relay),
            owed: self.payments.held_for(relay),
        }
    }

    fn phones_waiting(&self) -> Waiting {
        let is_long = |since_ms| since_ms + Waiting::AFTER_MS < self.context.now_ms;
        let callers = self.pace.callers().filter(|&(_, since_ms)| is_long(since_ms));
        let greeted = self.gauges.wakes().filter(|&(_, at_ms, owed)| owed > 0 && is_long(at_ms));
        let owed = callers.map(|(phone, _)| self.mail.count_for(&phone));
        let arrived = self.gauges.arrivals().filter(|&(connection, hash, at_ms)| {
            let letter = || self.mail.get((self.sessions.get(&connection)?.phone(), hash));
            is_long(at_ms) && letter().is_some_and(Mail::is_open)
        });
        let linked = greeted.map(|(it, _, owed)| (it, owed)).chain(arrived.map(|it| (it.0, 1)));
        let (silent, others): (Vec<_>, Vec<_>) =
            linked.partition(|it| self.gauges.stopwatches().awaits_only_phone(it.0));
        let silent = Some(silent).filter(|it| it.len() >= SILENT_BY_NO_CHANCE).unwrap_or_default();
        owed.chain(others.into_iter().chain(silent).map(|it| it.1)).map(one_phone).sum()
    }

    fn phones_gave_up(&self) -> Waiting {
        let left = self.gauges.left_unpaid().filter(|(phone, left)| {
            let is_mended =
                |it: &Mail| left.lacked_link && self.peers.reaches(it.origin, self.context.now_ms);
            self.sessions.connection_of(phone).is_none()
                && self
                    .mail
                    .get((**phone, left.hash))
                    .is_some_and(|it| it.is_waiting() && !is_mended(it))
        });
        left.map(|(_, left)| one_phone(left.payments)).sum()
    }

    /// Without what only the driver knows.
    pub fn status(&self) -> LeaderStatus {
        let (tip, cover) = (self.chain.height(), self.position().cover());
        let peers: Vec<_> =
            self.settings.other_relays().map(|relay| self.peer_status(relay)).collect();
        let towers = || self.settings.directory.running_towers().map(|tower| tower.id);
        let groups_unreached = self.groups_unreached();
        let mut serving = self.settings.directory.serving_groups();
        let reaches_no_group =
            !groups_unreached.is_empty() && serving.all(|it| groups_unreached.contains(&it));
        let first_expiry = self.payments.first_forwarded_expiry();
        LeaderStatus {
            groups_unreached,
            reaches_no_group,
            groups_emptied: Vec::from_iter(BTreeSet::from_iter(
                self.towers
                    .short_groups(&self.settings.directory, self.chain.height())
                    .chain(self.rollback.groups_emptied()),
            )),
            is_fresh: self.chain.is_fresh(self.context.now_ms),
            phones_online: self.sessions.len() as u64,
            phones_by_features: self.members.counts_by_features(),
            phones_waiting: self.phones_waiting(),
            phones_gave_up: self.phones_gave_up(),
            notes: self.payments.in_notes(),
            channels: self.channels.len() as u64,
            closing_channels: self.channels.ended() as u64,
            weight: Some(self.settings.directory.policy().weights.of(self.settings.id)),
            penalty_window: self.settings.directory.penalty_window,
            old_channels_close_at: self.sunset.height(),
            currency: self.settings.directory.currency.clone(),
            held: self.payments.held_bands(tip + self.settings.margins().cutoff_blocks()),
            lock_blocks_left: first_expiry.map(|it| it.saturating_sub(tip)),
            has_overdue_lock: first_expiry
                .is_some_and(|it| tip > self.settings.margins().claim_timeout(it)),
            mailbox_letters: self.mail.len() as u64,
            liquidity: Liquidity {
                coins: self.utxos.total(),
                fee_reserve: FEE_RESERVE,
                trunk_spare: peers.iter().map(|peer| peer.spare).sum(),
                owed: peers.iter().map(|peer| peer.owed).sum(),
                needed: cover.needed(),
                free: cover.spare(),
                is_short: self.liquidity.is_short(tip) || cover.is_uncovered(),
                daily_loss: self.loans.losses().of_last_day(tip),
                loss_bound: self.budget().loss_bound(),
                is_past_loss_bound: self.budget().is_past_loss_bound(),
            },
            peers,
            towers: towers().collect(),
            towers_unreached: towers()
                .filter(|&it| !self.towers.reaches(it, self.context.now_ms))
                .collect(),
            old_disks: self.rollback.proof().map(String::from),
            is_unconfirmed: self.rollback.is_unconfirmed(),
            traffic: self.gauges.stopwatches().traffic().clone(),
            recent_traffic: self.gauges.stopwatches().recent_traffic(self.context.now_ms),
            ..self.gauges.totals(self.context.now_ms)
        }
    }

    pub fn trace(&self, reference: Reference) -> Trace {
        if !self.rollback.is_serving() {
            return Trace::default();
        }
        let outgoing = self.payments.range(reference.hashes()).next().map(|payment| Sighting {
            stage: outgoing_stage(payment),
            amount: payment.face.amount,
            cutoff: self.settings.margins().cutoff(payment.face.expiry),
            expiry: payment.face.expiry,
            other_relay: payment.payee_relay,
            is_online: self.sessions.connection_of(&payment.payer).is_some(),
        });
        let incoming = self.mail.range(reference.hashes()).next().map(|(_, mail)| Sighting {
            stage: incoming_stage(mail),
            amount: mail.letter.face.amount,
            cutoff: self.settings.margins().cutoff(mail.letter.face.expiry),
            expiry: mail.letter.face.expiry,
            other_relay: mail.origin,
            is_online: self.sessions.connection_of(&mail.payee).is_some(),
        });
        let currency = self.settings.directory.currency.clone();
        Trace {
            height: Some(self.chain.height()),
            currency,
            outgoing,
            incoming,
            ..Trace::default()
        }
    }
}

fn one_phone(payments: usize) -> Waiting {
    Waiting { phones: 1, payments: payments as u64 }
}

pub(super) fn outgoing_stage(payment: &Payment) -> Outgoing {
    match payment.outcome() {
        Some(outcome) => Outgoing::Ended(ended(payment.face, payment.fee, outcome)),
        None if payment.is_proposed() => Outgoing::Offered,
        None if payment.is_forwarded() => Outgoing::Forwarded,
        None if payment.notice.is_some() => Outgoing::Unannounced,
        None => Outgoing::Held,
    }
}

pub(super) fn incoming_stage(mail: &Mail) -> Incoming {
    match mail.verdict {
        Some(Verdict::Delivered) => Incoming::Delivered,
        Some(Verdict::Refunded(_)) => Incoming::Refunded,
        None if mail.preimage.is_some() => Incoming::Claimed,
        None if !mail.is_waiting() => Incoming::Declined,
        None if mail.upstream.is_some() || mail.claim.is_some() => Incoming::Claiming,
        None => Incoming::Waiting,
    }
}
