"""A cluster whose peer links have a delay and an optional bandwidth limit, and an open-loop load generator."""

import asyncio
import collections
import itertools
import json
import shutil
import threading
import time

from local_cluster import HOST, Cluster, create_flight, derive_cell, get_slot_start

ONE_WAY_DELAY_SECONDS = 0.02
CELLS = [derive_cell(d6=a, d7=b, d8=c, d9=d) for a, b, c, d in itertools.product(range(7), repeat=4)]
FIRST_SLOT = get_slot_start(3600)
PLAN_INDEXES = itertools.count()
Result = collections.namedtuple("Result", "node start_seconds latency_seconds status answer")


class ShapedCluster(Cluster):
    """get_bottleneck(source, target) returns None, or (key, bytes per second). Links with one key share the rate."""

    loop = None

    def get_bottleneck(self, source, target):
        return None

    async def forward_bytes(self, reader, writer, source, target):
        due_time = 0
        try:
            while data := await reader.read(1400 if self.get_bottleneck(source, target) else 65536):
                self.byte_count_by_source[source] += len(data)
                sent_time = self.loop.time()
                if bottleneck := self.get_bottleneck(source, target):
                    key, rate = bottleneck
                    sent_time = self.idle_time_by_key[key] = (
                        max(sent_time, self.idle_time_by_key[key]) + len(data) / rate
                    )
                due_time = max(due_time + 1e-6, sent_time + ONE_WAY_DELAY_SECONDS)
                self.loop.call_at(due_time, lambda chunk: writer.is_closing() or writer.write(chunk), data)
                if sent_time - self.loop.time() > 0.01:
                    await asyncio.sleep(sent_time - self.loop.time() - 0.005)
        except OSError:
            pass
        self.loop.call_at(due_time + 0.001, writer.close)

    async def start_proxy(self, source, target, port):
        async def accept_connection(reader, writer):
            try:
                peer_reader, peer_writer = await asyncio.open_connection(HOST, self.nodes[target]["peer_port"])
            except OSError:
                return writer.close()
            await asyncio.gather(
                self.forward_bytes(reader, peer_writer, source, target),
                self.forward_bytes(peer_reader, writer, target, source),
            )

        self.servers.append(await asyncio.start_server(accept_connection, HOST, port))

    def start_proxies(self):
        self.loop, self.servers = asyncio.new_event_loop(), []
        self.idle_time_by_key, self.byte_count_by_source = collections.Counter(), collections.Counter()
        threading.Thread(target=self.loop.run_forever, daemon=True).start()
        for source in self.nodes:
            path = shutil.copytree(self.cluster_directory, self.directory / f"cluster-{source}") / "topology.json"
            topology = json.loads(path.read_text())
            for target in topology["nodes"]:
                if target["name"] != source:
                    target["peer_port"] = port = next(self.free_ports)
                    asyncio.run_coroutine_threadsafe(self.start_proxy(source, target["name"], port), self.loop).result()
            path.write_text(json.dumps(topology))

    def start_node(self, name):
        if not self.loop:
            self.start_proxies()
        options = ["--cluster", self.directory / f"cluster-{name}", "--data", self.directory / f"data-{name}"]
        self.start_process(name, ["node", "--name", name, *options], "1g")


def create_plan(cell_count):
    index = next(PLAN_INDEXES)
    start = FIRST_SLOT + 60 * (index % 40000)
    return create_flight(f"operator{index % 8}", f"flight-{index}", start, start + 60, CELLS[:cell_count])


async def submit_plan(cluster, node, plan, origin_time):
    body, start_time = json.dumps(plan).encode(), time.monotonic()
    try:
        reader, writer = await asyncio.open_connection(HOST, cluster.nodes[node]["api_port"])
        head = f"POST /v1/plans HTTP/1.1\r\nHost: {HOST}\r\nContent-Type: application/json\r\nConnection: close\r\n"
        writer.write(f"{head}Content-Length: {len(body)}\r\n\r\n".encode() + body)
        response = await asyncio.wait_for(reader.read(), 30)
        writer.close()
        status, answer = int(response[9:12]), json.loads(response.split(b"\r\n\r\n", 1)[1])
    except (OSError, ValueError, asyncio.TimeoutError) as error:
        status, answer = 0, {"error": repr(error)}
    return Result(node, start_time - origin_time, time.monotonic() - start_time, status, answer)


async def run_load(cluster, rate_by_node, seconds, cell_count):
    """Sends independent plans at fixed rates, and returns their Results."""
    origin_time, tasks = time.monotonic(), []
    schedule = [(index / rate, node) for node, rate in rate_by_node.items() for index in range(int(rate * seconds))]
    for offset_seconds, node in sorted(schedule):
        await asyncio.sleep(origin_time + offset_seconds - time.monotonic())
        tasks.append(asyncio.create_task(submit_plan(cluster, node, create_plan(cell_count), origin_time)))
    return await asyncio.gather(*tasks)


def get_latency_millis(results, quantile):
    return round(1000 * sorted(result.latency_seconds for result in results)[int(quantile * (len(results) - 1))])


def print_results(label, results):
    for node in sorted({result.node for result in results}):
        own = [result for result in results if result.node == node]
        latencies = [get_latency_millis(own, quantile) for quantile in (0.5, 0.9, 0.99, 1)]
        error = next((str(result.answer)[:140] for result in own if result.status not in (200, 202)), "")
        statuses = dict(collections.Counter(result.status for result in own))
        print(f"{label:24} {node} {statuses} p50/p90/p99/max ms {latencies} {error}")
