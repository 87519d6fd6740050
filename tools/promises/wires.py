"""Links between processes on this machine that can be cut."""

import contextlib
import socket
import threading

from cluster import Rig


class Wire:
    """Passes connections on to `target`. While it is cut, their bytes wait and nothing closes."""

    def __init__(self, rig: Rig, target: tuple[str, int]) -> None:
        self.rig, self.target, self.is_whole = rig, target, threading.Event()
        self.listener = socket.create_server((target[0], 0))
        self.address = f"{target[0]}:{self.listener.getsockname()[1]}"
        self.listener.settimeout(1)
        self.is_whole.set()
        rig.thread(self.accept)

    def accept(self) -> None:
        with self.listener:
            while not self.rig.is_closed:
                with contextlib.suppress(TimeoutError):
                    self.rig.thread(self.join, self.listener.accept()[0])

    def join(self, caller: socket.socket) -> None:
        self.is_whole.wait()
        with caller, contextlib.suppress(OSError), socket.create_connection(self.target) as callee:
            self.rig.thread(self.copy, callee, caller)
            self.copy(caller, callee)

    def copy(self, source: socket.socket, sink: socket.socket) -> None:
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 18):
                self.is_whole.wait()
                sink.sendall(data)
        self.is_whole.wait()
        for end in (source, sink):
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)
