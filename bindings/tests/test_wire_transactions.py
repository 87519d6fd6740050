"""Builds a channel's transactions by docs/reference/wire-transactions.md, and signs them."""

from typing import Any

from test_wire import CHANNEL_KEY, DIRECTORY, OPENING, PREIMAGE, SEED, TOWERS, VECTORS
from test_wire import revocation_secret as own_secret
from wire_crypto import (
    Output,
    Tx,
    branch,
    crypt,
    derive,
    digest,
    le,
    leaf,
    p2wsh,
    pay,
    sha,
    sign,
    sign_ecdsa,
    sized,
    taproot,
    verifies,
    verify_key,
)
from wire_schema import dec, enc

D, RESERVE, BUDGET, ANCHOR = DIRECTORY["penalty_window"], 61_198, 12_000, (0, b"\x51\x02\x4e\x73")
SIDES = {
    "host": dec("Open", OPENING["accept"])[1]["host"],
    "guest": dec("Contribution", OPENING["guest's contribution"]),
}
KEYS = {side: SIDES[side]["channel_key"] for side in SIDES}
OTHER = {"host": "guest", "guest": "host"}
BOTH = sized(KEYS["host"]) + b"\xad" + sized(KEYS["guest"]) + b"\xac"
BELL, SPLITTING = (sized(mark) + b"\x75" + BOTH for mark in [b"bell", b"both"])
STEPS = [dec("Step", step) for step in VECTORS["update"]["steps"]]
STATE = dec("Mirror", VECTORS["update"]["mirror"])["state"]


def alone(side: str) -> bytes:
    return sized(KEYS[side]) + b"\xac"


def reveal(hashed: bytes) -> bytes:
    return b"\x82\x01\x20\x88\xa8" + sized(hashed) + b"\x88"


