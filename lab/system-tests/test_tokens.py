"""Expired and revoked tokens under wrong clocks and lagging nodes."""

import shutil
import signal
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from cluster_harness import (
    AdjustableClock,
    Cluster,
    create_clock_environment,
    create_flight,
    create_plan,
    derive_cell,
    get_slot_start,
    require,
    require_trigger,
    wait_until,
)
from cluster_harness.dense_airspace import CELLS, create_airspace_json
from cluster_harness.disk_faults import DiskFaults
from cluster_harness.http2_connection import Http2Connection
from cluster_harness.ports import HOST, allocate_port
from cluster_harness.scenarios import UNEVEN_ROUND_TRIPS_MS, create_indexed_flight
from cluster_harness.token_issuer import AUDIENCE, ISSUER, TokenIssuer


def test_revocation_covers_an_unused_token_that_a_fast_clock_issued_offline():
    lead_seconds = 40
    with Cluster(region_count=1, is_secure=True) as cluster:
        shutil.copytree(cluster.cluster_directory / "private", cluster.directory / "offline/private")
        command = cluster.start_launcher(
            "token", "--cluster=offline", "--operator=acme", environment=create_clock_environment(lead_seconds)
        )
        cluster.tokens["acme"] = command.wait_for_result().stdout.strip()
        issue_time = time.time() + lead_seconds
        cluster.run_command("operator", "revoke-tokens", "acme")
        require_trigger(time.time() < issue_time - 5, "the revocation ended less than 5 s before the token's iat")
        time.sleep(issue_time - time.time() + 1)
        response = cluster.send_request("/v1/state", operator="acme")
        require(response.status in (200, 401), f"the read got {response}")
        assert response.status == 401


@pytest.mark.known_bug("token-of-fast-clock-survives-revocation")
def test_revocation_covers_an_unused_token_of_an_outside_issuer_with_a_fast_clock():
    with Cluster(region_count=1, is_secure=True) as cluster, (issuer := TokenIssuer(cluster)).serve_keys() as entry:
        cluster.run_command("config", "token-issuers", cluster.write_json([entry | {"ca_file": "cluster/ca.crt"}]))
        issue_time = int(time.time()) + 20
        cluster.tokens["acme"] = issuer.issue_token("acme", "plans", iat=issue_time)
        cluster.run_command("operator", "revoke-tokens", "acme")
        require_trigger(time.time() < issue_time - 2, "the revocation ended less than 2 s before the token's iat")
        time.sleep(issue_time + 1 - time.time())
        response = cluster.send_request("/v1/state", operator="acme")
        require(response.status in (200, 401), f"the read got {response}")
        assert response.status == 401


def revoke_keys(cluster):
    """The nodes' files and the cluster's tokens keep the revoked key."""
    cluster.start_launcher(
        "config", "token-keys", "--revoke-earlier", "--no-session", "--cluster=cluster"
    ).wait_for_result(check=False)
    for name in cluster.names:
        wait_until(lambda n=name: cluster.send_request("/v1/status", node=n).status == 401, 30, "the key is revoked")


def launch_with_empty_disk(cluster, node):
    cluster.erase_disk(node)
    cluster.launch_nodes(node)
    wait_until(lambda: cluster.send_request("/v1/status", node=node).status, 60, f"{node} answers", 0.5)


def test_recovering_node_asks_its_peers_before_it_accepts_a_control_call():
    """The node reaches the other nodes' APIs, but cannot catch up."""
    with Cluster(is_secure=True, has_proxies=True) as cluster:
        node = cluster.names[0]
        revoke_keys(cluster)
        cluster.kill_nodes(node)
        cluster.isolate_node(node)
        launch_with_empty_disk(cluster, node)
        # A peer has 2 s to answer, which the first TLS connection may exceed on a loaded machine.
        wait_until(
            lambda: str(cluster.require_answer("/v1/cluster/status")).count("HTTP 401") == 2, 60, "the peers answer", 1
        )
        incarnation = cluster.require_answer("/v1/recovery")["incarnation"]
        for path, body in [
            ("/v1/suspensions", {"operator": "acme", "version": 1, "suspended": True}),
            ("/v1/recovery", {"current_disk": incarnation}),
            ("/v1/cluster/layout", {}),
        ]:
            assert cluster.send_request(path, body, operator="authority").status == 401, path


@pytest.mark.known_bug("empty-node-accepts-revoked-key")
def test_isolated_empty_node_refuses_a_revoked_key():
    with Cluster(is_secure=True) as cluster:
        revoke_keys(cluster)
        cluster.kill_nodes()
        launch_with_empty_disk(cluster, cluster.names[0])
        assert cluster.send_request("/v1/status").status != 200


