//! Asking every replica about one payment.

use std::collections::BTreeSet;

use futures_util::future::join_all;
use serde::Serialize;
use tallyfern_wire::currency::Currency;
use tallyfern_wire::{Amount, Height, Reference, RelayId};

use crate::quorum::Quorum;
use crate::{
    Ended, Ending, Incoming, Network, Outgoing, Overview, Patience, RelayView, Sighting, Trace,
};

/// All that the relays know of one payment.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Findings {
    pub payer_relay: Option<RelayId>,
    pub payee_relay: Option<RelayId>,
    /// The leaders' highest.
    pub height: Option<Height>,
    pub currency: Option<Currency>,
    pub outgoing: Option<Sighting<Outgoing>>,
    pub incoming: Option<Sighting<Incoming>>,
    /// From the payer's relay, which alone decides (R1).
    pub ended: Option<Ended<Option<Amount>>>,
    /// Relays whose records could not be searched.
    pub leaderless: Vec<RelayId>,
    /// Those of them that do have a leader, which has halted on old disks or is abandoned.
    pub halted: BTreeSet<RelayId>,
    /// Replicas whose receipts could not be.
    pub silent: Vec<String>,
    /// One of those may have receipts that its mates lack.
    pub lacks_old_receipts: bool,
    /// If no relay knows it: those of the directory that have been stopped for good.
    pub stopped: BTreeSet<RelayId>,
    /// And those that should serve, but are missing from the list of nodes.
    pub unlisted: BTreeSet<RelayId>,
}

impl Network {
    /// A relay that may have it, and is between leaders, is waited for.
    pub async fn find_payment(&self, reference: Reference) -> Findings {
        let patience = Patience::start();
        loop {
            let mut findings = self.ask_replicas(reference).await;
            let is_decided = findings.outgoing.is_some() || findings.ended.is_some();
            if findings.payer_relay.is_some() && (is_decided || findings.leaderless.is_empty()) {
                return findings;
            }
            let overview = self.overview().await;
            self.note_unasked(&overview, &mut findings);
            let will_answer = |it: &RelayView| {
                findings.leaderless.contains(&it.id)
                    && !findings.halted.contains(&it.id)
                    && Quorum(&it.replicas).can_elect()
            };
            if !overview.relays.iter().any(will_answer) || !patience.lasts().await {
                return findings;
            }
        }
    }

    async fn ask_replicas(&self, reference: Reference) -> Findings {
        let asked = self.relays.iter().map(|(_, replicas)| {
            join_all(replicas.iter().map(|(_, endpoint)| endpoint.trace(reference)))
        });
        let mut findings = Findings::default();
        for ((relay, replicas), answers) in self.relays.iter().zip(join_all(asked).await) {
            if !answers.iter().flatten().any(|trace| trace.height.is_some()) {
                findings.leaderless.push(*relay);
            }
            findings.lacks_old_receipts |= answers.iter().any(Result::is_err)
                && answers.iter().flatten().any(|trace| trace.mates_may_know);
            for ((name, _), answer) in replicas.iter().zip(answers) {
                match answer {
                    Ok(trace) => findings.add(*relay, &trace),
                    Err(_) => findings.silent.push(name.clone()),
                }
            }
        }
        findings
    }

    fn note_unasked(&self, overview: &Overview, findings: &mut Findings) {
        let is_halted =
            |it: &&RelayView| it.leader_status().is_some_and(|it| it.old_disks.is_some());
        findings.halted = overview.relays.iter().filter(is_halted).map(|it| it.id).collect();
        if findings.payer_relay.is_some() {
            return;
        }
        let leaders = overview.relays.iter().filter_map(RelayView::leader_status);
        let peers = leaders.flat_map(|leader| &leader.peers);
        for peer in peers.filter(|it| self.relays.iter().all(|(id, _)| *id != it.relay)) {
            let set =
                if peer.should_serve { &mut findings.unlisted } else { &mut findings.stopped };
            set.insert(peer.relay);
        }
    }
}

impl Findings {
    fn add(&mut self, relay: RelayId, trace: &Trace) {
        self.height = self.height.max(trace.height);
        self.currency = self.currency.take().or_else(|| trace.currency.clone());
        if let Some(incoming) = trace.incoming {
            (self.incoming, self.payee_relay) = (Some(incoming), Some(relay));
            self.payer_relay.get_or_insert(incoming.other_relay);
        }
        // A payment that was never saved can be offered again, so a record counts before a receipt.
        let rank = |it: &Ended<_>| (it.ending != Ending::NeverSaved, it.height);
        if let Some(outgoing) = trace.outgoing {
            (self.outgoing, self.payer_relay) = (Some(outgoing), Some(relay));
            self.payee_relay = Some(outgoing.other_relay);
            self.ended = match outgoing.stage {
                Outgoing::Ended(ended) => Some(ended.map_sums(Some)),
                _ => None,
            };
        } else if self.outgoing.is_none()
            && trace.ended.as_ref().map(rank) > self.ended.as_ref().map(rank)
        {
            (self.ended, self.payer_relay) = (trace.ended, Some(relay));
        }
    }
}
