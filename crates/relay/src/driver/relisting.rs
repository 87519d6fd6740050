//! Taking a later directory with no restart.
//!
//! Every replica's listener follows it at once. The leader commits it before any answer that rests
//! on it leaves (R7). If its logic was made from what has changed, it loads that again, as at a
//! takeover, while Raft runs on.

use std::sync::Arc;

use anyhow::Result;
use tallyfern_admin::{DirectoryFeed, RELOAD_SPACING};
use tallyfern_net::{self as net, Ferry, Switchboard};
use tallyfern_replica::{self as replica, Batch, StateView};
use tallyfern_wire::RelayId;
use tallyfern_wire::directory::{Directory, RelayStatus};
use tallyfern_wire::rotation::Server;
use tokio::sync::watch;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{Instant, timeout};

use super::vitals::LOOK_EVERY;
use super::{BEAT, Driver, Term, hangs};
use crate::io::Turn;
use crate::store::{ReloadMark, committed_directory, directory_batch};
use crate::{Config, Gate, Proposal, Settings};

/// Keeps all that a replica does in either role in step with the directory.
pub(super) async fn keep_listed(
    config: Config,
    settings: Settings,
    feed: DirectoryFeed,
    (switchboard, ferry): (Switchboard, Ferry),
) {
    let mut directories = feed.watch();
    loop {
        let settings = settings.under(directories.borrow_and_update().clone());
        let directory = &settings.directory;
        switchboard.replace_keys(settings.own_keys());
        let relays = directory.relays.iter().map(|it| (Server::Relay(it.id), it.addresses.clone()));
        let towers =
            directory.towers.iter().map(|it| (Server::Tower(it.id), vec![it.address.clone()]));
        let under_each_key = |(server, addresses): (Server, Vec<String>)| {
            let second =
                directory.rotations.second_keys.iter().filter(move |it| it.server == server);
            let keys = directory.link_key(server).into_iter().chain(second.map(|it| it.link_key));
            keys.map(move |key| (key, addresses.clone()))
        };
        ferry.set_servers(relays.chain(towers).flat_map(under_each_key).collect());
        if settings.is_abandoned() {
            // It trusts no record any more, and any disk that is left helps lost phones to their money.
            replica::go_on_from_third(&config.data_dir)
                .inspect_err(|error| tracing::warn!(%error, "the file `go-on` cannot be made"))
                .ok();
        }
        // A follower dials few of them, but must know them all when it takes over.
        let dialled = directory.addresses().map(String::from).chain(config.raft_addresses.clone());
        let _names = JoinSet::from_iter([net::names::keep_ready(dialled.collect())]);
        if directories.changed().await.is_err() {
            return;
        }
    }
}

/// Whether the logic of `own`, and its links, can go on under `later`. It errs towards a reload.
fn is_alike_for(own: RelayId, loaded: &Directory, later: &Directory) -> bool {
    let of_concern = |directory: &Directory| {
        let mut it = Directory { serial: 0, later: Default::default(), ..directory.clone() };
        (it.rotations.successors, it.rotations.void_certifiers) = Default::default();
        it.rotations.second_keys.retain(|it| matches!(it.server, Server::Relay(_)));
        it.treasury.honoured.retain(|it| it.relay == own);
        it.treasury.withdrawals.retain(|it| it.relay == own);
        // Its own phones hear of a new fee, or that it drains, as they dial again. Nothing here treats
        // a peer that drains unlike one that serves.
        for (relay, old) in it.relays.iter_mut().zip(&loaded.relays).filter(|it| it.1.id != own) {
            relay.fee = old.fee;
            if relay.status == RelayStatus::Draining {
                relay.status = RelayStatus::Serving;
            }
        }
        // Phones need a tower's new key at once, while the link to it can keep the old one.
        for (tower, old) in it.towers.iter_mut().zip(&loaded.towers) {
            if directory.is_key_of(Server::Tower(old.id), &old.link_key) {
                tower.link_key = old.link_key;
            }
        }
        it
    };
    // Its phones hear of new limits, or of a revoked registrar, as they dial again.
    let rules = |it: &Directory| (it.pass_rules(), it.policy().registrar);
    of_concern(loaded) == of_concern(later) && rules(loaded) == rules(later)
}

