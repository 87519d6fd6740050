"""The wallet for asyncio. See docs/guides/apps.md."""

import asyncio
import atexit
import contextlib
import threading
from collections.abc import Callable
from concurrent.futures import Future
from typing import Self, TypeVar

from tallyfern import Cancellation, Event, SyncOutcome, Wallet

T = TypeVar("T")
_LONGEST_WAIT_MS = 2**32 - 1
_CALLS_AT_ONCE = 8
_under_way: dict[threading.Thread, Cancellation] = {}


def _start(work: Callable[[Cancellation], T], cancellation: Cancellation) -> Future[T]:
    """In a shared pool, a few long syncs would hold up every other call, and the exit."""
    outcome: Future[T] = Future()

    def run() -> None:
        try:
            outcome.set_result(work(cancellation))
        except BaseException as error:
            outcome.set_exception(error)
        finally:
            del _under_way[thread]

    thread = threading.Thread(target=run, name="tallyfern", daemon=True)
    _under_way[thread] = cancellation
    thread.start()
    return outcome


@atexit.register
def _stop_all() -> None:
    """No call may reach the app's keystore or logger while Python shuts down."""
    for thread, cancellation in _under_way.copy().items():
        cancellation.cancel()
        thread.join()


async def _off_loop(work: Callable[[Cancellation], T]) -> T:
    """If the task is cancelled, it cancels `work` and waits for its end."""
    cancellation = Cancellation()  # type: ignore[no-untyped-call]
    working = asyncio.wrap_future(_start(work, cancellation))
    try:
        await asyncio.wait([working])
    except asyncio.CancelledError:
        cancellation.cancel()
        while not working.done():
            with contextlib.suppress(asyncio.CancelledError):
                await asyncio.wait([working])
        working.exception()  # Or asyncio would log it as forgotten.
        raise
    return working.result()


class AsyncWallet:
    """No call blocks the event loop. A cancelled call has stopped by the time that it raises."""

    def __init__(self, wallet: Wallet) -> None:
        self._wallet = wallet
        self._calls = asyncio.Semaphore(_CALLS_AT_ONCE)

    @classmethod
    async def of(cls, opener: Callable[[], Wallet]) -> Self:
        """`opener` opens, creates or restores the wallet. A cancelled call leaves it closed."""
        opened: list[Wallet] = []
        try:
            await _off_loop(lambda _: opened.append(opener()))
            return cls(opened[0])
        finally:
            opened.clear()  # Or the cancellation's traceback would keep the file locked.

    async def call(self, work: Callable[[Wallet], T]) -> T:
        """For the calls that need no coverage. Once `work` has begun, it runs to its end."""
        async with self._calls:
            return await _off_loop(lambda _: work(self._wallet))

    async def sync(self, budget_ms: int, stay: bool = False) -> SyncOutcome:
        return await _off_loop(lambda it: self._wallet.sync(budget_ms, it, stay))

    async def find_deposits(self, budget_ms: int, faucet: int | None = None) -> None:
        await _off_loop(lambda it: self._wallet.find_deposits(budget_ms, faucet, it))

    async def events(self, wait_ms: int = _LONGEST_WAIT_MS) -> list[Event]:
        return await _off_loop(lambda it: self._wallet.events(wait_ms, it))
