"""The wallet under asyncio."""

import asyncio
import subprocess
import sys
import threading
from collections.abc import Callable
from pathlib import Path

import pytest
from conftest import KEY, MARKS, MARKS_FOLDER, PATIENCE_MS, PATIENCE_S
from tallyfern import Keystore, PaymentStatus, Wallet, WalletError
from tallyfern_async import AsyncWallet

Make = Callable[..., Wallet]
FOR_EVER_MS = 2**32 - 1


def run(story: Callable[[], object]) -> None:
    asyncio.run(asyncio.wait_for(story(), PATIENCE_S))


async def cancel(task: asyncio.Task[object]) -> None:
    task.cancel()
    with pytest.raises(asyncio.CancelledError):
        await task


class SlowKeystore(Keystore):
    """Holds up a write until it is released."""

    def __init__(self) -> None:
        self.is_writing, self.released = threading.Event(), threading.Event()

    def read(self, name: str) -> bytes | None:
        return MARKS.read(name)

    def write(self, name: str, mark: bytes) -> None:
        self.is_writing.set()
        assert self.released.wait(PATIENCE_S)
        MARKS.write(name, mark)

    def lock_folder(self) -> str:
        return MARKS.lock_folder()


def test_the_loop_runs_during_a_write_and_a_cancelled_payment_is_whole(
    make: Make, tmp_path: Path
) -> None:
    make("alice", 50_000)
    uri, keystore = make("bob").request(2500).uri, SlowKeystore()

    async def story() -> None:
        keystore.released.set()
        alice = await AsyncWallet.of(lambda: Wallet.open(str(tmp_path / "alice"), KEY, keystore))
        keystore.released.clear()
        keystore.is_writing.clear()
        paying = asyncio.create_task(alice.call(lambda it: it.pay(1, uri)))
        await asyncio.to_thread(keystore.is_writing.wait, PATIENCE_S)
        for _ in range(2):
            paying.cancel()
            await asyncio.sleep(0.05)
            assert not paying.done()
        keystore.released.set()
        await cancel(paying)
        stored = await alice.call(lambda it: it.payment(1))
        assert stored.status == PaymentStatus.QUEUED
        assert await alice.call(lambda it: it.pay(1, uri)) == stored
        with pytest.raises(WalletError.IdTaken):
            await alice.call(lambda it: it.pay(1, uri, memo="another"))

    run(story)


def test_cancelling_ends_each_wait_and_leaves_the_wallet_free(make: Make) -> None:
    wallet = AsyncWallet(make("w"))

    async def story() -> None:
        events = await wallet.events()
        await wallet.call(lambda it: it.acknowledge(events[-1].number))
        for wait in [wallet.events(), wallet.sync(FOR_EVER_MS, stay=True)]:
            waiting = asyncio.create_task(wait)
            await asyncio.sleep(0.1)
            await cancel(waiting)
        depositing = asyncio.create_task(wallet.find_deposits(FOR_EVER_MS, 50_000))
        await asyncio.sleep(0)
        await cancel(depositing)
        assert (await wallet.sync(PATIENCE_MS)).is_finished()

    run(story)


def test_syncs_that_are_all_cancelled_pay_each_order_once(make: Make) -> None:
    alice, bob = make("alice", 50_000), make("bob")
    before = alice.balance().spendable
    for id in range(5):
        alice.pay(id, bob.request(100).uri)

    async def story() -> None:
        seconds = 0.001
        while alice.balance().sending or bob.balance().spendable < 500:
            for wallet in [alice, bob]:
                online = asyncio.create_task(AsyncWallet(wallet).sync(FOR_EVER_MS, stay=True))
                await asyncio.sleep(seconds)
                await cancel(online)
            seconds *= 1.3

    run(story)
    assert bob.balance().spendable == 500
    assert alice.balance().spendable == before - 5 * (100 + alice.fee(100))
    assert sum(event.kind.is_received() for event in bob.events()) == 5


def test_a_program_that_leaves_a_sync_running_still_exits(make: Make, tmp_path: Path) -> None:
    make("w")
    program = f"""
import asyncio, tallyfern, tallyfern_async
marks = tallyfern.folder_keystore({MARKS_FOLDER.name!r})
wallet = tallyfern_async.AsyncWallet(tallyfern.Wallet.open({str(tmp_path / "w")!r}, {KEY!r}, marks))
loop = asyncio.new_event_loop()
online = loop.create_task(wallet.sync({FOR_EVER_MS}, stay=True))
loop.run_until_complete(asyncio.sleep(0.1))
"""
    subprocess.run([sys.executable, "-c", program], check=True, timeout=PATIENCE_S)


def test_a_wallet_whose_opening_was_cancelled_opens_again(make: Make, tmp_path: Path) -> None:
    make("w")

    async def open_it() -> AsyncWallet:
        return await AsyncWallet.of(lambda: Wallet.open(str(tmp_path / "w"), KEY, MARKS))

    async def story() -> None:
        try:
            async with asyncio.timeout(0):
                await open_it()
        except TimeoutError:
            assert await (await open_it()).events()
        else:
            pytest.fail("it was not cancelled")

    run(story)
