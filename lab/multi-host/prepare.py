#!/usr/bin/env python3
"""Creates, in a checkout, the two directories that every host of a run needs. See docs/scaling.md."""

import argparse
import json
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

from bundle import find_national_shard, reset_jar_times, start_lab_command

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
CHECKOUT_DIRECTORY = SCRIPT_DIRECTORY.parent.parent
MATRIX_FILE = SCRIPT_DIRECTORY / "link-delays.json"


def compile_national_load(output):
    command = ["bash", "-c", 'source "$0" && exec "$JAVA_HOME/bin/javac" "$@"', output / "bin/find-jdk.sh"]
    options = ["-proc:none", "-nowarn", "-cp", f"{output}/lib/*:{output}/lab/*", "-d", output / "classes"]
    subprocess.run([*command, *options, CHECKOUT_DIRECTORY / "lab/shard-overload/NationalLoad.java"], check=True)


def create_build(options, _):
    """Copies the programs, with an AOT cache and these scripts."""
    output = options.output
    environment = {**os.environ, "SKYWAY_SKIP_TRAINING": "1"}
    subprocess.run([CHECKOUT_DIRECTORY / "bin/skyway", "--version"], env=environment, check=True)
    shutil.copytree(CHECKOUT_DIRECTORY / "bin", output / "bin")
    shutil.copytree(SCRIPT_DIRECTORY, output / "multi-host")
    shutil.copytree(CHECKOUT_DIRECTORY / "target/lib", output / "lib")
    shutil.copytree(CHECKOUT_DIRECTORY / "target/lab-lib", output / "lab", ignore=lambda *_: os.listdir(output / "lib"))
    compile_national_load(output)
    reset_jar_times(output)
    subprocess.run([output / "bin/train"], check=True)


def write_topology(file, hosts):
    regions = json.loads(MATRIX_FILE.read_text())["regions"]
    nodes = []
    for index, host in enumerate(hosts):
        shard, region = index // len(regions), regions[index % len(regions)]["name"]
        port_offset = hosts[:index].count(host)
        address = {"host": host, "peer_port": 7000 + port_offset, "api_port": 8000 + port_offset}
        nodes.append({"name": f"{region}-{shard}", "region": region, "shard": shard, **address})
    file.write_text(json.dumps({"regions": regions, "nodes": nodes}))


def create_cluster(options, init_options):
    """Creates a secure cluster of the reference regions for the rush. Other options go to `skyway init`."""
    skyway = options.build / "bin/skyway"
    cluster_directory = options.output / "cluster"
    with tempfile.TemporaryDirectory() as directory:
        sample_options = [
            *("--rate", 40_000, "--seconds", 5, "--profile", options.profile),
            *("--seed", options.seed, "--output", directory),
        ]
        sample_options += ["--parts", len(options.generators)]
        if start_lab_command(options.build, ["bench", "generate", *sample_options]).wait() != 0:
            raise SystemExit("bench generate failed")
        topology_file = Path(directory, "topology.json")
        inputs = [
            *("--topology", topology_file),
            *("--airspace", f"{directory}/airspace.json", "--sample", f"{directory}/plans.jsonl"),
        ]
        hosts = options.nodes
        if options.national_nodes:
            # The shard map does not depend on the hosts, so a first one tells which shard has the national network.
            write_topology(topology_file, [*hosts, *options.national_nodes])
            subprocess.run([skyway, "init", *inputs, "--output", f"{directory}/first", *init_options], check=True)
            index = find_national_shard(Path(directory, "first")) * len(options.national_nodes)
            hosts = [*hosts[:index], *options.national_nodes, *hosts[index:]]
        write_topology(topology_file, hosts)
        subprocess.run([skyway, "init", *inputs, "--output", cluster_directory, *init_options], check=True)
    shutil.copy(MATRIX_FILE, cluster_directory)
    command = [skyway, "token", "--cluster", cluster_directory, "--operator", "monitor", "--scope", "monitor"]
    token = subprocess.check_output([*command, "--hours", "24"], text=True).strip()
    settings = {
        "profile": options.profile,
        "seed": options.seed,
        "generator_hosts": options.generators,
        "monitor_token": token,
    }
    (options.output / "run.json").write_text(json.dumps(settings))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    build = commands.add_parser("build", help=create_build.__doc__)
    build.add_argument("--output", type=Path, required=True, help="a new directory")
    build.set_defaults(handler=create_build)
    cluster = commands.add_parser("cluster", help=create_cluster.__doc__)
    cluster.add_argument("--build", type=Path, required=True, help="the output of the build command")
    cluster.add_argument("--output", type=Path, required=True, help="a new directory")
    cluster.add_argument("--nodes", nargs="+", required=True, metavar="HOST", help="12 for each shard; may repeat")
    cluster.add_argument("--national-nodes", nargs="+", metavar="HOST", help="12 more, for the national network")
    cluster.add_argument("--generators", nargs="+", required=True, metavar="HOST", help="one for each process")
    cluster.add_argument("--profile", default="rush", help="the workload, as for `bench generate`")
    cluster.add_argument("--seed", type=int, default=1, help="the seed of the workload")
    cluster.set_defaults(handler=create_cluster)
    options, other_options = parser.parse_known_args()
    options.handler(options, other_options)


if __name__ == "__main__":
    main()
