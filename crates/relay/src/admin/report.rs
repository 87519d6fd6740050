//! The leader's answers. Their cost grows with the directory, and not with channels or payments.

use std::collections::BTreeSet;

use tallyfern_admin::{Incoming, LeaderStatus, Liquidity, Outgoing, Peer, Sighting, Trace};
use tallyfern_wire::phone::Verdict;
use tallyfern_wire::{GroupId, Reference, RelayId};

use super::gauges::ended;
use crate::mail::Mail;
use crate::payments::Payment;
use crate::{FEE_RESERVE, Relay};

impl Relay {
    /// Without what only the driver knows.
    pub fn status(&self) -> LeaderStatus {
        let (gauges, tip) = (&self.gauges, self.height());
        let peers: Vec<_> = self.other_relays().map(|relay| self.peer_status(relay)).collect();
        let towers = || self.settings.directory.running_towers().map(|tower| tower.id);
        let groups_unreached = self.groups_unreached();
        let mut serving = self.settings.directory.serving_groups();
        let reaches_no_group =
            !groups_unreached.is_empty() && serving.all(|it| groups_unreached.contains(&it));
        let first_expiry = self.payments.first_forwarded_expiry();
        LeaderStatus {
            groups_unreached,
            reaches_no_group,
            groups_emptied: self.rollback.groups_emptied(),
            is_fresh: self.is_fresh(),
            phones_online: self.sessions.len() as u64,
            channels: self.channels.len() as u64,
            closing_channels: self.channels.ended() as u64,
            old_channels_close_at: self.sunset.height(),
            held: self.payments.held_bands(tip),
            lock_blocks_left: first_expiry.map(|it| it.saturating_sub(tip)),
            has_overdue_lock: first_expiry.is_some_and(|it| tip > self.margins().claim_timeout(it)),
            mailbox_letters: self.mail.len() as u64,
            saved: gauges.saved,
            delivered: gauges.delivered,
            refunded: gauges.refunded,
            refunded_in_doubt: gauges.refunded_in_doubt,
            wake_to_paid: gauges.wake_to_paid,
            wakes_unpaid: gauges.wakes_unpaid,
            liquidity: Liquidity {
                coins: self.purse.total(),
                fee_reserve: FEE_RESERVE,
                trunk_spare: peers.iter().map(|peer| peer.spare).sum(),
                owed: peers.iter().map(|peer| peer.owed).sum(),
                is_short: self.is_short(),
                daily_loss: self.loans.losses.of_last_day(tip),
                loss_bound: self.loss_bound(),
                is_past_loss_bound: self.is_past_loss_bound(),
            },
            peers,
            towers: towers().collect(),
            towers_unreached: towers()
                .filter(|&it| !self.towers.reaches(it, self.now_ms))
                .collect(),
            breaches: gauges.breaches.summary(),
            own_breaches: gauges.own_breaches.summary(),
            old_disks: self.rollback.proof().map(String::from),
            is_unconfirmed: self.rollback.is_unconfirmed(),
            ..LeaderStatus::default()
        }
    }

    fn groups_unreached(&self) -> Vec<GroupId> {
        let directory = &self.settings.directory;
        let is_unreached = |&group: &GroupId| {
            let reached =
                directory.group(group).filter(|it| self.towers.reaches(it.id, self.now_ms));
            reached.count() < directory.quorum(group)
        };
        let groups = BTreeSet::from_iter(directory.running_towers().map(|it| it.group));
        groups.into_iter().filter(is_unreached).collect()
    }

    /// It serves, and has not lately been overloaded.
    pub fn has_time(&self, now_ms: u64) -> bool {
        self.is_ready() && !self.rollback.is_unconfirmed() && !self.pace.was_strained(now_ms)
    }

    pub(crate) fn hears_chain(&self, now_ms: u64) -> bool {
        self.chain.tip.hears_chain(now_ms)
    }

    fn peer_status(&self, relay: RelayId) -> Peer {
        let peer = &self.peers[relay];
        Peer {
            relay,
            is_linked: self.reaches(relay, self.now_ms),
            should_serve: !self.settings.directory.status(relay).has_ended(),
            open_trunks: peer.trunks.tags().filter_map(|tag| self.open_channel(tag)).count() as u64,
            spare: self.spare_on_trunks(relay),
            owed: self.payments.held_for(relay),
        }
    }

    pub fn trace(&self, reference: Reference) -> Trace {
        if !self.rollback.is_serving() {
            return Trace::default();
        }
        let outgoing = self.payments.range(reference.hashes()).next().map(|payment| Sighting {
            stage: outgoing_stage(payment),
            amount: payment.face.amount,
            cutoff: self.margins().cutoff(payment.face.expiry),
            expiry: payment.face.expiry,
            other_relay: payment.payee_relay,
            is_online: self.sessions.connection_of(&payment.payer).is_some(),
        });
        let incoming = self.mail.range(reference.hashes()).next().map(|mail| Sighting {
            stage: incoming_stage(mail),
            amount: mail.letter.face.amount,
            cutoff: self.margins().cutoff(mail.letter.face.expiry),
            expiry: mail.letter.face.expiry,
            other_relay: mail.origin,
            is_online: self.sessions.connection_of(&mail.payee).is_some(),
        });
        Trace { height: Some(self.height()), outgoing, incoming, ended: None }
    }
}

fn outgoing_stage(payment: &Payment) -> Outgoing {
    match payment.outcome() {
        Some(outcome) => Outgoing::Ended(ended(outcome)),
        None if payment.is_proposed() => Outgoing::Offered,
        None if payment.is_forwarded() => Outgoing::Forwarded,
        None if payment.notice.is_some() => Outgoing::Unannounced,
        None => Outgoing::Held,
    }
}

fn incoming_stage(mail: &Mail) -> Incoming {
    match mail.verdict {
        Some(Verdict::Delivered) => Incoming::Delivered,
        Some(Verdict::Refunded(_)) => Incoming::Refunded,
        None if mail.preimage.is_some() => Incoming::Claimed,
        None if !mail.is_waiting() => Incoming::Declined,
        None if mail.upstream.is_some() || mail.claim.is_some() => Incoming::Claiming,
        None => Incoming::Waiting,
    }
}
