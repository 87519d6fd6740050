"""A client of the simulated chain (docs/chain.md), so that no verdict on money rests on a
wallet's word.
"""

import contextlib
import hashlib
import io
import random
import select
import socket
import struct
from typing import Any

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


def ask(address: str, request: bytes, magic: bytes = b"TFCHAIN") -> Reader:
    with (
        dial(address, timeout=2 if request == b"\0" else 20) as link,
        link.makefile("rb") as stream,
    ):
        link.sendall(magic + b"\1" + struct.pack(">I", len(request)) + request)
        head = stream.read(12)
        answer = Reader(stream.read(int.from_bytes(head[8:], "big")))
    if len(head) < 12 or answer.read(1) != b"\0":
        raise OSError("the chain gave no answer, or refused")
    return answer


def tip(address: str) -> int:
    return ask(address, b"\0").varint()


def key_of(taproot: str) -> bytes:
    bits = "".join(f"{BECH32.index(char):05b}" for char in taproot[len("bcrt1p") : -6])
    return int(bits[:256], 2).to_bytes(32, "big")


def coins(address: str, taproot: str) -> list[int]:
    """The amounts of the unspent coins at a Taproot address."""
    answer = ask(address, b"\3" + key_of(taproot))
    return [(answer.blob(), answer.varint(), answer.varint())[2] for _ in range(answer.varint())]


def reorg(control: str, depth: int) -> None:
    ask(control, b"\3" + varint(depth), b"TFMINER")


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


def raw_transactions(address: str) -> list[tuple[bytes, int]]:
    """Every transaction of a chain that has no reorg meanwhile, with its height."""
    found, height, last, partial = [], 0, bytes(32), b"\0"
    while True:
        page = ask(address, b"\6" + varint(height) + b"\x20" + last + partial)
        if page.varint() != 1:
            raise OSError("the chain was rewound while it was read")
        for _ in range(page.varint()):
            block, first, count = page.blob(), page.varint(), page.varint()
            found += [(page.blob(), height + 1) for _ in range(count)]
            if page.varint():
                height, last, partial = height + 1, block, b"\0"
            else:
                partial = b"\1\x20" + block + varint(first + count)
        if page.varint():
            return found
