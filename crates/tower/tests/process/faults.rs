//! A tower on a disk that fails, or loses its power.
//!
//! The ignored tests need the power-cut rig: `POWERCUT` names its folder.

use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use rand::Rng;
use tallyfern_tower::prefill;
use tallyfern_wire::envelope::Finding::{Denied, Full, Good};
use tallyfern_wire::envelope::Record;
use tokio::process::Child;
use tokio::time::{sleep, timeout};

use crate::site;
use crate::support::phone::{BALANCES, Channel, Question, junk};
use crate::support::sockets::{Site, until};

/// Publishes state 0, and gives the tower 20 s.
async fn is_punished(site: &Site, channel: &Channel) -> bool {
    site.publish(vec![channel.commitment(0)]).await;
    let offered = until("it offers", async || site.control.mempool_len().await.unwrap() > 0);
    timeout(Duration::from_secs(20), offered).await.ok();
    site.control.mine(1).await.unwrap();
    let coins = site.chain.coins(&channel.phone_key()).await.unwrap();
    coins.iter().map(|coin| coin.amount).sum::<u64>() > BALANCES
}

fn upload_of(channel: &Channel, state: u64, bytes: usize) -> Question {
    let bytes = rand::random_iter().take(bytes).collect();
    channel.uploader(0).upload(&[Record { bytes, ..junk(state) }])
}

/// The damaged store still takes its room, so this is when a disk is likeliest to be full.
#[tokio::test]
#[should_panic(expected = "renamed to `salvaged-")]
async fn a_salvage_that_found_no_room_is_made_again() {
    let site = site(1).await;
    let (channel, folder) = (&site.open_channels(1).await[0], site.data_dir(0));
    let mut tower = site.start(0);
    let mut link = site.connect(0).await;
    // States are salvaged in order, and the breached one is to come late.
    let fillers = Vec::from_iter((0..200).map(|state| upload_of(channel, state, 40_000)));
    link.upload(&fillers).await;
    link.upload(&[channel.uploader(0).upload(&[channel.penalty(200)])]).await;
    tower.kill().await.unwrap();

    // As a tower leaves its folder when it has set a store aside. All of that one can be read.
    fs::rename(folder.join("store"), folder.join("damaged-1")).unwrap();
    prefill(&folder, 0, 0).unwrap();
    let mut tower = site.start_after("trap '' XFSZ && ulimit -f 1000", 0);
    let salvaged = until("it has salvaged", async || folder.join("salvaged-1").exists());
    let is_given_up = timeout(Duration::from_secs(20), salvaged).await.is_ok();
    tower.kill().await.unwrap();

    // There is room again.
    fs::remove_file(folder.join("stats.json")).unwrap();
    let _tower = site.start(0);
    site.connect(0).await;
    sleep(Duration::from_secs(10)).await;
    let records = site.stats(0).records;
    site.publish(vec![channel.commitment(200)]).await;
    sleep(Duration::from_secs(5)).await;
    let offers = site.control.mempool_len().await.unwrap();
    assert_eq!((records, offers), (201, 1), "renamed to `salvaged-1` while full: {is_given_up}");
}

struct Power {
    rig: PathBuf,
    disk: PathBuf,
}

impl Power {
    fn new(site: &Site) -> Self {
        let rig = PathBuf::from(std::env::var("POWERCUT").expect("POWERCUT is the rig's folder"));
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

    fn cut(&self) {
        let cut = Command::new("python3").arg(self.rig.join("cut.py")).arg(&self.disk).output();
        assert!(cut.as_ref().unwrap().status.success(), "{cut:?}");
    }
}

/// On Linux the pages of a failed fsync stay in the cache, count as clean, and are never written.
#[tokio::test]
#[ignore = "it needs the power-cut rig"]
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
    assert!(is_punished(&site, channel).await, "the acknowledged record is gone");
}

/// The manual: "Answers `Full`, watches from memory, and reopens the store once there is room".
#[tokio::test]
#[ignore = "it needs the power-cut rig"]
async fn a_tower_whose_fsyncs_fail_goes_on_watching() {
    let site = site(1).await;
    let (channel, power) = (&site.open_channels(1).await[0], Power::new(&site));
    let mut tower = power.start(&site, "");
    let mut link = site.connect(0).await;
    link.upload(&[channel.uploader(0).upload(&[channel.penalty(0)])]).await;
    power.plant("5 always sync");
    assert_eq!(link.exchange(&[upload_of(channel, 1, 96)]).await, [Full]);
    let ending = timeout(Duration::from_secs(70), tower.wait()).await;
    let _again = ending.is_ok().then(|| power.start(&site, ""));
    assert!(is_punished(&site, channel).await, "the tower ended by itself: {ending:?}");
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
    assert!(is_punished(&site, channel).await, "the tower's end: {:?}", tower.try_wait());
}

#[tokio::test]
#[ignore = "it needs the power-cut rig"]
async fn a_tower_whose_disk_hangs_goes_on_watching() {
    watches_under("0 always sync", false).await;
}

#[tokio::test]
#[ignore = "it needs the power-cut rig"]
async fn a_tower_that_starts_on_a_full_disk_watches() {
    watches_under("28 always write", true).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "it needs the power-cut rig"]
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
                assert!(is_punished(&site, &channels[1]).await);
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
