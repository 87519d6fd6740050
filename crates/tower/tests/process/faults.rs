//! A tower on a disk that fails, or loses its power.

use std::fs;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use rand::Rng;
use tallyfern_admin::{Endpoint, Regrouping, Role, Status};
use tallyfern_disk::aside;
use tallyfern_tower::prefill;
use tallyfern_wire::envelope::Finding::{Denied, Full, Good};
use tallyfern_wire::envelope::Record;
use tallyfern_wire::groups::{GroupChange, GroupStatus};
use tallyfern_wire::{GroupId, Tag, TowerId};
use tokio::process::Child;
use tokio::time::{sleep, timeout};

use crate::disks::{flip_bit, tables};
use crate::support::network::directory;
use crate::support::phone::{Channel, Question, Uploader, junk};
use crate::support::sockets::{Link, Site, until};
use crate::{expect_penalty, site};

async fn expect_punishment(site: &Site, channel: &Channel) {
    site.publish(vec![channel.commitment(0)]).await;
    expect_penalty(site, channel).await;
}

fn upload_of(channel: &Channel, state: u64, bytes: usize) -> Question {
    let bytes = rand::random_iter().take(bytes).collect();
    channel.uploader(0).upload(&[Record { bytes, ..junk(state) }])
}

const FILLERS: u64 = 200;

/// Leaves a folder as a tower does that has set a store aside. All of that store can be read. States
/// are salvaged in order, and each channel's penalty record comes after the fillers.
async fn set_a_store_aside(site: &Site, channels: &[Channel]) {
    let (mut tower, folder) = (site.start(0), site.data_dir(0));
    let mut link = site.connect(0).await;
    for channel in channels {
        let fillers = (0..FILLERS).map(|state| upload_of(channel, state, 40_000));
        link.upload(&Vec::from_iter(fillers)).await;
        link.upload(&[channel.uploader(0).upload(&[channel.penalty(FILLERS)])]).await;
    }
    tower.kill().await.unwrap();
    fs::rename(folder.join("store"), folder.join("damaged-1")).unwrap();
    fs::remove_file(folder.join("stats.json")).ok();
    prefill(&folder, 0, 0).unwrap();
}

/// `tower` has too little room for the salvage.
async fn expect_no_loss(mut site: Site, channels: &[Channel], mut tower: Child) {
    let folder = site.data_dir(0);
    until("it has begun", async || site.stats(0).records > 0).await;
    site.publish(vec![channels[0].commitment(FILLERS)]).await;
    expect_penalty(&site, &channels[0]).await;
    assert!(folder.join("damaged-1").exists(), "renamed to `salvaged-1` while full");
    tower.kill().await.unwrap();

    site.configs[0].max_disk_mib = None;
    let mut tower = site.start(0);
    until("it has salvaged", async || folder.join("salvaged-1").exists()).await;
    tower.kill().await.unwrap();
    fs::remove_file(folder.join("stats.json")).unwrap();
    let _tower = site.start(0);
    until("it is back", async || site.stats(0).records > 0).await;
    assert_eq!(site.stats(0).records, 2 * (FILLERS + 1));
    site.publish(vec![channels[1].commitment(FILLERS)]).await;
    expect_penalty(&site, &channels[1]).await;
}

/// The damaged store still takes its room, so this is when a disk is likeliest to be full.
#[tokio::test]
async fn a_salvage_that_found_no_room_is_made_again() {
    let site = site(1).await;
    let channels = site.open_channels(2).await;
    set_a_store_aside(&site, &channels).await;
    let tower = site.start_after("trap '' XFSZ && ulimit -f 1000", 0);
    expect_no_loss(site, &channels, tower).await;
}

#[tokio::test]
async fn a_salvage_that_a_quota_cut_short_is_made_again() {
    let mut site = site(1).await;
    let channels = site.open_channels(2).await;
    set_a_store_aside(&site, &channels).await;
    site.configs[0].max_disk_mib = NonZeroU32::new(2);
    let tower = site.start(0);
    expect_no_loss(site, &channels, tower).await;
}

