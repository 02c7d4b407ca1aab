"""Certificates and addresses that change while the cluster serves."""

import contextlib
import itertools
import json
import shutil
import signal
import socket
import ssl
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster_harness import Cluster, poll_until
from cluster_harness.ports import HOST, allocate_port
from cluster_harness.scenarios import DAY_SECONDS, create_indexed_flight, create_small_cluster


@contextlib.contextmanager
def require_continuous_service(cluster: Cluster) -> Iterator[None]:
    """Files plans at the first node, each on a new connection, and requires that all are admitted."""
    stop_event = threading.Event()

    def file_plans() -> None:
        for index in itertools.takewhile(lambda _: not stop_event.wait(0.2), itertools.count()):
            response = cluster.send_request("/v1/plans", create_indexed_flight(f"flight-{index}", index))
            assert response.status == 200, response

    with ThreadPoolExecutor() as executor:
        result = executor.submit(file_plans)
        try:
            yield
        finally:
            stop_event.set()
        result.result()


def read_certificate(cluster: Cluster, name: str, context: ssl.SSLContext, host_name: str = HOST) -> dict:
    with socket.create_connection((HOST, cluster.nodes[name]["api_port"])) as connection:
        return context.wrap_socket(connection, server_hostname=host_name).getpeercert()


def create_context(cluster: Cluster) -> ssl.SSLContext:
    return ssl.create_default_context(cafile=cluster.cluster_directory / "ca.crt")


def copy_files(cluster: Cluster, *names: str) -> None:
    for name in names or cluster.names:
        cluster.copy_cluster_directory(name)
    time.sleep(3)


def restart_node(cluster: Cluster, name: str) -> None:
    cluster.terminate_nodes(name)
    cluster.launch_nodes(name)
    assert cluster.poll_until_healthy(timeout_seconds=60)


def move_nodes(cluster: Cluster, *names: str) -> None:
    for name in names:
        cluster.nodes[name] |= {field: allocate_port() for field in ("peer_port", "api_port", "grpc_port")}
    topology = cluster.write_topology(range(cluster.region_count), cluster.shard_count)
    cluster.run_command("reconfigure", "addresses", f"--topology={topology}")


def wait_until_status_reports_all_nodes(cluster: Cluster) -> None:
    assert poll_until(
        lambda: not any(report.get("error") for report in cluster.require_answer("/v1/cluster/status")["nodes"]), 30
    )


def test_ca_is_replaced_without_a_refused_plan() -> None:
    with create_small_cluster(is_secure=True) as cluster, require_continuous_service(cluster):
        old_context = cluster.tls_context
        wait_until_status_reports_all_nodes(cluster)
        assert "ca add" in cluster.run_command("reconfigure", "ca", "switch", check=False).stderr
        for _ in range(2):
            cluster.run_command("reconfigure", "ca", "add")
        assert "ca switch" in cluster.run_command("reconfigure", "ca", "finish", check=False).stderr
        copy_files(cluster)
        cluster.tls_context = create_context(cluster)

        cluster.run_command("reconfigure", "ca", "switch")
        copy_files(cluster, cluster.names[1])
        restart_node(cluster, cluster.names[1])
        copy_files(cluster)
        cluster.run_command("reconfigure", "ca", "finish")
        copy_files(cluster)
        cluster.tls_context = create_context(cluster)
        restart_node(cluster, cluster.names[2])

        assert (cluster.cluster_directory / "ca.crt").read_text().count("BEGIN") == 1
        for name in cluster.names:
            with pytest.raises(ssl.SSLCertVerificationError):
                read_certificate(cluster, name, old_context)
        cluster.run_command("cluster", "status")
        wait_until_status_reports_all_nodes(cluster)


def read_ca(cluster: Cluster) -> str:
    return (cluster.cluster_directory / "ca.crt").read_text().strip()


