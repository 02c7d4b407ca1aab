#!/usr/bin/env python3
"""Overloads the national network's shard of a secure cluster on this machine, and kills one of its nodes.

Prints a timeline, and verifies every answer. See "An overloaded shard" in docs/benchmarking.md.
"""

import argparse
import bisect
import http.client
import itertools
import json
import os
import re
import ssl
import subprocess
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

CHECKOUT = Path(__file__).resolve().parents[2]
REGION_ORDER = (
    "dallas chicago denver atlanta los-angeles washington phoenix minneapolis san-francisco boston miami seattle"
).split()
START_DELAY_SECONDS = 12
START_TIMEOUT_SECONDS = 400
RATE_METRICS = ("vote_requests_total", "deferred_attempts_total")


def run_command(*command):
    return subprocess.check_output([str(word) for word in command], text=True)


class Cluster:
    """The files under --output, and the node processes."""

    def __init__(self, options):
        self.options, self.project, self.output = options, options.project.resolve(), options.output.resolve()
        self.launcher, self.directory = self.project / "bin/skyway", self.output / "cluster"
        self.java_directory = Path(
            run_command("bash", "-c", 'source "$0" && echo "$JAVA_HOME/bin"', self.project / "bin/find-jdk.sh").strip()
        )
        self.class_path = f"{self.project}/target/lab-lib/*:{self.output}/classes"
        self.nodes, self.national_nodes, self.process_by_name, self.token = [], [], {}, ""

    def create_java_command(self, *arguments):
        command = [self.java_directory / "java", f"@{self.project}/bin/jvm/common.options", "-cp", self.class_path]
        return [str(word) for word in (*command, *arguments)]

    def create_files(self):
        output = self.output
        (output / "logs").mkdir(parents=True)
        matrix = json.loads((CHECKOUT / "lab/multi-host/link-delays.json").read_text())
        names = REGION_ORDER[: self.options.regions]
        indexes = [index for index, region in enumerate(matrix["regions"]) if region["name"] in names]
        regions = [matrix["regions"][index] for index in indexes]
        delays = [[matrix["rtt_ms"][row][column] for column in indexes] for row in indexes]
        (output / "link-delays.json").write_text(json.dumps({"regions": regions, "rtt_ms": delays}))
        for index, (shard, region) in enumerate(itertools.product(range(self.options.shards), regions)):
            port = self.options.base_port + 2 * index
            address = {"host": "127.0.0.1", "peer_port": port, "api_port": port + 1}
            self.nodes.append({"name": f"{region['name']}-{shard}", "region": region["name"], "shard": shard} | address)
        (output / "topology.json").write_text(json.dumps({"regions": regions, "nodes": self.nodes}))
        (output / "empty-airspace.json").write_text("{}")
        run_command(self.launcher, "--version")
        compiler = [self.java_directory / "javac", "-proc:none", "-nowarn", "-cp", self.class_path]
        run_command(*compiler, "-d", output / "classes", Path(__file__).with_name("NationalLoad.java"))
        init = [self.launcher, "init", "--topology", output / "topology.json"]
        run_command(*init, "--airspace", output / "empty-airspace.json", "--output", output / "sample-cluster")
        sample = output / "sample"
        generator = self.create_java_command("com.nightjar.skyway.workload.NationalLoad")
        run_command(*generator, "sample", output / "sample-cluster", sample, 1000, "4000:10")
        run_command(
            *init,
            "--airspace",
            sample / "airspace.json",
            "--sample",
            sample / "plans.jsonl",
            "--output",
            self.directory,
        )
        shard_map = json.loads((self.directory / "shard-map.json").read_text())
        range_index = bisect.bisect_right(shard_map["first_zones"], shard_map["network_zones"][-1])
        national_shard = shard_map["partition_shards"][shard_map["range_partitions"][range_index]]
        self.national_nodes = [node for node in self.nodes if node["shard"] == national_shard]
        self.token = run_command(
            self.launcher, "token", "--cluster", self.directory, "--operator", "monitor", "--scope", "monitor"
        ).strip()

    def start_nodes(self):
        """Gives each national node one CPU. The other nodes share the generator's CPUs if few remain."""
        cpus = sorted(os.sched_getaffinity(0))
        if len(cpus) < len(self.national_nodes) + 2:
            raise SystemExit(f"{len(cpus)} CPUs are available, expected at least {len(self.national_nodes) + 2}")
        for node in self.national_nodes:
            self.start_node(node, [cpus.pop()], self.options.national_java_options)
        other_cpus = itertools.cycle(cpus[4:] if len(cpus) >= 8 else cpus)
        for node in self.nodes:
            if node not in self.national_nodes:
                self.start_node(node, [next(other_cpus), next(other_cpus)], "")
        os.sched_setaffinity(0, cpus[:4])
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        for node in self.nodes:
            while not self.fetch_metrics(node, {})["serving"]:
                if time.monotonic() > deadline:
                    raise SystemExit(f"{node['name']} does not serve after {START_TIMEOUT_SECONDS} s")
                time.sleep(1)

    def start_node(self, node, cpus, java_options):
        command = ["taskset", "-c", ",".join(map(str, cpus)), self.launcher, "node", "--cluster", self.directory]
        command += ["--name", node["name"], "--data", self.output / "data" / node["name"]]
        command += ["--link-delays", self.output / "link-delays.json"]
        environment = os.environ | {"JAVA_OPTS": f"-Xmx1500m {java_options} {os.environ.get('JAVA_OPTS', '')}"}
        with open(self.output / "logs" / f"{node['name']}.log", "a") as log:
            self.process_by_name[node["name"]] = subprocess.Popen(command, stdout=log, stderr=log, env=environment)

    def fetch_metrics(self, node, connection_by_name):
        """Sums the values of a metric with labels. A node that does not answer within 3 s has none."""
        try:
            if node["name"] not in connection_by_name:
                context = ssl.create_default_context(cafile=self.directory / "ca.crt")
                connection = http.client.HTTPSConnection(node["host"], node["api_port"], timeout=3, context=context)
                connection_by_name[node["name"]] = connection
            connection = connection_by_name[node["name"]]
            connection.request("GET", "/metrics", headers={"Authorization": f"Bearer {self.token}"})
            text = connection.getresponse().read().decode()
        except (OSError, http.client.HTTPException):
            del connection_by_name[node["name"]]
            return Counter()
        metrics = Counter()
        for name, value in re.findall(r"^skyway_(\w+)(?:\{.*\})? (-?\d\S*)", text, re.MULTILINE):
            metrics[name] += float(value)
        return metrics

    def sample_node(self, node, sample_times):
        samples, connection_by_name = [], {}
        for sample_time in sample_times:
            time.sleep(max(0, sample_time - time.time()))
            stolen_seconds = int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")
            fields = Path(f"/proc/{self.process_by_name[node['name']].pid}/stat").read_text().split()
            cpu_seconds = (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")
            usage = Counter(stolen_seconds=stolen_seconds, cpu_seconds=cpu_seconds)
            samples.append(self.fetch_metrics(node, connection_by_name) + usage)
        return samples


def run_load(cluster, options):
    """Returns the generator's rows, and each node's metrics at the bounds of the intervals."""
    duration = sum(int(step.split(":")[1]) for step in options.steps.split(","))
    start_time = int(time.time()) + START_DELAY_SECONDS
    sample_times = range(start_time, start_time + duration + options.interval, options.interval)
    command = cluster.create_java_command(
        *(f"@{cluster.project}/bin/jvm/load.options", "-Xms1g", "-Xmx8g", "-XX:+AlwaysPreTouch"),
        *("com.nightjar.skyway.workload.NationalLoad", "load", cluster.directory, cluster.output / "load.history"),
        *(options.local_rate, options.steps, start_time, options.interval),
    )
    with open(cluster.output / "logs/generator.log", "w") as log, ThreadPoolExecutor(len(cluster.nodes)) as executor:
        futures = {node["name"]: executor.submit(cluster.sample_node, node, sample_times) for node in cluster.nodes}
        generator = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log, text=True)
        cluster.process_by_name["generator"] = generator
        if options.kill_at is not None:
            time.sleep(start_time + options.kill_at - time.time())
            victim = next(node for node in cluster.national_nodes if node["region"] == REGION_ORDER[0])
            cluster.process_by_name[victim["name"]].kill()
        rows = [json.loads(line) for line in generator.communicate()[0].splitlines() if line.startswith("{")]
    return rows, {name: future.result() for name, future in futures.items()}


