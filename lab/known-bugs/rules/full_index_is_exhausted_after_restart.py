#!/usr/bin/env python3
"""D18: a full shard that takes cancellations refuses them after a restart.

--control does not restart the node.
"""

import signal
import time

from heap_checks import describe_index, list_tile_cells
from local_cluster import LocalCluster, create_reservation, run_scenario


def restart_full_node(is_control):
    start_seconds = (int(time.time()) // 960 + 2) * 960
    cells = list_tile_cells(1000)
    with LocalCluster(region_count=1, heap_mib=512) as cluster:
        ids = []
        for index in range(2000):
            begin = start_seconds + 960 * index
            flight = {
                "operator": f"acme{index}",
                "reference": "survey",
                "reservations": [create_reservation(cells, begin, begin + 60)],
            }
            status, answer = cluster.send_request("POST", "/v1/plans", flight)
            if status == 429:
                time.sleep(1)
                status, answer = cluster.send_request("POST", "/v1/plans", flight)
            if status == 429:
                break
            ids.append(answer["id"])
        before = describe_index(cluster)
        if not is_control:
            cluster.stop_nodes(signal_number=signal.SIGTERM)
            cluster.start_nodes(waits_for_health=False)
            while (health := cluster.send_request("GET", "/v1/health"))[0] != 200 and "exhausted" not in str(health):
                time.sleep(0.2)
        time.sleep(2)
        status, _ = cluster.send_request(
            "POST", "/v1/plans", {"operator": "acme0", "reference": "cancellation", "replaces": ids[:1]}
        )
        return "200 for a cancellation", f"{status}; {before}, then {describe_index(cluster)}", status == 429


run_scenario(restart_full_node)
