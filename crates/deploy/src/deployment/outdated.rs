//! Telling that `deployment.toml` lacks changes which the hosts have, and taking those from them.
//!
//! A relay that is given an older directory cannot load its records, and an older plan would also
//! stop added nodes, start removed ones and put addresses back.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, bail, ensure};
use tallyfern_admin::Overview;
use tallyfern_wire::RelayId;
use tallyfern_wire::directory::{Directory, SignedDirectory};

use super::{Deployment, PlanCopy, Shell, State, rehearsal};
use crate::folder::{PUBLIC, SECRET, replace_file};

/// What a host's folder says of the plan that it was made from. One of 0.2.0 has only the first.
pub(super) const EVIDENCE: [&str; 2] = ["directory.toml", "deployment.sealed"];

/// The texts of [`EVIDENCE`]. That of a missing file is empty.
pub(super) type Evidence = [String; 2];

struct Found {
    host: String,
    state: State,
    signed_directory: String,
}

impl Deployment {
    /// Against what earlier commands have written into this folder.
    pub(super) fn check_against_folder(&self) -> anyhow::Result<()> {
        self.hosts()
            .try_for_each(|host| self.check_against(host, &self.written_for(host)?).map(drop))
    }

    pub(super) fn check_against_host(&self, host: &str, shell: &Shell) -> anyhow::Result<()> {
        self.check_evidence(host, &self.installed_on(host, shell)?, shell).map(drop)
    }

    /// Gives the host's directory, if it has one.
    pub(super) fn check_evidence(
        &self,
        host: &str,
        evidence: &Evidence,
        shell: &Shell,
    ) -> anyhow::Result<Option<Directory>> {
        if self.state.hosting.is_rehearsal {
            return self
                .check_against(host, evidence)
                .map(|_| rehearsal::installed(&self.host_folder(host)));
        }
        let units = shell.units(host, self.root())?;
        let directory = self.check_against(host, evidence)?;
        self.check_is_no_other_host(host, &units, shell).map(|()| directory)
    }

    /// Against every host and node that answers.
    pub async fn check_is_current(&self, shell: &Shell) -> anyhow::Result<()> {
        self.survey(shell)?;
        self.check_against_nodes().await
    }

    pub(super) fn reach(&self, host: &str, shell: &Shell) -> anyhow::Result<()> {
        self.installed_on(host, shell).map(drop)
    }

    /// They also speak for the hosts that a command leaves alone.
    pub(super) async fn check_against_nodes(&self) -> anyhow::Result<()> {
        self.check_against_reports(&self.network().overview().await)
    }

    pub(super) fn check_against_reports(&self, overview: &Overview) -> anyhow::Result<()> {
        overview.reports().try_for_each(|report| {
            let serial = report.status.as_ref().and_then(|it| it.directory_serial());
            self.check_serial(&report.node, serial.unwrap_or(0))
        })
    }