async fn until_the_chores_have_saved(site: &Site, records: u64) {
    let (saved, mut earlier) = (|| tables(&site.data_dir(0)), Vec::new());
    until("the chores have saved all", async || {
        sleep(Duration::from_secs(2)).await;
        std::mem::replace(&mut earlier, saved()) == saved() && site.stats(0).records == records
    })
    .await;
}

fn limit_descriptors(tower: &Child, soft: usize) {
    let (pid, limit) = (tower.id().unwrap().to_string(), format!("--nofile={soft}:"));
    assert!(Command::new("prlimit").args(["--pid", &pid, &limit]).status().unwrap().success());
}

/// Uploads enough for four saves, or until one is refused.
async fn is_refused_in_a_save(link: &mut Link, channel: &Channel) -> bool {
    for lot in 1..=100 {
        let uploads = Vec::from_iter((0..20).map(|it| upload_of(channel, lot * 20 + it, 50_000)));
        if link.exchange(&uploads).await.contains(&Full) {
            return true;
        }
    }
    false
}

/// It has tables to reread and new figures to write.
#[tokio::test]
async fn a_tower_that_is_out_of_descriptors_goes_on_acknowledging() {
    let site = site(1).await;
    let channel = &site.open_channels(1).await[0];
    prefill(&site.data_dir(0), 5000, 0).unwrap();
    let mut tower = site.start(0);
    let mut link = site.connect(0).await;
    link.upload(&[channel.uploader(0).upload(&[channel.penalty(0)])]).await;
    // A save that has begun does need some.
    until_the_chores_have_saved(&site, 5001).await;
    limit_descriptors(&tower, 3);
    for state in 1..=10 {
        sleep(Duration::from_millis(300)).await;
        link.upload(&[upload_of(channel, state, 96)]).await;
    }
    assert_eq!(site.stats(0).records, 5001);
    limit_descriptors(&tower, 1024);
    until("the chores go on", async || site.stats(0).records == 5011).await;
    assert!(tower.try_wait().unwrap().is_none());
    expect_punishment(&site, channel).await;
}

#[tokio::test]
async fn a_tower_that_is_out_of_descriptors_goes_on_acknowledging_past_a_save() {
    let site = site(1).await;
    let channel = &site.open_channels(1).await[0];
    let tower = site.start(0);
    let mut link = site.connect(0).await;
    link.upload(&[channel.uploader(0).upload(&[channel.penalty(0)])]).await;
    limit_descriptors(&tower, 3);
    assert!(!is_refused_in_a_save(&mut link, channel).await, "the save has failed the store");
    limit_descriptors(&tower, 1024);
    until_the_chores_have_saved(&site, 2001).await;
    link.upload(&[upload_of(channel, 1, 96)]).await;
    expect_punishment(&site, channel).await;
}

struct Power {
    rig: PathBuf,
    disk: PathBuf,
}

impl Power {
    fn new(site: &Site) -> Self {
        let rig = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tools/powercut");
        let power = Self { rig, disk: site.data_dir(0) };
        let mut build = Command::new("cc");
        build.args(["-O1", "-shared", "-fPIC", "-o"]).arg(power.disk.with_extension("so"));
        assert!(build.arg(power.rig.join("shim.c")).status().unwrap().success());
        power.cut();
        power
    }

    fn start(&self, site: &Site, settings: &str) -> Child {
        let disk = self.disk.display();
        site.start_after(&format!("export LD_PRELOAD={disk}.so POWER_DIR={disk} {settings}"), 0)
    }

    fn plant(&self, fault: &str) {
        fs::write(self.disk.with_extension("power").join("fault"), fault).unwrap();
    }

    fn mend(&self) {
        fs::remove_file(self.disk.with_extension("power").join("fault")).unwrap();
    }

