"""Short, directed trials on a quiet network.

Each leaves observations: a promise, whether it held, and what was seen.
"""

import contextlib
import hashlib
import itertools
import math
import re
import shutil
import signal
import sqlite3
import subprocess
import time
import urllib.request
from pathlib import Path
from typing import Any

import chain
from cluster import PENALTY_WINDOW, Cluster, Rig, send
from judge_wallets import EQUAL
from scripts import MARGIN
from wallets import Line, User, first, new_record

BLOCK_MS = 500


def brief(call: Line) -> str:
    kinds, errors = [line["kind"] for line in call["lines"]], call["errors"].strip()[-200:]
    return f"`{' '.join(call['args'])}` exits with {call['code']}: {kinds} {errors}"


def contents(*paths: Path) -> bytes:
    files = [
        file
        for path in paths
        for file in ([path] if path.is_file() else path.rglob("*"))
        if file.is_file()
    ]
    return re.sub(b"\0{64,}", b"\0", b"".join(file.read_bytes().rstrip(b"\0") for file in files))


def preimages_in(data: bytes, hashes: set[bytes]) -> int:
    texts = [data] + [bytes.fromhex(match.decode()) for match in re.findall(b"[0-9a-f]{64}", data)]
    return len(
        {
            digest
            for text in texts
            for at in range(len(text) - 31)
            if (digest := hashlib.sha256(text[at : at + 32]).digest()) in hashes
        }
    )


