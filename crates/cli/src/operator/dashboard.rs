//! `dashboard`.

use std::process::ExitCode;

use clap::Args;
use tallyfern_dashboard::Dashboard;
use tallyfern_deploy::Folder;

use super::Target;
use crate::process;
use crate::terminal::say;

#[derive(Args)]
pub struct Options {
    #[command(flatten)]
    target: Target,
    /// The port on 127.0.0.1 [default: a free one]
    #[arg(long)]
    port: Option<u16>,
}

pub fn run(Options { target, port }: Options) -> anyhow::Result<ExitCode> {
    process::raise_open_file_limit()?;
    // A wrong folder is refused here. Later trouble is shown on the page.
    target.network()?;
    let served = process::unless_stopped(async {
        let _dashboard = serve(port.unwrap_or(0), Folder(target.data)).await?;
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
