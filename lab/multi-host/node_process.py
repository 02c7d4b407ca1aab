"""Starts and stops this host's node as an unprivileged user."""

import json
import os
import select
import shutil
import signal
import subprocess
import time
from pathlib import Path

from bundle import reset_jar_times
from result_files import retry_call

NOBODY_ID = 65534


class NodeProcess:
    def __init__(self, run, node, work_directory, data_directory):
        self.run = run
        self.node = node
        self.work_directory = work_directory
        self.data_directory = data_directory
        self.process_file = work_directory / "node.pid"
        self.launch_file = work_directory / "launch.json"

    def install_files(self, build_directory, node_options, keeps_data):
        """Copies what the node reads, so that a new build or run directory does not affect a running node."""
        build_copy, cluster_copy = self.work_directory / "build", self.work_directory / "cluster"
        for directory in [build_copy] if keeps_data else [build_copy, cluster_copy, self.data_directory]:
            if directory.exists():
                shutil.rmtree(directory)
        shutil.copytree(build_directory, build_copy, ignore=shutil.ignore_patterns("lab"))
        reset_jar_times(build_copy)
        if not keeps_data:
            shutil.copytree(self.run.cluster_directory, cluster_copy, ignore=shutil.ignore_patterns("private", "nodes"))
            key_directory = Path("nodes", self.node["name"])
            shutil.copytree(self.run.cluster_directory / key_directory, cluster_copy / key_directory)
            self.data_directory.mkdir(parents=True)
            (self.work_directory / "node.log").write_text("")
        owner = f"{NOBODY_ID}:{NOBODY_ID}"
        subprocess.run(["chown", "-R", owner, build_copy, cluster_copy, self.data_directory], check=True)
        command = [
            *("env", f"JAVA_OPTS={os.environ.get('JAVA_OPTS', '')}", build_copy / "bin/skyway", "node"),
            *("--cluster", cluster_copy, "--name", self.node["name"], "--data", self.data_directory),
            *("--listen-address", "0.0.0.0", "--link-delays", cluster_copy / "link-delays.json", *node_options),
        ]
        self.launch_file.write_text(json.dumps([str(word) for word in command]))

    def start_process(self):
        """Returns the seconds until the node was healthy."""
        start_time = time.monotonic()
        with open(self.work_directory / "node.log", "a") as log:
            process = subprocess.Popen(
                json.loads(self.launch_file.read_text()),
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                cwd="/",
                user=NOBODY_ID,
                group=NOBODY_ID,
                extra_groups=[],
                start_new_session=True,
            )
        self.process_file.write_text(str(process.pid))

        def check_health():
            if process.poll() is not None:
                raise SystemExit(f"{self.node['name']} exited with code {process.returncode}; see {log.name}")
            self.run.call_api(self.node, "/v1/health")

        retry_call(check_health, f"the health check of {self.node['name']}", 400)
        return time.monotonic() - start_time

    def find_process_id(self):
        """Returns None unless the recorded process is still a node with this data directory."""
        try:
            process_id = int(self.process_file.read_text())
            arguments = Path(f"/proc/{process_id}/cmdline").read_text().split("\0")
        except (FileNotFoundError, ProcessLookupError):
            return None
        return process_id if str(self.data_directory) in arguments else None

    def erase_data(self):
        shutil.rmtree(self.data_directory)
        self.data_directory.mkdir()
        os.chown(self.data_directory, NOBODY_ID, NOBODY_ID)

    def pause_process(self):
        os.kill(self.find_process_id(), signal.SIGSTOP)

    def stop_process(self, signal_number):
        process_id = self.find_process_id()
        if process_id is not None:
            with os.fdopen(os.pidfd_open(process_id)) as descriptor:
                os.kill(process_id, signal_number)
                select.select([descriptor], [], [])
