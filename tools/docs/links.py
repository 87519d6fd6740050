#!/usr/bin/env python3
"""Fails if a Markdown link, or a page that the code names, leads to no file or no heading."""

import re
import subprocess
import sys
from collections.abc import Iterator
from functools import cache
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
CODE = re.compile(r"```.*?```", re.DOTALL)
HEADING = re.compile(r"^#+ (.*)", re.MULTILINE)
LINK = re.compile(r"\]\(([^)#:\s]*)(?:#([^)\s]*))?\)")
NAMED_PAGE = re.compile(r"\bdocs/[\w/-]+\.md")


@cache
def anchors(page: Path) -> set[str]:
    """The page's headings, as GitHub spells them in a link."""
    headings = HEADING.findall(CODE.sub("", page.read_text()))
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def dead_links(file: Path) -> Iterator[str]:
    text = file.read_text()
    # The journal tells what was true when it was written, so only its links must still work.
    if not file.is_relative_to(ROOT / "journal"):
        yield from (name for name in NAMED_PAGE.findall(text) if not (ROOT / name).exists())
    if file.suffix == ".md":
        for path, anchor in LINK.findall(CODE.sub("", text)):
            target = file.parent / path if path else file
            if not target.exists():
                yield path
            elif anchor and anchor not in anchors(target):
                yield f"{path}#{anchor}"


def main() -> None:
    listing = ["git", "grep", "-Ilz", "-e", r"\.md", "-e", "]("]
    names = subprocess.check_output(listing, cwd=ROOT, text=True).split("\0")[:-1]
    dead = [f"{name}: {link} leads nowhere" for name in names for link in dead_links(ROOT / name)]
    if dead:
        sys.exit("\n".join(dead))


if __name__ == "__main__":
    main()
