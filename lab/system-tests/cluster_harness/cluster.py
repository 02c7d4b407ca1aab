"""A deployment together with its HTTP API."""

import time
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass
from typing import Self

from .conditions import SetupError, poll_until, require, wait_until
from .deployment import Deployment
from .http_api import NO_ANSWER, FeedEvent, HttpApi, Response
from .plans import Json, derive_cell
from .ports import HOST
from .processes import Process

FIRST_NODE = "region0-0"
DISTANT_CELLS = [derive_cell(d2=index // 7, d3=index % 7) for index in range(49)]
TEMPORARY_STATUSES = (NO_ANSWER, 202, 429, 503, 504)


@dataclass(kw_only=True)
class Cluster(Deployment):
    """A context manager. With auto_start, all nodes are healthy on entry. After an exception it prints the logs."""

    auto_start: bool = True

    def __enter__(self) -> Self:
        try:
            self.initialize_cluster()
            if self.auto_start:
                self.start_nodes()
        except BaseException as error:
            self.__exit__(type(error))
            raise
        return self

    def __exit__(self, exception_type: type[BaseException] | None, *_: object) -> None:
        try:
            if exception_type:
                self.print_logs()
        finally:
            self.release_resources()

    def get_time(self) -> int:
        return int(time.time()) + self.clock_offset_seconds

    def start_nodes(self, *names: str) -> None:
        """Launches the nodes, and waits until they are healthy."""
        self.launch_nodes(*names)
        self.wait_until_healthy(*names)

    def start_layout_change(self, region_indexes: Iterable[int], shard_count: int = 1) -> Process:
        """Starts `layout change`, launches the new nodes when it asks for them, and returns the running command."""
        old_names = self.names
        topology_file = self.write_topology(region_indexes, shard_count)
        command = self.start_command("layout", "change", f"--topology={topology_file}")
        if new_names := [name for name in self.names if name not in old_names]:
            command.wait_for_output("start them", 60)
            self.launch_nodes(*new_names)
        return command

    # Requests

    def get_endpoint(self, node: str = FIRST_NODE) -> str:
        return f"{'https' if self.is_secure else 'http'}://{HOST}:{self.nodes[node]['api_port']}"

    def get_api(self, node: str = FIRST_NODE, timeout_seconds: float = 30) -> HttpApi:
        return HttpApi(self.nodes[node]["api_port"], self.tls_context, timeout_seconds)

    def create_headers(self, operator: str) -> dict[str, str]:
        return {"Authorization": f"Bearer {self.tokens[operator]}"} if self.is_secure else {}

    def send_request(
        self,
        path: str,
        body: Json | None = None,
        *,
        node: str = FIRST_NODE,
        operator: str | None = None,
        session: str | None = None,
        timeout_seconds: float = 30,
    ) -> Response:
        """Sends one GET, or one POST of body. The default operator is that of body, or else the authority."""
        headers = self.create_headers(operator or (body or {}).get("operator", "authority"))
        if session:
            headers["Skyway-Session"] = session
        return self.get_api(node, timeout_seconds).send_request(path, body, headers)

    def require_answer(
        self, path: str, body: Json | None = None, *, node: str = FIRST_NODE, operator: str | None = None
    ) -> Json:
        """Repeats the request after a temporary failure, and raises SetupError unless it ends with status 200."""
        for _ in range(40):
            response = self.send_request(path, body, node=node, operator=operator)
            if response.status not in TEMPORARY_STATUSES:
                break
            time.sleep(0.25)
        require(response.status == 200, f"{path} on {node} got {response}, expected status 200")
        return dict(response.body)

    def submit_plan(self, plan: Json, expected_status: str | None = "admitted", *, node: str = FIRST_NODE) -> Json:
        """Returns the verdict. It raises SetupError if its status is not expected_status, unless that is None."""
        verdict = self.require_answer("/v1/plans", plan, node=node)
        require(expected_status in (None, verdict["status"]), f"the verdict is {verdict}, expected {expected_status}")
        return verdict

    def read_plan(self, plan_id: str, *, node: str = FIRST_NODE) -> Json:
        return self.require_answer(f"/v1/plans/{plan_id}?consistency=latest", node=node)

    def stream_events(
        self, path: str, *, node: str = FIRST_NODE, operator: str = "acme", headers: Mapping[str, str] | None = None
    ) -> Iterator[FeedEvent]:
        return self.get_api(node, 20).stream_events(path, {**self.create_headers(operator), **(headers or {})})

    def read_metrics(self, node: str = FIRST_NODE, operator: str | None = None) -> dict[str, float]:
        """Returns the value of each series."""
        status, text = self.send_request("/metrics", node=node, operator=operator)
        require(status == 200, f"/metrics on {node} got {status} {text}")
        samples = [line.rsplit(" ", 1) for line in text.splitlines() if not line.startswith("#")]
        return {series: float(value) for series, value in samples}

    def group_cells_by_shard(self, cells: list[str] = DISTANT_CELLS) -> list[list[str]]:
        shards = self.require_answer("/v1/routing", {"cells": cells})["shards"]
        pairs = list(zip(cells, shards, strict=True))
        return [[cell for cell, shard in pairs if shard == index] for index in range(self.shard_count)]

    # Health

    def read_health(self, *names: str) -> dict[str, Response]:
        return {name: self.get_api(name, 3).send_request("/v1/health", None, {}) for name in names or self.names}

    def are_healthy(self, *names: str) -> bool:
        return all(response.status == 200 for response in self.read_health(*names).values())

    def poll_until_healthy(self, *names: str, timeout_seconds: float) -> bool:
        """Returns whether the nodes become healthy within timeout_seconds. It stops early if one of them exits."""

        def get_state() -> str | None:
            if any(self.processes[name].poll() is not None for name in names or self.names):
                return "exited"
            return "healthy" if self.are_healthy(*names) else None

        return poll_until(get_state, timeout_seconds, 0.2) == "healthy"

    def wait_until_healthy(self, *names: str, timeout_seconds: float = 90) -> None:
        if not self.poll_until_healthy(*names, timeout_seconds=timeout_seconds):
            raise SetupError(f"not healthy within {timeout_seconds} s: {self.read_health(*names)}")

    def wait_until_live(self, *names: str, timeout_seconds: float = 90) -> None:
        """Waits until the nodes have opened their API."""

        def are_live() -> bool:
            return all(self.send_request("/v1/live", node=name).status == 200 for name in names or self.names)

        wait_until(are_live, timeout_seconds, f"{names or self.names} answer /v1/live")
