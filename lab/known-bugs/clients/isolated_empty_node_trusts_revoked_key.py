#!/usr/bin/env python3
"""A node with an empty disk and old key files, which reaches no peer, shows its status to a revoked key's token.

It must show no plans. Control: the node has the new key file. Running time: about 40 s.
"""

import shutil
import time

from local_cluster import IS_CONTROL, Cluster, require, run_reproduction

NODE = "region0-0"


def reproduce():
    with Cluster(14000) as cluster:
        copy = cluster.cluster_directory.with_name("administrator")
        shutil.copytree(cluster.cluster_directory, copy)
        cluster.run_launcher(["config", "token-keys", "--revoke-earlier", "--no-session", "--cluster", copy])
        require(cluster.send_request("/v1/status")[0] == 401, "the key is not revoked")
        for name in cluster.nodes:
            cluster.kill_process(name)
        shutil.rmtree(cluster.directory / f"data-{NODE}")
        if IS_CONTROL:
            shutil.copy(copy / "token-keys.json", cluster.cluster_directory)
        cluster.start_node(NODE)
        for _ in range(120):
            try:
                status = cluster.send_request("/v1/status")[0]
            except OSError:
                time.sleep(0.5)
                continue
            require(cluster.send_request("/v1/plans?consistency=local")[0] == 503, "the node lists plans")
            return "401 or 503", status, status == 200
        raise TimeoutError("the node did not start")


run_reproduction(reproduce)
