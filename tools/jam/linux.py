"""Network namespaces, devices and processes."""

import ctypes
import fcntl
import os
import signal
import struct
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

MTU = 9000
FIRST_FREE_PORT = 10_000
CLONE_NEWNET, PR_SET_PDEATHSIG = 0x4000_0000, 1
TUNSETIFF, BARE_TUN = 0x4004_54CA, 0x1001
TICK_S = 1 / os.sysconf("SC_CLK_TCK")
LIBC = ctypes.CDLL(None)


def ip(words: str) -> None:
    subprocess.run(["ip", *words.split()], check=True)


def enter_own_network() -> None:
    """For the calling thread, and what it starts."""
    if LIBC.unshare(CLONE_NEWNET):
        raise PermissionError("this user may not make network namespaces")
    ip("link set lo up")
    Path("/proc/sys/net/ipv4/ip_local_port_range").write_text(f"{FIRST_FREE_PORT} 65000")


def open_device(name: str) -> int:
    device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", name.encode(), BARE_TUN))
    ip(f"link set {name} mtu {MTU} txqueuelen 10000 up")
    return device


def resent_segments() -> int:
    """By TCP, in the calling thread's network."""
    rows = [line.split() for line in Path("/proc/thread-self/net/snmp").read_text().splitlines()]
    names, values = (row for row in rows if row[0] == "Tcp:")
    return int(values[names.index("RetransSegs")])


def cpu_s(pid: int) -> float:
    with suppress(OSError):
        stat = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        return (int(stat[11]) + int(stat[12])) * TICK_S
    return 0


def children(pid: int) -> Iterator[int]:
    for task in Path(f"/proc/{pid}/task").glob("*/children"):
        with suppress(OSError):
            yield from map(int, task.read_text().split())


def confine(pid: int, cores: list[int]) -> None:
    for task in Path(f"/proc/{pid}/task").glob("*"):
        with suppress(OSError):
            os.sched_setaffinity(int(task.name), cores)


class Processes(ExitStack):
    """Each has a group of its own, which ends with this block or with the rig."""

    def start(
        self, words: list[Any], cores: list[int], log: Path, files: tuple[int, ...] = ()
    ) -> subprocess.Popen[bytes]:
        with log.open("ab") as out:
            process = subprocess.Popen(
                ["taskset", "-c", ",".join(map(str, cores)), *map(str, words)],
                stdin=subprocess.DEVNULL,
                stdout=out,
                stderr=out,
                pass_fds=files,
                process_group=0,
                preexec_fn=lambda: LIBC.prctl(PR_SET_PDEATHSIG, signal.SIGKILL),
            )
        self.callback(self.stop, process)
        return process

    @staticmethod
    def stop(process: subprocess.Popen[bytes]) -> None:
        if process.poll() is None:
            os.killpg(process.pid, signal.SIGKILL)
            process.wait()
