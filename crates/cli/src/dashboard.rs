//! `dashboard`.

use std::path::PathBuf;
use std::process::ExitCode;

use clap::Args;
use tallyfern_dashboard::Dashboard;
use tallyfern_lab::cluster::Folder;

use crate::process;
use crate::terminal::say;
use crate::up::DEFAULT_DATA_DIR;

#[derive(Args)]
pub struct Options {
    /// The cluster's folder.
    #[arg(long, value_name = "DIR", env = "TALLYFERN_DATA", default_value = DEFAULT_DATA_DIR)]
    data: PathBuf,
    /// The port on 127.0.0.1 [default: a free one]
    #[arg(long)]
    port: Option<u16>,
}

pub fn run(Options { data, port }: Options) -> anyhow::Result<ExitCode> {
    process::raise_open_file_limit()?;
    let folder = Folder(data);
    folder.network()?;
    let served = process::unless_stopped(async {
        let _dashboard = serve(port.unwrap_or(0), folder).await?;
        std::future::pending::<anyhow::Result<()>>().await
    })?;
    served.transpose().map(|_| ExitCode::SUCCESS)
}

/// Prints its link.
pub async fn serve(port: u16, folder: Folder) -> anyhow::Result<Dashboard> {
    let dashboard = Dashboard::start(port, move || folder.network()).await?;
    say(format_args!("Dashboard: {}", dashboard.link))?;
    Ok(dashboard)
}
