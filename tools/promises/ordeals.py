"""Faults of one kind each, which strike while users of the command line trade."""

import random
import shutil
import signal
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import chain
from cluster import Cluster, Node, send
from judge_wallets import LIMIT_S

LENGTH_S = 90
DISK_FULL = "28 always write"
SYNCS_HANG, SYNCS_FAIL = "0 always sync", "5 always sync"
TRADE_S = 8  # Ample for one of a relay's traders to pay.
FIRST_STARTS = 14
SPLICE_WAIT = 30  # Blocks for which a relay leads before it splices an older channel.


def kill_old_release(cluster: Cluster) -> None:
    send(list(cluster.nodes.values()), signal.SIGKILL)
    cluster.rig.binary = cluster.rig.new_binary
    time.sleep(1)
    for strike in cluster.commands.copy():
        strike("kill")


def upgrade(cluster: Cluster) -> None:
    """The changelog's steps, except that each node and each wallet's command is killed.

    The leaders and a tower are killed again, twice, just as older channels begin to be spliced.
    """
    rig, nodes = cluster.rig, list(cluster.nodes.values())
    time.sleep(LENGTH_S / 2)
    with cluster.fault("upgrade", nodes, is_outage=True):
        kill_old_release(cluster)
        for node in nodes:
            node.start()
    rng = rig.rng("splices")
    for _ in range(2):
        time.sleep(SPLICE_WAIT * cluster.block_ms / 1000 + rng.uniform(0, 3))
        victims = [node for node in cluster.service("relay") if node.leads()]
        victims.append(rng.choice(cluster.service("tower")))
        with cluster.fault("kill", victims, is_outage=False):
            send(victims, signal.SIGKILL)
            for node in victims:
                node.start()
    time.sleep(LENGTH_S / 6)


def upgrade_by_deploy(cluster: Cluster) -> None:
    """The changelog's own commands, which add a fourth site and tower.

    A chain of one replica gets three. Its first is then lost.
    """
    rig = cluster.rig
    time.sleep(LENGTH_S / 3)
    with cluster.fault("upgrade", list(cluster.nodes.values()), is_outage=True):
        kill_old_release(cluster)
        if len(cluster.service("chain")) == 1:
            rig.must("deploy", "replicate-chain")
        # Undrained, so that payments in every state go through the upgrade.
        cluster.apply("--move-cutoffs")
        for host in range(2, 6):
            rig.must("deploy", "host", f"{cluster.subnet}.{host}", "--site", f"site{host}")
        rig.must("deploy", "add-tower", "group-0")
        cluster.apply()
        cluster.adopt()
    time.sleep(LENGTH_S / 3)
    with cluster.fault("empty", [first := cluster.nodes["chain.0"]], is_outage=False):
        send([first], signal.SIGKILL)
        shutil.rmtree(first.data)
        time.sleep(LENGTH_S / 2)
        first.start()


def upgrade_in_power_cuts(cluster: Cluster) -> None:
    """The power fails in each of the new release's first starts, ever later, as it builds indexes.

    Each service's leader then gets a backup that the old release wrote.
    """
    rng, nodes = cluster.rig.rng("first starts"), list(cluster.nodes.values())
    time.sleep(LENGTH_S / 3)
    for node in nodes:
        node.back_up()
    time.sleep(TRADE_S)
    with cluster.fault("upgrade", nodes, is_outage=True), cluster.blackout:
        kill_old_release(cluster)
        for cut in range(FIRST_STARTS):
            restart_after_power_cut(nodes, rng)
            time.sleep(rng.uniform(0.02, 0.04) * 1.5**cut)
    for service in ("relay-0", "relay-1", "tower"):
        mates = cluster.service(service)
        node = next((node for node in mates if node.leads()), mates[0])
        node.env = {}  # The shim's record is of the disk that is taken away.
        with cluster.fault("old", [node], is_outage=False):
            cluster.strike("old", [node], node, rng)
        time.sleep(TRADE_S)


