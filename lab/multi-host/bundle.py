"""The files that every host of a run receives: a build, and a run directory with the cluster and the hosts' roles."""

import bisect
import json
import os
import ssl
import subprocess
import urllib.request

JAR_MODIFICATION_TIME = 1_700_000_000
LAB_MAIN_CLASS = "com.nightjar.skyway.lab.LabCommand"


def reset_jar_times(build_directory):
    """The JVM rejects an AOT cache if a JAR's modification time has changed, which a copy may do."""
    for jar in (build_directory / "lib").glob("*.jar"):
        os.utime(jar, (JAR_MODIFICATION_TIME, JAR_MODIFICATION_TIME))


def start_lab_command(build_directory, arguments, jvm_options=(), main_class=LAB_MAIN_CLASS, **process_options):
    """By default starts `skyway bench` or `skyway verify`, which bin/skyway offers only in a checkout."""
    command = [
        *("bash", "-c", 'source "$0" && exec "$JAVA_HOME/bin/java" "$@"', build_directory / "bin/find-jdk.sh"),
        *(f"@{build_directory}/bin/jvm/common.options", *jvm_options),
        *("-cp", f"{build_directory}/lib/*:{build_directory}/lab/*:{build_directory}/classes", main_class),
        *arguments,
    ]
    return subprocess.Popen([str(word) for word in command], **process_options)


def find_national_shard(cluster_directory):
    """The national network is the last one of the rush's airspace."""
    shard_map = json.loads((cluster_directory / "shard-map.json").read_text())
    range_index = bisect.bisect_right(shard_map["first_zones"], shard_map["network_zones"][-1])
    return shard_map["partition_shards"][shard_map["range_partitions"][range_index]]


class RunDirectory:
    """The output of `prepare.py cluster`."""

    def __init__(self, directory):
        settings = json.loads((directory / "run.json").read_text())
        self.cluster_directory = directory / "cluster"
        self.cluster_id = json.loads((self.cluster_directory / "cluster.json").read_text())["cluster_id"]
        self.profile = settings["profile"]
        self.seed = settings["seed"]
        self.generator_hosts = settings["generator_hosts"]
        self.token = settings["monitor_token"]
        self.nodes = json.loads((self.cluster_directory / "topology.json").read_text())["nodes"]
        self.tls_context = ssl.create_default_context(cafile=self.cluster_directory / "ca.crt")

    def list_host_nodes(self, host):
        return [node for node in self.nodes if node["host"] == host]

    def find_node(self, host):
        return next(iter(self.list_host_nodes(host)), None)

    def list_generator_roles(self):
        """Returns each generator host with the name in its result files, which is that of its node if it has one."""
        return [
            (host, (self.find_node(host) or {"name": host})["name"]) for host in dict.fromkeys(self.generator_hosts)
        ]

    def list_shard_groups(self):
        groups = {}
        for node in self.nodes:
            groups.setdefault(node["shard"], []).append(node)
        return list(groups.values())

    def list_exporting_nodes(self):
        """Returns one node of each shard, from the regions in turn."""
        return [group[shard % len(group)] for shard, group in enumerate(self.list_shard_groups())]

    def call_api(self, node, path, timeout_seconds=5):
        request = urllib.request.Request(
            f"https://{node['host']}:{node['api_port']}{path}", headers={"Authorization": f"Bearer {self.token}"}
        )
        with urllib.request.urlopen(request, timeout=timeout_seconds, context=self.tls_context) as response:
            return response.read().decode()

    def is_healthy(self, node):
        try:
            self.call_api(node, "/v1/health", 3)
        except OSError:
            return False
        return True