def test_empty_node_with_old_key_files_shows_no_plans_to_a_revoked_key():
    """Until it has caught up, the node cannot tell that key from the administrator's."""
    with Cluster(is_secure=True) as cluster:
        revoke_keys(cluster)
        cluster.kill_nodes()
        launch_with_empty_disk(cluster, cluster.names[0])
        assert cluster.send_request("/v1/plans?consistency=local").status == 503
        cluster.start_nodes(*cluster.names[1:])
        cluster.wait_until_healthy()
        assert cluster.send_request("/v1/status").status == 401


@pytest.mark.slow
def test_revocation_takes_effect_while_most_clocks_are_behind():
    with Cluster(is_secure=True) as cluster:

        def restart_majority(offset_seconds):
            for name in cluster.names[1:]:
                cluster.kill_nodes(name)
                cluster.launch_nodes(name, environment=create_clock_environment(offset_seconds))
                cluster.wait_until_healthy(timeout_seconds=120)
            time.sleep(13)

        restart_majority(-3600)
        result = cluster.run_command(
            "operator", "revoke-tokens", "acme", f"--endpoint={cluster.get_endpoint()}", check=False
        )
        restart_majority(0)
        response = cluster.send_request("/v1/plans", create_flight("order-1", get_slot_start(1800)))
        require(response.status in (200, 401), f"the plan got {response}")
        assert response.status == 401 or result.exit_code != 0


def test_slow_clock_of_a_bare_majority_refuses_an_expired_token():
    """All clocks are 41 s behind. One node of shard 0 is killed, another goes 2 hours back, and the rest are corrected."""
    slow_node = "region1-0"
    options = {"airspace": create_airspace_json(), "round_trip_ms": UNEVEN_ROUND_TRIPS_MS}
    with Cluster(shard_count=2, is_secure=True, auto_start=False, **options) as cluster:
        clocks = {name: AdjustableClock(cluster.directory / f"clock-{name}", -41) for name in cluster.names}
        token_options = ["--cluster=cluster", "--operator=acme", "--scope=plans", "--hours=1"]
        command = cluster.start_launcher("token", *token_options, environment=create_clock_environment(-9000))
        cluster.tokens["expired"] = command.wait_for_result().stdout.strip()
        for name, clock in clocks.items():
            cluster.launch_nodes(name, environment=clock.environment)
        cluster.wait_until_healthy()

        def send_flight(node, index, operator):
            flight = create_indexed_flight(f"flight-{index}", index)
            return cluster.send_request("/v1/plans", flight, node=node, operator=operator, timeout_seconds=12)

        require(send_flight(slow_node, 0, "expired").status == 401, "the expired token is valid before the faults")
        cluster.kill_nodes("region2-0")
        for name, clock in clocks.items():
            clock.set_offset(-7200 if name == slow_node else 0)
        time.sleep(18)
        crossing_flight = create_flight("crossing", get_slot_start(3600), cells=CELLS)
        print("crossing flight:", cluster.send_request("/v1/plans", crossing_flight, timeout_seconds=12))
        for index, name in enumerate(cluster.processes):
            response = send_flight(name, 100 + index, "expired")
            assert response.status not in (200, 202), f"{name} answers {response}"
            print(f"valid token at {name}:", send_flight(name, 200 + index, "acme"))


def change_issuers(cluster, issuers):
    """Returns a session that covers the change."""
    version = cluster.require_answer("/v1/configuration?consistency=latest")["version"]
    change = {"base_version": version, "token_issuers": {"issuers": issuers}}
    return cluster.submit_plan(create_plan("authority", "issuers", change=change))["session"]


