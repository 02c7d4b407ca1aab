"""The files that every host of a run receives: a build, and a run directory with the cluster and the hosts' roles."""

import json
import os
import ssl
import subprocess
import urllib.request

JAR_MODIFICATION_TIME = 1_700_000_000


def reset_jar_times(build_directory):
    """The JVM rejects an AOT cache if a JAR's modification time has changed, which a copy may do."""
    for jar in (build_directory / "lib").glob("*.jar"):
        os.utime(jar, (JAR_MODIFICATION_TIME, JAR_MODIFICATION_TIME))


def start_lab_command(build_directory, arguments, jvm_options=(), **process_options):
    """Starts `skyway bench` or `skyway verify`, which bin/skyway offers only in a checkout."""
    command = [
        *("bash", "-c", 'source "$0" && exec "$JAVA_HOME/bin/java" "$@"', build_directory / "bin/find-jdk.sh"),
        *(f"@{build_directory}/bin/jvm/common.options", *jvm_options),
        *("-cp", f"{build_directory}/lib/*:{build_directory}/lab/*", "com.nightjar.skyway.lab.LabCommand"),
        *arguments,
    ]
    return subprocess.Popen([str(word) for word in command], **process_options)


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

    def find_node(self, host):
        return next((node for node in self.nodes if node["host"] == host), None)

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
