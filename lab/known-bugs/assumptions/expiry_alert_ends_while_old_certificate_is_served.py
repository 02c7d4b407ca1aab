#!/usr/bin/env python3
"""The certificate alerts end after a renewal that the node could not load, although it still serves the old certificate.

Promises: M5 (an alert fires within 30 or 7 days of a certificate's expiry), K10.
Trigger: the node gets its renewed node.crt, but no usable node.key. The control copies both files.
It needs libfaketime and prometheus, and takes about 40 s.
"""

import shutil
import socket
import ssl
import time

from local_cluster import HOST, IS_CONTROL, Cluster, create_faketime_environment, run_script, wait_until
from local_prometheus import Prometheus

NODE = "region0-0"
ALERT = "SkywayCertificateExpiryImminent"


def read_remaining_days(cluster):
    with socket.create_connection((HOST, cluster.nodes[NODE]["api_port"])) as connection:
        with cluster.tls_context.wrap_socket(connection, server_hostname=HOST) as tls_connection:
            return (ssl.cert_time_to_seconds(tls_connection.getpeercert()["notAfter"]) - time.time()) / 86_400


def check_alert():
    with Cluster(14100, region_count=1, is_secure=True) as cluster:
        (cluster.directory / "clock-offset").write_text("-727d")
        cluster.extra_environment = create_faketime_environment(cluster.directory / "clock-offset")
        cluster.initialize_cluster()
        cluster.extra_environment = {}
        node_directory = shutil.copytree(cluster.cluster_directory, cluster.directory / "node-copy")
        cluster.start_node(NODE, node_directory)
        cluster.wait_until_healthy([NODE])
        prometheus = Prometheus(cluster)
        wait_until(lambda: ALERT in prometheus.list_active_alerts(), 30, f"{ALERT} does not fire before the renewal")
        print(
            f"before the renewal: {read_remaining_days(cluster):.1f} days left, alerts {prometheus.list_active_alerts()}"
        )
        cluster.run_command("reconfigure", "certificates", "--cluster", cluster.cluster_directory)
        for file_name in ["node.crt", "node.key"] if IS_CONTROL else ["node.crt"]:
            shutil.copy(cluster.cluster_directory / "nodes" / NODE / file_name, node_directory / "nodes" / NODE)
        time.sleep(15)
        remaining_days, alerts = read_remaining_days(cluster), prometheus.list_active_alerts()
        return (
            f"{ALERT} fires as long as the served certificate has under 7 days left",
            f"the served certificate has {remaining_days:.1f} days left; active alerts: {alerts}",
            remaining_days < 7 and ALERT not in alerts,
        )


run_script(check_alert)