def test_ca_replacement_continues_after_a_restore() -> None:
    with Cluster(region_count=1, is_secure=True) as cluster:
        old_ca = read_ca(cluster)
        cluster.run_command("reconfigure", "ca", "add")
        added_ca = read_ca(cluster).removeprefix(old_ca).strip()
        cluster.run_command("backup", "--output=backup")
        cluster.terminate_nodes()
        cluster.run_command("restore", "--backup=backup", *cluster.list_successor_options("restored"))
        cluster.use_successor("restored")

        for step in ("switch", "finish"):
            cluster.run_command("reconfigure", "ca", step)

        assert read_ca(cluster) == added_ca


def test_ca_replacement_without_the_added_key_needs_another_ca() -> None:
    with Cluster(region_count=1, is_secure=True, auto_start=False) as cluster:
        old_ca = read_ca(cluster)
        cluster.run_command("reconfigure", "ca", "add")
        (cluster.cluster_directory / "private/next-ca.key").unlink()

        for step in ("switch", "finish"):
            result = cluster.run_command("reconfigure", "ca", step, check=False)
            assert result.exit_code != 0
            assert "ca add" in result.stderr
        for step in ("add", "switch", "finish"):
            cluster.run_command("reconfigure", "ca", step)

        assert read_ca(cluster).count("BEGIN") == 1
        assert read_ca(cluster) != old_ca


def test_ca_replacement_includes_the_new_node_of_an_interrupted_layout_change() -> None:
    with Cluster(region_count=1, is_secure=True) as cluster:
        arguments = ["layout", "change", f"--topology={cluster.write_topology(range(2))}"]
        change = cluster.start_command(*arguments)
        change.wait_for_output("start them", 60)
        change.kill()

        for step in ("add", "switch", "finish"):
            cluster.run_command("reconfigure", "ca", step)

        certificates = list(cluster.cluster_directory.glob("nodes/*/node.crt"))
        assert len(certificates) == 2
        subprocess.run(
            ["openssl", "verify", "-CAfile", cluster.cluster_directory / "ca.crt", *certificates], check=True
        )


@pytest.mark.needs_idle_cores
def test_renewal_extends_an_expiring_ca_and_keeps_api_names() -> None:
    options = {"init_options": ["--api-names=skyway.test"], "clock_offset_seconds": -3647 * DAY_SECONDS}
    with Cluster(region_count=1, is_secure=True, auto_start=False, **options) as cluster:
        (name,) = cluster.names
        cluster.clock_offset_seconds = 0
        assert "Renewed the CA too" in cluster.run_command("reconfigure", "certificates").stdout
        cluster.launch_nodes()
        cluster.wait_until_live()
        cluster.issue_token("authority", "authority")
        refusal = cluster.send_request("/v1/recovery", {"new_cluster": "0" * 16})
        assert refusal.status == 403

        for context in (cluster.tls_context, create_context(cluster)):
            read_certificate(cluster, name, context, "skyway.test")
        expiry = cluster.read_metrics()['skyway_certificate_expiry_timestamp_seconds{certificate="ca"}']
        assert expiry > time.time() + 3600 * DAY_SECONDS
        cluster.run_command("reconfigure", "certificates", "--api-names=other.test,192.0.2.1")
        copy_files(cluster)
        names = read_certificate(cluster, name, cluster.tls_context, "other.test")["subjectAltName"]
        assert [value for _, value in names] == [HOST, "other.test", "192.0.2.1"]


def test_node_keeps_its_certificate_while_the_files_are_unusable() -> None:
    with Cluster(region_count=2, is_secure=True) as cluster:
        name, other_name = cluster.names
        certificate = read_certificate(cluster, name, cluster.tls_context)
        files = cluster.get_node_cluster_directory(name) / "nodes"

        shutil.copytree(files / other_name, files / name, dirs_exist_ok=True)
        time.sleep(3)
        assert read_certificate(cluster, name, cluster.tls_context) == certificate
        cluster.clock_offset_seconds = -800 * DAY_SECONDS
        cluster.run_command("reconfigure", "certificates")
        copy_files(cluster, name)
        assert read_certificate(cluster, name, cluster.tls_context) == certificate


