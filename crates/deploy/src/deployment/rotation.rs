//! Replacing the key that signs the directory, and servers' link keys.

use std::path::Path;

use anyhow::ensure;
use serde::{Deserialize, Serialize};
use tallyfern_wire::crypto::{DhKey, Secret, SignKey};
use tallyfern_wire::directory::Directory;
use tallyfern_wire::rotation::{MAX_SUCCESSORS, SecondKey, Server, Successor};
use tallyfern_wire::secrets::{MAX_LINK_KEYS, ServerSecrets};

use super::{Deployment, key_file};
use crate::Node;

/// The keys that have taken the place of a deployment's first ones.
#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct NewKeys {
    successors: Vec<Successor>,
    #[serde(default)]
    void_certifiers: u8,
    links: Vec<Link>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Link {
    server: Server,
    step: Step,
    new: Secret,
    old: Secret,
    /// Newest first.
    older: Vec<Secret>,
}

/// Servers take a directory at different times, and those that are one step apart still reach each other.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Step {
    /// The old key is used, and both are accepted.
    Announced,
    /// The new key is used, and both are accepted.
    Switched,
    /// Only the new key is accepted.
    Done,
}

impl NewKeys {
    pub fn list_in(&self, directory: &mut Directory) {
        directory.rotations.successors.clone_from(&self.successors);
        directory.rotations.void_certifiers = self.void_certifiers;
        for &Link { server, step, new, old, .. } in &self.links {
            let (used, second) = match step {
                Step::Announced => (old, Some(new)),
                Step::Switched => (new, Some(old)),
                Step::Done => (new, None),
            };
            let listed = match server {
                Server::Relay(id) => {
                    directory.relays.get_mut(usize::from(id.0)).map(|it| &mut it.link_key)
                }
                Server::Tower(id) => {
                    directory.towers.get_mut(usize::from(id.0)).map(|it| &mut it.link_key)
                }
            };
            let public = |secret| DhKey::new(secret).public();
            listed.into_iter().for_each(|key| *key = public(used));
            let second = second.map(|it| SecondKey { server, link_key: public(it) });
            directory.rotations.second_keys.extend(second);
        }
    }

    fn unfinished(&self) -> impl Iterator<Item = Server> {
        self.links.iter().filter(|it| it.step != Step::Done).map(|it| it.server)
    }

    /// `first` is the key that the server has if it has never had another.
    fn announce(&mut self, server: Server, first: Secret) {
        let last = self.links.extract_if(.., |it| it.server == server).next();
        let old = last.as_ref().map_or(first, |it| it.new);
        let older = last.into_iter().flat_map(|it| [it.old].into_iter().chain(it.older));
        let older = older.take(MAX_LINK_KEYS - 2).collect();
        self.links.push(Link { server, step: Step::Announced, new: Secret::random(), old, older });
    }
}

impl Deployment {
    /// Makes the file `new_path`, and has its key sign the directory from now on. Safe to repeat.
    pub fn rotate_authority(
        &mut self,
        old_path: &Path,
        new_path: &Path,
        voids_names: bool,
    ) -> anyhow::Result<()> {
        if self.signing_key(new_path).is_ok() {
            ensure!(self.signing_key(old_path).is_err(), "--new-key must name a new file");
            let NewKeys { successors, void_certifiers, .. } = &self.state.new_keys;
            ensure!(
                !voids_names || successors.len() == usize::from(*void_certifiers),
                "that key was taken without --void-names; replace it with yet another"
            );
            return Ok(());
        }
        let old = self.signing_key(old_path)?;
        let successors = self.state.new_keys.successors.len();
        ensure!(successors < MAX_SUCCESSORS, "a key can have only {MAX_SUCCESSORS} successors");
        self.checked_settings()?;
        let new = key_file::make_successor(new_path, &self.folder.0, old.public())?;
        let successor = Successor::new(&self.state.authority, &old, new.public());
        self.state.new_keys.successors.push(successor);
        if voids_names {
            self.state.new_keys.void_certifiers = (successors + 1).try_into()?;
        }
        self.state.tower_changes += 1;
        self.save(Some(&new))
    }

    /// The relays and towers among the nodes that `names` mean.
    pub fn select_servers(&self, names: &[String]) -> anyhow::Result<Vec<Server>> {
        let mut servers = Vec::from_iter(self.select(names)?.into_iter().filter_map(Node::server));
        servers.dedup();
        ensure!(!servers.is_empty(), "the chain has no key; name a relay, a tower or `authority`");
        Ok(servers)
    }

    /// Takes each unfinished replacement of a link key a step further, and begins those of `wanted`
    /// that can begin. False if nothing is left to do. Every node must run on the last step.
    pub fn step_link_keys(
        &mut self,
        wanted: &mut Vec<Server>,
        key: &SignKey,
    ) -> anyhow::Result<bool> {
        let mut busy = Vec::from_iter(self.state.new_keys.unfinished());
        wanted.retain(|server| !busy.contains(server));
        for link in &mut self.state.new_keys.links {
            link.step = if link.step == Step::Announced { Step::Switched } else { Step::Done };
        }
        for server in std::mem::take(wanted) {
            // A phone cannot use a tower whose key differs from its directory's, and a group can spare one.
            if busy.iter().any(|&other| self.are_mates(server, other)) {
                wanted.push(server);
            } else {
                let first = *self.shape().seed_of(server).link_key().secret();
                self.state.new_keys.announce(server, first);
                busy.push(server);
            }
        }
        if !busy.is_empty() {
            self.state.tower_changes += 1;
            self.save(Some(key))?;
        }
        Ok(!busy.is_empty())
    }

    fn are_mates(&self, one: Server, other: Server) -> bool {
        let (Server::Tower(one), Server::Tower(other)) = (one, other) else { return false };
        self.shape().group_of(one) == self.shape().group_of(other)
    }

    pub(super) fn secrets_of(&self, server: Server) -> ServerSecrets {
        let links = self.state.new_keys.links.iter().filter(|it| it.server == server);
        let link_keys = links.flat_map(|it| [it.new, it.old].into_iter().chain(it.older.clone()));
        ServerSecrets { seed: self.shape().seed_of(server), link_keys: link_keys.collect() }
    }
}
