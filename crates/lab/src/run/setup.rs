//! From an empty folder to a cluster in which every phone sleeps, with an open channel.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use bitcoin::OutPoint;
use tallyfern_tower::Stats;
use tallyfern_wire::Height;
use tallyfern_wire::deadlines::SETTLE_BLOCKS;
use tokio::time::{sleep, timeout};

use super::outline::Outline;
use super::{Run, say};
use crate::cluster::Cluster;
use crate::fleet::{Crew, SET_UP_BLOCK, Survey};
use crate::history::{Event, Line};
use crate::script::{Node, Phone};
use crate::thief::in_parallel;

/// Wallets that are in memory at once, waiting to open.
const OPENING_BATCH: usize = 20_000;
const TRUNKS_TIMEOUT: Duration = Duration::from_secs(180);
/// With nothing moving for this long, the set-up fails.
const STALL: Duration = Duration::from_secs(60);
/// For towers on other machines, whose height cannot be read from here.
const TOWERS_PAUSE: Duration = Duration::from_secs(2);
/// For the relays to hand the last held payments' notices to each other.
const NOTICES_PAUSE: Duration = Duration::from_millis(300);

/// Leaves the chain paused at the run's height 0. Returns the phone behind each funding output.
pub(super) async fn set_up(
    run: &Run,
    outline: &Outline,
) -> anyhow::Result<HashMap<OutPoint, Phone>> {
    let Run { world, cluster, fleet, recorder, .. } = run;
    let verb = if run.is_remote() { "waiting for" } else { "starting" };
    say(format_args!("{verb} {} nodes", cluster.shape().nodes().len()));
    cluster.start_all().await?;
    let control = cluster.control();
    control.set_block_txs(u32::MAX).await?;
    control.set_block_ms(Some(SET_UP_BLOCK.as_millis() as u64)).await?;
    let funded = timeout(TRUNKS_TIMEOUT, cluster.fund()).await;
    funded.with_context(|| format!("the relays opened no trunks within {TRUNKS_TIMEOUT:?}"))??;

    open_channels(run).await?;
    let phones = fleet.prepare(&outline.needs).await?;
    if outline.deepest_reorg > 0 {
        // No reorg of the script may undo the set-up.
        control.mine(outline.deepest_reorg).await?;
    }
    wait_blocks(SETTLE_BLOCKS).await;
    control.set_block_ms(None).await?;
    control.set_block_txs(world.block_txs).await?;
    let base = cluster.chain().tip().await?.height;
    recorder.set_base(base);
    fleet.set_base(base);
    recorder.write(Line { t: 0, height: 0, event: Event::Start { base_height: base } });
    match run.is_remote() {
        true => sleep(TOWERS_PAUSE).await,
        false => wait_for_towers(cluster, base).await?,
    }
    Ok(phones)
}

async fn open_channels(run: &Run) -> anyhow::Result<()> {
    let Run { world, cluster, fleet, .. } = run;
    say(format_args!("opening {} channels", world.phones));
    for relay in cluster.shape().relay_ids() {
        let hosted = (u32::from(relay.0)..world.phones).step_by(world.relays.into()).len();
        cluster.fund_hosting("set-up", relay, hosted, world.phone_inbound).await?;
    }
    let (shape, amount) = (cluster.shape().clone(), world.phone_balance.max(1));
    let grant = move |phone| (shape.phone_seed(phone).coin_key().public(), amount);
    let grants = in_parallel((0..world.phones).collect(), grant).await;
    let coins = cluster.grant("phones", &grants).await?;
    wait_blocks(SETTLE_BLOCKS).await;

    for (first, batch) in (0..).step_by(OPENING_BATCH).zip(coins.chunks(OPENING_BATCH)) {
        let wanted = first + batch.len() as u32;
        let batch: Vec<_> = (first..).zip(batch.iter().copied()).collect();
        let open = || fleet.open(&batch);
        let missing = |survey: &Survey| (wanted - survey.opened) as usize;
        rounds_until_none(fleet, "channels did not open", open, missing).await?;
        if wanted < world.phones {
            say(format_args!("{wanted} channels are open"));
        }
    }
    Ok(())
}

/// Wakes the payers of the payments that the fleet has been given, until all are saved.
pub(super) async fn save_payments(fleet: &Crew) -> anyhow::Result<()> {
    let unsaved = |survey: &Survey| survey.payments.iter().filter(|open| !open.saved).count();
    rounds_until_none(fleet, "payments were not saved", || (), unsaved).await?;
    sleep(NOTICES_PAUSE).await;
    Ok(())
}

async fn rounds_until_none(
    fleet: &Crew,
    failure: &str,
    prepare: impl Fn(),
    missing: impl Fn(&Survey) -> usize,
) -> anyhow::Result<()> {
    let (mut fewest, mut since) = (usize::MAX, Instant::now());
    loop {
        prepare();
        fleet.round(None).await?;
        let survey = fleet.survey().await?;
        match missing(&survey) {
            0 => return Ok(()),
            left if left < fewest => (fewest, since) = (left, Instant::now()),
            left if since.elapsed() > STALL => {
                let cause = survey.trouble.unwrap_or_else(|| "see the nodes' logs".into());
                bail!("in the set-up, {left} {failure} within {STALL:?}; {cause}");
            }
            _ => wait_blocks(1).await,
        }
    }
}

/// Phones take the height from towers, so an expiry would be off by as much as they lag.
async fn wait_for_towers(cluster: &Cluster, height: Height) -> anyhow::Result<()> {
    for tower in cluster.shape().tower_ids() {
        let data = cluster.folder().data(Node::Tower(tower));
        let caught_up = async {
            while !Stats::read(&data).is_ok_and(|stats| stats.height >= height) {
                sleep(SET_UP_BLOCK / 4).await;
            }
        };
        timeout(STALL, caught_up)
            .await
            .with_context(|| format!("{tower} lags behind the chain"))?;
    }
    Ok(())
}

async fn wait_blocks(blocks: Height) {
    sleep(SET_UP_BLOCK * blocks).await;
}
