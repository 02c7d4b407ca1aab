#!/usr/bin/env python3
"""One flight that also crosses a shard without a majority keeps `close-area` from withdrawing or listing any other.

Promise: G15 (it lists the flights, and withdraws those that have not started), E4 (other shards keep deciding).
Trigger: shard 1 loses its majority. The closed area lies in shard 0, and has a local flight and one across both shards.
Control: the same outage without the second flight.
Running time: about 40 s.
"""

from local_cluster import IS_CONTROL, Cluster, create_flight, get_slot_start, run_reproduction
from shard_outage_setup import find_shard_cells, send_probe_plan, start_shard_outage


def reproduce():
    with Cluster(14780, shard_count=2) as cluster:
        cells = find_shard_cells(cluster)
        start = get_slot_start(1800)
        flight_id = cluster.submit_plan(create_flight("acme", "local", start, start + 300, cells[:1]))
        if not IS_CONTROL:
            cluster.submit_plan(create_flight("city", "across shards", start, start + 300, cells))
        start_shard_outage(cluster)
        send_probe_plan(cluster, cells)
        result = cluster.run_command(
            "authority", "close-area", "--cells", cells[0], "--end", "+2h", "--withdraw", "--timeout-s", 10
        )
        is_active = cluster.read_plan(flight_id)["active"]
        actual = f"exit code {result.exit_code}; active: {is_active}; listed: {flight_id in result.stdout}"
        return "the local flight is withdrawn and listed", actual, is_active


run_reproduction(reproduce)