    fn cut(&self) {
        let cut = Command::new("python3").arg(self.rig.join("cut.py")).arg(&self.disk).output();
        assert!(cut.as_ref().unwrap().status.success(), "{cut:?}");
    }
}

/// On Linux the pages of a failed fsync stay in the cache, count as clean, and are never written.
#[tokio::test]
async fn what_is_acknowledged_after_one_failed_fsync_survives_a_reboot() {
    let site = site(1).await;
    let (channel, power) = (&site.open_channels(1).await[0], Power::new(&site));
    let mut tower = power.start(&site, "");
    let mut link = site.connect(0).await;
    link.upload(&[upload_of(channel, 1, 96)]).await;
    sleep(Duration::from_secs(2)).await;
    link.upload(&[upload_of(channel, 2, 96)]).await;
    power.plant("5 once sync .wal");
    assert_eq!(link.exchange(&[upload_of(channel, 3, 96)]).await, [Full]);
    // It reopens its store by itself.
    while link.receive().await.is_some() {}
    let mut link = site.connect(0).await;
    link.upload(&[channel.uploader(0).upload(&[channel.penalty(0)])]).await;
    sleep(Duration::from_secs(5)).await;
    tower.kill().await.unwrap();
    power.cut();

    let _tower = site.start(0);
    site.connect(0).await;
    expect_punishment(&site, channel).await;
}

/// The list is in force when that fsync fails, and a second try would write it again in place.
#[tokio::test]
async fn a_failed_save_leaves_the_list_of_tables_whole() {
    let site = site(1).await;
    let (channel, power) = (&site.open_channels(1).await[0], Power::new(&site));
    let mut tower = power.start(&site, "");
    let mut link = site.connect(0).await;
    link.upload(&[channel.uploader(0).upload(&[channel.penalty(0)])]).await;
    until_the_chores_have_saved(&site, 1).await;
    power.plant("5 once sync current\n28 always write keyspaces /v");
    assert!(is_refused_in_a_save(&mut link, channel).await);
    // Time for a second try.
    sleep(Duration::from_secs(3)).await;
    tower.kill().await.unwrap();

    let _tower = site.start(0);
    site.connect(0).await;
    assert_eq!(aside::count(&site.data_dir(0)), 0, "its store is damaged");
    expect_punishment(&site, channel).await;
}

/// A copy-on-write disk with no room refuses to write the record again.
#[tokio::test]
async fn a_tower_that_starts_on_a_full_disk_does_not_vouch_for_a_record_whose_fsync_failed() {
    let site = site(1).await;
    let channels = site.open_channels(1).await;
    let (power, mut tower, _link) = failed_tower(&site, &channels, "5 always sync .wal").await;
    tower.kill().await.unwrap();
    power.plant("28 always write .wal");
    let _tower = power.start(&site, "");
    let repeat = [channels[0].uploader(0).upload(&[junk(1)])];
    assert_eq!(site.connect(0).await.exchange(&repeat).await, [Full]);
    expect_punishment(&site, &channels[0]).await;
}

/// It has acknowledged each channel's first state, and then refused an upload.
async fn failed_tower(site: &Site, channels: &[Channel], fault: &str) -> (Power, Child, Link) {
    let power = Power::new(site);
    let tower = power.start(site, "");
    let mut link = site.connect(0).await;
    link.upload(&Vec::from_iter(channels.iter().map(|it| it.uploader(0).upload(&[it.penalty(0)]))))
        .await;
    power.plant(fault);
    assert_eq!(link.exchange(&[channels[0].uploader(0).upload(&[junk(1)])]).await, [Full]);
    (power, tower, link)
}

#[tokio::test]
async fn a_tower_whose_fsyncs_fail_goes_on_watching() {
    let site = site(1).await;
    let channels = site.open_channels(1).await;
    let (power, mut tower, mut link) = failed_tower(&site, &channels, "5 always sync").await;
    // Past the minute after which it would reopen its store.
    let ending = timeout(Duration::from_secs(63), tower.wait()).await;
    assert!(ending.is_err(), "the tower ended by itself: {ending:?}");
    expect_punishment(&site, &channels[0]).await;
    power.mend();
    while link.receive().await.is_some() {}
    let other = Uploader::new(Tag([1; 16]), 1, 0, 0);
    site.connect(0).await.upload(&[other.upload(&[junk(0)])]).await;
}

