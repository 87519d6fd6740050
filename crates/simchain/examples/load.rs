//! Times the chain under set-up, a mass breach, a long catch-up and a kill.
//!
//!     cargo run --release -p tallyfern-simchain --example load -- CHANNELS BREACHES

#[expect(dead_code)]
#[path = "../tests/chain/txs.rs"]
mod txs;

use std::path::Path;
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bitcoin::Transaction;
use rayon::prelude::*;
use tallyfern_chain::*;
use tallyfern_simchain::*;
use tallyfern_wire::chain::coin_script;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};
use tokio::task::JoinSet;
use txs::*;

const FOLLOWERS: usize = 180;
const TOWERS: usize = 3;
const POLL: Duration = Duration::from_millis(100);

#[tokio::main]
async fn main() -> Result<()> {
    let [_, first, second] = &std::env::args().collect::<Vec<_>>()[..] else {
        anyhow::bail!("usage: load CHANNELS BREACHES");
    };
    if first == "serve" {
        let control = Some("127.0.0.1:0".into());
        let server =
            Server::start(Config { control, ..Config::new("127.0.0.1:0", second) }).await?;
        println!("{} {}", server.address(), server.control_address().context("no control")?);
        return std::future::pending().await;
    }
    let folder = tempfile::tempdir()?;
    let (mut process, client, control) = spawn_chain(folder.path()).await?;
    let fundings = open_channels(&client, &control, first.parse()?).await?;
    breach(&client, &control, fundings.get(..second.parse()?).context("too few channels")?).await?;

    let before = client.tip().await?;
    timed("mine 45,000 empty blocks", control.mine(45_000)).await?;
    let tip = control.mine(55_000).await?;
    timed("catch up 100,000 blocks", reach(client.clone(), before, tip)).await;
    let status = std::fs::read_to_string(format!("/proc/{}/status", process.id().unwrap_or(0)))?;
    status.lines().filter(|line| line.starts_with("VmHWM")).for_each(|line| println!("{line}"));

    process.kill().await?;
    let (_process, client, _) = timed("restart after a kill", spawn_chain(folder.path())).await?;
    ensure!(client.tip().await? == tip, "the restart lost blocks");
    Ok(())
}

async fn spawn_chain(folder: &Path) -> Result<(Child, ChainClient, ChainControl)> {
    let mut command = Command::new(std::env::current_exe()?);
    let mut process =
        command.arg("serve").arg(folder).stdout(Stdio::piped()).kill_on_drop(true).spawn()?;
    let line =
        BufReader::new(process.stdout.take().context("no pipe")?).lines().next_line().await?;
    let (address, control) =
        line.as_ref().and_then(|line| line.split_once(' ')).context("no chain")?;
    Ok((process, ChainClient::new(address), ChainControl::new(control)))
}

/// Each channel costs a faucet coin, and a transaction with a funding output and change.
async fn open_channels(
    client: &ChainClient,
    control: &ChainControl,
    channels: usize,
) -> Result<Vec<Transaction>> {
    let (owner, funding) = (key(9), Funding::new(1).script);
    control.set_block_txs(u32::MAX).await?;
    let mut coins = Vec::new();
    timed("faucet", async {
        for grants in vec![(owner.public(), COIN); channels].chunks(MAX_FAUCET_OUTPUTS) {
            coins.extend(client.faucet(grants.to_vec()).await?);
        }
        control.mine(1).await
    })
    .await?;
    let change = pay(coin_script(&key(8).public()).context("bad key")?, COIN / 4);
    let open = |coin| {
        let output = vec![pay(funding.clone(), COIN / 2), change.clone()];
        sign(Transaction { output, ..spend(&[coin], 0) }, &owner, COIN)
    };
    let fundings: Vec<_> = coins.into_par_iter().map(open).collect();
    timed("confirm the funding transactions", async {
        offer(client.clone(), fundings.clone()).await?;
        while control.mempool_len().await? > 0 {
            tokio::time::sleep(POLL).await;
        }
        anyhow::Ok(fundings)
    })
    .await
}

async fn breach(
    client: &ChainClient,
    control: &ChainControl,
    opened: &[Transaction],
) -> Result<()> {
    let (funding, victim) = (Funding::new(1), key(7));
    let vault = coin_script(&victim.public()).context("bad key")?;
    let cheat_and_punish = |opened| {
        let commitment = funding.commitment(output(opened, 0), vault.clone(), 1000);
        let vault = output(&commitment, 0);
        (commitment, sign(spend(&[vault], 1000), &victim, vault.amount))
    };
    let (commitments, penalties): (Vec<_>, Vec<_>) =
        opened.par_iter().map(cheat_and_punish).unzip();
    control.set_block_ms(None).await?;
    control.set_block_txs(2000).await?;
    let before = client.tip().await?;
    let verdicts = timed("force the commitments", control.force(commitments)).await?;
    verdicts.into_iter().collect::<Result<(), _>>()?;
    let tip = timed("mine their block", control.mine(1)).await?;
    let followers: JoinSet<_> =
        (0..FOLLOWERS).map(|_| reach(client.clone(), before, tip)).collect();
    timed("180 followers get it", followers.join_all()).await;
    for step in ["three towers offer the penalties", "and offer them again"] {
        let towers: JoinSet<_> =
            (0..TOWERS).map(|_| offer(client.clone(), penalties.clone())).collect();
        timed(step, towers.join_all()).await.into_iter().collect::<Result<()>>()?;
        timed("  mine a full block", control.mine(1)).await?;
    }
    control.mine(opened.len() as u32 / 2000).await?;
    Ok(())
}

async fn offer(client: ChainClient, txs: Vec<Transaction>) -> Result<()> {
    let verdicts = client.broadcast(txs.into_iter().map(|tx| vec![tx]).collect()).await?;
    Ok(verdicts.into_iter().collect::<Result<(), _>>()?)
}

async fn reach(client: ChainClient, from: Cursor, tip: Cursor) {
    let mut events = client.follow(Some(from));
    while events.recv().await != Some(ChainEvent::AtTip { height: tip.height }) {}
}

async fn timed<T>(step: &str, work: impl Future<Output = T>) -> T {
    let start = Instant::now();
    let outcome = work.await;
    println!("{step}: {:.2} s", start.elapsed().as_secs_f64());
    outcome
}
