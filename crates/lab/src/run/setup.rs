//! From an empty folder to a cluster in which every phone sleeps, with an open channel.

use std::collections::HashMap;
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use bitcoin::OutPoint;
use tallyfern_tower::Stats;
use tallyfern_wire::Height;
use tallyfern_wire::chain::Coin;
use tallyfern_wire::deadlines::SETTLE_BLOCKS;
use tokio::time::{sleep, timeout};

use super::outline::Outline;
use super::{Run, say};
use crate::cluster::Cluster;
use crate::fleet::{Guests, Survey, set_up_block};
use crate::history::{Event, Line};
use crate::script::{Node, Phone};
use crate::thief::in_parallel;

/// Wallets that are in memory at once, waiting to open.
const OPENING_BATCH_PER_RELAY: u32 = 4000;
const MIN_OPENING_BATCH: u32 = 20_000;
const TOWER_POLL_PAUSE: Duration = Duration::from_millis(25);
const TRUNKS_BLOCK_MS: u64 = 100;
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
    control.set_block_ms(Some(TRUNKS_BLOCK_MS)).await?;
    let funded = timeout(TRUNKS_TIMEOUT, cluster.fund()).await;
    funded.with_context(|| format!("the relays opened no trunks within {TRUNKS_TIMEOUT:?}"))??;

    control.set_block_ms(Some(set_up_block(world).as_millis() as u64)).await?;
    open_channels(run).await?;
    let phones = fleet.prepare(&outline.needs).await?;
    if !outline.needs.traders.is_empty() {
        fleet.round(Guests::Draining(outline.needs.traders.iter().copied().collect())).await?;
    }
    if outline.deepest_reorg > 0 {
        // No reorg of the script may undo the set-up.
        control.mine(outline.deepest_reorg).await?;
    }
    wait_blocks(run, SETTLE_BLOCKS).await;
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

/// The next batch gets its coins while the last one opens.
async fn open_channels(run: &Run) -> anyhow::Result<()> {
    let Run { world, fleet, .. } = run;
    say(format_args!("opening {} channels", world.phones));
    let size = (OPENING_BATCH_PER_RELAY * u32::from(world.relays)).max(MIN_OPENING_BATCH);
    let batch = |first: Phone| first..first.saturating_add(size).min(world.phones);
    let mut coins = grant_coins(run, batch(0)).await?;
    while let Some(opened) = coins.last().map(|(last, _)| last + 1) {
        let missing = |survey: &Survey| (opened - survey.opened).into();
        let open = || fleet.open(&coins);
        let opening =
            rounds_until_none(run, Guests::Opening, "channels did not open", open, missing);
        coins = tokio::try_join!(grant_coins(run, batch(opened)), opening)?.0;
    }
    Ok(())
}

/// One coin for each of the phones, and one for its relay.
async fn grant_coins(run: &Run, phones: Range<Phone>) -> anyhow::Result<Vec<(Phone, Coin)>> {
    let Run { world, cluster, .. } = run;
    if phones.is_empty() {
        return Ok(Vec::new());
    }
    let purpose = format!("set-up from {}", phones.start);
    for relay in cluster.shape().relay_ids() {
        let hosted = phones.clone().filter(|&phone| world.relay_of(phone) == relay).count();
        cluster.fund_hosting(&purpose, relay, hosted, world.phone_inbound).await?;
    }
    let (shape, amount) = (cluster.shape().clone(), world.phone_balance.max(1));
    let grant = move |phone| (shape.phone_seed(phone).coin_key().public(), amount);
    let grants = in_parallel(phones.clone().collect(), grant).await;
    let coins = cluster.grant(&purpose, &grants).await?;
    wait_blocks(run, SETTLE_BLOCKS).await;
    Ok(phones.zip(coins).collect())
}

/// Wakes the payers of the payments that the fleet has been given, until all are saved.
pub(super) async fn save_payments(run: &Run) -> anyhow::Result<()> {
    let unsaved = |survey: &Survey| survey.unsaved;
    rounds_until_none(run, Guests::Paying, "payments were not saved", || (), unsaved).await?;
    sleep(NOTICES_PAUSE).await;
    Ok(())
}

async fn rounds_until_none(
    run: &Run,
    guests: Guests,
    failure: &str,
    prepare: impl Fn(),
    missing: impl Fn(&Survey) -> u64,
) -> anyhow::Result<()> {
    let (mut fewest, mut since) = (u64::MAX, Instant::now());
    loop {
        prepare();
        run.fleet.round(guests.clone()).await?;
        let survey = run.fleet.survey().await?;
        match missing(&survey) {
            0 => return Ok(()),
            left if left < fewest => (fewest, since) = (left, Instant::now()),
            left if since.elapsed() > STALL => {
                let cause = survey.trouble.unwrap_or_else(|| "see the nodes' logs".into());
                bail!("in the set-up, {left} {failure} within {STALL:?}; {cause}");
            }
            _ => wait_blocks(run, 1).await,
        }
    }
}

/// Phones take the height from towers, so an expiry would be off by as much as they lag.
async fn wait_for_towers(cluster: &Cluster, height: Height) -> anyhow::Result<()> {
    for tower in cluster.shape().tower_ids() {
        let data = cluster.folder().data(Node::Tower(tower));
        let caught_up = async {
            while !Stats::read(&data).is_ok_and(|stats| stats.height >= height) {
                sleep(TOWER_POLL_PAUSE).await;
            }
        };
        timeout(STALL, caught_up)
            .await
            .with_context(|| format!("{tower} lags behind the chain"))?;
    }
    Ok(())
}

async fn wait_blocks(run: &Run, blocks: Height) {
    sleep(set_up_block(&run.world) * blocks).await;
}
