"""Where the packets, the cores and the time went."""

from collections.abc import Callable, Iterable
from itertools import pairwise, product

from payees import Wait
from tunnel import FORMS, KINDS
from workload import Json

ROW_S = 10
LATE_MS = 5000


class Row:
    """What happened between the first of these samples and the last, a second."""

    def __init__(self, second: int, samples: list[Json]) -> None:
        self.second, self.samples = second, samples
        self.first, self.last = samples[0], samples[-1]
        self.hosts = range(len(self.first["hosts"]))

    def growth(self, count: Callable[[Json], float]) -> float:
        return (count(self.last) - count(self.first)) / ROW_S

    def packets(self, hosts: Iterable[int], kind: str = "", fate: str = "offered") -> float:
        """`kind` is the start of those that count."""
        places = [place for place, name in enumerate(KINDS) if name.startswith(kind)]
        cells = list(product(hosts, places))
        return self.growth(lambda it: sum(it["hosts"][host][fate][at] for host, at in cells))

    def cores(self, hosts: Iterable[int], role: str = "") -> float:
        used_s = 0.0
        for host, (before, after) in product(hosts, pairwise(self.samples)):
            then, now = before["hosts"][host], after["hosts"][host]
            for node, seconds in now["cpu_s"].items():
                name = "leader" if node in now["leaders"] else node.replace("relay", "follower")
                used_s += max(0, seconds - then["cpu_s"].get(node, 0)) * name.startswith(role)
        return used_s / ROW_S


def cells(figures: Iterable[float], width: int, digits: int = 0) -> str:
    return "".join(f"{it:{width}.{digits}f}" for it in figures)


def print_hosts(rows: list[Row], waits: list[Wait], end_ms: int, host_cores: int) -> None:
    print("\n`late` have waited 5 s at the row's end. Waits count in the row in which they began.")
    print("second  paid  late  p50 s  p99 s | each host: 1,000 packets | % dropped | % CPU | leads")
    for row in rows:
        from_ms, until_ms = row.second * 1000, (row.second + ROW_S) * 1000
        paid = sum(from_ms <= it.ended_ms < until_ms for it in waits) / ROW_S
        late = sum(it.began_ms + LATE_MS < until_ms <= it.ended_ms for it in waits)
        times = sorted(it.s_by(end_ms) for it in waits if from_ms <= it.began_ms < until_ms) or [0]
        offered = [row.packets([it]) for it in row.hosts]
        shares = (row.packets([it], fate="dropped") / max(1, offered[it]) for it in row.hosts)
        columns = [
            cells([row.second, paid, late], 6)
            + cells((times[len(times) * it // 100] for it in (50, 99)), 7, 1),
            cells((it / 1000 for it in offered), 5, 1),
            cells((100 * it for it in shares), 3),
            cells((100 * row.cores([it]) / host_cores for it in row.hosts), 4),
            cells((len(it["leaders"]) for it in row.last["hosts"]), 2),
        ]
        print(" |".join(columns))


def print_kinds(rows: list[Row]) -> None:
    roles = ("raft", "relay", "tower", "chain", "ledger", "detour")
    print("\nAll hosts' packets, in and out. One between two hosts counts twice.")
    print("       phones and relays       | phones and towers      | chain | servers, by port")
    print(
        "second hello   udp   syn   tcp | hello   udp   syn   tcp |       |"
        "  Raft trunk tower chain its-R detou |  SYNs; sent again by servers, phones"
    )
    for row in rows:
        kinds = [
            [f"phone relay {form}" for form in FORMS],
            [f"phone tower {form}" for form in FORMS],
            ["phone chain"],
            [f"server {role}" for role in roles],
        ]
        columns = [cells((row.packets(row.hosts, it) for it in some), 6) for some in kinds]
        repeats = [
            sum(row.packets(row.hosts, f"server {role} syn") for role in roles),
            row.growth(lambda it: sum(host["resent"] for host in it["hosts"])),
            row.growth(lambda it: it["phones"]["resent"]),
        ]
        print(f"{row.second:6}" + " |".join([*columns, cells(repeats, 6)]))


def print_cores(rows: list[Row]) -> None:
    roles = ("leader", "follower", "tower", "chain", "link")
    print("\nCores\nsecond" + "".join(f"{it:>9}" for it in (*roles, "phones")))
    for row in rows:
        cores = [row.cores(row.hosts, it) for it in roles]
        cores.append(row.growth(lambda it: it["phones"]["cpu_s"]))
        print(f"{row.second:6}" + cells(cores, 9, 2))
