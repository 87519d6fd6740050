"""A client of the simulated chain (docs/reference/chain.md), so that no verdict on money rests on a
wallet's word.
"""

import contextlib
import hashlib
import io
import random
import select
import socket
import struct
from dataclasses import dataclass
from typing import Any, Self

BECH32 = "qpzry9x8gf2tvdw0s3jn54khce6mua7l"
FIELD = 2**256 - 2**32 - 977


def varint(n: int) -> bytes:
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)


class Reader(io.BytesIO):
    def varint(self) -> int:
        byte = self.read(1)[0]
        return byte if byte < 128 else byte - 128 + (self.varint() << 7)

    def blob(self) -> bytes:
        return self.read(self.varint())

    def integer(self, size: int) -> int:
        return int.from_bytes(self.read(size), "little")

    def compact(self) -> int:
        first = self.integer(1)
        return first if first < 253 else self.integer(2 ** (first - 252))


def dial(addresses: str, timeout: float) -> socket.socket:
    """The first of the chain's replicas to greet."""
    links = []
    for host, port in (address.rsplit(":", 1) for address in addresses.split(",")):
        with contextlib.suppress(ConnectionRefusedError):
            links.append(socket.create_connection((host, int(port)), timeout))
    if not links:
        raise ConnectionRefusedError("no replica of the chain runs")
    greetings = select.poll()
    for link in links:
        greetings.register(link, select.POLLIN)
    greeted = dict(greetings.poll(1000 * timeout))
    links.sort(key=lambda link: link.fileno() not in greeted)
    for link in links[1:]:
        link.close()
    return links[0]


class NoAnswerError(OSError):
    pass


class Link:
    """One connection, for any number of requests."""

    def __init__(self, address: str, timeout: float, magic: bytes = b"TFCHAIN") -> None:
        self.socket, self.greeting = dial(address, timeout), magic + b"\1"
        self.stream = self.socket.makefile("rb")

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.stream.close()
        self.socket.close()

    def ask(self, request: bytes) -> Reader:
        greeting, self.greeting = self.greeting, b""
        self.socket.sendall(greeting + struct.pack(">I", len(request)) + request)
        size = int.from_bytes(self.stream.read(len(greeting) + 4)[len(greeting) :], "big")
        answer = self.stream.read(size)
        if len(answer) < size or answer[:1] != b"\0":
            raise NoAnswerError("the chain gave no answer, or refused")
        return Reader(answer[1:])


def ask(address: str, request: bytes, magic: bytes = b"TFCHAIN") -> Reader:
    with Link(address, 2 if request == b"\0" else 20, magic) as link:
        return link.ask(request)


def tip(address: str) -> int:
    return ask(address, b"\0").varint()


def key_of(taproot: str) -> bytes:
    bits = "".join(f"{BECH32.index(char):05b}" for char in taproot[len("bcrt1p") : -6])
    return int(bits[:256], 2).to_bytes(32, "big")


def coins(address: str, taproot: str) -> list[int]:
    """The amounts of the unspent coins at a Taproot address."""
    answer = ask(address, b"\3" + key_of(taproot))
    return [(answer.blob(), answer.varint(), answer.varint())[2] for _ in range(answer.varint())]


def mine(control: str, count: int) -> None:
    ask(control, b"\0" + varint(count), b"TFMINER")


def flood(control: str, txs: int, count: int, fee: float) -> None:
    ask(control, b"\2" + varint(txs) + varint(count) + struct.pack("<d", fee), b"TFMINER")


def reorg(control: str, depth: int) -> int:
    """Gives the height of the last block that it replaced."""
    return ask(control, b"\3" + varint(depth), b"TFMINER").varint()


def set_block_ms(control: str, ms: int) -> None:
    ask(control, b"\4\1" + varint(ms), b"TFMINER")


def broadcast(address: str, raw: bytes) -> None:
    """Offers a transaction with witnesses. The chain takes it field by field, as postcard."""
    tx = Reader(raw)
    version, _marker = tx.integer(4), tx.read(2)

    def script() -> bytes:
        return varint(size := tx.compact()) + tx.read(size)

    inputs = [
        b"\x20" + tx.read(32) + varint(tx.integer(4)) + script() + varint(tx.integer(4))
        for _ in range(tx.compact())
    ]
    outputs = [varint(tx.integer(8)) + script() for _ in range(tx.compact())]
    for n in range(len(inputs)):
        inputs[n] += varint(count := tx.compact()) + b"".join(script() for _ in range(count))
    lists = b"".join(varint(len(items)) + b"".join(items) for items in (inputs, outputs))
    ask(address, b"\2\1\1" + varint(2 * version) + varint(tx.integer(4)) + lists)