/// Where one spell as the leader stands with the directory.
pub(super) struct Listing {
    loaded: Arc<Directory>,
    reload_at: Option<Instant>,
}

impl Listing {
    pub fn new(settings: &Settings) -> Self {
        Self { loaded: settings.directory.clone(), reload_at: None }
    }

    pub fn is_reload_due(&self) -> bool {
        self.reload_at.is_some_and(|at| at <= Instant::now())
    }
}

/// Offers the feed what the last leader has committed. Tells whether the feed has that, or one
/// that was made from it.
pub(super) async fn take_committed(
    feed: &DirectoryFeed,
    state: &StateView,
    is_outdated: &watch::Sender<bool>,
) -> Result<bool> {
    let (is_refusing, feed, state) = (feed.refusal().is_some(), feed.clone(), state.clone());
    let lacks_it = spawn_blocking(move || {
        let Some(signed) = committed_directory(&state)? else { return anyhow::Ok(false) };
        feed.offer(signed.clone());
        let own = feed.latest().directory;
        let committed = signed.verified(Some(&own.authority));
        Ok(committed.is_ok_and(|it| it.is_later_than(&own) || it.has_parted_from(&own)))
    });
    let lacks_it = lacks_it.await??;
    is_outdated.send_replace(lacks_it || is_refusing);
    Ok(!lacks_it)
}

impl Driver {
    /// A new leader that lacks a key for the committed directory serves nobody, and hands over.
    /// False if its term ends first.
    pub(super) async fn take_latest_directory(&mut self, state: &StateView) -> Result<bool> {
        while !take_committed(&self.feed, state, &self.is_outdated).await? {
            self.replica.pulse();
            if timeout(LOOK_EVERY, self.replica_events.recv()).await.is_ok() {
                return Ok(false);
            }
        }
        self.settings = self.settings.under(self.feed.latest());
        Ok(true)
    }

    /// Call it once the logic has been loaded with the directory, and before its first turn.
    pub(super) fn commit_directory_unless_in(
        &self,
        state: &StateView,
        (term, gate): (u64, &mut Gate),
    ) -> Result<()> {
        let (committed, own) = (committed_directory(state)?, &self.settings.directory);
        let committed = committed.as_ref().and_then(|it| it.verified(Some(&own.authority)).ok());
        if committed.is_none_or(|it| own.is_later_than(it)) {
            self.commit_directory(term, gate);
        }
        Ok(())
    }

    fn commit_directory(&self, term: u64, gate: &mut Gate) {
        let signed = self.settings.signed_directory.as_deref().expect("a feed has the signed one");
        self.propose(term, gate, directory_batch(signed));
    }

    fn propose(&self, term: u64, gate: &mut Gate, batch: Batch) {
        let turn = Turn { at_ms: self.now_ms(), batch, ..Turn::default() };
        if let Some(Proposal { sequence, batch }) = gate.pass(turn).proposal {
            self.replica.propose(term, sequence, batch);
        }
    }

    pub(super) fn look_for_later_directory(&mut self, number: u64, term: &mut Term) {
        // Only a leader can commit a directory, so one that cannot take it hands over to a mate that can.
        self.is_outdated.send_replace(self.feed.refusal().is_some());
        let (later, own) = (self.feed.latest(), self.settings.id);
        if term.listing.reload_at.is_some()
            || !later.directory.is_later_than(&self.settings.directory)
        {
            return;
        }
        if is_alike_for(own, &term.listing.loaded, &later.directory) {
            self.settings = self.settings.under(later);
            self.commit_directory(number, &mut term.gate);
            term.relay.replace_settings(self.settings.clone());
        } else {
            let ahead =
                later.directory.relays.iter().filter(|it| it.id < own && !it.status.has_ended());
            term.listing.reload_at = Some(Instant::now() + RELOAD_SPACING * ahead.count() as u32);
        }
    }