def get_class_rank(row):
    return ("national", "local", "closure", "emergency").index(row["class"])


def print_timeline(cluster, rows, samples_by_name, interval):
    def compute_rate(samples, metric, index):
        start, end = samples[index][metric], samples[index + 1][metric]
        return max(0, end - start) / interval if start or samples[index]["serving"] else 0

    print(
        "second | national/s: verdicts, refusals, failures; ms: p50, p99, refusals' p99 | local | closures | emergencies"
    )
    print("       | national nodes serve, their cores | vote requests/s, deferrals/s | stolen cores")
    for index in sorted({row["interval"] for row in rows}):
        fields = [f"{index * interval:3d}"]
        for row in sorted((row for row in rows if row["interval"] == index), key=get_class_rank):
            rates = [f"{row[name] / interval:5.0f}" for name in ("verdicts", "refusals", "failures")]
            fields.append(" ".join(rates + [f"{row[name]:4.0f}" for name in ("p50", "p99", "refusal_p99")]))
        national_samples = [samples_by_name[node["name"]] for node in cluster.national_nodes]
        fields.append("".join("+" if samples[index + 1]["serving"] else "-" for samples in national_samples))
        fields[-1] += "".join(f" {compute_rate(samples, 'cpu_seconds', index):.2f}" for samples in national_samples)
        totals = [sum(compute_rate(each, name, index) for each in samples_by_name.values()) for name in RATE_METRICS]
        fields.append(" ".join(f"{total:.0f}" for total in totals))
        print("|".join(fields), f"|{compute_rate(national_samples[0], 'stolen_seconds', index):.1f}", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("steps", metavar="RATE:SECONDS,...", help="national flights a second")
    parser.add_argument("--output", type=Path, required=True, help="a new directory")
    parser.add_argument("--project", type=Path, default=CHECKOUT, help="the checkout to measure; default: this one")
    parser.add_argument("--regions", type=int, default=3)
    parser.add_argument("--shards", type=int, default=12)
    parser.add_argument("--local-rate", type=int, default=1000, help="operations a second of local-rush")
    parser.add_argument("--kill-at", type=float, metavar="SECOND", help="send SIGKILL to one national node")
    parser.add_argument("--national-java-options", default="", help="JVM options that slow the national nodes")
    parser.add_argument("--base-port", type=int, default=15000)
    parser.add_argument("--interval", type=int, default=5, help="seconds for each line of the timeline")
    options = parser.parse_args()
    cluster = Cluster(options)
    all_cpus = os.sched_getaffinity(0)
    try:
        cluster.create_files()
        cluster.start_nodes()
        rows, samples_by_name = run_load(cluster, options)
        (cluster.output / "result.json").write_text(json.dumps({"rows": rows, "samples": samples_by_name}))
        print_timeline(cluster, rows, samples_by_name, options.interval)
        os.sched_setaffinity(0, all_cpus)
        verify = [cluster.launcher, "verify", "--cluster", cluster.directory, cluster.output / "load.history"]
        raise SystemExit(subprocess.run(verify, check=False).returncode)
    finally:
        for process in cluster.process_by_name.values():
            process.kill()
            process.wait()


if __name__ == "__main__":
    main()