async fn watches_after_a_start_under(fault: &str, at_the_start: &str) {
    let site = site(1).await;
    let channels = site.open_channels(1).await;
    let (power, mut tower, _link) = failed_tower(&site, &channels, fault).await;
    tower.kill().await.unwrap();
    power.plant(at_the_start);
    let mut tower = power.start(&site, "");
    let mut link = tokio::select! {
        link = site.connect(0) => link,
        _ = tower.wait() => panic!("the tower cannot open its tables"),
    };
    // The refused record reads back, but is not durable.
    assert_eq!(link.exchange(&[channels[0].uploader(0).upload(&[junk(1)])]).await, [Full]);
    expect_punishment(&site, &channels[0]).await;
}

#[tokio::test]
async fn a_tower_that_starts_while_its_log_cannot_be_synced_watches_and_acknowledges_nothing() {
    watches_after_a_start_under("5 always sync .wal", "5 always sync .wal").await;
}

/// fjall syncs as it opens.
#[tokio::test]
async fn a_tower_that_starts_while_every_fsync_fails_watches() {
    watches_after_a_start_under("5 always sync", "5 always sync").await;
}

#[tokio::test]
async fn a_tower_that_starts_while_every_fsync_hangs_watches() {
    watches_after_a_start_under("5 always sync", "0 always sync").await;
}

#[tokio::test]
async fn a_tower_whose_store_is_slow_to_open_takes_uploads_once_it_has() {
    let site = site(1).await;
    let channels = site.open_channels(1).await;
    let (power, mut tower, _link) = failed_tower(&site, &channels, "5 always sync").await;
    tower.kill().await.unwrap();
    power.plant("-20000 once sync .wal");
    let _tower = power.start(&site, "");
    let (other, mut findings) = (Uploader::new(Tag([1; 16]), 1, 0, 0), Vec::new());
    until("it takes an upload", async || {
        let (mut link, upload) = (site.dial_as(0, 0).await, [other.upload(&[junk(0)])]);
        link.send(&upload, 0);
        let answers = link.receive().await.unwrap_or_default();
        findings.extend(answers.iter().map(|it| upload[0].finding(it)));
        findings.contains(&Good)
    })
    .await;
    expect_punishment(&site, &channels[0]).await;
}

/// No new store could take its place.
#[tokio::test]
async fn a_damaged_store_is_watched_from_until_the_disk_takes_writes() {
    let site = site(1).await;
    let (channels, folder) = (site.open_channels(2).await, site.data_dir(0));
    prefill(&folder, 5000, 0).unwrap();
    let largest = tables(&folder).into_iter().max_by_key(|it| it.metadata().unwrap().len());
    let (power, _tower, _link) = failed_tower(&site, &channels, "5 always sync").await;
    flip_bit(&largest.unwrap(), |bytes| bytes.len() / 2);
    // Some chores' time.
    sleep(Duration::from_secs(3)).await;
    expect_punishment(&site, &channels[0]).await;
    assert!(!folder.join("damaged-1").exists());
    power.mend();
    until("it has salvaged", async || folder.join("salvaged-1").exists()).await;
    expect_punishment(&site, &channels[1]).await;
}

#[tokio::test]
async fn a_tower_whose_disk_fills_just_after_it_has_set_its_store_aside_watches() {
    let site = site(1).await;
    let (channels, folder) = (site.open_channels(1).await, site.data_dir(0));
    let (power, mut tower, _link) = failed_tower(&site, &channels, "28 always write").await;
    tower.kill().await.unwrap();
    fs::rename(folder.join("store"), folder.join("damaged-1")).unwrap();
    let mut tower = power.start(&site, "");
    tokio::select! {
        _ = site.connect(0) => expect_punishment(&site, &channels[0]).await,
        _ = tower.wait() => panic!("no new store can be made"),
    }
}

