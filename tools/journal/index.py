#!/usr/bin/env python3
"""Prints the journal's index. Each entry goes under the subject whose words it uses most."""

import re
from collections import defaultdict
from pathlib import Path

JOURNAL = Path(__file__).resolve().parents[2] / "journal"
TITLE_WEIGHT = 8
SUBJECTS = {
    "Paying and collecting": "draft proposal letter verdict release reveal cutoff refund offer",
    "Closes and the chain": "reorg mempool rung bid sweep commitment miner confirm leaf",
    "Towers": "tower penalt breach quota grant shelf",
    "Restores and diaries": "restor diary diaries supersed backup keystore summon",
    "Wallets and apps": "sqlite binding android swift kotlin python app statement csv command",
    "Trade": "ticket sale purse trader payroll firm registrar invoice order",
    "Trunks and funds": "trunk splice liquidity lend capital fund cover",
    "Replication and storage": "replica raft election follower fsync snapshot store disk",
    "Links": "datagram packet udp tcp handshake dial kbit frame hello",
    "Speed and load": "cpu p50 p99 µs storm profil core overload",
    "Operating": "deploy operator dashboard alert metric host directory status",
    "Upgrades and formats": "upgrad migrat fixture format convert version",
    "Checks and reviews": "audit checker judge review fuzz simulator excuse flak tester",
    "Code and docs": "handler crate module manual readme duplicat clippy",
}
STEMS = {name: re.compile(rf"\b({'|'.join(words.split())})") for name, words in SUBJECTS.items()}
OVERTURNED = re.compile(r"^\*\*((?:Partly o|O)verturned)\*\* by (\[\d+\]\(\S+?\))", re.MULTILINE)


def subject(title: str, text: str) -> str:
    words = (f"{title} " * TITLE_WEIGHT + text).lower()
    return max(STEMS, key=lambda name: len(STEMS[name].findall(words)))


def main() -> None:
    entries = defaultdict(list)
    numbered = ((path.name.split("-")[0], path) for path in JOURNAL.glob("[0-9]*.md"))
    for number, path in sorted(numbered, key=lambda it: (int(it[0]), it[1])):
        text = path.read_text()
        title = text.partition("\n")[0].removeprefix("# ")
        marks = "".join(f" (**{how.lower()}** by {by})" for how, by in OVERTURNED.findall(text))
        entries[subject(title, text)].append(f"- [{number}]({path.name}) {title}{marks}")
    print("# All entries of the journal\n")
    print("`tools/journal/index.py > journal/index.md` writes this page. It sorts the entries")
    print("by their words, so one that has several subjects stands under only one of them.")
    for name in SUBJECTS:
        print(f"\n## {name}\n", *entries[name], sep="\n")


if __name__ == "__main__":
    main()
