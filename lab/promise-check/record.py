"""Runs a cluster through fault scenarios under load, and writes OUTPUT/history.jsonl."""

import argparse
import asyncio
import itertools
import signal
import time
from pathlib import Path
from random import Random

from airspace import ADDED_NETWORK
from changes import Changes
from cluster import OPERATOR_SCOPES, SKYWAY, Cluster, ExternalCluster
from faults import SCENARIOS
from flight_load import FlightLoad
from layout_faults import LAYOUT_SCENARIOS, run_layout_change
from load import History, Load
from maintenance_faults import MAINTENANCE_SCENARIOS, MaintenanceFaults
from zone_load import ZoneLoad

EXTERNAL_START_SECONDS = 600


async def upgrade_cluster(load, faults, signal_number):
    """Stops the old release under load, starts the current one on its directories, and resends every old plan."""
    cluster = faults.cluster
    await asyncio.sleep(5)
    await cluster.stop_nodes(faults.all_nodes, signal_number)
    faults.history.append_event("upgrade")
    old_plans = list(load.sent_plans)
    cluster.launcher = SKYWAY
    load.generator.is_old_release = False
    cluster.start_nodes(faults.all_nodes)
    await faults.wait_until_healthy()
    await load.resend_plans(old_plans)


async def repartition_repeatedly(changes, seconds):
    deadline, partition_counts = time.monotonic() + seconds, itertools.cycle([2, 1])
    while time.monotonic() < deadline:
        await run_layout_change(changes, f"--partitions={next(partition_counts)}")
        await asyncio.sleep(10)


async def record_history(options, cluster, history):
    history.append_event(
        "cluster", is_secure=options.secure, is_http2=options.http2, nodes=list(cluster.nodes), wall_time=time.time()
    )
    load = Load(cluster, history, Random(options.seed))
    load.generator.is_old_release = bool(options.upgrade_from)
    load.generator.has_latest_fields = not (options.upgrade_from or options.roll_from)
    load.generator.has_added_network = ADDED_NETWORK in cluster.network_names
    changes = Changes(load)
    faults = MaintenanceFaults(changes, Random(options.seed))
    if options.changes:
        await changes.prepare_tokens()
    if options.hosts:
        await cluster.wait_until_healthy(cluster.nodes, None, EXTERNAL_START_SECONDS)
    await faults.wait_until_healthy()
    async with asyncio.TaskGroup() as group:
        operations = group.create_task(load.run_operations(options.rate))
        await asyncio.sleep(5)
        if options.upgrade_from:
            await upgrade_cluster(load, faults, signal.Signals[options.upgrade_signal])
        flights = group.create_task(FlightLoad(load, Random(options.seed)).run_operations())
        zones = group.create_task(ZoneLoad(load, Random(options.seed)).run_operations())
        subscribers = [("authority", None), ("acme", None), *(("bolt", node) for node in cluster.nodes)]
        feeds = [group.create_task(load.follow_feed(*subscriber)) for subscriber in subscribers]
        names = options.scenario or faults.random.sample(SCENARIOS, len(SCENARIOS))
        if options.changes:
            group.create_task(changes.run_changes())
        if options.hosts:
            await repartition_repeatedly(changes, options.seconds)
            await cluster.wait_until_healthy(cluster.nodes, None, EXTERNAL_START_SECONDS)
        for name in [] if options.hosts else names:
            print(name, flush=True)
            await faults.run_scenario(name)
        load.is_stopping = True
        await asyncio.gather(operations, flights, zones)
        await asyncio.sleep(3)
        for feed in feeds:
            feed.cancel()
    if options.changes:
        await changes.make_final_changes(OPERATOR_SCOPES)
    if not options.hosts:
        await faults.run_scenario("kill_all")
    if options.changes:
        await changes.probe_final_state()
    await load.read_final_state()


async def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output", type=Path, help="a new directory")
    parser.add_argument("--regions", type=int, default=5)
    parser.add_argument("--shards", type=int, default=1)
    parser.add_argument("--secure", action="store_true", help="use TLS and tokens")
    parser.add_argument("--http2", action="store_true", help="use one HTTP/2 connection to each node")
    parser.add_argument("--warm-up", action="store_true", help="keep the default warm-up, compiler and flush interval")
    parser.add_argument("--upgrade-from", type=Path, help="bin/skyway of an older release, on which the cluster starts")
    parser.add_argument(
        "--upgrade-signal", choices=["SIGTERM", "SIGKILL"], default="SIGTERM", help="stops the old nodes"
    )
    parser.add_argument("--roll-from", type=Path, help="bin/skyway of the previous cluster version, for upgrade_nodes")
    parser.add_argument("--tcp", action="store_true", help="block UDP between the nodes")
    parser.add_argument("--rate", type=int, default=250, help="operations a second")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--port", type=int, default=27000, help="the first of about 100 ports")
    parser.add_argument(
        "--scenario",
        nargs="+",
        choices=SCENARIOS + LAYOUT_SCENARIOS + MAINTENANCE_SCENARIOS,
        help="default: all but the layout changes and the maintenance, in random order",
    )
    parser.add_argument("--changes", action="store_true", help="change the configuration and take backups throughout")
    parser.add_argument(
        "--hosts", nargs="+", help="one for each node, on which you run it from OUTPUT/cluster and cause faults"
    )
    parser.add_argument("--seconds", type=int, default=180, help="the duration of the load with --hosts")
    options = parser.parse_args()
    scenarios = set(options.scenario or ())
    options.changes |= bool(options.hosts or scenarios - {*SCENARIOS})
    options.secure |= options.changes
    launcher = options.upgrade_from or options.roll_from or SKYWAY
    cluster = (ExternalCluster if options.hosts else Cluster)(
        options.output.resolve(), options.regions, options.shards, options.secure, options.port, options.http2, launcher
    )
    cluster.has_proxies = scenarios.isdisjoint([*LAYOUT_SCENARIOS, "move_nodes"])
    cluster.forwards_datagrams = not options.tcp
    cluster.has_warm_up = options.warm_up
    if options.hosts:
        for node, host in zip(cluster.nodes.values(), options.hosts, strict=True):
            node["host"] = host
    if "add_corridors" in scenarios:
        cluster.network_names.remove(ADDED_NETWORK)
    async with cluster:
        with open(options.output / "history.jsonl", "w") as file:
            await record_history(options, cluster, History(file))


if __name__ == "__main__":
    asyncio.run(main())