async fn status_once(site: &Site, what: &str, holds: impl Fn(&Status) -> bool) -> Status {
    let mut found = None;
    until(what, async || {
        found = Endpoint::Local(site.data_dir(0)).status().await.ok().filter(&holds);
        found.is_some()
    })
    .await;
    found.unwrap()
}

#[tokio::test]
async fn a_tower_whose_disk_hangs_is_not_healthy() {
    let site = site(1).await;
    let (channel, power) = (&site.open_channels(1).await[0], Power::new(&site));
    let _tower = power.start(&site, "");
    let link = site.connect(0).await;
    status_once(&site, "it is healthy", |it| it.problems().is_empty()).await;
    power.plant("0 always sync .wal");
    link.send(&[upload_of(channel, 1, 96)], 0);
    let blames_disk = |it: &Status| it.problems().iter().any(|it| it.contains("its disk"));
    status_once(&site, "it blames its disk", blames_disk).await;
    power.mend();
    status_once(&site, "it is healthy again", |it| it.problems().is_empty()).await;
}

/// Its heirs copy the new store, which has nothing yet.
#[tokio::test]
async fn a_tower_that_has_yet_to_salvage_its_records_is_not_healthy_and_is_not_removed() {
    let site = site(1).await;
    let (power, folder) = (Power::new(&site), site.data_dir(0));
    prefill(&folder, 100, 0).unwrap();
    fs::rename(folder.join("store"), folder.join("damaged-1")).unwrap();
    // The salvage syncs, and so hangs, only in a store whose journal is not empty.
    for file in fs::read_dir(folder.join("damaged-1")).unwrap().map(|it| it.unwrap().path()) {
        if file.extension().is_some_and(|it| it == "jnl") {
            fs::File::create(file).unwrap().set_len(4096).unwrap();
        }
    }
    let removal = |status: Status| {
        let Role::Tower(leaving) = status.role else { panic!("it is a tower") };
        let (mut heir, old) = (leaving.clone(), leaving.group);
        (heir.id, heir.group) = (TowerId(1), GroupId(1));
        (heir.inherited_from, heir.is_fresh) = (vec![leaving.id], true);
        let mut directory = directory("127.0.0.1:1", &[site.configs[0].listen.clone()], 10);
        let mut entry = directory.towers[0].clone();
        (entry.id, entry.group) = (heir.id, heir.group);
        directory.towers.push(entry);
        directory.group_changes.push(GroupChange { group: old, to: GroupStatus::Retiring });
        Regrouping::new(&directory, [&leaving, &heir]).unwrap().check_removal(old, true)
    };
    power.plant("0 always sync damaged-1");
    let _tower = power.start(&site, "");
    let acknowledges = |it: &Status| matches!(&it.role, Role::Tower(it) if it.acknowledges());
    let status = status_once(&site, "it acknowledges", acknowledges).await;
    assert_eq!(status.problems(), ["has yet to take back the records of a damaged store"]);
    assert!(removal(status).unwrap_err().contains("damaged store"));
    power.mend();
    let status = status_once(&site, "it is healthy", |it| it.problems().is_empty()).await;
    assert!(matches!(&status.role, Role::Tower(it) if it.records == 100));
    removal(status).unwrap();
}

async fn watches_under(fault: &str, is_restarted: bool) {
    let site = site(1).await;
    let (channel, power) = (&site.open_channels(1).await[0], Power::new(&site));
    let mut tower = power.start(&site, "");
    let mut link = site.connect(0).await;
    link.upload(&[channel.uploader(0).upload(&[channel.penalty(0)])]).await;
    sleep(Duration::from_secs(4)).await;
    power.plant(fault);
    link.send(&Vec::from_iter((1..100).map(|it| upload_of(channel, it, 40_000))), 0);
    sleep(Duration::from_secs(5)).await;
    if is_restarted {
        tower.kill().await.unwrap();
        tower = power.start(&site, "");
    }
    expect_punishment(&site, channel).await;
    assert!(tower.try_wait().unwrap().is_none());
}

