//! Measures one tower process that holds many records, over its real socket and on a real disk.
//!
//!     cargo run --release -p tallyfern-tower --example growth -- --records 10000000

#[path = "../../tests/support/mod.rs"]
mod support;

mod breach;
mod load;
mod refill;

use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use clap::error::ErrorKind;
use clap::{CommandFactory, Parser};
use support::sockets::{Site, become_tower_if_asked, disk_bytes, files};
use tokio::process::Child;

#[derive(Parser)]
struct Options {
    /// Penalty records to upload.
    #[arg(long, default_value_t = 10_000_000)]
    records: u64,
    /// Older records that the tower starts with.
    #[arg(long, default_value_t = 0)]
    history: u64,
    #[arg(long, default_value_t = 100_000, value_parser = clap::value_parser!(u64).range(1..))]
    channels: u64,
    /// No claim locks. Otherwise one update in four has one, and a claim record besides.
    #[arg(long)]
    plain: bool,
    /// How many of the channels are breached in one block, with one of their two oldest states.
    #[arg(long, default_value_t = 20_000)]
    breaches: usize,
    /// Drop the tower's files from the page cache before the breach. Needs GNU dd.
    #[arg(long)]
    cold: bool,
    /// Upload to a mate. The tower with the history then refills from it, and punishes the breaches,
    /// while it takes ten times its usual load.
    #[arg(long)]
    refill: bool,
    /// Where to keep the data, which is deleted afterwards.
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    folder: PathBuf,
}

#[tokio::main(worker_threads = 4)]
async fn main() {
    become_tower_if_asked().await;
    let options = Options::parse();
    let Options { records, channels, breaches, .. } = options;
    if breaches as u64 > channels || records / 2 < channels {
        let cause = "it takes a channel for each breach, and two records for each channel";
        Options::command().error(ErrorKind::ValueValidation, cause).exit();
    }
    let measured = if options.refill { refill::LARGE } else { 0 };
    let mut site = Site::new(&options.folder, measured + 1, 1800).await;
    for config in &mut site.configs {
        config.max_disk_mib = Some(NonZero::<u32>::MAX);
    }
    if options.history > 0 {
        let started = Instant::now();
        tallyfern_tower::prefill(&site.data_dir(measured), options.history, 0).unwrap();
        println!("prefill: {} records in {:.1?}", options.history, started.elapsed());
    }
    let victims = Arc::new(site.open_channels(options.breaches).await);
    let mut tower = site.start(0);
    load::run(&mut site.connect(0).await, &options, &victims).await;
    println!("memory: {} MB at most under load", peak_memory_mb(&tower));

    tower.kill().await.unwrap();
    if options.refill {
        // A full mate gives all that it has, and takes no copy of the history.
        site.configs[refill::MATE].max_disk_mib = Some(NonZero::<u32>::MIN);
        return refill::run(&site, &options, &victims).await;
    }
    let killed = Instant::now();
    let tower = site.start(0);
    let mut link = site.connect(0).await;
    println!("restart: on duty {:.2?} after a kill", killed.elapsed());
    load::time_single_uploads(&mut link).await;

    let (bytes, records) = (settled_bytes(&site.data_dir(0)).await, site.stats(0).records);
    println!("disk: {records} records, {:.1} bytes each", bytes as f64 / records as f64);
    if options.cold {
        drop_from_page_cache(&site.data_dir(0));
    }
    breach::run(&site, &victims).await;
    println!("memory: {} MB at most since the restart", peak_memory_mb(&tower));
}

/// Once compactions have ended, as one holds its input and its output.
async fn settled_bytes(folder: &Path) -> u64 {
    loop {
        let bytes = disk_bytes(&files(folder));
        tokio::time::sleep(Duration::from_secs(5)).await;
        if disk_bytes(&files(folder)) == bytes {
            return bytes;
        }
    }
}

fn drop_from_page_cache(folder: &Path) {
    for file in files(folder) {
        let input = format!("if={}", file.display());
        Command::new("dd")
            .args([&input, "iflag=nocache", "count=0", "status=none"])
            .status()
            .unwrap();
    }
}

/// Linux only.
fn peak_memory_mb(tower: &Child) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{}/status", tower.id().unwrap())).unwrap();
    let peak_kb = status.split_whitespace().skip_while(|&word| word != "VmHWM:").nth(1).unwrap();
    peak_kb.parse::<u64>().unwrap() * 1024 / 1_000_000
}
