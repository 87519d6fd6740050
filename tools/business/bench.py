"""Measures one daemon that is paid for orders at a steady rate while it pays out a payroll."""

import argparse
import json
import os
import random
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rig import Daemon, Network, network

BUYERS = 20
WAGE = 125_050
# The others' files are deleted, as they sleep through the run.
KEPT_RIDERS = 20
PATIENCE_S = 120


class Shop:
    """Times each sale from when it was due, so that a stall counts against all that it delays."""

    def __init__(self, firm: Daemon, buyers: list[Daemon]) -> None:
        self._firm, self._buyers = firm, buyers
        self.due: dict[str, float] = {}
        self.ordered: dict[str, float] = {}
        self.paid: dict[str, float] = {}
        threading.Thread(target=self._listen, daemon=True).start()

    def _listen(self) -> None:
        after = 0
        while self._firm.process.poll() is None:
            try:
                page = self._firm.call("GET", f"/v1/events?after={after}&limit=1000&wait=5")
            except OSError:
                return
            for event in page["events"]:
                after = event["number"]
                if event["kind"] == "received" and event["order_state"] == "paid":
                    self.paid[event["order"]] = time.monotonic()

    def _sell(self, key: str) -> int:
        price = int(random.lognormvariate(6, 1)) + 100
        order = self._firm.call("PUT", f"/v1/orders/{key}", {"amount": str(price)})
        self.ordered[key] = time.monotonic()
        random.choice(self._buyers).call("PUT", f"/v1/payments/{key}", {"to": order["request"]})
        return price

    def trade(self, rate: int, seconds: int) -> int:
        """Gives the takings, once every order is paid."""
        start, sales = time.monotonic(), []
        moments = sorted(random.uniform(0, seconds) for _ in range(rate * seconds))
        with ThreadPoolExecutor(256) as tills:
            for number, moment in enumerate(moments):
                self.due[f"sale-{number}"] = start + moment
                time.sleep(max(0, start + moment - time.monotonic()))
                sales.append(tills.submit(self._sell, f"sale-{number}"))
        takings = sum(sale.result() for sale in sales)
        while len(self.paid) < len(self.due):
            if time.monotonic() > start + seconds + PATIENCE_S:
                sys.exit(f"only {len(self.paid)} of {len(self.due)} orders were paid")
            time.sleep(0.1)
        return takings

    def delays(self, done: dict[str, float], part: slice) -> str:
        ms = sorted(1000 * (done[key] - due) for key, due in list(self.due.items())[part])
        median, p99 = ms[len(ms) // 2], ms[len(ms) * 99 // 100]
        return f"median {median:.0f} ms, p99 {p99:.0f} ms, slowest {ms[-1]:.0f} ms"


def hire(net: Network, count: int) -> None:
    def row(number: int) -> str:
        invoice = net.new_wallet(f"rider{number}", 0, number % 2)
        if number >= KEPT_RIDERS:
            (net.folder / f"tallyfern-data/wallets/rider{number}.wallet").unlink()
        return f"rider{number},{invoice},{WAGE}\n"

    with ThreadPoolExecutor(200) as pool:
        rows = "".join(pool.map(row, range(count)))
    (net.folder / "wages.csv").write_text("name,invoice,amount (units)\n" + rows)


def pay_wages(net: Network, after_s: float) -> tuple[float, int]:
    """Gives the time until all were saved, and what they cost."""
    time.sleep(after_s)
    start = time.monotonic()
    lines = net.wallet("firm", "pay-batch", "wages.csv", "--batch=w1", "--wait=600", "--json")
    seconds = time.monotonic() - start
    batch = next(it for it in map(json.loads, lines.splitlines()) if it["kind"] == "batch")
    for number in range(min(KEPT_RIDERS, batch["rows"])):
        while json.loads(net.wallet(f"rider{number}", "balance", "--json"))["spendable"] != WAGE:
            if time.monotonic() > start + seconds + PATIENCE_S:
                sys.exit(f"rider {number} was not paid")
            net.wallet(f"rider{number}", "sync", f"--wait={PATIENCE_S}")
    return seconds, batch["amount"] + batch["fee"]


def usage(firm: Daemon) -> str:
    fields = Path(f"/proc/{firm.process.pid}/stat").read_text().split()
    cpu_s = (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")
    peak_kib = int(
        Path(f"/proc/{firm.process.pid}/status").read_text().split("VmHWM:")[1].split()[0]
    )
    return f"{cpu_s:.1f} s of CPU, {peak_kib // 1024} MiB at most"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path)
    parser.add_argument("--rate", type=int, default=300, help="sales a second")
    parser.add_argument("--seconds", type=int, default=60)
    parser.add_argument("--wages", type=int, default=5000)
    options = parser.parse_args()
    with network(options.program, "--block-ms=500") as net, ThreadPoolExecutor(BUYERS) as pool:
        net.new_wallet("firm", 10**10, 0)
        list(pool.map(lambda it: net.new_wallet(f"buyer{it}", 10**9, it % 2), range(BUYERS)))
        hire(net, options.wages)
        firm = net.serve("firm")
        shop = Shop(firm, [net.serve(f"buyer{it}") for it in range(BUYERS)])
        print(f"Trading, with the firm as process {firm.process.pid}...", flush=True)
        payroll = pool.submit(pay_wages, net, options.seconds / 4)
        takings = shop.trade(options.rate, options.seconds)
        payroll_s, cost = payroll.result()
        if (total := int(firm.call("GET", "/v1/balance")["total"])) != 10**10 + takings - cost:
            sys.exit(f"the firm has {total}, after takings of {takings} and wages of {cost}")
        span_s = max(shop.paid.values()) - min(shop.due.values())
        print(f"{len(shop.paid)} orders were paid, {len(shop.paid) / span_s:.0f} a second")
        before, after = slice(len(shop.due) // 5), slice(len(shop.due) // 4, None)
        for when, part in [("before the wages", before), ("from the wages on", after)]:
            print(f"{when}, until an order is made: {shop.delays(shop.ordered, part)}")
            print(f"{when}, until it is paid: {shop.delays(shop.paid, part)}")
        print(f"{options.wages} wages were saved in {payroll_s:.1f} s")
        print(f"the daemon took {usage(firm)}")


if __name__ == "__main__":
    main()
