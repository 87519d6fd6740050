//! A status as Prometheus reads it. The scrape config adds the labels that name the node.

use std::fmt;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, MetricEncoder, NoLabelSet, text};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;

use crate::{
    Breaches, ChainStatus, Holdup, Latencies, LeaderStatus, Membership, RelayStatus, Role, Status,
    Tally, TowerStatus, Traffic,
};

pub(crate) const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// The rules for what loses money, for Prometheus.
pub const ALERT_RULES: &str = include_str!("../alerts.yml");

pub(crate) fn encode(status: Status) -> Result<String, fmt::Error> {
    let (mut registry, mut page) = (Registry::with_prefix("tallyfern"), String::new());
    registry.register_collector(Box::new(status));
    text::encode(&mut page, &registry).map(|()| page)
}

/// A metric's name, its help and its value.
type Row = (&'static str, &'static str, u64);

struct Page<'a>(DescriptorEncoder<'a>);

impl Collector for Status {
    fn encode(&self, encoder: DescriptorEncoder) -> fmt::Result {
        let mut page = Page(encoder);
        page.gauges_by("version", ("build", "The release."), [(&self.version, 1)])?;
        page.gauges(&[
            ("healthy", "1 if /health is well.", self.problems().is_empty().into()),
            ("uptime_seconds", "Since the node started.", self.uptime_ms / 1000),
            ("height", "The last block that the node has.", self.height().into()),
            ("disk_free_bytes", "On the data folder's file system.", self.disk.free_bytes),
            ("disk_size_bytes", "Of the data folder's file system.", self.disk.total_bytes),
            ("damaged_stores", "Set aside, and not yet deleted.", self.damaged_stores as u64),
            ("memory_bytes", "What its process has in memory.", self.usage.memory_bytes),
        ])?;
        page.metric("fsync_seconds", "What a synced write takes now.", MetricType::Gauge)?
            .encode_gauge(&seconds(self.fsync_ms))?;
        page.metric("cpu_seconds", "Of its process.", MetricType::Counter)?
            .encode_counter::<NoLabelSet, _, f64>(&seconds(self.usage.cpu_ms), None)?;
        page.gauge_if(
            "directory_serial",
            "The directory that it runs on.",
            self.directory_serial(),
        )?;
        self.membership().map_or(Ok(()), |it| page.membership(it))?;
        match &self.role {
            Role::Chain(chain) => page.chain(chain),
            Role::Tower(tower) => page.tower(tower),
            Role::Relay(relay) => page.replica(relay),
        }
    }
}