    /// Lets out all that `term` has to say, and gives the state that it leaves, with the number of its
    /// proposals. `None` if the lead is lost meanwhile.
    pub(super) async fn wind_up(
        &mut self,
        number: u64,
        term: &mut Term,
    ) -> Result<Option<(StateView, u64)>> {
        let mark = ReloadMark { term: number, sequence: term.gate.last_proposal() + 1 };
        self.propose(number, &mut term.gate, mark.batch());
        while term.gate.uncommitted() > 0 {
            let event = hangs::pulsing(&self.replica, self.replica_events.recv()).await;
            let Some(replica::Event::Committed { sequence, .. }) = event else { return Ok(None) };
            self.post.perform(term.gate.on_committed(sequence));
            self.desk.on_committed(sequence);
        }
        let state = self.await_in_store(|state| mark.is_last_in(state)).await?;
        Ok(state.map(|state| (state, mark.sequence)))
    }

    /// The store trails the last commit, and the only event that can follow is the term's end.
    pub(super) async fn await_in_store(
        &mut self,
        has_it: impl Fn(&StateView) -> Result<bool, crate::LoadError>,
    ) -> Result<Option<StateView>> {
        loop {
            let state = self.replica.applied();
            if has_it(&state)? {
                return Ok(Some(state));
            } else if timeout(BEAT, self.replica_events.recv()).await.is_ok() {
                return Ok(None);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tallyfern_wire::crypto::DhPublic;
    use tallyfern_wire::pass::Tier;
    use tallyfern_wire::rotation::SecondKey;

    use super::*;
    use crate::fixtures::{OWN, settings};

    fn switch_towers_key(it: &mut Directory) {
        let link_key = std::mem::replace(&mut it.towers[0].link_key, DhPublic([9; 32]));
        it.rotations
            .second_keys
            .push(SecondKey { server: Server::Tower(it.towers[0].id), link_key });
    }

    fn require_passes(it: &mut Directory) {
        let mut policy = it.policy();
        policy.passes.set_tier(Tier { name: "a".into(), payment: 1, day: 1, balance: 1 }).unwrap();
        policy.passes.require(true).unwrap();
        it.later = (&policy).into();
    }

    #[test]
    fn only_what_the_logic_was_not_made_from_is_taken_in_place() {
        const OTHER: usize = OWN.0 as usize ^ 1;
        let is_alike = |change: fn(&mut Directory)| {
            let loaded = settings().directory;
            let mut later = Directory { serial: 9, ..(*loaded).clone() };
            change(&mut later);
            is_alike_for(OWN, &loaded, &later)
        };
        assert!(is_alike(|it| it.relays[OTHER].fee.base += 1));
        assert!(is_alike(switch_towers_key));
        assert!(!is_alike(|it| it.relays[usize::from(OWN.0)].fee.base += 1));
        assert!(
            !is_alike(|it| it.towers[0].link_key = DhPublic([9; 32])),
            "its link's key is dropped"
        );
        assert!(!is_alike(|it| it.relays[OTHER].link_key = DhPublic([9; 32])));
        assert!(is_alike(|it| it.relays[OTHER].status = RelayStatus::Draining));
        assert!(!is_alike(|it| it.relays[usize::from(OWN.0)].status = RelayStatus::Draining));
        assert!(!is_alike(|it| it.relays[OTHER].status = RelayStatus::Retired));
        assert!(!is_alike(require_passes));
        assert!(!is_alike(|it| it.relays.push(it.relays[0].clone())));
    }
}
