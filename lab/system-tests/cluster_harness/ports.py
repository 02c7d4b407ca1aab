"""Loopback ports from $BASE_PORT on, below the kernel's ephemeral range.

As in TestPorts.java, a process owns a block while it listens on the block's last port, so concurrent runs do not collide.
"""

import itertools
import os
import socket
from collections.abc import Iterator

HOST = "127.0.0.1"
BLOCK_SIZE = 100
BLOCK_COUNT = 2
END_PORT = 32_700

_block_locks: list[socket.socket] = []


def _lock_free_ports() -> Iterator[int]:
    base_port = int(os.environ.get("BASE_PORT", "20000"))
    for first_port in range(base_port + -base_port % BLOCK_SIZE, END_PORT, BLOCK_SIZE):
        *ports, lock_port = range(first_port, first_port + BLOCK_SIZE)
        try:
            lock = socket.create_server((HOST, lock_port))
            for port in ports:
                socket.create_server((HOST, port)).close()
        except OSError:
            continue
        _block_locks.append(lock)
        yield from ports
    raise OSError(f"no block of {BLOCK_SIZE} ports is free between {base_port} and {END_PORT}")


_ports = itertools.cycle(itertools.islice(_lock_free_ports(), BLOCK_COUNT * (BLOCK_SIZE - 1)))


def allocate_port() -> int:
    return next(_ports)
