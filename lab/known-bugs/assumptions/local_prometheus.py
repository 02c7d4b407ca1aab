"""A real Prometheus with the checkout's deploy/prometheus.yml and deploy/alerts.yml. Only targets and intervals differ."""

import json
import re
import shutil
import urllib.parse
import urllib.request
from pathlib import Path

from local_cluster import HOST, LAUNCHER, require, wait_until


class Prometheus:
    def __init__(self, cluster):
        require(shutil.which("prometheus"), "prometheus is not installed")
        self.port = next(cluster.free_ports)
        deploy_directory = Path(LAUNCHER).resolve().parents[1] / "deploy"
        targets = json.dumps([f"{HOST}:{node['api_port']}" for node in cluster.nodes.values()])
        configuration = re.sub(r"targets: .*", f"targets: {targets}", (deploy_directory / "prometheus.yml").read_text())
        (cluster.directory / "prometheus.yml").write_text(configuration.replace("interval: 15s", "interval: 2s"))
        shutil.copy(deploy_directory / "alerts.yml", cluster.directory)
        shutil.copy(cluster.cluster_directory / "ca.crt", cluster.directory / "skyway-ca.crt")
        shutil.copy(cluster.issue_token("prometheus", "monitor"), cluster.directory / "skyway-token")
        cluster.start_process(
            "prometheus",
            [
                "prometheus",
                f"--config.file={cluster.directory / 'prometheus.yml'}",
                f"--storage.tsdb.path={cluster.directory / 'tsdb'}",
                f"--web.listen-address={HOST}:{self.port}",
            ],
        )
        wait_until(
            lambda: len(self.run_query("up == 1")) == len(cluster.nodes), 60, "Prometheus does not scrape all nodes"
        )

    def run_query(self, expression):
        url = f"http://{HOST}:{self.port}/api/v1/query?" + urllib.parse.urlencode({"query": expression})
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=5) as response:
                return json.load(response)["data"]["result"]
        except OSError:
            return []

    def list_active_alerts(self):
        """Returns the sorted names of the alerts that are pending or firing."""
        return sorted({series["metric"]["alertname"] for series in self.run_query("ALERTS")})
