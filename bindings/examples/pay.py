"""Alice pays Bob, on the cluster that `tallyfern up` runs. Usage: pay.py DIRECTORY_FILE"""

import secrets
import sys
import tempfile
import tomllib
from pathlib import Path
from typing import Any

from tallyfern import Network, Wallet, folder_keystore, read_request


def show_events(name: str, wallet: Wallet) -> None:
    while events := wallet.events():
        for event in events:
            kind: Any = event.kind  # UniFFI gives a type checker no types for the variants.
            if kind.is_received():
                print(f"{name} received {kind.amount} for {kind.memo!r}")
            elif kind.is_saved():
                print(f"{name}'s payment {kind.id} is saved")
            elif kind.is_delivered():
                print(f"{name}'s payment {kind.id} is delivered")
            wallet.acknowledge(event.number)


directory = Path(sys.argv[1]).read_text()
network = Network(directory=directory, authority=tomllib.loads(directory)["directory"]["authority"])
folder = tempfile.TemporaryDirectory()
keystore = folder_keystore(f"{folder.name}/marks")  # Keep it out of every backup.
alice = Wallet.create(f"{folder.name}/alice", secrets.token_bytes(32), keystore, network)
bob = Wallet.create(f"{folder.name}/bob", secrets.token_bytes(32), keystore, network)
alice.find_deposits(60_000, faucet=50_000)
alice.sync(60_000)  # Opens her channel, and takes the coins in.
bob.sync(60_000)

scanned = read_request(bob.request(amount=2500, memo="lunch").uri)
alice.pay(1, scanned.uri)  # Needs no coverage.
alice.sync(20_000)
while bob.balance().spendable == 0:
    bob.sync(20_000)
while alice.balance().sending > 0:
    alice.sync(20_000)
show_events("Bob", bob)
show_events("Alice", alice)
