"""A real Prometheus with deploy/prometheus.yml and deploy/alerts.yml. Only targets and intervals differ."""

import json
import re
import shutil
import urllib.parse

from .cluster import Cluster
from .conditions import wait_until
from .http_api import HttpApi
from .plans import Json
from .ports import HOST, allocate_port


class Prometheus:
    def __init__(self, cluster: Cluster, exporter_address: str | None = None) -> None:
        """Returns when it scrapes all nodes of the secure cluster, as the operator prometheus."""
        self.api = HttpApi(allocate_port(), timeout_seconds=5)
        deploy_directory = cluster.launcher.parents[1] / "deploy"
        targets = json.dumps([f"{HOST}:{node['api_port']}" for node in cluster.nodes.values()])
        configuration = re.sub(r"targets: .*", f"targets: {targets}", (deploy_directory / "prometheus.yml").read_text())
        if exporter_address:
            configuration += f"  - {{job_name: node, static_configs: [{{targets: ['{exporter_address}']}}]}}\n"
        (cluster.directory / "prometheus.yml").write_text(configuration.replace("interval: 15s", "interval: 2s"))
        (cluster.directory / "skyway-token").write_text(cluster.issue_token("prometheus", "monitor"))
        shutil.copy(deploy_directory / "alerts.yml", cluster.directory)
        shutil.copy(cluster.cluster_directory / "ca.crt", cluster.directory / "skyway-ca.crt")
        options = [
            "--config.file=prometheus.yml",
            "--storage.tsdb.path=tsdb",
            f"--web.listen-address={HOST}:{self.api.port}",
        ]
        cluster.start_process("prometheus", *options)
        query = 'up{job="skyway"} == 1'
        wait_until(lambda: len(self.run_query(query)) == len(cluster.nodes), 60, "Prometheus scrapes all nodes")

    def run_query(self, expression: str) -> list[Json]:
        status, answer = self.api.send_request(f"/api/v1/query?query={urllib.parse.quote(expression)}", None, {})
        return list(answer["data"]["result"]) if status == 200 else []

    def list_active_alerts(self) -> set[str]:
        """Returns the names of the alerts that are pending or firing."""
        return {series["metric"]["alertname"] for series in self.run_query("ALERTS")}
