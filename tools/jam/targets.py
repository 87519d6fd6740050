#!/usr/bin/env python3
"""Names the hosts of a planned run that are to be lost, and the two that are then to be slow.

The site of the chain's leader is lost. One slow host has a replica of the chain, and the other
leads the most relays of those that have none.
"""

import argparse
import tomllib
from collections import Counter
from pathlib import Path

from workload import LOSS_AT_S, SLOW_AT_S, SLOW_S


def hosts_by_node(folder: Path) -> dict[str, str]:
    configs = {it.stem: tomllib.loads(it.read_text()) for it in folder.glob("config/*.toml")}
    return {node: config["listen"].rpartition(":")[0] for node, config in sorted(configs.items())}


def leads(homes: dict[str, str], lost: list[str]) -> Counter[str]:
    """Of a relay's replicas that are left, the first leads."""
    leaders: dict[str, str] = {}
    for node, host in homes.items():
        if node.startswith("relay") and host not in lost:
            leaders.setdefault(node.rpartition(".")[0], host)
    return Counter(leaders.values())


def main() -> None:
    cli = argparse.ArgumentParser(description=__doc__)
    cli.add_argument("folder", type=Path, help="the one that `remote plan` wrote")
    cli.add_argument("--hosts", required=True, help="as `remote plan` had them")
    cli.add_argument("--sites", type=int, default=3)
    cli.add_argument("--chain-leader", type=int, default=0, help="the replica that mines")
    options = cli.parse_args()
    homes, hosts = hosts_by_node(options.folder), options.hosts.split(",")
    site = hosts.index(homes[f"chain.{options.chain_leader}"]) % options.sites
    lost = hosts[site :: options.sites]
    chains = [host for node, host in homes.items() if node.startswith("chain") and host not in lost]
    leaders = leads(homes, lost)
    others = [it for it in hosts if it not in lost + chains]
    slow = [chains[0], max(others, key=lambda it: leaders[it])]
    print(f"at {LOSS_AT_S} s, lose {' '.join(lost)}")
    print(f"at {SLOW_AT_S} s, run `steal.py --seconds {SLOW_S}` on {' '.join(slow)}")
    print("leaders then:", ", ".join(f"{it} {leaders[it]}" for it in hosts if it not in lost))


if __name__ == "__main__":
    main()
