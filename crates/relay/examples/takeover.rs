//! What taking over costs, on the data of a stopped replica.
//!
//!     takeover CONFIG

use std::time::Instant;

use anyhow::{Context, Result};
use tallyfern_relay::{Config, Relay};
use tallyfern_replica::StateView;
use tallyfern_replica::store::DiskStore;

fn main() -> Result<()> {
    let config = Config::read(std::env::args().nth(1).context("usage: takeover CONFIG")?)?;
    let (settings, started) = (config.settings()?, Instant::now());
    let state = StateView::of(&DiskStore::open(&config.data_dir)?);
    println!("opened in {:?}; {}", started.elapsed(), memory()?);
    let started = Instant::now();
    let _relay = Relay::load(settings, &state, 0)?;
    println!("loaded in {:?}; {}", started.elapsed(), memory()?);
    for table in [b"c", b"p", b"m"] {
        let (mut keys, mut bytes) = (Vec::new(), 0);
        for entry in state.scan(table) {
            let (key, value) = entry?;
            bytes += value.len();
            keys.push(key.to_vec());
        }
        keys.sort_by_key(|key| key.last_chunk::<8>().copied());
        let started = Instant::now();
        keys.iter().try_for_each(|key| state.get(key).map(drop))?;
        let each = started.elapsed() / keys.len().max(1) as u32;
        println!(
            "{}: {} records, {bytes} bytes, {each:?} to read one",
            table[0] as char,
            keys.len()
        );
    }
    Ok(())
}

fn memory() -> Result<String> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let lines = status.lines().filter(|it| it.starts_with("VmHWM") || it.starts_with("VmRSS"));
    Ok(lines.flat_map(str::split_whitespace).collect::<Vec<_>>().join(" "))
}
