"""The rules of deploy/alerts.yml, evaluated by Prometheus on a real node's metrics."""

import collections
import shutil
import ssl
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

from cluster_harness import Cluster, create_flight, require_trigger, wait_until
from cluster_harness.prometheus import Prometheus
from cluster_harness.scenarios import DAY_SECONDS


def read_remaining_certificate_days(cluster):
    with closing(cluster.get_api().open_connection()) as connection:
        connection.connect()
        return (ssl.cert_time_to_seconds(connection.sock.getpeercert()["notAfter"]) - time.time()) / DAY_SECONDS


def test_expiry_alert_stays_while_the_node_serves_its_old_certificate():
    """The node gets its renewed node.crt, but not the matching node.key."""
    alert = "SkywayCertificateExpiryImminent"
    with Cluster(region_count=1, is_secure=True, clock_offset_seconds=-727 * DAY_SECONDS, auto_start=False) as cluster:
        (node,) = cluster.names
        cluster.clock_offset_seconds = 0
        cluster.launch_nodes()
        cluster.wait_until_live()
        cluster.run_command("cluster", "bootstrap")
        cluster.wait_until_healthy()
        prometheus = Prometheus(cluster)
        wait_until(lambda: alert in prometheus.list_active_alerts(), 30, f"{alert} fires before the renewal")
        cluster.run_command("reconfigure", "certificates")
        certificate = f"nodes/{node}/node.crt"
        shutil.copy(cluster.cluster_directory / certificate, cluster.get_node_cluster_directory(node) / certificate)
        time.sleep(15)
        assert read_remaining_certificate_days(cluster) >= 7 or alert in prometheus.list_active_alerts()


def test_refusal_alert_counts_refusals_by_admission_control_and_validation():
    with Cluster(region_count=1, is_secure=True) as cluster, ThreadPoolExecutor(200) as executor:
        cluster.run_command("operator", "quota", "bolt", "--request-rate=1")
        prometheus = Prometheus(cluster)
        futures = []
        for index in range(200):
            start = cluster.get_time() + 600 + 120 * index
            flight = create_flight(f"valid-{index}", start)
            for plan in (flight, flight | {"units": 0}, create_flight(f"excess-{index}", start, operator="bolt")):
                futures.append(executor.submit(cluster.send_request, "/v1/plans", plan))
            time.sleep(0.1)
        counts = collections.Counter(future.result().status for future in futures)
        require_trigger(
            counts[400] + counts[429] > len(futures) // 3, f"the statuses are {counts}, expected more refusals"
        )
        time.sleep(5)
        assert "SkywayPlansRefused" in prometheus.list_active_alerts(), counts
