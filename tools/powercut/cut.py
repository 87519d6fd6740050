#!/usr/bin/env python3
"""Makes a folder what a power cut could leave of it.

Run it before the first start under shim.so, and after each death that is to be a power cut.
"""

import argparse
import fcntl
import os
import random
import shutil
import struct
from pathlib import Path
from typing import NamedTuple

FS_IOC_GETVERSION, PAGE, SECTOR = 0x80087601, 4096, 512


class Entry(NamedTuple):
    is_folder: bool
    # A folder's id, or a file's path.
    source: str


def folder_id(path: str) -> str:
    fd = os.open(path, os.O_RDONLY)
    try:
        generation = struct.unpack("I4x", fcntl.ioctl(fd, FS_IOC_GETVERSION, bytes(8)))[0]
    except OSError:
        generation = 0
    finally:
        os.close(fd)
    return f"{os.stat(path).st_ino}-{generation}"


def read_undo(path: str) -> tuple[int | None, dict[int, bytes]]:
    """The size at the last sync, and each page that was written since, as it was then."""
    size, at = None, 0
    pages: dict[int, bytes] = {}
    data = Path(path).read_bytes() if os.path.exists(path) else b""
    while at + 32 <= len(data):
        old_size, start, span, length = struct.unpack_from("4Q", data, at)
        old, at = data[at + 32 : at + 32 + length], at + 32 + length
        if len(old) < length:
            break
        size = old_size if size is None else size
        for offset in range(0, span, PAGE):
            pages.setdefault(start + offset, old[offset : offset + PAGE])
    return size, pages


def never_written(notes: str, inode: str) -> dict[int, bytes]:
    """The pages of a failed fsync that have not been written again."""
    lost = read_undo(f"{notes}/lost/{inode}")[1]
    for name in os.listdir(f"{notes}/mended"):
        if name.startswith(f"{inode}."):
            for page in read_undo(f"{notes}/mended/{name}")[1]:
                lost.pop(page, None)
    return lost


def lose_data(notes: str, inode: str, loses_all: bool) -> str:
    synced_size, pages = read_undo(f"{notes}/undo/{inode}")
    fd = os.open(f"{notes}/files/{inode}", os.O_RDWR)
    now = os.fstat(fd).st_size
    size = now if synced_size is None else synced_size
    ways = ["all", "none", "tail", "pages", "pages", "sectors"]
    how = "all" if loses_all else random.choice(ways)
    unit = SECTOR if how == "sectors" else PAGE
    share, tail = random.choice([0.05, 0.5]), random.random()
    between = random.randint(min(size, now), max(size, now)) // PAGE * PAGE
    ends = [size, now, now, max(between, min(size, now))]
    end = {"all": size, "none": now}.get(how, random.choice(ends))
    os.ftruncate(fd, end)
    for number, (start, old) in enumerate(sorted({**pages, **never_written(notes, inode)}.items())):
        for at in range(start, min(start + PAGE, end), unit):
            decided = {"all": True, "none": False, "tail": number >= tail * len(pages)}
            if decided.get(how, random.random() < share) or at >= now or start not in pages:
                part = old.ljust(PAGE, b"\0")[at - start :][: min(unit, end - at)]
                if os.pread(fd, len(part), at) != part:
                    os.pwrite(fd, part, at)
    os.close(fd)
    return f"{how}:{len(pages)}"


class Names:
    """Each name is as it was at its folder's last sync, or as it is now."""

    def __init__(self, root: str, notes: str, loses_all: bool, is_strict: bool) -> None:
        self._notes, self._loses_all, self._is_strict = notes, loses_all, is_strict
        self._live = {folder_id(path): path for path, _, _ in os.walk(root)}
        self._seen: set[str] = set()

    def rebuild(self, folder: str, target: str) -> None:
        self._seen.add(folder)
        os.mkdir(target)
        durable, current = self._durable(folder), self._current(folder)
        for name in sorted({*durable, *current}):
            entry = self._choose(durable.get(name), current.get(name))
            if entry and not entry.is_folder:
                os.link(entry.source, f"{target}/{name}")
            elif entry and entry.source not in self._seen:
                self.rebuild(entry.source, f"{target}/{name}")

    def _choose(self, old: Entry | None, new: Entry | None) -> Entry | None:
        # ext4, XFS and btrfs keep a new folder's own entry once it has been synced. POSIX need not.
        is_synced_folder = new and new.is_folder and os.path.isdir(self._likeness(new.source))
        if is_synced_folder and not old and not self._is_strict:
            return new
        return new if not self._loses_all and random.random() < 0.5 else old

    def _likeness(self, folder: str) -> str:
        return f"{self._notes}/folders/{folder}"

    def _durable(self, folder: str) -> dict[str, Entry]:
        if not os.path.isdir(self._likeness(folder)):
            return {}
        return {
            it.name: Entry(it.is_symlink(), os.readlink(it.path) if it.is_symlink() else it.path)
            for it in os.scandir(self._likeness(folder))
        }

    def _current(self, folder: str) -> dict[str, Entry]:
        if folder not in self._live:
            return {}
        return {
            it.name: Entry(it.is_dir(), folder_id(it.path) if it.is_dir() else it.path)
            for it in os.scandir(self._live[folder])
        }


def note_all_as_synced(root: str, notes: str) -> None:
    for name in ["files", "undo", "lost", "mended", "folders"]:
        os.makedirs(f"{notes}/{name}")
    for path, folders, files in os.walk(root):
        likeness = f"{notes}/folders/{folder_id(path)}"
        os.mkdir(likeness)
        for name in folders:
            os.symlink(folder_id(f"{path}/{name}"), f"{likeness}/{name}")
        for name in files:
            os.link(f"{path}/{name}", f"{likeness}/{name}")


def cut(root: str, loses_all: bool = False, is_strict: bool = False) -> str:
    """Gives a line that says what was lost."""
    notes, story = root + ".power", ""
    os.makedirs(root, exist_ok=True)
    if os.path.isdir(notes):
        inodes = sorted(os.listdir(f"{notes}/files"))
        losses = [lose_data(notes, inode, loses_all) for inode in inodes]
        Names(root, notes, loses_all, is_strict).rebuild(folder_id(root), f"{notes}/image")
        shutil.rmtree(root)
        os.rename(f"{notes}/image", root)
        shutil.rmtree(notes)
        story = " ".join(["power cut; unsynced pages lost, by file:", *losses])
    note_all_as_synced(root, notes)
    return story


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dir")
    parser.add_argument("--seed", type=int)
    parser.add_argument("--lose", choices=["all", "some"], default="some")
    parser.add_argument("--strict", action="store_true", help="lose all that POSIX allows")
    options = parser.parse_args()
    random.seed(options.seed)
    if story := cut(options.dir.rstrip("/"), options.lose == "all", options.strict):
        print(story)


if __name__ == "__main__":
    main()