def wait(until: int, blocks: int) -> bytes:
    parts = [(until, b"\xb1\x75"), (blocks, b"\xb2\x75")]
    return b"".join(sized(le(n, n.bit_length() // 8 + 1)) + check for n, check in parts if n)


def either(hashed: bytes, taker: str, waiting: bytes) -> bytes:
    first, second = (sized(b"\2" + KEYS[side]) for side in [taker, OTHER[taker]])
    start = b"\x82\x01\x20\x87\x63\xa8" + sized(hashed) + b"\x88"
    return start + first + b"\x67\x75" + waiting + second + b"\x68\xac"


def waivable(hashed: bytes, waiting: bytes) -> bytes:
    host, guest = (sized(b"\2" + KEYS[side]) for side in ["host", "guest"])
    start = host + b"\x7c\x82\x01\x20\x87\x63\xa8" + sized(hashed) + b"\x88\xac"
    return start + b"\x67\x7b" + guest + b"\xad\x7c\xab\xac\x64" + waiting + b"\x68\x51\x68"


def funding() -> Tx:
    coins = [side["coins"][0] for side in SIDES.values()]
    points = [it["outpoint"]["txid"] + le(it["outpoint"]["vout"], 4) for it in coins]
    inputs = [(at, (it["amount"], pay(it["key"]))) for at, it in zip(points, coins, strict=True)]
    host, guest = SIDES.values()
    agreed = [("Phone", None), D, host, guest, None]
    agreed = enc("(ChannelKind, u16, Contribution, Contribution, option<State>)", agreed)
    needs = host["balance"] + RESERVE + 670 + 2 * (228 + 58 * len(coins))
    outputs = [
        (host["balance"] + guest["balance"] + RESERVE, taproot(leaf(BOTH))),
        (670, taproot(leaf(BELL))),
        (coins[0]["amount"] - needs, pay(host["change_key"])),
        (coins[1]["amount"] - guest["balance"], pay(guest["change_key"])),
        (0, b"\x6a" + sized(digest("first state", agreed))),
    ]
    return Tx(inputs, outputs)


FUNDING = funding()
CHANNEL = KEYS["host"], KEYS["guest"], FUNDING.txid, le(0, 4)


class Commitment:
    """Of a state with one hold and one claim lock, or with neither."""

    def __init__(self, state: dict[str, Any], side: str) -> None:
        revocation, holds, claims = (
            state["revocation_hashes"][side],
            state["locks"],
            state["claims"],
        )
        for_split = len(holds) * (180 + 43 + 160)
        balances = dict(state["balances"])
        has_last = bool(holds) or side == "guest"
        balances["host"] += RESERVE - 2 * (212 + 86 * len(claims) + 43 * has_last) - for_split
        balances["host"] -= BUDGET * len(claims)
        self.revocable = either(revocation, OTHER[side], wait(0, D))
        self.penalty = reveal(revocation) + alone(OTHER[side])
        vault = taproot(branch(leaf(SPLITTING), leaf(self.penalty)))
        value = balances[side] + sum(hold["amount"] for hold in holds) + for_split
        outputs = [(value, vault if holds else p2wsh(self.revocable)), ANCHOR]
        outputs.append((balances[OTHER[side]], pay(KEYS[OTHER[side]])))
        for claim in claims:
            self.leaves = {
                "guest": reveal(claim["hashes"][0]) + BOTH,
                "host": wait(claim["timeout"], claim["window"])
                + (BOTH if side == "host" else alone("host")),
            }
            hint = branch(*map(leaf, self.leaves.values()))
            outputs.append((claim["amount"] + BUDGET, taproot(branch(hint, leaf(self.penalty)))))
            outputs.append((0, b"\x6a" + sized(hint)))
        if has_last:
            last = digest("holds", enc("list<Lock>", holds)) if holds else revocation
            outputs.append((0, b"\x6a" + sized(last)))
        mask = int.from_bytes(digest("state number mask", *CHANNEL)[:8], "little") >> 16
        high, low = divmod(state["number"] ^ mask, 1 << 24)
        self.tx = Tx([FUNDING.output(0)], outputs, 0x20000000 + low, 0x80000000 + high)
        for hold in holds:
            script = p2wsh(waivable(hold["hash"], wait(hold["expiry"] + D, D)))
            outputs = [(balances[side], pay(KEYS[side])), ANCHOR, (hold["amount"] + 160, script)]
            self.split = Tx([self.tx.output(0)], outputs, sequence=D).bip341(SPLITTING)
        for claim in claims:
            left, *waits = (11_620, claim["timeout"], claim["window"]) if side == "host" else (0,)
            outputs = [(claim["amount"] + left, p2wsh(self.revocable)), ANCHOR]
            self.stage = Tx([self.tx.output(3)], outputs, *waits)
            self.stage_digest = self.stage.bip341(self.leaves[side])
            self.successes = [it.bip341(self.leaves["guest"]) for it in self.spends(claim, side)]

    def spends(self, claim: dict[str, Any], side: str) -> list[Tx]:
        """The successes in the host's commitment, or the dear second stage in the guest's."""
        lock, amount, revocable = [self.tx.output(3)], claim["amount"], p2wsh(self.revocable)
        if side == "host":
            rest = (BUDGET - 4 * (216 + 18), revocable)
            return [Tx(lock, [(amount, pay(KEYS["guest"])), it]) for it in [rest, ANCHOR]]
        staged = (amount - min(amount // 2, 36_000), revocable)
        return [Tx(lock, [staged, ANCHOR], sequence=3)] if amount >= 6_000 else []


def ladder(spent: tuple[bytes, Output], script: bytes, *, is_lock: bool = False) -> bytes:
    (value, form), victim = spent[1], pay(KEYS["guest"])
    first = Tx([spent], [(value - (160 if is_lock else 320), victim)])
    top = Tx([spent], [(value - 8_700, victim), ANCHOR])
    late_fee = min(value - (max(value - BUDGET, 0) + 1) // 2, 360 * 160)
    late = Tx([spent], [(value - late_fee, victim)], sequence=D - max(D // 32, 1))
    rungs = [first, top, Tx([spent], [(value - 5_200, victim)]) if is_lock else late]
    if form == p2wsh(script):
        return b"".join(sign_ecdsa(CHANNEL_KEY, it.bip143_all(script)) for it in rungs)
    return b"".join(sign(CHANNEL_KEY, it.bip341(script, flag=1)) for it in rungs)


def test_an_opening_and_a_friendly_close() -> None:
    assert KEYS["guest"] == verify_key(CHANNEL_KEY)
    assert SIDES["guest"]["revocation_hashes"] == [sha(own_secret(0)), sha(own_secret(1))]
    assert dec("Ticket", OPENING["ticket"])["tag"] == digest("channel tag", *CHANNEL)[:16]
    balances = {side: SIDES[side]["balance"] for side in SIDES}
    hashes = {side: SIDES[side]["revocation_hashes"][0] for side in SIDES}
    state = dict(number=0, balances=balances, locks=[], claims=[], revocation_hashes=hashes)
    commit, fund, signed = (dec("Open", OPENING[it])[1] for it in ["commit", "fund", "signed"])
    assert commit["commitment"] == sign(CHANNEL_KEY, Commitment(state, "host").tx.bip341(BOTH))
    assert verifies(KEYS["host"], Commitment(state, "guest").tx.bip341(BOTH), fund["commitment"])
    coin_key = derive(SEED, "coin key")
    assert signed["input"][1]["witness"] == [sign(coin_key, FUNDING.bip341(None, 1))]
    outputs = [(balances["host"] + 60_774, pay(KEYS["host"]))]
    close = Tx([FUNDING.output(0)], [*outputs, (balances["guest"], pay(verify_key(coin_key)))])
    assert close.bip341(BOTH).hex() == OPENING["digest of a friendly close to the coin key"]


def test_a_summons_and_an_exit() -> None:
    given = dec("Open", OPENING["accept"])[1]["exit"]
    summons = Tx([FUNDING.output(1)], [(330, taproot(leaf(BELL))), ANCHOR])
    assert verifies(KEYS["host"], summons.bip341(BELL), given["summons"])
    payout = (FUNDING.output(0)[1][0] + 330 - 520, pay(KEYS["guest"]))
    way_out = Tx([FUNDING.output(0), summons.output(0)], [payout], sequence=[0, 36 * D])
    assert verifies(KEYS["host"], way_out.bip341(BOTH), given["funding"])
    assert verifies(KEYS["host"], way_out.bip341(BELL, 1), given["summoned"])


def test_an_update_with_a_hold_and_a_claim_lock() -> None:
    host, guest = Commitment(STATE, "host"), Commitment(STATE, "guest")
    splits = {"host": sign(CHANNEL_KEY, host.split), "guest": sign(CHANNEL_KEY, guest.split)}
    successes = zip(host.successes + guest.successes, STEPS[0]["successes"], strict=True)
    assert all(verifies(KEYS["host"], *it) for it in successes)
    assert STEPS[1]["splits"] == splits
    assert STEPS[1]["commitment"] == {
        "commitment": sign(CHANNEL_KEY, host.tx.bip341(BOTH)),
        "second_stages": [sign(CHANNEL_KEY, host.stage_digest)],
    }
    assert verifies(KEYS["host"], guest.tx.bip341(BOTH), STEPS[2]["commitment"]["commitment"])
    assert STEPS[3]["revocation"] == {"secret": own_secret(0), "next_hash": sha(own_secret(2))}


def test_a_penalty_record_and_a_claim_record() -> None:
    host, guest = Commitment(STATE, "host"), Commitment(STATE, "guest")
    penalty, claim = (it["bytes"] for it in dec("list<Record>", TOWERS["records of state 1"]))
    timing = le(STATE["claims"][0]["timeout"], 4) + le(STATE["claims"][0]["window"], 2)
    text = crypt(digest("penalty record 3", host.tx.txid), penalty)
    assert sha(text[:32]) == STATE["revocation_hashes"]["host"]
    assert text[32:] == (
        ladder(host.tx.output(0), host.penalty)
        + (timing + le(380, 2))
        + ladder(host.stage.output(0), host.revocable)
        + ladder(host.tx.output(3), host.penalty, is_lock=True)
    )
    hosts_key, guests_key = (digest("claim record 3", it.tx.txid) for it in [host, guest])
    text = (
        b"".join(STATE["revocation_hashes"].values())
        + (timing + le(1, 2) + PREIMAGE)
        + STEPS[2]["commitment"]["second_stages"][0]
        + sign(CHANNEL_KEY, guest.stage_digest)
        + (STEPS[0]["successes"][0] + sign(CHANNEL_KEY, host.successes[0]))
        + (STEPS[0]["successes"][1] + sign(CHANNEL_KEY, host.successes[1]))
    )
    assert claim == crypt(guests_key, hosts_key) + crypt(hosts_key, text)