impl Page<'_> {
    fn chain(&mut self, chain: &ChainStatus) -> fmt::Result {
        self.gauges(&[
            ("mempool_transactions", "Waiting for a block.", chain.mempool_txs),
            ("fee_rate", "For each vbyte, to have been in the last block.", chain.fee_rate),
            ("block_slots", "What a block has room for.", chain.block_slots),
            ("block_slots_used", "The mean of the last 150 blocks.", chain.used_slots),
        ])
    }

    fn tower(&mut self, tower: &TowerStatus) -> fmt::Result {
        self.gauges(&[
            ("chain_fresh", "1 if it had the tip a moment ago.", tower.is_fresh.into()),
            ("tower_acknowledging", "1 if it counts for a quorum.", tower.acknowledges().into()),
            ("tower_witnessed", "1 if a claim takes three towers.", tower.has_witnesses.into()),
            ("tower_mates_unreached", "Mates with no link.", tower.mates_unreached.len() as u64),
            ("tower_records", "Records held.", tower.records),
            ("tower_record_bytes", "What the quota counts.", tower.record_bytes),
            ("tower_quota_bytes", "For all records.", tower.quota_bytes),
            ("tower_fullest_relay_bytes", "Of the relay with the most.", tower.fullest_relay_bytes),
            ("tower_relay_quota_bytes", "For one relay's records.", tower.relay_quota_bytes),
            ("tower_diary_quota_percent", "Of the fullest quota.", tower.diary_quota_percent),
            ("tower_open_cases", "Penalties and claims yet to confirm.", tower.open_cases),
        ])?;
        self.gauge_if(
            "tower_case_blocks_left",
            "To the nearest deadline.",
            tower.case_blocks_left,
        )?;
        self.gauge_if("tower_days_left", "Until a quota or the disk is full.", tower.days_left)?;
        self.gauge_if("tower_fee_coins", "Coins for fees.", tower.fee_coins.map(|it| it.count))?;
        self.gauge_if("tower_fee_funds", "Their value.", tower.fee_coins.map(|it| it.amount))?;
        self.breaches(&tower.breaches)
    }

    fn membership(&mut self, it: Membership) -> fmt::Result {
        self.gauges(&[
            ("replica_leader", "1 if it serves.", it.replicas_in_step.is_some().into()),
            ("replica_ready", "1 if it has recovered and knows a leader.", it.is_ready.into()),
            (
                "replica_damaged",
                "1 until it has a whole store again.",
                (it.is_damaged || it.is_refilling).into(),
            ),
            ("replica_term", "It rises with each election.", it.term),
        ])
    }

    fn replica(&mut self, relay: &RelayStatus) -> fmt::Result {
        self.gauge_if("summons_blocks_left", "To the nearest exit.", relay.summons_blocks_left)?;
        let outages = relay.outages().map(|it| (it.name(), 1));
        self.gauges_by("cause", ("relay_outage", "1 for each reason not to serve."), outages)?;
        relay.leader.as_deref().map_or(Ok(()), |leader| {
            self.leader(leader)?;
            self.payments(leader)
        })
    }

    fn leader(&mut self, leader: &LeaderStatus) -> fmt::Result {
        let LeaderStatus { liquidity, peers, own_breaches: own, .. } = leader;
        self.gauges(&[
            ("chain_fresh", "1 if it had the tip a moment ago.", leader.is_fresh.into()),
            ("replicas_in_step", "Those that take its log.", leader.replicas_in_step as u64),
            ("winding_down", "1 if it is on its way out.", leader.remains.is_some().into()),
            ("old_disks", "1 if it knows that all are old.", leader.old_disks.is_some().into()),
            ("phones_online", "Connected now.", leader.phones_online),
            ("channels", "With phones and relays, closing ones too.", leader.channels),
            ("mailbox_letters", "Payments to its phones.", leader.mailbox_letters),
            ("towers_unreached", "Unlinked or silent.", leader.towers_unreached.len() as u64),
            ("own_funds", "All that it has outside channels.", liquidity.coins),
            ("fee_reserve", "The part of that which is for fees.", liquidity.fee_reserve),
            ("needed_funds", "What it needs for all that it has saved.", liquidity.needed),
            ("free_funds", "What it has beyond that, in coins and trunks.", liquidity.free),
            ("short_of_funds", "1 if it has just lacked funds.", liquidity.is_short.into()),
            ("daily_loss", "What phones' closes and splices cost in a day.", liquidity.daily_loss),
            ("loss_bound", "The most that they may.", liquidity.loss_bound),
            (
                "past_loss_bound",
                "1 if it takes no new phones.",
                liquidity.is_past_loss_bound.into(),
            ),
            ("phones_waiting", "Ungreeted or unpaid after 10 s.", leader.phones_waiting.phones),
            ("payments_waiting", "What those phones lack.", leader.phones_waiting.payments),
            ("own_breaches", "Its own old states on chain.", own.count()),
        ])?;
        let spare = leader.load.map(|it| it.spare_percent());
        self.gauge_if("spare_percent", "Of its logic's thread or its cores, if less.", spare)?;
        let unreached = leader.groups_unreached.iter().map(|group| (group, 1));
        self.gauges_by("group", ("group_unreached", "1 if it reaches no quorum."), unreached)?;
        let emptied = leader.groups_emptied.iter().map(|group| (group, 1));
        self.gauges_by("group", ("group_emptied", "1 if it has lost its records."), emptied)?;
        let by_peer =
            |value: fn(&crate::Peer) -> u64| peers.iter().map(move |it| (it.relay, value(it)));
        self.gauges_by(
            "peer",
            ("peer_linked", "1 if it is linked, and not silent."),
            by_peer(|it| it.is_linked.into()),
        )?;
        self.gauges_by("peer", ("trunk_spare", "What it can still send."), by_peer(|it| it.spare))?;
        self.gauges_by("peer", ("trunk_owed", "What it holds to send."), by_peer(|it| it.owed))?;
        self.breaches(&leader.breaches)
    }

    fn payments(&mut self, leader: &LeaderStatus) -> fmt::Result {
        let bands = leader.held.iter().map(|band| (band.within_blocks, band.payments));
        let held = [
            ("held_payments", "Undecided, by blocks to the cutoff."),
            ("held_value", "Their value."),
        ];
        self.tallies_by("within_blocks", held, bands)?;
        self.gauge_if(
            "lock_blocks_left",
            "To a forwarded payment's expiry.",
            leader.lock_blocks_left,
        )?;
        for (name, help, value) in [
            ("payments_saved", "Taken from payers.", leader.saved),
            ("payments_delivered", "Of its own payers.", leader.delivered.count),
            ("delivered_value", "Their value.", leader.delivered.amount),
            ("payments_refunded", "Of its own payers.", leader.refunded.count),
            (
                "payments_refunded_in_doubt",
                "The payee may have them too.",
                leader.refunded_in_doubt.count,
            ),
            ("wakes_unpaid", "Phones that left before they had everything.", leader.wakes_unpaid),
            (
                "claims_short",
                "Batches of claim locks that saved a round trip.",
                leader.claims.short,
            ),
            ("claims_long", "Those that did not.", leader.claims.long),
            ("claims_missed", "Blank drafts whose locks did not all come.", leader.claims.missed),
        ] {
            self.metric(name, help, MetricType::Counter)?
                .encode_counter::<NoLabelSet, _, u64>(&value, None)?;
        }
        let help = "From a phone's hello until all that waited for it is decided.";
        self.histogram("wake_to_paid_seconds", help, &leader.wake_to_paid)?;
        self.traffic(&leader.traffic)
    }

    fn traffic(&mut self, Traffic { paid, saved, stored }: &Traffic) -> fmt::Result {
        let help = "The payments whose waits to be paid are in `wait_seconds`.";
        self.metric("payments_timed", help, MetricType::Counter)?
            .encode_counter::<NoLabelSet, _, u64>(&paid.latencies().count(), None)?;
        let help = "From the payer's hello, or a later offer, until `saved` leaves.";
        self.histogram("pay_to_saved_seconds", help, saved.latencies())?;
        let help = "From a phone's record or page until a quorum of towers has answered.";
        self.histogram("storing_at_towers_seconds", help, stored.latencies())?;
        let help = "The waits' sums, by step and by the relay or group that was waited for.";
        let mut metric = self.metric("wait_seconds", help, MetricType::Counter)?;
        for (name, wait) in [("paid", paid), ("saved", saved), ("stored", stored)] {
            for (holdup, ms) in wait.holdups().iter() {
                let on = match holdup {
                    Holdup::Trunk(relay) => relay.to_string(),
                    Holdup::Towers(Some(group)) => group.to_string(),
                    _ => String::new(),
                };
                let labels = [("wait", name), ("step", holdup.step()), ("on", &on)];
                let mut series = metric.encode_family(&labels)?;
                series.encode_counter::<NoLabelSet, _, f64>(&seconds(ms), None)?;
            }
        }
        Ok(())
    }

    fn histogram(&mut self, name: &str, help: &str, waits: &Latencies) -> fmt::Result {
        let bounds = Latencies::BOUNDS_MS.map(seconds).into_iter().chain([f64::INFINITY]);
        let buckets: Vec<_> = bounds.zip(waits.counts).collect();
        let mut metric = self.metric(name, help, MetricType::Histogram)?;
        metric.encode_histogram::<NoLabelSet>(seconds(waits.sum_ms), waits.count(), &buckets, None)
    }

    fn breaches(&mut self, breaches: &Breaches) -> fmt::Result {
        let Breaches { open, penalized, missed, .. } = *breaches;
        let names =
            [("breaches", "Others' old states on chain."), ("penalty_value", "Their penalties.")];
        let outcomes = [("open", open), ("penalized", penalized), ("missed", missed)];
        self.tallies_by("outcome", names, outcomes.into_iter())
    }

    fn metric<'s>(
        &'s mut self,
        name: &'s str,
        help: &str,
        kind: MetricType,
    ) -> Result<MetricEncoder<'s>, fmt::Error> {
        self.0.encode_descriptor(name, help, None, kind)
    }

    fn gauges(&mut self, rows: &[Row]) -> fmt::Result {
        rows.iter().try_for_each(|(name, help, value)| {
            self.metric(name, help, MetricType::Gauge)?.encode_gauge(&(*value as f64))
        })
    }

    fn gauge_if(
        &mut self,
        name: &'static str,
        help: &'static str,
        value: Option<impl Into<u64>>,
    ) -> fmt::Result {
        self.gauges(value.map(|value| (name, help, value.into())).as_slice())
    }

    fn gauges_by(
        &mut self,
        label: &str,
        (name, help): (&str, &str),
        values: impl IntoIterator<Item = (impl ToString, u64)>,
    ) -> fmt::Result {
        let mut metric = self.metric(name, help, MetricType::Gauge)?;
        values.into_iter().try_for_each(|(key, value)| {
            metric.encode_family(&[(label, key.to_string())])?.encode_gauge(&(value as f64))
        })
    }

    fn tallies_by(
        &mut self,
        label: &str,
        [count, amount]: [(&str, &str); 2],
        tallies: impl Iterator<Item = (impl ToString, Tally)> + Clone,
    ) -> fmt::Result {
        self.gauges_by(label, count, tallies.clone().map(|(key, it)| (key, it.count)))?;
        self.gauges_by(label, amount, tallies.map(|(key, it)| (key, it.amount)))
    }
}

fn seconds(ms: u64) -> f64 {
    ms as f64 / 1000.0
}
