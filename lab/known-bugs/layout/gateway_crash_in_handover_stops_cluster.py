#!/usr/bin/env python3
"""One node's crash in the second of a handover stops the whole cluster, if it is the only live node that stays.

Promises: J6 (no downtime), J7 (a minority of each group may be down at any step), A8, D1.

Trigger: a change from the regions a, b, c to a, d, e. Node a-0 is killed as soon as it reports the handover. Both the old
and the new group keep a connected majority with intact disks. With --control, d-0 is killed at that moment instead.
With --at-drain, the node is killed before the handover, when the leaving nodes are told to close their API.

Running time: about 80 s.
"""

import sys
import time


from layout_cluster import (
    IS_CONTROL,
    Cluster,
    create_flight,
    finish_command,
    get_future_slot_start,
    run_reproduction,
    wait_until,
)

OUTAGE_SECONDS = 45


def run_scenario():
    with Cluster("abc", is_secure=True, base_port=16100) as cluster:
        cluster.start_cluster()
        cluster.submit_admitted_plan("a-0", create_flight("before", get_future_slot_start(), operator="admin"))
        command = cluster.start_layout_change("ade")
        if "--at-drain" in sys.argv:
            wait_until(lambda: "moving the clients" in command.output_path.read_text(), 90, "the drain has begun", 0.01)
        else:
            wait_until(lambda: cluster.read_progress("a-0").get("handover_admitted"), 90, "a-0 has the handover", 0.01)
        cluster.stop_nodes("d-0" if IS_CONTROL else "a-0")
        time.sleep(2)

        plan, answer_by_node = create_flight("after", get_future_slot_start(), operator="admin"), {}

        def submit_to_all_nodes():
            for name in cluster.processes:
                status, answer = cluster.send_request(name, "/v1/plans", plan)
                answer_by_node[name] = status, answer.get("status") or answer["error"]["message"]
            return any(status == 200 for status, _ in answer_by_node.values())

        has_verdict = wait_until(submit_to_all_nodes, OUTAGE_SECONDS, interval_seconds=1)
        exit_code, output = finish_command(command, OUTAGE_SECONDS if has_verdict else 0)
        return (
            f"a node decides a new plan within {OUTAGE_SECONDS} s, and the command succeeds",
            f"last answers: {answer_by_node}; exit code {exit_code}: {output[-300:]!r}",
            not has_verdict or exit_code != 0,
        )


run_reproduction(run_scenario)
