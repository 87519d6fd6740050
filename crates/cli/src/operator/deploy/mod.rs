//! `deploy`: a network on the operator's own machines.

mod certify;
mod money;
mod options;
mod rotate;

use std::path::Path;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, ensure};
pub use options::Options;
use options::{Command, Init, Key, Nodes};
use tallyfern_deploy::deployment::{
    Deployment, Hosting, KernelLimits, Machine, Operation, Shell, check_disk, check_host,
};
use tallyfern_deploy::{GroupStep, Node, Shape, Stage};
use tallyfern_wallet::phone::Address;
use tallyfern_wire::groups::GroupStatus;
use tallyfern_wire::{GroupId, RelayId, TowerId};

use super::{block_on, headings, table, winding};
use crate::groups::Group;
use crate::local;
use crate::terminal::{count, money, say, shell_word, warn};

const FIRST_PORT: u16 = 7000;
/// `tools/build-for-servers.sh` tells the compiler so.
const IS_BUILT_FOR_SERVERS: bool = option_env!("TALLYFERN_BUILT_FOR_SERVERS").is_some();

pub fn run(options: &Options) -> anyhow::Result<ExitCode> {
    let open = || Deployment::open(&options.data);
    match &options.command {
        Command::Init(wishes) => init(&options.data, wishes)?,
        Command::List => say(list(&open()?))?,
        Command::Fetch { key } => say(fetch(options, key.as_deref())?)?,
        Command::Rotate(rotate) => say(rotate.run(&mut open()?, options)?)?,
        Command::Certify(certify) => say(certify.run(&open()?)?)?,
        Command::Fee(fee) => say(fee.run(&mut open()?, options)?)?,
        Command::Withdraw(withdraw) => say(withdraw.run(&mut open()?, options)?)?,
        Command::CheckHost { root, running_units } => {
            say(block_on(check_host(root, running_units, options.upgrade.move_cutoffs))?)?;
            say(KernelLimits::read(Path::new("/proc/sys")))?
        }
        Command::CheckDisk { disk } => check_disk(disk)?,
        Command::Apply { .. } | Command::ReplaceSite { .. } => {
            let mut deployment = open()?;
            if !IS_BUILT_FOR_SERVERS && !deployment.is_rehearsal() {
                warn(
                    "The hosts get a copy of this program, which was not built for servers. The one \
                     that tools/build-for-servers.sh builds takes less CPU.",
                );
            }
            for setting in deployment.record_settings()? {
                say(format_args!("The plan now has {setting}"))?;
            }
            say(block_on(operate(&deployment, options))?)?;
        }
        Command::Start { .. }
        | Command::Stop { .. }
        | Command::Restart { .. }
        | Command::Recover { .. }
        | Command::Fund { .. } => {
            say(block_on(operate(&open()?, options))?)?;
        }
        _ => {
            let done = change(&mut open()?, options)?;
            say(format_args!("{done} `tallyfern deploy apply` takes the change to the hosts."))?;
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn init(dir: &Path, wishes: &Init) -> anyhow::Result<()> {
    let hosting = Hosting {
        is_rehearsal: wishes.rehearsal,
        root: wishes.root.clone(),
        first_port: wishes.first_port.unwrap_or(if wishes.rehearsal { 0 } else { FIRST_PORT }),
        machines: Machine::read_list(&wishes.hosts)?,
    };
    let hosts = count(hosting.machines.len() as u64, "host");
    let is_closed = !hosting.is_rehearsal && hosting.machines.iter().any(|it| it.private.is_none());
    let towers = wishes.wishes.towers().unwrap_or_else(|| hosting.usual_towers());
    let replicas = wishes.wishes.replicas().unwrap_or_else(|| hosting.usual_replicas());
    let shape =
        Shape { towers, replicas, relay_funds: wishes.relay_funds, ..wishes.wishes.new_shape()? };
    let deployment =
        Deployment::create(dir, &wishes.key.path, shape, hosting, wishes.sharing.sites())?;
    for folder in [&wishes.key.path.with_file_name("."), dir] {
        tallyfern_wire::files::sync_path(folder)
            .with_context(|| format!("cannot sync {}", folder.display()))?;
    }
    say(format_args!(
        "{}\n\nWrote {} for {hosts}. It has every node's key: keep it private, and back it up.\n\
         {} signs the directory. Only changes to the directory need it.\n\
         The network's name, which wallets can check with --authority: {}",
        list(&deployment),
        dir.display(),
        wishes.key.path.display(),
        deployment.directory().authority,
    ))?;
    warn_of_shared_sites(&deployment)?;
    if replicas == 3 {
        say(
            "With three replicas, nobody is paid after a blackout until all three are back or replaced, and\n\
             two lost disks need you. With four named sites, `init` or `deploy add-replica` gives four.",
        )?;
    }
    if is_closed {
        say(format_args!(
            "On a host with no private address the admin interfaces listen on loopback. Open the\n\
             tunnels first, and leave them open: sh {}",
            shell_word(&dir.join("tunnels.sh")),
        ))?;
    }
    Ok(say("Next: tallyfern deploy apply")?)
}

fn warn_of_shared_sites(deployment: &Deployment) -> anyhow::Result<()> {
    if deployment.has_doubled_site() {
        say(
            "Some site has two towers of a group. While that site is down, a relay that has one of the\n\
             other towers on its side can steal. A site for each tower of a group ends that risk.",
        )?;
    }
    Ok(())
}

fn list(deployment: &Deployment) -> String {
    let directory = deployment.directory();
    let row = |node: Node| {
        let (public, raft, admin) = deployment.addresses(node);
        let part = match node {
            Node::Chain(_) => "simulated".into(),
            Node::Tower(tower) => {
                let group = deployment.shape().group_of(tower);
                match directory.group_status(group) {
                    GroupStatus::Serving => group.to_string(),
                    status => format!("{group}, {}", status.name()),
                }
            }
            Node::Replica(relay, _) => winding::name(deployment.stage(relay)),
        };
        let is_first = !matches!(node, Node::Replica(_, 1..));
        let coins = deployment.shape().coin_key(node).and_then(Address::of).filter(|_| is_first);
        let coins = coins.map_or(String::new(), |address| address.to_string());
        vec![
            node.to_string(),
            part,
            public,
            raft.unwrap_or("-".into()),
            admin,
            coins,
            deployment.site(node).unwrap_or_default().into(),
        ]
    };
    let site = if deployment.nodes().iter().any(|&it| deployment.site(it).is_some()) {
        "SITE"
    } else {
        ""
    };
    let head = headings(&format!("NODE||PUBLIC|RAFT|ADMIN|ITS MONEY|{site}"));
    table([head].into_iter().chain(deployment.nodes().into_iter().map(row)))
}

fn shell(options: &Options) -> anyhow::Result<Shell> {
    let words = shlex::split(&options.ssh).context("--ssh has an unclosed quote")?;
    Ok(Shell::new(words, Duration::from_secs(options.wait.into())))
}

fn fetch(options: &Options, key: Option<&Path>) -> anyhow::Result<String> {
    let mut deployment = Deployment::open_even_if_outdated(&options.data)?;
    let source = deployment.fetch(&shell(options)?, key, &|line| drop(say(line)))?;
    let serial = deployment.directory().serial;
    Ok(match source {
        Some(host) => format!(
            "Took the plan of {host}, with its settings and directory {serial}. Back it up."
        ),
        None => "No host that answered keeps a newer plan.".into(),
    })
}

fn operation<'a>(
    deployment: &'a Deployment,
    options: &Options,
    program: &'a Path,
) -> anyhow::Result<Operation<'a>> {
    let patience = Duration::from_secs(options.wait.into());
    Ok(Operation {
        deployment,
        shell: shell(options)?,
        program,
        patience,
        may_move_cutoffs: options.upgrade.move_cutoffs,
        tell: &|line| drop(say(line)),
    })
}

fn spread_directory(deployment: &Deployment, options: &Options) -> anyhow::Result<()> {
    block_on(operation(deployment, options, &local::this_program()?)?.spread_directory())
}

async fn operate(deployment: &Deployment, options: &Options) -> anyhow::Result<String> {
    let program = local::this_program()?;
    let operation = operation(deployment, options, &program)?;
    let select = |nodes: &Nodes| deployment.select(&nodes.names);
    match &options.command {
        Command::Apply(nodes) => operation.apply(&select(nodes)?).await?,
        Command::Start(nodes) => operation.start(&select(nodes)?).await?,
        Command::Stop { nodes, force } => operation.stop(&select(nodes)?, *force).await?,
        Command::Restart(nodes) => operation.restart(&select(nodes)?).await?,
        Command::ReplaceSite { site } => operation.replace_site(site).await?,
        Command::Recover { name } => {
            return Ok(super::recovered(operation.recover(name).await?).into());
        }
        Command::Fund { name, amount } => {
            let nodes = deployment.select(std::slice::from_ref(name))?;
            let key = |node: &Node| deployment.shape().coin_key(*node);
            ensure!(
                key(&nodes[0]).is_some() && nodes.iter().all(|it| key(it) == key(&nodes[0])),
                "name one relay or one tower"
            );
            operation.fund(nodes[0], *amount).await?;
            return Ok(format!("It gets {} in the next block.", money(*amount)));
        }
        _ => unreachable!("the others do not touch the hosts"),
    }
    Ok("Done.".into())
}

fn change(deployment: &mut Deployment, options: &Options) -> anyhow::Result<String> {
    Ok(match &options.command {
        Command::Host { name, private, site } => {
            let site = site.as_ref().map_or(String::new(), |it| format!("site={it}"));
            let line = format!("{name} {} {site}", private.as_deref().unwrap_or_default());
            deployment.set_host(line.parse()?)?;
            warn_of_shared_sites(deployment)?;
            format!("{name} is a host.")
        }
        Command::ForgetHost { name } => {
            deployment.forget_host(name, &shell(options)?)?;
            format!("{name} is no longer a host.")
        }
        Command::Feature { name, require_from, key } => {
            let key = deployment.signing_key(&key.path)?;
            block_on(deployment.set_feature(*name, *require_from, &key))?;
            let rule =
                require_from.map_or("optional".into(), |it| format!("required from block {it}"));
            format!("The feature {name} is now listed as on, and {rule}.")
        }
        Command::ReplicateChain { on, key } => {
            deployment.replicate_chain(on, &deployment.signing_key(&key.path)?)?;
            let hosts =
                Vec::from_iter(deployment.shape().chain_nodes().map(|it| deployment.host(it)));
            format!("The chain has replicas on {}.", hosts.join(", "))
        }
        Command::AddReplica { key } => {
            deployment.add_replicas(&deployment.signing_key(&key.path)?)?;
            "The chain and every relay have a fourth replica, which `deploy list` shows.".into()
        }
        Command::MoveReplica { replica, host, key } => {
            let key = deployment.signing_key(&key.path)?;
            let node = block_on(deployment.move_replica(replica, host, &key, &shell(options)?))?;
            format!("{node} is now on {}.", deployment.host(node))
        }
        Command::AddRelay { on, key } => {
            let key = deployment.signing_key(&key.path)?;
            block_on(deployment.check_room_for_relay())?;
            let policy =
                super::weights::beside_a_new_relay(&deployment.directory(), &deployment.network())?;
            let relay = deployment.add_relay(on, &key)?;
            policy.iter().try_for_each(|it| deployment.set_policy(it, &key))?;
            let hosts: Vec<_> =
                deployment.shape().replicas_of(relay).map(|it| deployment.host(it)).collect();
            format!("Added {relay} on {}.", hosts.join(", "))
        }
        Command::AddTower { group, on, sharing, key } => {
            let key = deployment.signing_key(&key.path)?;
            let towers =
                deployment.add_towers(GroupId(*group), on.as_ref(), sharing.sites(), &key)?;
            let placed = |&it| format!("{it} on {}", deployment.host(Node::Tower(it)));
            format!("Added {}.", Vec::from_iter(towers.iter().map(placed)).join(" and "))
        }
        Command::AddGroup { on, sharing, key } => {
            let group =
                deployment.add_group(on, sharing.sites(), &deployment.signing_key(&key.path)?)?;
            let hosts: Vec<_> =
                deployment.shape().towers_of(group).map(|it| deployment.host(it)).collect();
            format!(
                "Added {group} on {}. Once it runs, `deploy open-group` sends phones to it.",
                hosts.join(", ")
            )
        }
        Command::OpenGroup { group, key } => step_group(deployment, group, GroupStep::Open, key)?,
        Command::RetireGroup { group, key } => {
            step_group(deployment, group, GroupStep::Retire, key)?
        }
        Command::RemoveGroup { group, force, key } => {
            step_group(deployment, group, GroupStep::Remove { is_forced: *force }, key)?
        }
        Command::MoveTower { tower, host, key } => {
            let key = deployment.signing_key(&key.path)?;
            block_on(deployment.move_tower(TowerId(*tower), host, &key, &shell(options)?))?;
            format!("{} is now on {host}.", TowerId(*tower))
        }
        Command::Drain { relay, key } => {
            step(deployment, *relay, Stage::Draining, Some(key), false)?
        }
        Command::Retire { relay, force, key } => {
            step(deployment, *relay, Stage::Retired, Some(key), *force)?
        }
        Command::Abandon { relay, force, key } => {
            step(deployment, *relay, Stage::Abandoned, Some(key), *force)?
        }
        Command::Remove { relay } => step(deployment, *relay, Stage::Stopped, None, false)?,
        _ => unreachable!("the others change no file"),
    })
}

fn step_group(
    deployment: &mut Deployment,
    group: &Group,
    step: GroupStep,
    key: &Key,
) -> anyhow::Result<String> {
    let (group, key) = (group.id(), deployment.signing_key(&key.path)?);
    block_on(deployment.step_group(group, step, &key))?;
    Ok(format!("{group} is now listed as {}.", deployment.directory().group_status(group).name()))
}

fn step(
    deployment: &mut Deployment,
    relay: u16,
    stage: Stage,
    key: Option<&Key>,
    force: bool,
) -> anyhow::Result<String> {
    let (relay, key) =
        (RelayId(relay), key.map(|key| deployment.signing_key(&key.path)).transpose()?);
    if deployment.check_step(relay, stage)? && !force {
        winding::check_step(&deployment.network(), relay, deployment.stage(relay), stage)?;
        if stage == Stage::Stopped {
            block_on(deployment.check_has_no_money(relay))?;
        }
    }
    deployment.step(relay, stage, key.as_ref())?;
    Ok(format!("{relay} is now listed as {}.", winding::name(deployment.stage(relay))))
}
