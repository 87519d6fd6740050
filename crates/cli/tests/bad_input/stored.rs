//! Stored data that is well formed, with numbers that no program would have written.

use std::fs;

use tallyfern_deploy::deployment::{Deployment, Hosting};
use tallyfern_deploy::{Shape, Stage};
use tallyfern_fuzz::world::Disks;
use tallyfern_lab::script::World;
use tallyfern_replica::Batch;
use tallyfern_wire::{Height, RelayId, codec};
use tempfile::TempDir;

#[test]
fn a_relay_refuses_a_stored_tip_that_is_not_a_height() {
    let (disks, mut batch) = (Disks::new(), Batch::default());
    let cursor =
        tallyfern_chain::Cursor { height: Height::MAX, ..tallyfern_chain::Cursor::genesis() };
    batch.put(b"h".to_vec(), codec::encode_versioned(1, &cursor));
    disks.write_relay(0, &batch);
    let error = disks.try_relay(0).err().unwrap().to_string();
    assert!(error.contains("block 4294967295"), "{error}");
}

#[test]
fn a_plan_with_an_impossible_number_is_refused_by_its_name() {
    let dir = TempDir::new().unwrap();
    let (folder, key) = (dir.path().join("net"), dir.path().join("key"));
    let machines = ["127.0.0.2", "127.0.0.3", "127.0.0.4"].map(|it| it.parse().unwrap()).into();
    let hosting =
        Hosting { is_rehearsal: true, root: "/opt/net".into(), first_port: 7000, machines };
    let shape = Shape::from(&World { relays: 2, towers: 5, ..World::new(1) });
    let mut deployment =
        Deployment::create(&folder, &key, shape, hosting, tallyfern_deploy::Sites::Apart).unwrap();
    let key = deployment.signing_key(&key).unwrap();
    deployment.step(RelayId(1), Stage::Draining, Some(&key)).unwrap();
    drop(deployment);
    fs::remove_dir_all(folder.join("hosts")).unwrap();
    let path = folder.join("deployment.toml");
    let plan = fs::read_to_string(&path).unwrap();
    for (name, value) in [
        ("tower_changes", "4294967295"),
        ("tower_groups", "[0, 0, 65535]"),
        ("tower_groups", "[0, 0, 2]"),
    ] {
        let old = plan.lines().find(|line| line.starts_with(&format!("{name} ="))).unwrap();
        fs::write(&path, plan.replace(old, &format!("{name} = {value}"))).unwrap();
        let opened = Deployment::open(&folder).map(|it| (it.directory(), it.network()));
        let error = format!("{:#}", opened.expect_err(name));
        assert!(error.contains(&format!("`{name}`")), "{error}");
    }
}
