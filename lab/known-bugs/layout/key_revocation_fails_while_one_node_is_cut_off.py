#!/usr/bin/env python3
"""`config token-keys --revoke-earlier` fails at every run while the first node is cut off, and leaked tokens stay valid.

Promises: J2 (a change needs only a majority and is safe to repeat; absent nodes adopt it later), K6.

Trigger: a-0 cannot reach its peers, but its API answers. With --control, a-0 is down instead.

Running time: about 50 s.
"""

from layout_cluster import IS_CONTROL, Cluster, run_reproduction
from partition import isolate_node, start_proxies


def run_scenario():
    with Cluster("abc", is_secure=True, base_port=16020) as cluster:
        network = start_proxies(cluster)
        cluster.start_cluster()
        if IS_CONTROL:
            cluster.stop_nodes("a-0")
        else:
            isolate_node(cluster, network, "a-0")
        results = [cluster.run_command("config", "token-keys", "--revoke-earlier") for _ in range(2)]
        old_token_status, _ = cluster.send_request("b-0", "/v1/state?consistency=latest")
        return (
            "exit code 0, and an earlier token gets 401 from the majority",
            f"{[(exit_code, output.strip().splitlines()[-1]) for exit_code, output in results]}; "
            f"an earlier token gets {old_token_status}",
            results[0][0] != 0 or old_token_status != 401,
        )


if __name__ == "__main__":
    run_reproduction(run_scenario)
