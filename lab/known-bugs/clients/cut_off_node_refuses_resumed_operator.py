#!/usr/bin/env python3
"""A node without a majority answers 403 from its outdated configuration, so a resumed operator's client does not fail over.

Promise: J4 (403 only until `resume`), G8, G12 (commands fail over), A8 (the majority side keeps serving).
Trigger: the first endpoint's node has been cut off for over 10 s. Meanwhile a suspended operator is resumed. It lists
all three nodes as endpoints.
Control: that node is killed instead.
Running time: about 45 s.
"""

import time

from local_cluster import IS_CONTROL, PartitionableCluster, create_flight, get_slot_start, require, run_reproduction


def reproduce():
    with PartitionableCluster(14020) as cluster:

        def change_operator(action):
            result = cluster.run_command(
                "authority", "operator", action, "acme", endpoint=cluster.get_endpoint("region1-0")
            )
            require(result.exit_code == 0, f"{action} failed")

        change_operator("suspend")
        if IS_CONTROL:
            cluster.kill_process("region0-0")
        else:
            cluster.isolate_nodes(["region0-0"])
        time.sleep(11)
        change_operator("resume")
        start = get_slot_start(1800)
        flight = create_flight("acme", "order-1", start, start + 300)
        endpoints = ",".join(map(cluster.get_endpoint, cluster.nodes))
        result = cluster.run_command("acme", "submit", cluster.write_json(flight), endpoint=endpoints)
        require(
            cluster.send_request("/v1/plans", flight, "acme", "region1-0")[0] == 200, "the majority refuses the plan"
        )
        return "exit code 0", f"exit code {result.exit_code} {result.stderr.strip()}", result.exit_code != 0


if __name__ == "__main__":
    run_reproduction(reproduce)
