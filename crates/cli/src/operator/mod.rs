//! The commands of those who run a network.

pub mod books;
pub mod dashboard;
pub mod deploy;
pub mod payment;
pub mod policy;
pub mod registrar;
pub mod status;
pub mod support;
mod tiers;
pub mod weights;
pub mod winding;

use std::num::NonZeroUsize;
use std::path::PathBuf;

use clap::Args;
use tallyfern_admin::Network;
use tallyfern_deploy::Folder;

use crate::process;
use crate::up::DEFAULT_DATA_DIR;

#[derive(Args)]
pub struct Target {
    /// The folder of `up` or `deploy`, or one with a copy of a deployment's nodes.toml.
    #[arg(long, value_name = "DIR", env = "TALLYFERN_DATA", default_value = DEFAULT_DATA_DIR)]
    data: PathBuf,
}

impl Target {
    fn network(&self) -> anyhow::Result<Network> {
        Folder(self.data.clone()).network()
    }
}

/// Every node may be asked at once.
pub fn block_on<T>(work: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    process::raise_open_file_limit()?;
    process::runtime(NonZeroUsize::MIN)?.block_on(work)
}

/// What `recover` says in the end.
pub fn recovered(has_gone_on: bool) -> &'static str {
    match has_gone_on {
        true => "It serves again. Check `tallyfern status` once its phones have woken.",
        false => "It serves without that, so nothing was given up.",
    }
}

/// Columns as wide as their widest cell.
fn table(rows: impl IntoIterator<Item = Vec<String>>) -> String {
    let rows: Vec<_> = rows.into_iter().collect();
    let width =
        |column: usize| rows.iter().filter_map(|row| row.get(column)).map(String::len).max();
    let widths: Vec<_> = (0..).map_while(width).collect();
    let line = |row: &Vec<String>| {
        let cells = row.iter().zip(&widths).map(|(cell, width)| format!("{cell:width$}  "));
        cells.collect::<String>().trim_end().to_owned()
    };
    rows.iter().map(line).collect::<Vec<_>>().join("\n")
}

fn headings(line: &str) -> Vec<String> {
    line.split('|').map(String::from).collect()
}