@pytest.mark.needs_idle_cores
@pytest.mark.parametrize("old_state", ["running", "paused", "killed"])
def test_moved_node_joins_without_a_restart_of_its_peers_and_fences_its_earlier_process(old_state: str) -> None:
    with create_small_cluster(is_secure=True) as cluster, require_continuous_service(cluster):
        _, peer_name, name = cluster.names
        old_process = cluster.processes.pop(name)
        old_options = [f"--name={name}", f"--cluster={cluster.get_node_cluster_directory(name)}"]
        old_options.append(f"--data={cluster.get_data_directory(name)}")
        if old_state != "running":
            old_process.send_signal(signal.SIGSTOP if old_state == "paused" else signal.SIGKILL)
        move_nodes(cluster, name)
        new_options = [
            f"--name={name}",
            f"--cluster={cluster.cluster_directory}",
            f"--data={cluster.directory / 'new'}",
        ]

        cluster.processes[name] = cluster.start_launcher("node", *new_options)

        assert cluster.poll_until_healthy(timeout_seconds=60)
        if old_state == "paused":
            old_process.send_signal(signal.SIGCONT)
        elif old_state == "killed":
            old_process = cluster.start_launcher("node", *old_options)
        for process in (old_process, None):
            result = (process or cluster.start_launcher("node", *old_options)).wait_for_result(60, check=False)
            assert result.exit_code == 1
            assert f"node {name} has moved" in result.output
        assert cluster.run_command("cluster", "can-stop", peer_name, check=False).exit_code == 0
        restart_node(cluster, peer_name)
        assert str(cluster.nodes[name]["api_port"]) in json.dumps(cluster.require_answer("/v1/cluster", node=peer_name))
        cluster.run_command("cluster", "status")


def test_all_nodes_move_in_turn_and_the_layout_changes_afterwards() -> None:
    with Cluster() as cluster:
        plan_id = cluster.submit_plan(create_indexed_flight("before", 0))["id"]
        move_nodes(cluster, *cluster.names)
        copy_files(cluster)

        for name in cluster.names:
            assert all(process.poll() is None for process in cluster.processes.values())
            cluster.terminate_nodes(name)
            cluster.launch_nodes(name)
            assert cluster.poll_until_healthy(name, timeout_seconds=60)

        assert poll_until(lambda: cluster.run_command("cluster", "status", check=False).exit_code == 0, 20)
        assert cluster.read_plan(plan_id)["active"]
        move_nodes(cluster, cluster.names[2])
        cluster.terminate_nodes(cluster.names[2])
        copy_files(cluster, cluster.names[2])
        cluster.start_nodes(cluster.names[2])
        cluster.start_layout_change(range(4)).wait_for_result(180)
        assert cluster.read_plan(plan_id, node="region3-0")["active"]


def test_command_tries_every_address_of_a_name() -> None:
    """The certificate has the name, but not the address at which the node listens."""
    with Cluster(region_count=1, is_secure=True, init_options=["--api-names=skyway.test"], auto_start=False) as cluster:
        (node,) = cluster.nodes.values()
        cluster.launch_nodes(options=["--listen-address=127.0.0.3"])
        hosts_file = cluster.directory / "hosts"
        hosts_file.write_text("127.0.0.2 skyway.test\n127.0.0.3 skyway.test\n")
        cluster.java_options += f" -Djdk.net.hosts.file={hosts_file}"
        command = ["submit", f"--endpoint=https://skyway.test:{node['api_port']}"]
        command.append(str(cluster.write_json(create_indexed_flight("flight", 0))))

        assert poll_until(lambda: cluster.run_command(*command, operator="acme", check=False).exit_code == 0, 40)
