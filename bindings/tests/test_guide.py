"""The guide's examples run, and the guide shows them as they are."""

import re
import subprocess
import sys
from pathlib import Path

from conftest import PATIENCE_S, ROOT

EXAMPLES = ROOT / "bindings/examples"
BUILT = ROOT / "target/bindings"


def output(*command: str | Path) -> list[str]:
    return subprocess.check_output(command, text=True, timeout=2 * PATIENCE_S).splitlines()


def test_the_python_example_pays(directory: Path) -> None:
    assert output(sys.executable, EXAMPLES / "pay.py", directory) == [
        "Bob received 2500 for 'lunch'",
        "Alice's payment 1 is saved",
        "Alice's payment 1 is delivered",
    ]


def test_the_kotlin_example_pays(directory: Path) -> None:
    jars = f"{BUILT}/pay.jar:/usr/share/java/jna.jar"
    assert output("java", "-cp", jars, f"-Djna.library.path={BUILT}", "PayKt", directory) == [
        "Alice pays 2500 and a fee of 3",
        'Bob received 2500 for "lunch"',
        "Alice's payment is DELIVERED",
    ]


def test_each_listing_in_the_guide_is_part_of_an_example() -> None:
    guide = (ROOT / "docs/apps.md").read_text()
    for language, name in [("python", "pay.py"), ("kotlin", "Pay.kt")]:
        listings = re.findall(f"```{language}\n(.*?)```", guide, re.DOTALL)
        assert listings
        for listing in listings:
            assert listing in (EXAMPLES / name).read_text()