    /// Takes the newest plan that a host has, and gives that host. `None` if none has a newer one.
    /// Only hosts whose directories have parted ways make it need the `key`.
    pub fn fetch(
        &mut self,
        shell: &Shell,
        key: Option<&Path>,
        tell: &dyn Fn(String),
    ) -> anyhow::Result<Option<String>> {
        let skip = |error| tell(format!("Skipped: {error:#}"));
        let copies = |read: &dyn Fn(&str) -> anyhow::Result<Evidence>| {
            let find =
                |host| read(host).and_then(|it| self.copy_in(host, &it)).map_err(skip).ok()?;
            Vec::from_iter(self.hosts().filter_map(find))
        };
        let take_newest = |copies: &mut Vec<Found>| {
            let is_any_newer = copies.iter().any(|it| !self.state.includes(&it.state));
            // A change that was confirmed has reached most hosts.
            let rank = |Found { state, .. }: &Found| {
                let hosts = copies.iter().filter(|it| state.includes(&it.state)).count();
                (hosts, state.serial(), state.edits.len())
            };
            let newest = (0..copies.len()).max_by_key(|&place| rank(&copies[place]));
            newest.filter(|_| is_any_newer).map(|place| copies.remove(place))
        };
        let mut on_hosts = copies(&|host| self.installed_on(host, shell));
        let installed = take_newest(&mut on_hosts);
        // Changes that have not been applied are kept only if they came after all that were.
        let written = take_newest(&mut copies(&|host| self.written_for(host)))
            .filter(|it| installed.as_ref().is_none_or(|other| it.state.includes(&other.state)));
        let Some(mut chosen) = written.or(installed) else {
            return Ok(None);
        };
        let is_rival = |chosen: &State, other: &State| {
            !chosen.includes(other) && other.directory() != chosen.directory()
        };
        let can_absorb = |own: &State, other: &State| {
            own.can_absorb(other, |relay| self.has_never_served(relay, (own, other), shell))
        };
        let terms = chosen.state.terms();
        for other in &mut on_hosts {
            if is_rival(&chosen.state, &other.state) && !can_absorb(&chosen.state, &other.state) {
                std::mem::swap(&mut chosen, other);
            }
        }
        for other in on_hosts.iter().filter(|it| is_rival(&chosen.state, &it.state)) {
            let parted =
                format!("the directories of {} and {} have parted ways", chosen.host, other.host);
            ensure!(
                can_absorb(&chosen.state, &other.state),
                "{parted}, and no directory can have the changes of both"
            );
            ensure!(key.is_some(), "{parted}; add --key to sign one that has the changes of both");
        }
        let Found { host, state, signed_directory } = chosen;
        let kept = self.folder.0.join("deployment-outdated.toml");
        let outdated = std::mem::replace(&mut self.state, state);
        replace_file(&kept, &toml::to_string(&outdated)?, SECRET)?;
        replace_file(&self.signed_path(), &signed_directory, PUBLIC)?;
        self.adopt_settings(shell)?;
        let mut signer = None;
        for Found { host, state, .. } in on_hosts {
            // The chain's data is bound to the key that its first replica was given.
            if host == self.host(self.shape().first_node()) && state.plan.chain_key.is_some() {
                self.state.plan.chain_key = state.plan.chain_key;
            }
            if let Some(key) = key.filter(|_| is_rival(&self.state, &state)) {
                signer = Some(self.signing_key(key)?);
                self.state.absorb(&state, &terms);
                tell(format!(
                    "{host} has changes that this plan lacks. A new directory follows both, with the fees and the policy that most hosts have. `apply` will undo the rest."
                ));
            } else if self.state.overrule(&state) {
                tell(format!("{host} has changes that this plan lacks. `apply` will undo them."));
            }
        }
        match signer {
            Some(key) => self.save(Some(&key))?,
            None => self.write_state()?,
        }
        Ok(Some(host))
    }

    /// A relay first serves once all its replicas run, and one that `other` has put elsewhere never has.
    fn has_never_served(
        &self,
        relay: RelayId,
        (own, other): (&State, &State),
        shell: &Shell,
    ) -> bool {
        other.plan.shape.replicas_of(relay).any(|node| {
            let elsewhere = other.plan.host(node).filter(|&it| own.plan.host(node) != Some(it));
            let is_first_seat = [own, other].iter().all(|it| it.plan.seats_beside(node).is_empty());
            is_first_seat
                && elsewhere
                    .is_some_and(|host| self.has_data_on(host, node, shell).is_ok_and(|it| !it))
        })
    }

    pub(super) fn has_this_plan(&self, host: &str, shell: &Shell) -> bool {
        self.state_on(host, shell).is_some_and(|it| it.includes(&self.state))
    }

    pub(super) fn state_on(&self, host: &str, shell: &Shell) -> Option<State> {
        Some(self.copy_in(host, &self.installed_on(host, shell).ok()?).ok()??.state)
    }

