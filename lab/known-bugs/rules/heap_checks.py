"""Observations of the index's size and of node exits, for the scripts in this directory."""

import re
import time
import urllib.request

from local_cluster import derive_cell


def list_tile_cells(tile_count, first_index=0):
    """Returns one cell in each of tile_count index tiles."""
    return [
        derive_cell(**{f"d{7 - digit}": index // 7**digit % 7 for digit in range(7)})
        for index in range(first_index, first_index + tile_count)
    ]


def describe_index(cluster, node=0):
    try:
        text = (
            urllib.request.urlopen(f"http://127.0.0.1:{cluster.nodes[node]['api_port']}/metrics", timeout=10)
            .read()
            .decode()
        )
    except OSError as error:
        return f"no metrics ({error})"
    size, free, limit = (
        sum(map(float, re.findall(rf"^skyway_index{part}_bytes\S* (\S+)", text, re.M))) / 2**20
        for part in ("", "_free", "_limit")
    )
    return f"index {size:.0f} MiB ({size - free:.0f} used, limit {limit:.0f})"


def list_exit_codes(cluster):
    return [process.poll() for process in cluster.processes.values()]


def wait_for_exits(cluster, timeout_seconds):
    deadline = time.monotonic() + timeout_seconds
    while None in list_exit_codes(cluster) and time.monotonic() < deadline:
        time.sleep(0.5)
    return list_exit_codes(cluster)


def check_exits(cluster, timeout_seconds):
    """Returns a description of the exits, and whether a heap was exhausted. Exited nodes are restarted once."""
    exit_codes = wait_for_exits(cluster, timeout_seconds)
    description = f"exit codes {exit_codes}"
    if any(code is not None for code in exit_codes):
        cluster.stop_nodes()
        cluster.start_nodes(waits_for_health=False)
        description += f"; after a restart {wait_for_exits(cluster, 90)}"
    error_counts = [cluster.read_log(index).count("OutOfMemoryError") for index in range(len(cluster.nodes))]
    return f"{description}; OutOfMemoryError lines by node {error_counts}", any(error_counts)