def test_lagging_node_refuses_the_tokens_of_a_changed_issuer():
    """The plans are first sent after the change of the issuer's audience, with a session that covers it."""
    round_trip_ms = [[0, 40, 120], [40, 0, 120], [120, 120, 0]]
    with (
        Cluster(is_secure=True, round_trip_ms=round_trip_ms, java_options="") as cluster,
        (issuer := TokenIssuer(cluster)).serve_keys() as entry,
    ):
        cluster.run_command("config", "token-issuers", cluster.write_json([entry | {"ca_file": "cluster/ca.crt"}]))
        entry["ca_certificates"] = (cluster.cluster_directory / "ca.crt").read_text()
        for operator in ("carrier-0", "carrier-1", "carrier-2"):
            change_issuers(cluster, [entry])
            time.sleep(2)
            tokens = [issuer.issue_token(operator, f"plans client-{index}") for index in range(40)]
            with closing(Http2Connection(cluster, "region2-0")) as connection:
                for token in tokens:
                    stream_id = connection.start_request("/v1/state", None, {"authorization": f"Bearer {token}"})
                    require(connection.wait_for_status(stream_id) == 200, "a token is refused before the change")
                session = change_issuers(cluster, [entry | {"audience": "skyway-eu"}])
                start, stream_ids = get_slot_start(600), []
                for index, token in enumerate(tokens):
                    cell = derive_cell(d8=index // 7, d9=index % 7)
                    flight = create_flight(f"order-{index}", start, cells=[cell], operator=operator)
                    headers = {"authorization": f"Bearer {token}", "skyway-session": session}
                    stream_ids.append(connection.start_request("/v1/plans", flight, headers))
                    time.sleep(0.005)
                statuses = [connection.wait_for_status(stream_id) for stream_id in stream_ids]
            plans = cluster.require_answer(f"/v1/plans?operator={operator}&active=true&consistency=latest")["plans"]
            assert [plan for plan in plans if plan["position"] > session] == [], statuses


def test_briefly_isolated_node_saves_no_plan_that_is_sent_after_a_suspension():
    with Cluster(has_proxies=True) as cluster:
        node = cluster.names[2]
        change = {"base_version": 0, "operator": {"operator": "acme", "suspended": True}}
        cluster.submit_plan(create_flight("before", get_slot_start(3600)), node=node)
        cluster.isolate_node(node)
        cluster.submit_plan(create_plan("admin", "suspension", change=change))
        healing = threading.Timer(0.1, cluster.heal_links)
        healing.start()
        response = cluster.send_request("/v1/plans", create_flight("after", get_slot_start(7200)), node=node)
        healing.join()
        assert response.status in (403, 503), response


@pytest.mark.parametrize("name", ["region2-0", "region2-1"])
def test_no_node_saves_a_plan_that_is_sent_2_s_after_a_suspension_that_slow_disks_delay(name):
    with Cluster(shard_count=2, auto_start=False) as cluster, ThreadPoolExecutor(50) as executor:
        faults = DiskFaults(cluster.directory)
        cluster.launch_nodes(*cluster.names[0::2])
        cluster.launch_nodes(*cluster.names[1::2], environment=faults.environment)
        cluster.wait_until_healthy()
        cell = cluster.group_cells_by_shard()[cluster.nodes[name]["shard"]][0]
        faults.delay_writes(".log", 3000)
        time.sleep(10)
        change = {"base_version": 0, "operator": {"operator": "acme", "suspended": True}}
        suspension = create_plan("admin", "suspension", change=change)
        answer = executor.submit(cluster.send_request, "/v1/plans?wait_ms=25000", suspension)
        time.sleep(2.5)
        futures = []
        while not answer.done():
            flight = create_flight(f"after-{len(futures)}", get_slot_start(3600 + 60 * len(futures)), cells=[cell])
            futures.append(executor.submit(cluster.send_request, "/v1/plans?wait_ms=25000", flight, node=name))
            time.sleep(0.5)
        require(answer.result().status == 200 and len(futures) > 0, f"the suspension got {answer.result()}")
        assert {future.result().status for future in futures} <= {403, 503}


def test_token_that_is_issued_while_the_nodes_are_slow_follows_the_revocation():
    with Cluster(region_count=1, is_secure=True) as cluster:
        cluster.run_command("operator", "revoke-tokens", "acme")
        cluster.signal_nodes(signal.SIGSTOP)
        resumption = threading.Timer(12, cluster.signal_nodes, [signal.SIGCONT])
        resumption.start()
        cluster.issue_token("acme", "plans")
        resumption.join()
        cluster.wait_until_healthy()
        assert cluster.send_request("/v1/identity", operator="acme").status == 200


def test_token_follows_a_revocation_that_a_cut_off_node_has_missed():
    with Cluster(is_secure=True, has_proxies=True) as cluster:
        isolated_name, connected_name, _ = cluster.names
        cluster.isolate_node(isolated_name)
        cluster.run_command("operator", "revoke-tokens", "acme")
        for _ in range(4):
            cluster.issue_token("acme", "plans")
            assert cluster.send_request("/v1/identity", node=connected_name, operator="acme").status == 200


def test_silent_issuer_delays_no_connection_and_no_token_of_the_cluster():
    with Cluster(region_count=1, is_secure=True) as cluster, socket.create_server((HOST, allocate_port())) as server:
        url = f"https://{HOST}:{server.getsockname()[1]}/keys"
        cluster.run_command(
            "config", "token-issuers", cluster.write_json([{"issuer": ISSUER, "audience": AUDIENCE, "jwks_url": url}])
        )
        issuer = TokenIssuer(cluster)
        headers = [{"Authorization": f"Bearer {issuer.issue_token(f'carrier-{index}', 'plans')}"} for index in range(4)]
        with ThreadPoolExecutor() as executor:
            responses = executor.map(lambda header: cluster.get_api().send_request("/v1/state", None, header), headers)
            time.sleep(0.5)
            start_time = time.monotonic()

            assert cluster.send_request("/v1/state", operator="bolt").status == 200

            assert time.monotonic() - start_time < 1.5
            assert {response.status for response in responses} == {503}
