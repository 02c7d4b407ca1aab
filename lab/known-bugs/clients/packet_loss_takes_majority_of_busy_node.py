#!/usr/bin/env python3
"""With 1,500-byte packets and 2% loss, a node that sends more than one TCP connection carries loses its majority.

The script runs in a network namespace of its own, in which a TUN device delays the peers' packets by 40 ms.
Control: no loss. Needs root. Running time: about 50 s.
"""

import fcntl
import http.client
import json
import os
import queue
import random
import shutil
import struct
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from local_cluster import IS_CONTROL, Cluster, create_flight, derive_cell, get_slot_start, require, run_reproduction

OWN_ADDRESS, MIRROR_ADDRESS = "192.0.2.1", "192.0.2.2"
TUNSETIFF, IFF_TUN_WITHOUT_HEADER = 0x400454CA, 0x1001
DELAY_SECONDS = 0.04
LOAD_SECONDS = 25
PLANS_PER_SECOND = 120


class MirrorLink:
    """Returns each packet for MIRROR_ADDRESS with its addresses exchanged, which keeps its checksums."""

    def __init__(self):
        self.loss_probability = 0
        self.packets = queue.SimpleQueue()
        self.descriptor = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(self.descriptor, TUNSETIFF, struct.pack("16sH22x", b"mirror", IFF_TUN_WITHOUT_HEADER))
        commands = f"link set lo up\naddress add {OWN_ADDRESS}/30 dev mirror\nlink set mirror mtu 1500 up\n"
        # Linux's default congestion control, whatever the host uses.
        commands += f"route add {MIRROR_ADDRESS} dev mirror congctl cubic\n"
        subprocess.run(["ip", "-batch", "-"], input=commands, text=True, check=True)
        for target in (self.read_packets, self.write_packets):
            threading.Thread(target=target, daemon=True).start()

    def read_packets(self):
        while packet := os.read(self.descriptor, 1500):
            if packet[0] >> 4 == 4 and random.random() >= self.loss_probability:
                self.packets.put((time.monotonic() + DELAY_SECONDS, packet))

    def write_packets(self):
        for due_time, packet in iter(self.packets.get, None):
            time.sleep(max(0, due_time - time.monotonic()))
            os.write(self.descriptor, packet[:12] + packet[16:20] + packet[12:16] + packet[20:])


class MirroredCluster(Cluster):
    def create_environment(self, heap="512m"):
        return super().create_environment(heap) | {"SKYWAY_LISTEN_ADDRESS": "0.0.0.0"}

    def start_node(self, name):
        directory = shutil.copytree(self.cluster_directory, self.directory / f"cluster-{name}")
        topology = json.loads((directory / "topology.json").read_text())
        for node in topology["nodes"]:
            node["host"] = node["host"] if node["name"] == name else MIRROR_ADDRESS
        (directory / "topology.json").write_text(json.dumps(topology))
        options = ["--cluster", directory, "--name", name, "--data", self.directory / f"data-{name}"]
        self.start_process(name, ["node", *options], "2g")


def submit_flight(cluster, flight):
    try:
        return cluster.send_request("/v1/plans?wait_ms=3000", flight)[0]
    except (OSError, http.client.HTTPException):
        return None


def reproduce():
    link = MirrorLink()
    start = get_slot_start(1800)
    generator = random.Random(1)
    cells = {derive_cell(**{f"d{digit}": generator.randrange(7) for digit in range(4, 10)}) for _ in range(3000)}
    with MirroredCluster(14000, is_secure=False) as cluster, ThreadPoolExecutor(1000) as executor:
        cluster.submit_plan(create_flight("acme", "first", start, start + 60, cells, units=4))
        link.loss_probability = 0 if IS_CONTROL else 0.02
        probes, start_time = [], time.monotonic()
        for index in range(LOAD_SECONDS * PLANS_PER_SECOND):
            time.sleep(max(0, start_time + index / PLANS_PER_SECOND - time.monotonic()))
            executor.submit(submit_flight, cluster, create_flight("acme", f"load-{index}", start, start + 60, cells))
            if index % 20 == 0 and index > 10 * PLANS_PER_SECOND:
                probes.append(cluster.is_healthy("region0-0"))
        link.loss_probability = 0
        require(all(process.poll() is None for process in cluster.processes.values()), "a node has exited")
    actual = f"{sum(probes)} of {len(probes)} health checks passed"
    return "the node keeps its majority", actual, sum(probes) < 0.7 * len(probes)


if "--isolated" not in sys.argv:
    os.execvp("unshare", ["unshare", "--net", sys.executable, "-B", *sys.argv, "--isolated"])
run_reproduction(reproduce)