class Probes:
    def __init__(self, cluster: Cluster, with_shim: bool = False) -> None:
        self.rig, self.cluster, self.record = cluster.rig, cluster, new_record()
        self.cluster.adopt(with_shim)
        self.seen: list[tuple[str, bool, str, str, str]] = []
        self.payer, self.payee = self.user("payer", 0), self.user("payee", 1)

    def user(self, name: str, relay: int) -> User:
        return User(self.cluster, self.record, name).open(relay, 1_000_000)

    def see(self, promise: str, holds: object, kind: str, what: str, excuse: str = "") -> None:
        self.seen.append((promise, bool(holds), kind, what, excuse))

    def file(self, name: str) -> Path:
        return self.rig.dir / "net" / "wallets" / f"{name}.wallet"

    def dashboard(self) -> None:
        server = self.rig.spawn("dashboard", stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        link = next(line for line in server.stdout or () if "Dashboard: " in line).split()[-1]
        browser = urllib.request.build_opener(urllib.request.ProxyHandler({}))

        def look(is_well: bool, what: str) -> None:
            for _ in range(30):
                if (b"All is well" in browser.open(link, timeout=10).read()) == is_well:
                    return self.see("P31", True, "", what)
                time.sleep(1)
            return self.see("P31", False, "the dashboard is wrong", what)

        look(True, "every node runs")
        send([replica := self.cluster.service("relay-1")[0]], signal.SIGKILL)
        look(False, f"{replica.name} is dead")
        replica.start()
        look(True, f"{replica.name} is back")
        server.kill()

    def mine_to(self, height: int) -> None:
        chain.set_block_ms(self.cluster.control, 60)
        while self.cluster.height < height:
            time.sleep(0.02)
        chain.set_block_ms(self.cluster.control, BLOCK_MS)

    def secrecy(self) -> None:
        """A search of the servers' files.

        They are compressed, so it counts only if it finds what they do know.
        """
        rng, memos, hashes = self.rig.rng("memos"), [], set()
        for _ in range(8):
            memos.append("".join(chr(rng.randrange(0x4E00, 0x9FFF)) for _ in range(8)))
            hashes.add(
                bytes.fromhex(
                    first(
                        self.payer.call("pay", self.payee.invoice, 1234, "--memo", memos[-1]),
                        "saved",
                    )["hash"]
                )
            )
        time.sleep(1)

        def files(role: str) -> bytes:
            return contents(
                *(path for node in self.cluster.service(role) for path in (node.data, node.log))
            )

        held = preimages_in(files("relay") + files("tower"), hashes)
        self.payee.call("sync")
        self.payer.call("sync")
        relays, towers = files("relay"), files("tower")
        if preimages_in(relays, hashes):
            self.see("P5", not held, "a server has the preimage of a held payment", f"{held} of 8")
            self.see(
                "P5",
                not any(memo.encode() in relays + towers for memo in memos),
                "a server has a memo",
                "",
            )
            self.see(
                "P5",
                not preimages_in(towers, hashes) and not any(h in towers for h in hashes),
                "a tower has a payment's hash or preimage",
                "",
            )
        wallet = contents(*self.file(self.payer.file).parent.glob(f"{self.payer.file}.*"))
        secrets = [memo.encode() for memo in memos] + [
            " ".join(self.payer.words.split()[:3]).encode(),
            *hashes,
        ]
        self.see(
            "P23",
            not any(secret in wallet for secret in secrets),
            "a wallet file shows a secret",
            "",
        )
        self.see(
            "P23",
            self.file(self.payer.file).stat().st_mode & 0o777 == 0o600,
            "a wallet file's mode is not 0600",
            "",
        )
        (key := self.rig.dir / "wrong.key").write_text("ab" * 32)
        self.see(
            "P23",
            (call := self.payer.call("words", "--key-file", key))["code"] == 1,
            "a wrong key opens a wallet",
            brief(call),
        )

    def limits(self) -> None:
        payer, to, bank = self.payer, self.payee.invoice, self.payer.bank
        payer.call("pay", to, 100, "--id", 7, "--memo", "seven")
        before = payer.look()
        typo = to[:-1] + ("q" if to[-1] != "q" else "p")
        refused: list[tuple[object, ...]] = [
            ("pay", to, 0),
            ("pay", to, "-5"),
            ("pay", to, "1.5"),
            ("pay", to, "1e3"),
            ("pay", to, 2**64),
            ("pay", to, 2**64 - 1),
            ("pay", to, 5_000_000),
            ("pay", to),
            ("pay", typo, 5),
            ("pay", to[:60], 5),
            ("pay", "", 5),
            ("pay", to, 5, "--memo", "x" * 141),
            ("pay", to, 5, "--memo", "é" * 71),
            ("pay", to, 5, "--expiry", 0),
            ("pay", to, 5, "--expiry", 1214),
            ("pay", to, 5, "--collect-within", "1s"),
            ("pay", to, 5, "--collect-within", "9999d"),
            ("pay", to, 5, "--collect-within", "soon"),
            ("pay", to, 5, "--collect-within", "2h", "--expiry", 5000),
            ("pay", to, 5, "--expiry", 1_400_000),
            ("pay", to, 5, "--expiry", 2**32 - 1),
            ("pay", f"tallyfern:{to}?amount=6", 5),
            ("pay", f"tallyfern:{to}?amount=5&req-x=1"),
            ("pay", f"tallyfern:{to}?amount=-5"),
            ("pay", to, 101, "--id", 7, "--memo", "seven"),
            ("pay", to, 100, "--id", 7, "--memo", "eight"),
            ("pay", to, 5, "--id", 2**70),
            ("withdraw", 0, bank),
            ("withdraw", 5_000_000, bank),
            ("withdraw", 2**64 - 1, bank),
            ("withdraw", 5000, bank[:-1]),
            ("withdraw", 5000, "bc1p0xlxvlhemja6c4dqv22uapctqupfhlxm9h8z3k2e72q4k9hcz7vqzk5jj0"),
            ("leave", "nowhere"),
            ("restore",),
            ("new",),
        ]
        for args in refused:
            call = payer.call(*args, text="abandon " * 12)
            self.see(
                "P30",
                call["code"] in (1, 2) and call["errors"] and "panicked" not in call["errors"],
                "bad input was not refused",
                brief(call),
            )
        payer.call("sync")
        after = payer.look()
        self.see(
            "P30",
            (before["balance"], before["total"]) == (after["balance"], after["total"]),
            "refused input moved money",
            f"{before['balance']} became {after['balance']}",
        )
        taken: list[tuple[object, ...]] = [
            (to.upper(), "2,500"),
            (f" {to[:70]}\n {to[70:]} ", 1),
            ("-", 2),
            (to, 3, "--memo", "é" * 70),
            (to, 4, "--expiry", 1_296_000),
            (f"tallyfern:{to}?amount=5&memo=hot%20tea&other=1",),
            (to, 6, "--memo", 'a"\x1b[2J\nb'),
        ]
        for args in taken:
            self.see(
                "P30",
                first(call := payer.call("pay", *args, text=to), "saved"),
                "good input was refused",
                brief(call),
            )
        got = sorted(
            line["amount"]
            for line in self.payee.call("sync")["lines"]
            if line["kind"] == "received"
        )
        self.see(
            "P30",
            got == [1, 2, 3, 4, 5, 6, 100, 2500],
            "good input was not paid as given",
            str(got),
        )
        (script := self.rig.dir / "bad.jsonl").write_text(
            '{"world":{"phones":2}}\n{"t":0,"op":"wake","phone":2}\n{"t":1,"op":"end"}\n'
        )
        code, output = self.rig.tool("run", script, "--out", self.rig.dir / "bad")
        self.see("P30", code == 2 and "2" in output, "a bad script was not refused", output)

    def time_to_collect(self) -> None:
        """A payee has as long as the payer says, or else 43,200 blocks."""
        two_hours = 7_200_000 // self.cluster.block_ms
        for options, blocks in (((), 43_200), (("--collect-within", "2h"), two_hours)):
            call = self.payer.call("pay", self.payee.invoice, blocks, *options)
            saved = first(call, "saved")
            cutoff, slack = saved.get("cutoff", 0), (blocks + MARGIN) // 100 + 1
            what = f"at block {call['height']}, for {blocks} blocks: {saved or brief(call)}"
            self.see("P10", cutoff >= call["height"] + blocks - slack, "expiry too short", what)
            self.see("P10", cutoff <= call["end_height"] + blocks + slack, "expiry too long", what)

    def stray_digits(self) -> None:
        """A pasted request for 2,500 has a number after it. It pays 2,500, or nothing."""
        shop = self.user("stall", 1)
        for n, gap in enumerate(("\n\n", "\n", "\r\n", " ", "\t")):
            text = f"tallyfern:{shop.invoice}?amount=2500{gap}1\n"
            call = self.payer.call("pay", "-", "--id", n, text=text)
            got = [
                line["amount"] for line in shop.call("sync")["lines"] if line["kind"] == "received"
            ]
            self.see(
                "P30",
                got == [2500] * (call["code"] == 0),
                "digits after a request changed its amount",
                f"after {gap!r}, {brief(call)} The payee got {got}",
            )

    def ids_after_restores(self) -> None:
        """`pay --id` may succeed only if that payee is paid, and only once."""
        marks = self.rig.dir / "home/.local/state/tallyfern/marks"
        shop, other = self.user("shop", 1), self.user("other-shop", 1)
        known = set(marks.iterdir())
        unmarked = self.user("unmarked", 0)
        unmarked.call("pay", shop.invoice, 2500, "--id", 7, "--offline")
        for mark in set(marks.iterdir()) - known:
            shutil.rmtree(mark) if mark.is_dir() else mark.unlink()
        lost = self.user("lost", 0)
        lost.call("pay", shop.invoice, 2600, "--id", 1)
        lost.file = lost.next_file()
        for user in (unmarked, lost):
            call = user.call("restore", text=user.words)
            self.see("P20", call["code"] == 0, "a restore failed", brief(call))
        dropped = unmarked.call("pay", shop.invoice, 2500, "--id", 7)
        strayed = lost.call("pay", other.invoice, 2600, "--id", 1)
        repeated = lost.call("pay", shop.invoice, 2600, "--id", 1)
        for user in (unmarked, lost):
            user.call("sync")
        got = [line["amount"] for line in shop.call("sync")["lines"] if line["kind"] == "received"]
        self.see(
            "P14",
            dropped["code"] or 2500 in got,
            "`pay` succeeded, and nothing was paid",
            brief(dropped),
        )
        self.see(
            "P30", strayed["code"] == 1, "an id with another payee was not refused", brief(strayed)
        )
        self.see(
            "P15", len(got) == len(set(got)), "an order was paid twice", f"{got}: {brief(repeated)}"
        )
        self.see("P20", 2600 in got, "a restore lost money", f"a held payment never came: {got}")

    def formats(self) -> None:
        user = self.user("formats", 0)
        with contextlib.closing(sqlite3.connect(self.file(user.file))) as db:
            version = db.execute("PRAGMA user_version").fetchone()[0]
            db.execute("PRAGMA user_version = 99")
        call = user.call("balance")
        self.see(
            "P28",
            call["code"] == 1 and "99" in call["errors"] and str(version) in call["errors"],
            "a newer wallet is not refused with both versions",
            brief(call),
        )
        signed, path = (
            (self.rig.dir / "net" / "directory.toml").read_text(),
            self.rig.dir / "altered.toml",
        )
        for n, (pattern, text, named) in enumerate(
            [(r"(?m)^version = \d+", "version = 99", "99"), (r"(?m)^base = \d+", "base = 77", "")]
        ):
            path.write_text(re.sub(pattern, text, signed, count=1))
            call = user.call("new", "--directory", path, file=f"altered{n}")
            self.see(
                "P28",
                call["code"] == 1 and named in call["errors"],
                "a newer or altered directory is not refused",
                brief(call),
            )

    def see_repeat(self, payer: User, args: tuple[object, ...], what: str) -> None:
        """Gives `pay` again. Its exit code must say whether it has paid."""
        again = payer.call(*args)
        is_new, what = bool(first(again, "queued")), f"{what}, and then: {brief(again)}"
        paid = [line for line in payer.read("history") if line.get("memo") == args[-1]]
        self.see("P15", len(paid) <= 1, "an order was paid twice", what)
        is_right = paid and again["code"] == (0 if is_new else EQUAL)
        self.see("P14", is_right, "a wrong exit code or output", what)

    def gap(self) -> None:
        """Each `pay` has no id. It is killed at a line, or not at all, and given again."""
        payer, payee = self.user("hasty", 0), self.user("till", 1)
        for n in range(150):
            args = ("pay", payee.invoice, 10, "--memo", f"gap {n}")
            harm = [("kill", "queued"), ("kill", "saved"), None][n % 3]
            self.see_repeat(payer, args, brief(payer.call(*args, harm=harm)))
        payee.call("sync")

    def exact_gap(self) -> None:
        """No signal from outside is sure to come between two system calls. These kills are."""
        payer, payee = self.user("exact", 0), self.user("exact-till", 1)

        def kill(step: str, number: int) -> bool:
            args = ("pay", payee.invoice, 10, "--memo", f"{step} {number}")
            if payer.call(*args, kill_at=(step, number))["code"] >= 0:
                return False
            self.see_repeat(payer, args, f"`pay` was killed at {step} {number}")
            return True

        syncs = next(n for n in itertools.count() if not kill("SYNC", n + 1))
        if not syncs or not kill("EXIT", 1):
            raise RuntimeError("a kill has missed")

    def closed_holds(self) -> None:
        """Payers close with a hold that is signed but not saved, and one with a hold that is
        saved. All have 30 blocks to be collected.
        """
        relay, users = (
            self.cluster.service("relay-0"),
            [self.user(f"closer{n}", 0) for n in range(4)],
        )
        absent, life = self.user("absent", 1), MARGIN + 30
        for turn, user in zip(
            (0.15, 0.25, 0.4), users[1:], strict=True
        ):  # The relay and the wallet take turns, and the wallet's last flight is lost.
            send(relay, signal.SIGSTOP)
            wallet = self.rig.spawn(
                "wallet",
                "pay",
                absent.invoice,
                400_000,
                "--expiry",
                life,
                "--wallet",
                user.file,
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )
            for _ in range(2):
                time.sleep(turn)
                wallet.send_signal(signal.SIGSTOP)
                send(relay, signal.SIGCONT)
                time.sleep(turn)
                send(relay, signal.SIGSTOP)
                wallet.send_signal(signal.SIGCONT)
            time.sleep(turn)
            wallet.kill()
            wallet.wait()
            send(relay, signal.SIGKILL)
            user.call("close", "--wait", 5)
            for node in relay:
                node.start()
            self.cluster.heal(relay)
        users[0].call("pay", absent.invoice, 400_000, "--expiry", life)
        users[0].call("close")
        expiry = self.cluster.height + life
        self.mine_to(expiry - MARGIN + 2)
        seen = users[0].look(users[0].call("sync", "--stay", "--wait", 10))
        self.see("P32", not seen["open"], "a refund came late after a close", str(seen))
        for is_last, height in enumerate((expiry + 5, expiry + 2 * PENALTY_WINDOW + 15)):
            for stop in range(self.cluster.height + 20, height, 100):
                self.mine_to(stop)
                for user in users:
                    user.call("sync", "--wait", 2)
            self.mine_to(height)
            for user in users:
                sync = user.call("sync", "--wait", 15)
                seen = user.look(sync)
                statuses = [line["status"] for line in seen["open"]]
                what = (
                    f"{user.name}, at least {sync['height'] - expiry} blocks after the expiry: "
                    f"{statuses}, {seen['balance']}"
                )
                self.see(
                    "P1",
                    not statuses
                    and seen["balance"]["spendable"] + seen["balance"]["on_chain"] > 900_000,
                    "stuck past the expiry",
                    what,
                )
                self.see(
                    "P12",
                    "queued" not in statuses,
                    "shown as queued, though it will never be sent",
                    what,
                    "" if is_last else "its hold is in a closed channel",
                )

    def leave_and_be_paid(self, before: str) -> None:
        """A wallet leaves, after nothing, a restore or a close.

        It is then paid, and syncs. No node has a fault.
        """
        user, payer = self.user(f"after-{before}", 0), self.user(f"payer-{before}", 1)
        if before == "restore":
            user.file = user.next_file()
        if before != "nothing":
            self.see(
                "P13",
                (call := user.call(before, text=user.words))["code"] == 0,
                "no channel after a close",
                brief(call),
            )
        call = user.call("leave", user.exit)
        closing, paid = (
            first(call, "balance").get("closing"),
            sum(chain.coins(self.cluster.chain, user.exit)),
        )
        self.see(
            "P22",
            call["code"] == 0 or closing or paid != 1_000_000,
            "leave fails, though it has sent everything",
            f"after a {before}, {brief(call)} The chain has paid {paid} of 1000000, and "
            f"`closing` is {closing}",
        )
        if first(payer.call("pay", user.invoice, 500), "saved"):
            sync = user.call("sync", "--wait", 45)
            self.see(
                "P3",
                first(sync, "received").get("t", math.inf) - sync["start"] <= 30,
                "a wallet that has left is not paid within 30 s",
                f"after `{before}` and `leave`, {brief(sync)}",
                "the payee's channel was closing" if closing else "",
            )

    def undone_leave(self) -> None:
        """A wallet leaves to its own address and comes back. A reorg undoes both, for a while."""
        user = self.user("returner", 0)
        before = self.cluster.height
        user.call("leave")
        user.call("deposit")
        self.mine_to(self.cluster.height + 5)
        user.call("sync")
        for _ in range(2):
            chain.reorg(self.cluster.control, self.cluster.height - before)
            user.call("sync", "--stay", "--wait", 4)
            self.mine_to(self.cluster.height + 3)
            user.call("sync", "--stay", "--wait", 3)
        listed = [(line["status"], line["amount"]) for line in user.read("history")]
        self.see(
            "P16",
            sum(amount for status, amount in listed if status == "left") == user.initial,
            "a leave is listed with a wrong amount",
            f"after a reorg: {listed}",
        )

    def damaged_tables(self) -> None:
        """The end of a table says where its parts are.

        A replica, and then a tower, starts with that spoilt.
        """
        for node, how in itertools.product(
            (self.cluster.nodes["relay-1.2"], self.cluster.nodes["tower-2"]),
            ("a changed byte", "a short file"),
        ):
            send([node], signal.SIGKILL)
            for set_aside in [*node.data.glob("damaged-*"), *node.data.glob("salvaged-*")]:
                shutil.rmtree(set_aside)
            table = min(node.data.glob("**/tables/*"))
            content = bytearray(table.read_bytes())
            content[-10] ^= 0x60
            table.write_bytes(content if "byte" in how else content[:11])
            node.start()
            trouble = self.cluster.heal([node], damaged=node)
            self.see(
                "P24",
                not trouble,
                "a node did not mend",
                f"{how} in {table.relative_to(node.data)}: {trouble}",
            )

    def old_disks(self) -> None:
        relay, payer = self.cluster.service("relay-0"), self.user("witness", 0)

        def restart(keep: str, use: str) -> None:
            send(relay, signal.SIGKILL)
            for node in relay:
                node.copy(node.data, node.backup.with_name(f"{node.name}-{keep}"))
                node.copy(node.backup.with_name(f"{node.name}-{use}"), node.data)
                node.start()

        restart("old", "old")
        self.cluster.heal(relay)
        saved = first(self.payer.call("pay", self.payee.invoice, 777), "saved")
        time.sleep(2)
        restart("latest", "old")
        call = payer.call("pay", self.payee.invoice, 888, "--wait", 10)
        self.see(
            "P27", not first(call, "saved"), "a relay with old disks took a payment", brief(call)
        )
        self.see(
            "P27",
            "old disks" in (status := self.rig.tool("status")[1]),
            "status does not name old disks",
            status[-300:],
        )
        restart("halted", "latest")
        self.cluster.heal(relay)
        time.sleep(3)
        got = [
            line["hash"] for line in self.payee.call("sync")["lines"] if line["kind"] == "received"
        ]
        self.see(
            "P27",
            got.count(saved["hash"]) == 1,
            "a payment was lost, though the latest disks came back",
            str(got),
        )
        shutil.rmtree(relay[0].backup.parent)


def play(rig: Rig, name: str) -> dict[str, Any]:
    if name == "leaving":  # With the default pace and penalty window.
        probes = Probes(Cluster(rig, relays=2, block_ms=2000, window=1800))
        for thread in [
            rig.thread(probes.leave_and_be_paid, before)
            for before in ("nothing", "restore", "close")
        ]:
            thread.join()
    elif name == "undone-leave":
        probes = Probes(Cluster(rig, relays=2, block_ms=BLOCK_MS))
        rig.thread(probes.undone_leave).join()
    elif name == "requests":
        probes = Probes(Cluster(rig, relays=2, block_ms=BLOCK_MS))
        for probe in (probes.stray_digits, probes.ids_after_restores, probes.time_to_collect):
            rig.thread(probe).join()
    else:
        probes = Probes(Cluster(rig, relays=2, block_ms=BLOCK_MS))
        for probe in (
            probes.dashboard,
            probes.secrecy,
            probes.limits,
            probes.formats,
            probes.gap,
            probes.exact_gap,
            probes.closed_holds,
            probes.damaged_tables,
            probes.old_disks,
        ):
            rig.thread(probe).join()
    return {"observations": probes.seen, "commands": probes.record["calls"]}
