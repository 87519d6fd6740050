//! `dashboard`.

use std::path::Path;
use std::process::ExitCode;

use clap::Args;
use tallyfern_dashboard::Dashboard;
use tallyfern_deploy::Folder;

use super::Target;
use crate::process;
use crate::terminal::{say, shell_word};
use crate::up::DEFAULT_DATA_DIR;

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
    // Its reader's shell may not know the folder.
    let is_usual = folder.0 == Path::new(DEFAULT_DATA_DIR);
    let word = (!is_usual).then(|| std::path::absolute(&folder.0)).transpose()?;
    let word = word.as_deref().map(shell_word);
    let network = move || {
        let mut network = folder.network()?;
        network.places.set_folder(word.clone());
        Ok(network)
    };
    let dashboard = Dashboard::start(port, network).await?;
    say(format_args!("Dashboard: {}", dashboard.link))?;
    Ok(dashboard)
}