    fn check_against(&self, host: &str, evidence: &Evidence) -> anyhow::Result<Option<Directory>> {
        let mut installed = None;
        if !evidence[0].trim().is_empty() {
            let unreadable = || format!("the {} of {host} is in the way", EVIDENCE[0]);
            let signed: SignedDirectory = toml::from_str(&evidence[0]).with_context(unreadable)?;
            let theirs = signed.verified(Some(&self.state.authority));
            let theirs = theirs.map_err(anyhow::Error::msg).with_context(unreadable)?;
            let ours = self.directory();
            self.check_serial(host, theirs.serial)?;
            let is_same =
                *theirs == ours || theirs.serial < ours.serial && !theirs.has_parted_from(&ours);
            ensure!(
                is_same,
                self.outdated(format!("{host} has another directory {}", theirs.serial))
            );
            installed = Some(theirs.clone());
        }
        let newer = self.copy_in(host, evidence)?.filter(|it| !self.state.includes(&it.state));
        let Some(Found { state, .. }) = newer else { return Ok(installed) };
        let ours = self.state.settings.clone().unwrap_or_default();
        let setting = state.settings.unwrap_or_default().beyond(&ours).into_iter().next();
        let example = setting.map_or(String::new(), |it| format!(", such as {it}"));
        bail!(self.outdated(format!("{host} has changes that it lacks{example}")))
    }

    fn check_serial(&self, holder: &str, theirs: u32) -> anyhow::Result<()> {
        let ours = self.state.serial();
        let cause = || format!("it ends at directory {ours}, and {holder} has directory {theirs}");
        ensure!(theirs <= ours, self.outdated(cause()));
        Ok(())
    }

    fn outdated(&self, cause: String) -> String {
        format!(
            "{} is outdated: {cause}. No host or node was touched. Put the newest one back, or take \
             it from the hosts with `tallyfern deploy fetch`",
            self.state_path().display()
        )
    }

    fn copy_in(&self, host: &str, [_, sealed]: &Evidence) -> anyhow::Result<Option<Found>> {
        if sealed.trim().is_empty() {
            return Ok(None);
        }
        let read = || {
            let PlanCopy { deployment, signed_directory } =
                PlanCopy::open(sealed, &self.shape().secret)?;
            // Its own error would quote the line, which may be the secret.
            let mut state: State =
                toml::from_str(&deployment).ok().context("a later release wrote it")?;
            state.check()?;
            state.note_directory();
            anyhow::Ok(Some(Found { host: host.into(), state, signed_directory }))
        };
        read().with_context(|| format!("the {} of {host} is in the way", EVIDENCE[1]))
    }

    pub(super) fn hosts(&self) -> impl Iterator<Item = &str> {
        self.state.hosting.machines.iter().map(|machine| &*machine.name)
    }

    fn written_for(&self, host: &str) -> anyhow::Result<Evidence> {
        let [directory, sealed] = EVIDENCE.map(|name| {
            let path = self.host_folder(host).0.join(name);
            match fs::read_to_string(&path) {
                Err(error) if error.kind() == ErrorKind::NotFound => Ok(String::new()),
                read => read.with_context(|| format!("cannot read {}", path.display())),
            }
        });
        Ok([directory?, sealed?])
    }

    pub(super) fn installed_on(&self, host: &str, shell: &Shell) -> anyhow::Result<Evidence> {
        match self.state.hosting.is_rehearsal {
            true => self.written_for(host),
            false => shell.read(host, self.root(), EVIDENCE),
        }
    }
}

impl State {
    /// Whether it is `other`, was made from it, or has overruled it.
    fn includes(&self, other: &Self) -> bool {
        other.edits.iter().all(|it| self.edits.contains(it)) && self.serial() >= other.serial()
    }

    /// Tells whether `other` had gone another way. If hosts have both plans, one must give way, or
    /// each host would refuse the other's. A directory never does, as nodes may have acted on it.
    fn overrule(&mut self, other: &Self) -> bool {
        let gives_way = !self.includes(other) && other.directory() == self.directory();
        if gives_way {
            self.take_edits_of(other);
        }
        gives_way
    }

    pub(super) fn take_edits_of(&mut self, other: &Self) {
        let lacking = Vec::from_iter(other.edits.iter().filter(|it| !self.edits.contains(it)));
        // The choice is itself a change, as a colleague may have made the opposite one.
        self.edits.extend(lacking.into_iter().copied().chain([rand::random()]));
    }
}