def strangers_address(rng: random.Random) -> str:
    """A valid address whose key nobody has."""
    while pow(((x := rng.randrange(FIELD)) ** 3 + 7) % FIELD, (FIELD - 1) // 2, FIELD) != 1:
        pass
    data = [1] + [x << 4 >> shift & 31 for shift in range(255, -1, -5)]
    state = 1
    for value in (
        [ord(c) >> 5 for c in "bcrt"] + [0] + [ord(c) & 31 for c in "bcrt"] + data + [0] * 6
    ):
        top, state = state >> 25, (state & 0x1FFFFFF) << 5 ^ value
        for bit, generator in enumerate(
            (0x3B6A57B2, 0x26508E6D, 0x1EA119FA, 0x3D4233DD, 0x2A1462B3)
        ):
            state ^= generator * (top >> bit & 1)
    return "bcrt1" + "".join(
        BECH32[d]
        for d in data + [(state ^ 0x2BC830A3) >> shift & 31 for shift in range(25, -1, -5)]
    )


def parse(raw: bytes, height: int) -> dict[str, Any]:
    tx = Reader(raw)
    start = 6 if raw[4] == 0 else 4
    tx.seek(start)
    inputs, sequences = [], []
    for _ in range(tx.compact()):
        inputs.append(f"{tx.read(32)[::-1].hex()}:{tx.integer(4)}")
        tx.read(tx.compact())
        sequences.append(tx.integer(4))
    outputs = [(tx.integer(8), tx.read(tx.compact()))[0] for _ in range(tx.compact())]
    txid = (
        hashlib.sha256(hashlib.sha256(raw[:4] + raw[start : tx.tell()] + raw[-4:]).digest())
        .digest()[::-1]
        .hex()
    )
    is_commitment = raw[-1] == 0x20 and any(sequence >> 24 == 0x80 for sequence in sequences)
    return {
        "txid": txid,
        "height": height,
        "inputs": inputs,
        "outputs": outputs,
        "is_commitment": is_commitment,
    }


def transactions(address: str) -> list[dict[str, Any]]:
    return [parse(raw, height) for raw, height in raw_transactions(address)]


def grants(address: str) -> list[tuple[int, str]]:
    """The amount and the key of each coin that the faucet has given by itself."""
    return [
        (tx["outputs"][0], raw[-36:-4].hex())
        for raw, height in raw_transactions(address)
        if (tx := parse(raw, height))["inputs"][0].startswith("0" * 64) and len(tx["outputs"]) == 1
    ]


@dataclass
class Block:
    height: int
    hash: bytes
    txs: list[bytes]

    def summary(self) -> dict[str, Any]:
        contents = hashlib.sha256(b"".join(self.txs)).hexdigest()[:16]
        return {"height": self.height, "hash": self.hash.hex(), "contents": contents}

    def faucet_ids(self) -> list[str]:
        """A grant's one input spends nothing, and its script is the request's id."""
        return [raw[43:75].hex() for raw in self.txs if raw[5:37] == bytes(32)]


class Follower:
    """Reads the chain from its first block, a page at a time."""

    def __init__(self) -> None:
        self.height, self.hash = 0, bytes(32)
        self.partial: Block | None = None

    def read_page(self, link: Link) -> tuple[list[Block], bool]:
        """The blocks that the page completes, and whether it ends at the tip."""
        held = self.partial
        resume = b"\1\x20" + held.hash + varint(len(held.txs)) if held else b"\0"
        page = link.ask(b"\6" + varint(self.height) + b"\x20" + self.hash + resume)
        if page.varint() != 1:
            self.height, self.hash, self.partial = page.varint(), page.blob(), None
            return [], False
        found = []
        for _ in range(page.varint()):
            name, first, count = page.blob(), page.varint(), page.varint()
            txs = self.partial.txs[:first] if self.partial else []
            self.partial = Block(self.height + 1, name, txs + [page.blob() for _ in range(count)])
            if page.varint():
                found.append(self.partial)
                self.height, self.hash, self.partial = self.height + 1, name, None
        return found, bool(page.varint())


def blocks(address: str) -> list[Block]:
    found: list[Block] = []
    follower, is_at_tip = Follower(), False
    with Link(address, 20) as link:
        while not is_at_tip:
            page, is_at_tip = follower.read_page(link)
            found += page
            if follower.height != len(found) or not (page or follower.partial or is_at_tip):
                raise OSError("the chain was rewound while it was read, or its blocks end early")
    return found


def raw_transactions(address: str) -> list[tuple[bytes, int]]:
    """Every transaction, with its height."""
    return [(raw, block.height) for block in blocks(address) for raw in block.txs]
