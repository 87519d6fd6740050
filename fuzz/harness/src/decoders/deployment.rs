//! The files of a deployment's folder. Nothing here reaches a host.

use std::fs;
use std::path::PathBuf;
use std::sync::LazyLock;

use tallyfern_deploy::deployment::{Deployment, Hosting, Machine, PlanCopy};
use tallyfern_deploy::{Folder, Shape, Sites, Stage};
use tallyfern_lab::script::World;
use tallyfern_wire::crypto::Secret;
use tallyfern_wire::{GroupId, RelayId};
use tempfile::TempDir;

use super::text::mistyped;
use crate::dice::Dice;

const HOSTS: &str = "127.0.0.2 127.0.1.2\n127.0.0.3 # spare\n\n127.0.0.4\n";
const SETTINGS: &str = "[relay]\nmax_room = 5\n[tower]\nmax_disk_mib = 1\n[chain]\n";
const PLAN: &str = "deployment.toml";
const COPY: &str = "hosts/127.0.0.2/deployment.sealed";

struct Sample {
    /// By their paths in the folder.
    files: Vec<(PathBuf, String)>,
    secret: Secret,
}

static SAMPLE: LazyLock<Sample> = LazyLock::new(|| {
    let dir = TempDir::new().unwrap();
    let [folder, key, hosts] = ["net", "key", "hosts"].map(|name| dir.path().join(name));
    fs::write(&hosts, HOSTS).unwrap();
    let machines = Machine::read_list(&hosts).unwrap();
    let hosting =
        Hosting { is_rehearsal: false, root: "/opt/net".into(), first_port: 7000, machines };
    let shape = Shape::from(&World { relays: 2, towers: 8, ..World::new(1) });
    let mut deployment = Deployment::create(&folder, &key, shape, hosting, Sites::Shared).unwrap();
    let signing = deployment.signing_key(&key).unwrap();
    deployment.step(RelayId(1), Stage::Draining, Some(&signing)).unwrap();
    let signed = format!("directory-{}.toml", deployment.directory().serial);
    let names = [PLAN, PLAN, PLAN, COPY, "nodes.toml", "hosts/127.0.0.2/directory.toml", &signed];
    let read = |name: &str| (name.into(), fs::read_to_string(folder.join(name)).unwrap());
    let mut files = Vec::from(names.map(read));
    files.push(("key".into(), fs::read_to_string(key).unwrap()));
    files.extend([("list".into(), HOSTS.into()), ("settings.toml".into(), SETTINGS.into())]);
    Sample { files, secret: deployment.shape().secret }
});

/// One file is damaged, or the plan inside a host's sealed copy. Then all are read, and a node added.
pub fn folder(dice: &mut Dice) -> Option<()> {
    let (dir, Sample { files, secret }) = (TempDir::new().unwrap(), &*SAMPLE);
    fs::create_dir_all(dir.path().join(COPY).parent()?).unwrap();
    files.iter().for_each(|(name, text)| fs::write(dir.path().join(name), text).unwrap());
    let (name, text) = &files[dice.below(files.len())];
    let bytes = if name.ends_with(COPY) && !dice.one_in(4) {
        let copy = PlanCopy::open(text, secret).unwrap();
        let deployment = String::from_utf8(mistyped(&copy.deployment, dice)).ok()?;
        PlanCopy { deployment, ..copy }.seal(secret).into()
    } else {
        mistyped(text, dice)
    };
    fs::write(dir.path().join(name), bytes).unwrap();

    let _ = (Machine::read_list(&dir.path().join("list")), Folder(dir.path().into()).network());
    // With no host's files to contradict it, more of a changed plan is taken.
    if name.ends_with(PLAN) && dice.one_in(2) {
        fs::remove_dir_all(dir.path().join("hosts")).unwrap();
    }
    let mut deployment = Deployment::open(dir.path()).ok()?;
    let _ = (deployment.directory(), deployment.network(), deployment.select(&["group-0".into()]));
    deployment.nodes().into_iter().for_each(|node| _ = deployment.addresses(node));
    let key = deployment.signing_key(&dir.path().join("key")).ok()?;
    match dice.below(8) {
        0 => deployment.add_relay(&[], &key).ok().map(drop),
        1 => deployment.add_towers(GroupId(0), None, Sites::Shared, &key).ok().map(drop),
        2 => deployment.add_group(&[], Sites::Shared, &key).ok().map(drop),
        _ => Some(()),
    }
}