def lose_mempools(cluster: Cluster) -> None:
    """The chain's leader fails just after a reorg or in a flood, so all that waited is lost."""
    rng, miners, end = cluster.rig.rng("mempools"), cluster.service("chain"), cluster.rig.now()
    while cluster.rig.now() < end + LENGTH_S:
        time.sleep(rng.uniform(5, 10))
        leader = next((node for node in miners if node.leads()), miners[0])
        with cluster.fault("failover", [leader], is_outage=False) as fault:
            if depth := rng.choice([0, 1, 1, 2]):
                chain.reorg(cluster.control, depth)
            else:
                chain.flood(cluster.control, 2500, 4, 3)
                time.sleep(2)
            fault["detail"] = f"a reorg of {depth}" if depth else "a flood"
            cluster.strike(rng.choice(["kill", "kill", "pause"]), [leader], leader, rng)


def reorg_deeply(cluster: Cluster) -> None:
    """Openings, splices, closes and trunks' fundings are all undone."""
    for depth in cluster.rig.rng("reorgs").sample([12, 25], 2) + [50, 90]:
        time.sleep(LENGTH_S / 5)
        with cluster.fault("reorg", cluster.service("chain"), is_outage=False) as fault:
            depth = min(depth, cluster.height - 1)
            chain.reorg(cluster.control, depth)
            fault["detail"] = f"{depth} blocks"
    time.sleep(LENGTH_S / 5)


def in_each(
    cluster: Cluster, services: list[str], strike: Callable[[Cluster, str, random.Random], None]
) -> None:
    rig, end = cluster.rig, cluster.rig.now() + LENGTH_S

    def repeat(service: str) -> None:
        rng = rig.rng(service)
        while rig.now() < end:
            time.sleep(rng.uniform(3, 8))
            strike(cluster, service, rng)

    for thread in [rig.thread(repeat, service) for service in services]:
        thread.join()


def leader_or_any(nodes: list[Node], rng: random.Random) -> Node:
    return rng.choice(nodes + [next((node for node in nodes if node.leads()), nodes[0])] * 2)


def fill_disk(cluster: Cluster, service: str, rng: random.Random) -> None:
    """A tower must run on. A replica stops, and is started again each second, as by systemd."""
    node = leader_or_any(cluster.service(service), rng)
    with cluster.fault("full disk", [node], is_outage=False):
        node.disk_fault.write_text(DISK_FULL)
        for left in reversed(range(rng.randint(4, 12))):
            if not left:
                node.disk_fault.unlink()
            time.sleep(1 if left else 3)
            if service != "tower" and node.process.poll() is not None:
                node.start()


def spoil_syncs(cluster: Cluster) -> None:
    """A tower's fsyncs hang or fail. It must run on, or start, like that."""
    rng = cluster.rig.rng("fsyncs")
    for how, restarts in (
        (SYNCS_HANG, False),
        (SYNCS_HANG, True),
        (SYNCS_FAIL, rng.random() < 0.5),
    ):
        node = rng.choice(cluster.service("tower"))
        time.sleep(rng.uniform(3, 8))
        with cluster.fault("bad fsyncs", [node], is_outage=False) as fault:
            node.disk_fault.write_text(how)
            time.sleep(rng.uniform(2, 6))
            if restarts:
                send([node], signal.SIGKILL)
                node.start()
            time.sleep(rng.uniform(12, 22))
            node.disk_fault.unlink()
            fault["detail"] = how + ", with a restart" * restarts


def restart_after_power_cut(nodes: list[Node], rng: random.Random) -> None:
    send(nodes, signal.SIGKILL)
    for node in nodes:
        node.lose_unsynced(rng.randrange(2**32))
    for node in nodes:
        node.start()


def cut_power(cluster: Cluster, service: str, rng: random.Random) -> None:
    """Of one node, or of all of a service at once."""
    nodes = cluster.service(service)
    if service == "chain":
        time.sleep(30)
    victims = nodes if rng.random() < 0.3 else [leader_or_any(nodes, rng)]
    with cluster.fault("power cut", victims, is_outage=victims == nodes):
        restart_after_power_cut(victims, rng)