#[tokio::test]
async fn a_tower_whose_disk_hangs_goes_on_watching() {
    watches_under("0 always sync", false).await;
}

/// Its own reads of the tables take a lock that the save then holds.
#[tokio::test]
async fn a_tower_whose_disk_hangs_in_a_new_list_of_tables_goes_on_watching() {
    let site = site(1).await;
    let (channel, power) = (&site.open_channels(1).await[0], Power::new(&site));
    let _tower = power.start(&site, "");
    let mut link = site.connect(0).await;
    link.upload(&[channel.uploader(0).upload(&[channel.penalty(0)])]).await;
    until_the_chores_have_saved(&site, 1).await;
    let next = "0 always sync";
    power.plant(&format!("-600000 once sync current\n{next}"));
    let fault = power.disk.with_extension("power").join("fault");
    tokio::select! {
        _ = is_refused_in_a_save(&mut link, channel) => panic!("no save has hung"),
        () = until("it hangs", async || fs::read_to_string(&fault).is_ok_and(|it| it == next)) => {}
    }
    // Some chores' time.
    sleep(Duration::from_secs(2)).await;
    expect_punishment(&site, channel).await;
}

#[tokio::test]
async fn a_tower_that_starts_on_a_full_disk_watches() {
    watches_under("28 always write", true).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_acknowledged_record_survives_power_cuts_under_load() {
    let site = site(1).await;
    let (channels, power) = (site.open_channels(2).await, Power::new(&site));
    let (channel, uploader) = (&channels[0], channels[0].uploader(0));
    let (mut acknowledged, mut next, mut random) = (Vec::new(), 0, rand::rng());
    let cuts: usize = std::env::var("CUTS").map_or(10, |it| it.parse().unwrap());
    for round in 0..=cuts {
        let (place, most) =
            [("sync .wal", 150), ("sync keyspaces", 16), ("write tables", 700)][round % 3];
        let at = if round == 0 { 100 } else { 3 + random.random_range(0..most) };
        let mut tower = match round < cuts {
            true => power.start(&site, &format!("POWER_CUT_MATCH='{place}' POWER_CUT_AT={at}")),
            false => site.start(0),
        };
        let load = async {
            let mut link = site.connect(0).await;
            if round == 0 {
                link.upload(&[channels[1].uploader(0).upload(&[channels[1].penalty(0)])]).await;
            } else if round == cuts {
                // Only a record that is still there can stand in another's way.
                let rival =
                    |&it: &u64| uploader.upload(&[Record { bytes: vec![0; 9], ..junk(it) }]);
                for lot in acknowledged.chunks(500) {
                    let findings = link.exchange(&Vec::from_iter(lot.iter().map(rival))).await;
                    assert!(findings.iter().all(|&finding| finding == Denied));
                }
                expect_punishment(&site, &channels[1]).await;
                return true;
            }
            loop {
                let lot =
                    Vec::from_iter((next..next + 10).map(|it| upload_of(channel, it, 25_000)));
                link.send(&lot, next as usize);
                next += 10;
                let Some(answers) = link.receive().await else { return false };
                let good = answers.iter().filter(|answer| answer.attestation.finding == Good);
                acknowledged.extend(good.map(|answer| answer.request.session));
            }
        };
        let is_checked = tokio::select! { it = load => it, _ = tower.wait() => false };
        assert_eq!(is_checked, round == cuts);
        tower.kill().await.ok();
        let is_set_aside = ["damaged-1", "salvaged-1"].map(|it| site.data_dir(0).join(it).exists());
        assert_eq!(is_set_aside, [false; 2], "round {round}");
        power.cut();
    }
    println!("{cuts} power cuts, {} records acknowledged and found", acknowledged.len());
}
