#!/usr/bin/env python3
"""What `jam.py` runs beside each host's nodes: its link, and another tenant of its cores.

The link is a tunnel, as the real machines' were, so each packet costs the host CPU. It has one
queue for both directions, passes so many packets a second, and counts them by kind.
"""

import json
import mmap
import os
import struct
import sys
import time
from collections import defaultdict, deque
from typing import Any

from linux import MTU
from steal import steal

NO_LIMIT = 10**9
TICK_S = 0.002
# A packet that would wait longer is dropped.
QUEUE_S = 0.2

# A port's role. `ledger` is the chain's Raft, and a detour a connection that a replica carries.
ROLES = ("other", "relay", "raft", "tower", "chain", "ledger", "detour")
FORMS = ("hello", "udp", "syn", "tcp")
KINDS = [
    f"{caller} {role} {form} {way}"
    for way in ("in", "out")
    for role in ROLES
    for caller in ("server", "phone")
    for form in FORMS
]
HELLO, UDP, SYN, TCP = range(len(FORMS))
OUT = len(KINDS) // 2
CHAIN, LEDGER, DETOUR = map(ROLES.index, ("chain", "ledger", "detour"))
# Hosts are 10.0.0.N, and phones 10.1.0.1.
PHONES_NET = 1
HELLO_KIND, DETOUR_KINDS = 13, (12, 13)


class Board:
    """Numbers that the rig shares with one host's link and tenant."""

    BYTES = 8 * (2 + 2 * len(KINDS))

    def __init__(self, file: int) -> None:
        self.file = file
        self.numbers = memoryview(mmap.mmap(file, self.BYTES)).cast("q")

    @classmethod
    def new(cls) -> "Board":
        file = os.memfd_create("board")
        os.ftruncate(file, cls.BYTES)
        return cls(file)

    def tell(self, limit: int, stolen_percent: int) -> None:
        """With a limit of 0 the host is cut off."""
        self.numbers[0], self.numbers[1] = limit, stolen_percent

    def limit(self) -> int:
        return self.numbers[0]

    def stolen(self) -> float:
        return self.numbers[1] / 100

    def offered(self) -> memoryview:
        return self.numbers[2 : 2 + len(KINDS)]

    def dropped(self) -> memoryview:
        return self.numbers[2 + len(KINDS) :]


class Link:
    def __init__(self, board: Board, plan: dict[str, Any]) -> None:
        self.board, self.offered, self.dropped = board, board.offered(), board.dropped()
        self.inside, self.outside = plan["devices"]
        self.far: set[int] = set(plan["far_hosts"])
        self.site_delay_s: float = plan["site_delay_s"]
        self.phone_delay_s: float = plan["phone_delay_s"]
        self.has_chain_apart: bool = plan["chain_apart"]
        self.has_servers_first: bool = plan["servers_first"]
        self.roles = bytearray(65536)
        for port, role in plan["ports"].items():
            self.roles[int(port)] = ROLES.index(role)
        self.detours: set[tuple[int, int, int]] = set()
        # The second queue is the chain's own, or the servers'.
        self.busy_until = [0.0, 0.0]
        # By queue and delay, so that each is in order of time.
        self.lanes: dict[tuple[int, float], deque[tuple[float, int, bytes]]] = defaultdict(deque)

    def run(self) -> None:
        while True:
            time.sleep(TICK_S)
            now = time.monotonic()
            # In turns, or a full queue would favour one direction.
            reading = [self.inside, self.outside]
            for _ in range(1000):
                reading = [device for device in reading if self.take(device, now)]
                if not reading:
                    break
            for lane in self.lanes.values():
                while lane and lane[0][0] <= now + TICK_S:
                    _, device, packet = lane.popleft()
                    os.write(device, packet)

    def take(self, device: int, now: float) -> bool:
        try:
            packet = os.read(device, MTU)
        except BlockingIOError:
            return False
        limit, is_out = self.board.limit(), device == self.inside
        if not limit or packet[0] != 0x45 or len(packet) < 28:
            return True
        is_phone = packet[17 if is_out else 13] == PHONES_NET
        role, form = self.role_and_form(packet, is_phone)
        kind = OUT * is_out + (2 * role + is_phone) * len(FORMS) + form
        self.offered[kind] += 1
        goes_first = self.has_servers_first and not is_phone
        queue = goes_first or (self.has_chain_apart and self.is_of_own_chain(packet, role, is_out))
        due = max(self.busy_until[queue], now) + 1 / limit
        if due > now + QUEUE_S:
            self.dropped[kind] += 1
            return True
        self.busy_until[queue] = due
        if goes_first:
            self.busy_until[0] = max(self.busy_until[0], now) + 1 / limit
        if is_phone:
            delay_s = self.phone_delay_s * (limit < NO_LIMIT)
        else:
            delay_s = self.site_delay_s * (is_out and packet[19] in self.far)
        onward = self.outside if is_out else self.inside
        self.lanes[queue, delay_s].append((due + delay_s, onward, packet))
        return True

    def is_of_own_chain(self, packet: bytes, role: int, is_out: bool) -> bool:
        (own_port,) = struct.unpack_from("!H", packet, 20 if is_out else 22)
        return role == LEDGER or self.roles[own_port] == CHAIN

    def role_and_form(self, packet: bytes, is_phone: bool) -> tuple[int, int]:
        source, target = struct.unpack_from("!HH", packet, 20)
        role = self.roles[target] or self.roles[source]
        if packet[9] != 6:
            form = HELLO if len(packet) > 31 and packet[31] == HELLO_KIND else UDP
        else:
            form = SYN if packet[33] == 2 else TCP
            if not is_phone:
                ends = (packet[15], source, target), (packet[19], target, source)
                dialler = ends[not self.roles[target]]
                data = 20 + (packet[32] >> 4) * 4
                if form == SYN:
                    self.detours.discard(dialler)
                elif packet[data : data + 2] == b"TF" and packet[data + 3] in DETOUR_KINDS:
                    self.detours.add(dialler)
                role = DETOUR if dialler in self.detours else role
        return role, form


if __name__ == "__main__":
    shared = Board(int(sys.argv[2]))
    if sys.argv[1] == "link":
        Link(shared, json.loads(sys.argv[3])).run()
    else:
        steal(shared.stolen)
