"""Judges a record of command-line users: what they were told, against each other and against
the chain.
"""

import collections
import itertools
import math
from collections.abc import Iterator
from typing import Any

from cluster import PENALTY_WINDOW
from scripts import MARGIN
from verdict import Verdict

Line = dict[str, Any]
OUTCOMES = {"delivered", "refunded", "rejected"}
OPEN = ("queued", "saved", "overdue", "pending", "withdrawing")
LIMIT_S, RECOVERY_S = 30, 10
NOTICE_S = 3  # A sync is held to the payments that were saved this long before it began.
CHAIN_FEE, CLOSE_COST = 700, 15_000
EQUAL = 3  # The exit code of an order that equals an earlier one, which is done.
DONE = (0, EQUAL)


class WalletsJudge:
    def __init__(self, record: dict[str, Any], verdict: Verdict) -> None:
        self.record, self.verdict = record, verdict
        self.users = {user["name"]: user for user in record["users"]}
        self.orders = {order["memo"]: order for order in record["orders"]}
        self.calls: dict[str, list[Line]] = collections.defaultdict(list)  # By user, and by order.
        for call in sorted(record["calls"], key=lambda call: call["start"]):
            self.calls[call["user"]].append(call)
            self.calls[call["tag"]].append(call)
        self.sent: dict[tuple[str, int], list[Line]] = collections.defaultdict(
            list
        )  # By payer and id.
        self.got: dict[str, list[Line]] = collections.defaultdict(list)  # By hash.
        self.ids: dict[str, set[int]] = collections.defaultdict(set)  # By memo.
        for name in self.users:
            for line in self.told(name):
                if line.get("id") is not None and line.get("source") != "transfer":
                    self.sent[name, line["id"]].append(line)
                    self.ids[
                        line.get("memo")
                        or (line.get("tag", "") if line["kind"] in ("queued", "repeated") else "")
                    ].add(line["id"])
                elif line["kind"] == "received":
                    self.got[line["hash"]].append(line | {"user": name})
        self.superseded = {
            call["file"]
            for order in record["orders"]
            if order["forbidden"] == "superseded"
            for call in self.calls[order["memo"]]
        }
        self.stuck: set[str] = set()
        self.closes = {name: self.count_closes(name) for name in self.users}

    def told(self, name: str) -> Iterator[Line]:
        """All that any of a user's files printed or stored, in one form."""
        yield from (
            line | {"tag": call["tag"], "is_old": call.get("is_old"), "file": call["file"]}
            for call in self.calls[name]
            for line in call["lines"]
            if call["args"][0] != "withdraw" or line["kind"] != "repeated"
        )
        for file, events in self.users[name]["events"].items():
            yield from (event | {"file": file} for event in events)
        for file, history in self.users[name]["history"].items():
            for line in history:
                yield {key: value for key, value in line.items() if key != "t"} | {
                    "kind": line["status"],
                    "source": line["kind"],
                    "file": file,
                }

    def without_lost_outbox(self, order: Line, lines: list[Line]) -> list[Line]:
        """An order that a lost phone had only queued may be given again to the restored one.

        That is another payment, with the same id. The first must have been rejected unsaved,
        and the user must have given the order to another phone.
        """
        moved = [line for line in lines if line["kind"] in ("saved", "delivered", "refunded")]
        hashes, files = ({line.get(key) for line in moved} for key in ("hash", "file"))
        lost = {
            line["file"]
            for line in lines
            if moved
            and (line["kind"], line.get("source")) == ("rejected", "payment")
            and line["hash"] not in hashes
            and line["hash"] not in self.got
            and line["file"] in self.superseded - files
            and any(call["file"] != line["file"] for call in self.calls[order["memo"]])
        }
        return [line for line in lines if line["file"] not in lost or line["kind"] != "rejected"]

    def count_closes(self, name: str) -> int:
        """Closes on chain that were not friendly: asked for, by a restore, or by the relay."""
        history = self.users[name]["history"].values()
        listed = sum(
            line["status"] in ("closing", "closed", "penalized")
            for line in itertools.chain(*history)
        )
        return listed + sum(
            move["user"] == name and move["kind"] == "restore" for move in self.record["moves"]
        )

    def outage(self, start: float, end: float) -> str:
        faults = [
            f
            for f in self.record["faults"]
            if f["is_outage"] and f["start"] < end and f["end"] + RECOVERY_S > start
        ]
        return "a whole relay, the towers or the chain was down" if faults else ""

    def old_until(self, name: str) -> float:
        """Until when a user had no diary, and a channel from before 0.7.0."""
        if tuple(map(int, self.record["first_release"].split(".")[:2])) >= (0, 7):
            return -math.inf
        syncs = (call for call in self.calls[name] if call["args"][0] == "sync")
        return min(
            (it["end"] for it in syncs if not it["is_old"] and not it["code"]), default=math.inf
        )

    def old_close(self, memo: str, blocks_late: int) -> str:
        """Only a channel of an earlier release keeps a refund after its close, for two windows."""
        if not (order := self.orders.get(memo)) or blocks_late > 2 * PENALTY_WINDOW:
            return ""
        until = self.old_until(order["payer"])
        has_closed = any(
            call["args"][0] in ("close", "restore")
            or any(line["kind"] == "closing" for line in call["lines"])
            for call in self.calls[order["payer"]]
            if order["start"] < call["end"] and call["start"] < until
        )
        return "the payer's channel was from before 0.7.0, and had closed" * has_closed

    def judge(self) -> None:
        self.due = {name: user["initial"] for name, user in self.users.items()}
        self.hashes: set[str] = set()
        self.old_hashes: set[str] = set()  # Of the orders that an earlier release took.
        for order in self.orders.values():
            self.check_order(order)
        for unknown in self.got.keys() - self.hashes:
            self.verdict.broke("P1", "nobody ordered it", str(self.got[unknown][0]))
        for snapshot in self.record["snapshots"]:
            self.check_snapshot(snapshot)
        for user in self.users.values():
            self.check_files(user)
            self.check_money(user)
        self.check_commands()
        self.check_operations()
        self.check_upgrades()

    def check_order(self, order: Line) -> None:
        v, live = self.verdict, []
        for number in self.ids[order["memo"]]:
            lines = self.without_lost_outbox(order, self.sent[order["payer"], number])
            kinds, hashes = (
                {line["kind"] for line in lines},
                {line["hash"] for line in lines if line.get("hash")},
            )
            got = [line for h in hashes for line in self.got.get(h, [])]
            saved = next(
                (line for line in lines if line["kind"] == "saved" and "expiry" in line), {}
            )
            story = (
                f"{order['memo']} to {order['payee']}, id {number}: the payer saw "
                f"{sorted(kinds)}; received: {bool(got)}; expiry {saved.get('expiry')}"
            )
            self.hashes |= hashes
            self.old_hashes |= hashes if order["is_old"] else set()
            if order["forbidden"]:
                v.check(
                    "P19",
                    "saved" not in kinds and not got,
                    "a read-only wallet paid",
                    f"{order['forbidden']}: {story}",
                )
                continue
            live += [number] if got or "delivered" in kinds else []
            self.check_payment(order, kinds, got, saved, story)
            if got:
                self.due[order["payee"]] += order["amount"]
            if "delivered" in kinds or (got and "elsewhere" in kinds):
                self.due[order["payer"]] -= order["amount"] + max(
                    line.get("fee", 0) for line in lines
                )
            if saved:
                self.check_times(order, lines, got, saved, story)
        if order["forbidden"] and not self.ids[order["memo"]]:
            v.check(
                "P19",
                all(call["code"] == 1 for call in self.calls[order["memo"]]),
                "a read-only wallet paid",
                str(order),
            )
        if len(self.calls[order["memo"]]) > 1 or len(live) > 1:
            endings = [
                (call["code"], [line["kind"] for line in call["lines"]][-4:])
                for call in self.calls[order["memo"]]
            ]
            story = f"{order['memo']} was paid as {live}: {endings}"
            v.check("P15", len(live) <= 1, "an order was paid twice", story)

    def check_payment(
        self, order: Line, kinds: set[str], got: list[Line], saved: Line, story: str
    ) -> None:
        v, ends = self.verdict, kinds & OUTCOMES
        was_restored = any(
            (move["user"], move["kind"]) == (order["payer"], "restore")
            and move["end"] > order["start"]
            for move in self.record["moves"]
        )
        if not ends and not saved and not got and was_restored:
            # It was in the outbox of a lost phone, and no relay acknowledged it. The balance must
            # show that it cost nothing.
            pass
        elif not ends and "elsewhere" in kinds:
            v.check(
                "P1",
                False,
                "no outcome but elsewhere",
                story,
                "the payer was restored" if was_restored else "",
            )
        elif v.check("P1", len(ends) == 1, "two outcomes" if ends else "no outcome", story) and (
            "delivered" in ends
        ) != bool(got):
            v.broke(
                "P1", "received but not delivered" if got else "delivered but not received", story
            )
        if any(
            (line["user"], line["amount"], line["memo"])
            != (order["payee"], order["amount"], order["memo"])
            for line in got
        ):
            v.broke("P1", "wrong payee or amount", story)
        if saved:
            v.check(
                "P2",
                "rejected" not in ends and kinds & {"delivered", "refunded", "elsewhere"},
                "saved and then lost",
                story,
            )

    def check_times(
        self, order: Line, lines: list[Line], got: list[Line], saved: Line, story: str
    ) -> None:
        v, calls = self.verdict, self.calls[order["payee"]]
        end = next((line for line in lines if "decided" in line), {})
        if end and end["decided"] > saved["expiry"]:
            expiry_t = next(
                (
                    call["start"]
                    for call in self.record["calls"]
                    if call["height"] >= saved["expiry"]
                ),
                order["start"],
            )
            excuse = self.old_close(order["memo"], end["decided"] - saved["expiry"])
            excuse = excuse or self.outage(expiry_t - 1, expiry_t)
            v.broke(
                "P1", "decided after the expiry", f"{story}; decided at {end['decided']}", excuse
            )
        if end.get("kind") == "refunded" and end["decided"] < saved["cutoff"]:
            v.check(
                "P3",
                self.closes[order["payer"]] or self.closes[order["payee"]],
                "refunded before the cutoff",
                f"{story}; at {end['decided']}",
                "the upgrade moved its cutoff"
                * (order["is_old"] and end["decided"] >= saved["expiry"] - MARGIN),
            )
        if not any(
            call["end"] > order["start"]
            and call["height"] <= saved["cutoff"]
            and "--offline" not in call["args"]
            for call in calls
        ):
            v.check("P3", not got, "paid past the cutoff", story)
        if "t" not in saved:
            return
        if not saved["is_old"]:
            is_long = saved["expiry"] - saved["cutoff"] == MARGIN
            v.check("P3", is_long, "the cutoff does not fit the margins", story)
        extra, slack = (
            saved["expiry"] - saved["at_height"] - order["life"],
            order["life"] // 100 + 1,
        )
        v.check(
            "P10",
            extra <= slack,
            "expiry too long",
            f"{story}; asked for {order['life']} blocks, got {order['life'] + extra}",
        )
        unprinted = next(
            (call["start"] for call in calls if call["code"] < 0 and call["end"] > saved["t"]), 0
        )  # Stored by a command that was killed.
        paid = float(
            ([line["t"] for line in got if "t" in line] + [unprinted])[0] if got else "inf"
        )
        for call in calls:
            if (
                call["args"][0] != "sync"
                or call["harm"]
                or not call["is_main"]
                or call["start"] >= paid
                or call["end"] <= saved["t"]
            ):
                continue
            start = max(call["start"], saved["t"])
            if (
                not got
                and call["end_height"]
                >= min([saved["cutoff"], *([end["decided"]] if end else [])]) - 2
            ):
                break
            kinds = {line["kind"] for line in call["lines"]} | {
                line.get("status") for line in call["lines"]
            }
            is_closing = (
                kinds & {"closing", "closed", "reopening", "restoring", "opened"}
                and self.closes[order["payee"]]
            )
            excuse = self.outage(start, start + LIMIT_S) or (
                "the payee's channel was closing" if is_closing else ""
            )
            when = (
                f"{story}; saved at {saved['t']} s, a sync ran from {call['start']} to "
                f"{call['end']} s, paid at {paid} s"
            )
            if paid <= call["end"] or call["end"] - start > LIMIT_S:
                v.check(
                    "P3",
                    min(paid, call["end"]) - start <= LIMIT_S,
                    "a wake was not paid within 30 s",
                    when,
                    excuse,
                )
            if (
                call["code"] == 0
                and "--stay" not in call["args"]
                and saved["t"] < call["start"] - NOTICE_S
                and not self.outage(saved["t"], call["end"])
            ):
                v.check(
                    "P18", paid <= call["end"], "a sync succeeded and left a payment", when, excuse
                )

    def check_snapshot(self, snapshot: Line) -> None:
        v, balance, sync, name = (
            self.verdict,
            snapshot["balance"],
            snapshot["sync"],
            snapshot["user"],
        )
        where = f"{snapshot['file']} at {snapshot['t']} s"
        v.check(
            "P16",
            snapshot["total"]
            == sum(
                balance.get(part, 0)
                for part in ("spendable", "purse", "pending", "closing", "on_chain")
            ),
            "the history does not add up",
            f"{where}: {snapshot['total']} against {balance}",
        )
        if not sync or self.outage(sync["start"], sync["end"]):
            return
        if sync["code"] == 0 and balance["status"] == "open":
            queued = [line["memo"] for line in snapshot["open"] if line["status"] == "queued"]
            v.check(
                "P12",
                not queued,
                "shown as queued after a sync that succeeded",
                f"{where}: {queued}",
            )
        for line in (line for line in snapshot["open"] if line["status"] in ("saved", "overdue")):
            expiry = next(
                (told["expiry"] for told in self.sent[name, line["id"]] if "expiry" in told),
                sync["height"],
            )
            if sync["height"] > expiry + 1 and line["memo"] not in self.stuck:
                self.stuck.add(line["memo"])
                self.verdict.broke(
                    "P1",
                    "stuck past the expiry",
                    f"{where}: {line['memo']} is saved at block {sync['height']}, with expiry "
                    f"{expiry}",
                    self.old_close(line["memo"], sync["height"] - expiry),
                )

    def check_files(self, user: Line) -> None:
        v, name = self.verdict, user["name"]
        for file, events in user["events"].items():
            shown = collections.Counter(
                (e["kind"], e.get("id") or e.get("hash"))
                for e in events
                if e["kind"] in OUTCOMES | {"received"}
            )
            for event in (event for event, times in shown.items() if times > 1):
                v.broke(
                    "P1",
                    "received twice" if event[0] == "received" else "two outcomes",
                    f"{file}: {event}",
                )
            for line in (
                line for call in self.calls[name] if call["file"] == file for line in call["lines"]
            ):
                if line["kind"] in ("delivered", "refunded", "received"):
                    v.check(
                        "P17",
                        (line["kind"], line.get("id") or line.get("hash")) in shown,
                        "an event is missing",
                        f"{file}: {line}",
                    )
            for line in user["history"][file]:
                if line["status"] == "penalized":
                    v.broke(
                        "P19", "a channel was forfeited, though nobody cheated", f"{file}: {line}"
                    )
                elif line["status"] == "corrected":
                    v.broke(
                        "P16",
                        "a change that nothing explains",
                        f"{file}: {line}",
                    )
        troubles = [
            e["message"]
            for e in itertools.chain(*user["events"].values())
            if e["kind"] == "trouble"
        ]
        troubles += [
            line["message"]
            for call in self.calls[name]
            for line in call["lines"]
            if line["kind"] == "trouble"
        ]
        for text in {
            text
            for text in troubles
            if "withdraw" in text and ("cancelled" in text or "nothing was" in text)
        }:
            v.check(
                "P22",
                self.closes[name] and "chain lacks" not in text,
                "a withdrawal was cancelled with no cause",
                f"{name}: {text}",
            )
        if self.closes[name]:
            v.check(
                "P13",
                any(
                    s["balance"].get("status") == "open"
                    for s in [
                        s for s in self.record["snapshots"] if s["user"] == name and s["sync"]
                    ][-1:]
                ),
                "no channel after a close",
                name,
            )

    def listed(self, user: Line, status: str, amount: int) -> int:
        return max(
            sum((line["status"], line["amount"]) == (status, amount) for line in history)
            for history in user["history"].values()
        )

    def returned(self, user: Line, amount: int) -> int:
        """How often `leave` was seen to put just this amount back at the wallet's own address."""
        printed = sum(
            (line["kind"], line.get("amount")) == ("left", amount)
            for call in self.calls[user["name"]]
            for line in call["lines"]
        )
        return max(printed, self.listed(user, "left", amount))

    def check_money(self, user: Line) -> None:
        v, name = self.verdict, user["name"]
        coins: collections.Counter[int] = collections.Counter(user["bank_coins"])
        due, fees = self.due[name] - sum(user["bank_coins"]), CHAIN_FEE * len(user["bank_coins"])
        for order in (order for order in self.record["withdrawals"] if order["user"] == name):
            calls, count = self.calls[order["tag"]], coins.pop(order["amount"], 0)
            endings = [(call["code"], call["errors"][-90:]) for call in calls]
            story = f"{order}: {count} coins on chain, after {endings}"
            v.check("P15", count <= 1, "a withdrawal was paid twice", story)
            has_failed = calls[-1]["code"] not in DONE
            listed, was_lost = (
                self.listed(user, "withdrawn", order["amount"]),
                has_failed and calls[-1]["file"] != user["file"],
            )
            v.check(
                "P22",
                (listed == count or was_lost) and (count or has_failed),
                "the chain and the wallet differ on a withdrawal",
                f"{story}; {listed} in the history",
            )
        if coins:
            v.broke(
                "P22",
                "the chain and the wallet differ on a withdrawal",
                f"{name} never ordered {list(coins)}",
            )
        for order in (order for order in self.record["deposits"] if order["user"] == name):
            count = order["grants"]
            listed = self.listed(user, "deposited", order["amount"])
            v.check(
                "P16",
                listed <= count + self.returned(user, order["amount"]),
                "a deposit is listed more often than it was made",
                f"{order}: {listed} in the history",
            )
            v.check("P15", count <= 1, "a deposit was made twice", str(order))
            due, fees = (
                due + order["amount"] * max(count, self.calls[order["tag"]][-1]["code"] in DONE),
                fees + CHAIN_FEE * max(count, 1),
            )
        if user["habit"] in (
            "leaver",
            "wanderer",
        ):  # Each time that it comes back, it takes in coins, or sends them on.
            fees += 2 * CHAIN_FEE * sum(call["args"][0] == "leave" for call in self.calls[name])
        if v.check(
            "P22",
            user["left"]["code"] == 0,
            "it cannot leave",
            f"{name}: {user['left']['errors']} {user['last']['balance']} "
            f"{user['last']['open'][:2]}",
        ):
            cost, limit = due - sum(user["exit_coins"]), fees + CLOSE_COST * self.closes[name]
            story = (
                f"{name} is due {due}, and the chain paid {user['exit_coins']}; fees explain up "
                f"to {limit}; it has {user['last']['balance']}"
            )
            v.check("P9", 0 <= cost <= limit, "wrong balance", story)
            if any(
                move["user"] == name and move["kind"] == "restore" for move in self.record["moves"]
            ):
                v.check("P20", cost <= limit, "a restore lost money", story)

    def check_commands(self) -> None:
        for call in (call for call in self.record["calls"] if call["harm"] != "kill"):
            kinds = [line["kind"] for line in call["lines"]]
            ending = {1: "error", EQUAL: "equal_order"}.get(call["code"])
            is_right = (
                not {"error", "equal_order"} & set(kinds)
                if call["code"] == 0
                else kinds[-1:] == [ending] and call["errors"]
            )
            if call["code"] == EQUAL:
                self.check_equal(call)
            self.verdict.check(
                "P14",
                is_right and not {"not JSON", "a number for an id"} & set(kinds),
                "a wrong exit code or output",
                f"{call['file']} {call['args']}: exit {call['code']} {kinds[-3:]} {call['errors']}",
            )
        for move in self.record["moves"]:
            if move["kind"] == "restore":
                self.check_restore(move)
            else:
                lost = set(move["before"]) - set(move["after"])
                self.verdict.check(
                    "P21",
                    move["code"] == 0 and not lost,
                    "a handover failed or lost history",
                    f"{move['user']}: {move['errors']} {lost}",
                )

    def check_restore(self, move: Line) -> None:
        v, story = self.verdict, f"{move['user']} at {move.get('start')} s"
        is_done = v.check("P20", not move["code"], "a restore failed", f"{story}: {move['errors']}")
        if is_done and move.get("before"):
            lost = set(move["before"]) - set(move["after"])
            has_no_diary = move["start"] < self.old_until(move["user"]) and lost <= self.old_hashes
            excuse = "its phone was lost before its first sync with 0.7.0" * has_no_diary
            excuse = "an earlier release made the restore" if move["is_old"] else excuse
            story += f": {len(lost)} of {len(move['before'])}, such as {sorted(lost)[:1]}"
            v.check("P20", not lost, "a restore lost history", story, excuse)

    def check_equal(self, call: Line) -> None:
        """Only orders that are repeats have the same tag, and a close has none."""
        earlier = [
            other
            for other in self.calls[call["tag"] or call["user"]]
            if other["args"][0] == call["args"][0] and other["start"] < call["start"]
        ]
        self.verdict.check(
            "P15",
            earlier and not {"--id", "--channel"} & set(call["args"]),
            "a new order was taken for a repeat",
            f"{call['file']} {call['args']}: {call['errors']}",
        )

    def check_upgrades(self) -> None:
        """A line may gain keys. Nothing else may change."""
        upgrades = self.record.get("upgrades", [])
        for upgrade in upgrades:
            pairs = itertools.zip_longest(
                upgrade["old"], upgrade["new"], fillvalue=dict[str, object]()
            )
            changed = [
                (old, new)
                for old, new in pairs
                if not old or old | new != new | old or old.keys() - new.keys()
            ]
            self.verdict.check(
                "P29",
                upgrade["old"] and not changed,
                "a wallet reads differently after an upgrade",
                f"{upgrade['user']}: {changed[:2]}",
            )
        if upgrades:
            statuses = collections.Counter(
                line["status"]
                for upgrade in upgrades
                for line in upgrade["old"]
                if "status" in line
            )
            self.verdict.notes.append(f"statuses at the upgrade: {dict(statuses)}")

    def check_service(self, promise: str, span: Line) -> None:
        """Traders never close, and so stay with their first relay."""
        is_serving = any(
            line["kind"] == "saved" and span["start"] < call["start"] and line["t"] < span["end"]
            for name, user in self.users.items()
            if (user["habit"], user["relay"]) == ("trader", span["relay"])
            for call in self.calls[name]
            for line in call["lines"]
        )
        self.verdict.check(promise, is_serving, "a relay saved nothing", str(span))

    def check_operations(self) -> None:
        v, record = self.verdict, self.record
        for fault in record["faults"]:
            v.check(
                "P24",
                not fault["trouble"],
                "a node did not mend",
                f"after {fault['kind']} {fault.get('detail')}: {fault['trouble']}",
            )
            for span in fault.get("serving", []):
                self.check_service("P33" if fault["kind"] == "pair" else "P34", span)
        for name in record["deaths"]:
            v.broke("P24", "a node died by itself", name)
        for step in record["steps"]:
            promise = {"restart": "P25", "rotate": "P36"}.get(step["step"].split()[0], "P26")
            v.check(promise, step["code"] == 0, "an operator's step failed", str(step))
            for call in (
                c
                for c in record["calls"]
                if c["args"][0] == "pay"
                and not c["harm"]
                and step["start"] < c["start"] < step["end"]
            ):
                is_stopped = call["code"] not in DONE or any(
                    line["kind"] == "waiting" for line in call["lines"]
                )
                is_moving = step["step"].startswith(
                    "drain"
                )  # Its phones "cannot pay for the few blocks that this takes".
                if (
                    not is_moving
                    and "--offline" not in call["args"]
                    and "too little money" not in call["errors"]
                    and "was refunded" not in call["errors"]
                ):
                    v.check(
                        promise,
                        not is_stopped,
                        "a payment was stopped",
                        f"during {step['step']}: {call['args']} {call['lines'][-1:]}",
                    )
        kinds = collections.Counter(
            fault["kind"] for fault in record["faults"]
        ) + collections.Counter(move["kind"] for move in record["moves"])
        v.notes.append(
            f"{len(self.users)} users, {len(record['calls'])} commands "
            f"({sum(c['code'] < 0 for c in record['calls'])} killed), "
            f"{len(self.orders)} orders, {len(self.got)} received, "
            f"{len(record['withdrawals'])} withdrawals, {len(record['steps'])} operator's "
            f"steps; {dict(kinds)}"
        )
