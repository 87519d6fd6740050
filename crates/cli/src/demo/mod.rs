//! `demo`: a payment, a refund, a breach, a move and a sale with no coverage on a real cluster, told as they happen.

mod breach;
mod cast;
mod numbers;

use std::path::Path;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, ensure};
use tallyfern_dashboard::Dashboard;
use tallyfern_lab::cluster::{Cluster, Shape};
use tallyfern_lab::script::World;
use tallyfern_lab::thief::Loot;
use tallyfern_registrar::Folder;
use tallyfern_wallet::phone::Status;
use tallyfern_wallet::{Life, Order, OutgoingStage};
use tallyfern_wire::channel::Side;
use tallyfern_wire::crypto::Secret;
use tallyfern_wire::{Amount, RelayId};

use self::cast::{Narrator, Person};
use crate::operator::dashboard;
use crate::terminal::{count, money, say};
use crate::{local, process, up};

const BLOCK_MS: u64 = 500;
const BALANCE: Amount = 100_000;
const PURSE: Amount = 5_000;
const ROOM: Amount = 100_000;
/// From the second payment's locking to its cutoff.
const BLOCKS_TO_COLLECT: u32 = 15;
/// Ten times what the story takes on an idle machine.
const PATIENCE: Duration = Duration::from_secs(200);

pub fn run(stay: bool) -> anyhow::Result<ExitCode> {
    let mut finished = false;
    let told = process::unless_stopped(async {
        let dir = tempfile::Builder::new().prefix("tallyfern-demo-").tempdir();
        let dir = dir.context("cannot make a temporary folder")?;
        let _lock = up::lock(dir.path())?;
        let told = tokio::time::timeout(PATIENCE, tell(dir.path())).await;
        let (_dashboard, cluster) =
            told.with_context(|| format!("the demo did not finish within {PATIENCE:?}"))??;
        finished = true;
        if stay {
            cluster.mark_applied()?;
            say("\nThe story is over. The cluster and its dashboard stay until Ctrl-C.")?;
            up::keep_up(cluster).await?;
        }
        anyhow::Ok(())
    })?;
    told.transpose()?;
    say("\nEvery process is stopped, and the temporary folder is gone.")?;
    if !finished {
        return Ok(ExitCode::FAILURE);
    }
    if !stay {
        say("To have time for the dashboard, run `tallyfern demo --stay`.")?;
    }
    say("For a cluster that stays, and wallets of your own, run `tallyfern up`.")?;
    Ok(ExitCode::SUCCESS)
}

async fn tell(dir: &Path) -> anyhow::Result<(Dashboard, Cluster)> {
    let world = World { relays: 2, replicas: 3, towers: 4, block_ms: BLOCK_MS, ..World::new(1) };
    let shape = Shape { secret: Secret::random(), ..Shape::from(&world) };
    let narrator = Narrator::new();
    say(format_args!("Starting a cluster in {}", dir.display()))?;
    let mut cluster = local::create(dir, shape).await?;
    let registrar = numbers::appoint(&mut cluster)?;
    cluster.start_all().await?;
    let dashboard = dashboard::serve(0, cluster.folder().clone()).await?;
    let shape = cluster.shape();
    narrator.tell(
        "cluster",
        format_args!(
            "{} processes are up: a chain, {} of {} and {}",
            shape.nodes().len(),
            count(shape.relays, "relay"),
            count(shape.replicas, "replica"),
            count(shape.towers, "tower"),
        ),
    );
    cluster.unless_a_node_exits(local::fund(&cluster)).await?;
    narrator.tell("cluster", "the relays have opened a channel with each other");
    cluster.unless_a_node_exits(story(&cluster, &registrar, narrator)).await?;
    Ok((dashboard, cluster))
}

async fn story(cluster: &Cluster, registrar: &Folder, narrator: Narrator) -> anyhow::Result<()> {
    let mut alice = Person::new("Alice", cluster, RelayId(0), narrator)?;
    let mut bob = Person::new("Bob", cluster, RelayId(1), narrator)?;
    tokio::try_join!(alice.open_channel(BALANCE, ROOM), bob.open_channel(BALANCE, ROOM))?;
    let before_he_was_paid = Loot::new(Side::Host, bob.channel()?);
    let (wallet, margins) = (bob.phone.wallet(), bob.phone.wallet().margins());
    let order = |id, amount, memo: &str, life: Life| {
        let expiry = life.on(wallet.directory())?.expiry();
        anyhow::Ok(Order { id, invoice: wallet.invoice(), amount, memo: memo.into(), expiry })
    };
    let collected = order(1, 25_000, "two sacks of maize", Life::Usual)?;
    let missed =
        order(2, 4_000, "bus fare", Life::Blocks(margins.cutoff_blocks() + BLOCKS_TO_COLLECT))?;
    let after_the_move = order(3, 9_000, "a hen", Life::Usual)?;
    let at_the_stall = order(4, 2_550, "a tray of eggs", Life::Usual)?;

    say("\n1. Alice pays Bob's phone number. Their phones are never online together.")?;
    let invoice = numbers::introduce(registrar, &bob, &mut alice, narrator).await?;
    let id = alice.pay(Order { invoice, ..collected })?;
    alice.visit().await?;
    let spendable = bob.phone.wallet().balance().spendable;
    bob.visit_until(|wallet| wallet.balance().spendable > spendable).await?;
    alice.visit_for_delivery(id).await?;

    say("\n2. Alice pays again, with little time to collect. This time Bob stays away.")?;
    let id = alice.pay(missed)?;
    alice.visit().await?;
    let cutoff = margins.cutoff(alice.sent(id)?.face.expiry);
    let height = local::wait_until_above(cluster, cutoff).await?;
    narrator.tell("chain", format_args!("block {height}: the time to collect is over"));
    let outcome = alice.visit_for_outcome(id).await?;
    ensure!(matches!(outcome, OutgoingStage::Refunded { .. }), "the payment ended as {outcome:?}");

    say("\n3. Bob's relay cheats while he sleeps.")?;
    let owed = bob.phone.wallet().balance().spendable;
    breach::stage(cluster, &bob, before_he_was_paid, narrator).await?;
    bob.visit_until(|wallet| wallet.is_closed() && wallet.status() == Status::Open).await?;
    let spendable = bob.phone.wallet().balance().spendable;
    let gain = spendable.checked_sub(owed).context("Bob got less than he was owed")?;
    narrator.tell(
        bob.name,
        format_args!("has all of his {}, and {} of the cheat's", money(owed), money(gain)),
    );

    say("\n4. Bob has moved to another relay. Alice pays the invoice that he printed before.")?;
    let id = alice.pay(after_the_move)?;
    alice.visit().await?;
    bob.visit_until(|wallet| wallet.balance().spendable > spendable).await?;
    alice.visit_for_delivery(id).await?;

    say("\n5. A sale with both phones offline. Alice never comes back.")?;
    bob.phone.set_note_cap(PURSE)?;
    bob.visit().await?;
    alice.fill_purse(PURSE).await?;
    let code = alice.pay_from_purse(at_the_stall)?;
    let due = bob.phone.wallet().balance().spendable + bob.accept(&code)?;
    bob.visit_until(|wallet| wallet.balance().spendable >= due).await
}
