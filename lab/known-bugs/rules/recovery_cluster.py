"""A LocalCluster whose nodes have their own cluster directories and options."""

import shutil
import subprocess
import time

from local_cluster import BASE_PORT, LocalCluster, create_reservation, derive_cell

START_SECONDS = int(time.time()) // 60 * 60 + 3600


def create_full_flight(reference, slot_index, cell=None):
    """Returns a flight that takes the whole default capacity of its cell."""
    start = START_SECONDS + 120 * slot_index
    return {
        "operator": "acme",
        "reference": reference,
        "reservations": [create_reservation([cell or derive_cell()], start, start + 60)],
        "units": 4,
    }


class RecoveryCluster(LocalCluster):
    def get_data_directory(self, index):
        return self.directory / f"data-{self.nodes[index]['name']}"

    def get_cluster_directory(self, index):
        return self.directory / f"cluster-{self.nodes[index]['name']}"

    def erase_data(self, indexes):
        for index in indexes:
            shutil.rmtree(self.get_data_directory(index))

    def start_nodes(self, indexes=None, waits_for_health=True, options=()):
        indexes = range(len(self.nodes)) if indexes is None else indexes
        for index in indexes:
            name = self.nodes[index]["name"]
            if not self.get_cluster_directory(index).exists():
                shutil.copytree(self.directory / "cluster", self.get_cluster_directory(index))
            command = [
                self.launcher,
                "node",
                f"--cluster=cluster-{name}",
                f"--name={name}",
                f"--data=data-{name}",
                *options,
            ]
            with open(self.directory / f"{name}.log", "ab") as log:
                self.processes[index] = subprocess.Popen(
                    command, cwd=self.directory, env=self.create_environment(), stdout=log, stderr=log
                )
        if waits_for_health:
            self.wait_until_healthy(indexes)

    def signal_nodes(self, indexes, signal_number):
        for index in indexes:
            self.processes[index].send_signal(signal_number)

    def poll_path(self, index, timeout_seconds, path="/v1/health"):
        """Returns the first answer with status 200, or the last answer within timeout_seconds."""
        deadline = time.monotonic() + timeout_seconds
        while (answer := self.send_request("GET", path, node=index))[0] != 200 and time.monotonic() < deadline:
            if self.processes[index].poll() is not None:
                return 0, f"exit {self.processes[index].poll()}: {self.read_log(index)[-330:]}"
            time.sleep(0.05)
        return answer

    def read_status(self, verdict, index):
        status, answer = self.send_request("GET", f"/v1/plans/{verdict['id']}?consistency=latest", node=index)
        return answer["status"] if status == 200 else status

    def add_node(self, region_index, shard):
        region, port = f"region{region_index}", BASE_PORT + 3 * len(self.nodes)
        self.regions += [] if region in self.regions else [region]
        self.nodes.append(
            {
                "name": f"{region}-{shard}",
                "region": region,
                "shard": shard,
                "host": "127.0.0.1",
                "peer_port": port,
                "api_port": port + 1,
                "grpc_port": port + 2,
            }
        )
        regions = [{"name": name, "lat": 30 + index, "lng": -97} for index, name in enumerate(self.regions)]
        self.write_json("new-topology.json", {"regions": regions, "nodes": self.nodes})
        return len(self.nodes) - 1

    def start_layout_change(self, *options):
        """Returns the command's process once it has recorded the successor."""
        with open(self.directory / "change.log", "ab") as log:
            process = subprocess.Popen(
                [self.launcher, "layout", "change", "--cluster=cluster", *options],
                cwd=self.directory,
                env=self.create_environment(),
                stdout=log,
                stderr=log,
            )
        self.processes["change"] = process
        while not (self.directory / "cluster/layout.json").exists() and process.poll() is None:
            time.sleep(0.05)
        time.sleep(0.3)
        return process

    def finish_layout_change(self, timeout_seconds=90):
        try:
            if self.processes["change"].wait(timeout_seconds) == 0:
                return
        except subprocess.TimeoutExpired:
            pass
        raise RuntimeError("the layout change failed:\n" + (self.directory / "change.log").read_text())