def wait_until(cluster: Cluster, is_so: Callable[[], bool]) -> None:
    """The judge finds what follows if it never is."""
    deadline = cluster.rig.now() + LIMIT_S
    while not is_so() and cluster.rig.now() < deadline:
        time.sleep(0.1)


def expect_service(cluster: Cluster, fault: dict[str, Any], relays: list[str], why: str) -> None:
    """Each of the relays must save a payment before this returns."""
    start = cluster.rig.now()
    running = [[it for it in cluster.service(r) if it.name not in fault["nodes"]] for r in relays]
    wait_until(cluster, lambda: all(any(map(Node.leads, nodes)) for nodes in running))
    time.sleep(TRADE_S)
    fault.setdefault("serving", []).extend(
        {"relay": relay, "start": start, "end": cluster.rig.now(), "why": why} for relay in relays
    )


def restart_in_pair(cluster: Cluster, relay: str, rng: random.Random) -> None:
    """One replica is dead or paused. The others restart, with each kind of disk and together."""
    third = leader_or_any(nodes := cluster.service(relay), rng)
    pair, is_paused = [node for node in nodes if node is not third], rng.random() < 0.4
    for node in pair:
        node.back_up()
    with cluster.fault("pair", [third], is_outage=False) as fault:
        send([third], signal.SIGSTOP if is_paused else signal.SIGKILL)
        wait_until(cluster, lambda: all(it.mate_away() is not None for it in pair))
        time.sleep(1)
        for disk in rng.sample(["kept", "old", "empty", "both"], 4):
            victims = pair if disk == "both" else [leader_or_any(pair, rng)]
            send(victims, signal.SIGKILL)
            if disk == "empty":
                shutil.rmtree(victims[0].data)
            elif disk == "old":
                victims[0].copy(victims[0].backup, victims[0].data)
            for node in victims:
                node.start()
            why = f"a restart of {[node.name for node in victims]} ({disk}) without {third.name}"
            expect_service(cluster, fault, [relay], why)
        send([third], signal.SIGCONT) if is_paused else third.start()


def restart_in_pairs(cluster: Cluster) -> None:
    in_each(cluster, ["relay-0", "relay-1"], restart_in_pair)


def lose_sites(cluster: Cluster) -> None:
    """Each site in turn. The first comes back with empty disks."""
    sites: dict[Path, list[Node]] = {}
    for node in cluster.nodes.values():
        sites.setdefault(node.config.parent, []).append(node)
    for n, nodes in enumerate(cluster.rig.rng("sites").sample(list(sites.values()), len(sites))):
        time.sleep(TRADE_S)
        with cluster.fault("site", nodes, is_outage=False) as fault:
            send(nodes, signal.SIGKILL)
            for _ in range(4):
                expect_service(cluster, fault, ["relay-0", "relay-1"], f"losing {fault['nodes']}")
            for node in nodes:
                if n == 0:
                    shutil.rmtree(node.data)
                node.start()


def fill_disks(cluster: Cluster) -> None:
    in_each(cluster, ["tower", "relay-0", "relay-1"], fill_disk)


def cut_powers(cluster: Cluster) -> None:
    in_each(cluster, ["chain", "tower", "relay-0", "relay-1"], cut_power)


ORDEALS = {
    "upgrade": upgrade,
    "upgrade-by-deploy": upgrade_by_deploy,
    "upgrade-power-cuts": upgrade_in_power_cuts,
    "lost-mempools": lose_mempools,
    "deep-reorgs": reorg_deeply,
    "full-disks": fill_disks,
    "power-cuts": cut_powers,
    "bad-fsyncs": spoil_syncs,
    "pairs": restart_in_pairs,
    "lost-site": lose_sites,
}
NEED_SHIM = ("full-disks", "bad-fsyncs", "power-cuts", "upgrade-power-cuts")
