"""The guide's examples run, and the guide shows them as they are."""

import re
import runpy
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

from conftest import PATIENCE_MS, PATIENCE_S, ROOT, sync_until
from tallyfern import Wallet

EXAMPLES = ROOT / "bindings/examples"
BUILT = ROOT / "target/bindings"


def output(*command: str | Path) -> list[str]:
    return subprocess.check_output(command, text=True, timeout=2 * PATIENCE_S).splitlines()


def kotlin(main: str, directory: Path) -> list[str]:
    """With the random part of each memo left out."""
    jars = f"{BUILT}/pay.jar:/usr/share/java/jna.jar"
    lines = output("java", "-cp", jars, f"-Djna.library.path={BUILT}", main, directory)
    return [re.sub(" [-0-9a-f]{36}", "", line) for line in lines]


def test_the_python_example_pays(directory: Path) -> None:
    assert output(sys.executable, EXAMPLES / "pay.py", directory) == [
        "Bob received 2500 for 'lunch'",
        "Alice's payment 1 is saved",
        "Alice's payment 1 is delivered",
    ]


def test_the_kotlin_example_pays(directory: Path) -> None:
    assert kotlin("PayKt", directory) == [
        "Alice pays 2500 and a fee of 3",
        'Bob received 2500 for "lunch"',
        "Alice's payment is DELIVERED",
    ]


def test_the_kotlin_till_ends_no_sale_on_an_earlier_buyers_payment(directory: Path) -> None:
    lines = kotlin("EarlierBuyer", directory)
    assert [line for line in lines if not line.startswith("Alice pays")] == [
        'Bob received 2500 for "lunch"',
        "The sale goes on",
        'Bob received 2500 for "lunch"',
        "Paid: true",
    ]


def test_the_python_till_ends_no_sale_on_an_earlier_buyers_payment(
    make: Callable[..., Wallet],
) -> None:
    sell = runpy.run_path(str(EXAMPLES / "till.py"))["sell"]
    buyer, shop, shown = make("buyer", 50_000), make("shop"), []

    def buy(id: int, uri: str) -> None:
        buyer.pay(id, uri)
        assert buyer.sync(PATIENCE_MS).is_finished()

    assert not sell(shop, 2500, shown.append, wait_ms=0)
    buy(1, shown[0])
    sync_until(shop, lambda: shop.balance().spendable == 2500)
    assert not sell(shop, 2500, shown.append, wait_ms=1000)
    assert sell(shop, 2500, lambda uri: buy(2, uri))
    assert shop.balance().spendable == 5000


def test_each_listing_in_the_guide_is_part_of_an_example() -> None:
    guide = (ROOT / "docs/guides/apps.md").read_text()
    for language, name in [("python", "pay.py"), ("kotlin", "Pay.kt")]:
        listings = re.findall(f"```{language}\n(.*?)```", guide, re.DOTALL)
        assert listings
        for listing in listings:
            assert listing in (EXAMPLES / name).read_text()
