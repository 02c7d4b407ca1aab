"""Changes the configuration and takes incremental backups under load, and records every attempt."""

import asyncio
import base64
import itertools
import json
import subprocess
import time

from airspace import NETWORKS, format_time
from load import Client

RESTRICTED_OPERATOR = "delta"
REQUEST_RATE = 3
BURST_PLAN_COUNT = 60


def decode_token(token):
    """Returns the fields of a JWT's header and payload."""
    header, payload = (json.loads(base64.urlsafe_b64decode(part + "==")) for part in token.split(".")[:2])
    return header | payload


class Changes:
    def __init__(self, load):
        self.load, self.cluster, self.history, self.random = load, load.cluster, load.history, load.random
        self.administrator = Client("administrator", "admin")
        self.sequence_numbers = itertools.count()
        self.restricted_clients = []
        self.backup_paths = []
        self.token_generation = 0

    async def run_command(self, *arguments, **fields):
        """Returns the exit code."""
        token_file = self.cluster.directory / "admin.jwt"
        command = [self.cluster.launcher, *arguments, f"--cluster={self.cluster.directory / 'cluster'}"]
        command += [] if arguments[0] in ("restore", "reconfigure") else [f"--token-file={token_file}", "--no-session"]
        sent = time.monotonic()
        result = await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True, timeout=180)
        fields |= {"sent": sent, "exit_code": result.returncode, "output": result.stdout + result.stderr}
        self.history.append_event("command", arguments=arguments, **fields)
        return result.returncode

    async def run_change_command(self, *arguments):
        reference = f"change-{next(self.sequence_numbers)}"
        return await self.run_command(*arguments, f"--reason={reference}", reference=reference)

    async def issue_administrator_token(self):
        await asyncio.to_thread(self.cluster.issue_token, "admin", "configuration,read")
        (self.cluster.directory / "admin.jwt").write_text(self.cluster.tokens["admin"])

    async def issue_restricted_token(self):
        await asyncio.to_thread(
            self.cluster.issue_token, RESTRICTED_OPERATOR, "plans", generation=self.token_generation
        )
        token = self.cluster.tokens[RESTRICTED_OPERATOR]
        self.restricted_clients.append(Client(f"token-{next(self.sequence_numbers)}", RESTRICTED_OPERATOR, token=token))

    async def prepare_tokens(self):
        keys = json.loads((self.cluster.directory / "cluster/token-keys.json").read_text())
        self.history.append_event("initial_keys", **keys)
        await asyncio.gather(self.issue_administrator_token(), self.issue_restricted_token())

    async def read_version(self, node, consistency):
        path = f"/v1/configuration?consistency={consistency}"
        headers = self.cluster.create_headers("admin")
        sent = time.monotonic()
        status, _, answer = await self.cluster.clients[node].send_request("GET", path, headers)
        if status != 200:
            return None
        generations = [settings.get("token_generation", 0) for settings in answer["operators"]]
        self.token_generation = max([self.token_generation, *generations])
        ids = [entry["id"] for entry in answer["history"]]
        fields = {"node": node, "sent": sent, "consistency": consistency}
        self.history.append_event("configuration", version=answer["version"], ids=ids, **fields)
        return answer["version"]

    async def change_rules(self):
        """Most changes start near the newest windows, so that they race with the plans that they concern."""
        random, generator = self.random, self.load.generator
        if (version := await self.read_version(self.load.choose_node(), "latest")) is None:
            return
        corridors = list(NETWORKS["wide"])
        rules = random.choice(
            [
                {"default_capacity": random.randint(2, 6)},
                {"capacities": [{"cells": generator.choose_cells(), "capacity": random.randint(0, 8)}]},
                {"default_cells": generator.choose_cells()},
                {"retired_corridors": random.sample(corridors, 1)},
                {"reinstated_corridors": random.sample(corridors, 3)},
            ]
        )
        if random.random() < 0.85:
            rules["start"] = format_time(generator.get_newest_start() + random.randrange(100, 900))
        plan = {"operator": "admin", "reference": f"change-{next(self.sequence_numbers)}"}
        plan["change"] = {"base_version": version, "airspace": rules}
        for _ in range(random.choice([1, 2])):
            await self.load.send_request("change", self.administrator, "/v1/plans", plan)

    async def submit_restricted_plan(self, client, node):
        plan = self.load.generator.create_plan(client.operator, [])
        return (await self.load.send_request("submit", client, "/v1/plans", plan, node=node, plan=plan))[0]

    async def probe_token(self, client=None, node=None):
        """Records a submission's status if the node has the same version before and after it."""
        client, node = client or self.random.choice(self.restricted_clients[-2:]), node or self.load.choose_node()
        if (version := await self.read_version(node, "local")) is not None:
            sent, status = time.monotonic(), await self.submit_restricted_plan(client, node)
            if version == await self.read_version(node, "local"):
                fields = {"node": node, "sent": sent, "token": decode_token(client.token)}
                self.history.append_event("token_probe", version=version, status=status, **fields)

    async def probe_quota(self, node):
        sent, client = time.monotonic(), self.restricted_clients[-1]
        statuses = await asyncio.gather(*(self.submit_restricted_plan(client, node) for _ in range(BURST_PLAN_COUNT)))
        self.history.append_event("quota_probe", node=node, sent=sent, rate=REQUEST_RATE, statuses=statuses)

    async def change_settings(self):
        for action in ("suspend", "resume", "revoke-tokens"):
            await self.run_change_command("operator", action, RESTRICTED_OPERATOR)
        await self.run_change_command("config", "token-keys")
        await self.issue_restricted_token()
        rate_option = f"--request-rate={self.random.randint(100, 999)}"
        await self.run_change_command("operator", "quota", RESTRICTED_OPERATOR, rate_option)

    async def extend_backup_chain(self):
        path = self.cluster.directory / f"backup-{next(self.sequence_numbers)}"
        since_options = [f"--since={earlier_path}" for earlier_path in self.backup_paths[-1:]]
        if await self.run_command("backup", f"--output={path}", *since_options) == 0:
            self.backup_paths.append(path)

    async def run_changes(self):
        async def repeat_action(action, mean_delay_seconds):
            while not self.load.is_stopping:
                await action()
                await asyncio.sleep(self.random.uniform(0, 2 * mean_delay_seconds))

        actions = [(self.change_rules, 1.5), (self.change_rules, 1.5), (self.probe_token, 0.15)]
        actions += [(self.change_settings, 1), (self.extend_backup_chain, 4)]
        await asyncio.gather(*itertools.starmap(repeat_action, actions))

    async def make_final_changes(self, operator_scopes):
        """Revokes every earlier token, so the load must have stopped."""
        await self.run_change_command("operator", "resume", RESTRICTED_OPERATOR)
        await self.run_change_command("operator", "quota", RESTRICTED_OPERATOR, f"--request-rate={REQUEST_RATE}")
        await self.run_change_command("config", "token-keys", "--revoke-earlier")
        issuances = [asyncio.to_thread(self.cluster.issue_token, *item) for item in operator_scopes.items()]
        await asyncio.gather(self.issue_administrator_token(), self.issue_restricted_token(), *issuances)

    async def probe_final_state(self):
        nodes, directory = self.cluster.nodes, self.cluster.directory
        for client in self.restricted_clients[-2:]:
            await asyncio.gather(*(self.probe_token(client, node) for node in nodes))
        await asyncio.gather(*map(self.probe_quota, nodes))
        await self.extend_backup_chain()
        outputs = [f"--output={directory / 'restored'}", f"--output-data-root={directory / 'restored-data'}"]
        await self.run_command("restore", *(f"--backup={path}" for path in self.backup_paths), *outputs)
