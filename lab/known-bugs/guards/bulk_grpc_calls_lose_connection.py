#!/usr/bin/python3
"""A Node.js client with 150 SubmitPlans calls on one connection obeys flow control, and reads every result at once.

The node closes the connection without a status. The control has 20 calls. Harness: lab/known-bugs/guards.
"""

import json
import os
import subprocess
import time

from secure_cluster import HOST, IS_CONTROL, Cluster, create_cell, encode_field, get_slot_start, run_reproduction

CALL_COUNT = 20 if IS_CONTROL else 150
PLAN_COUNT = 5000
READ_DELAY_MS = os.environ.get("READ_DELAY_MS", "0")
CLIENT_SOURCE = """
const fs = require('fs'), [endpoint, token, callCount, readDelayMs] = process.argv.slice(1);
const session = require('http2').connect(endpoint, {ca: fs.readFileSync('cluster/ca.crt'), maxSessionMemory: 1000});
const body = fs.readFileSync('messages.bin'), outcomes = {};
let openCount = +callCount;
const printOutcomes = () => { console.log(JSON.stringify(outcomes)); process.exit(0); };
session.on('error', () => {});
setTimeout(printOutcomes, 70000);
for (let index = 0; index < callCount; index++) {
  const call = session.request({':method': 'POST', ':path': '/skyway.v1.Skyway/SubmitPlans',
    'content-type': 'application/grpc', te: 'trailers', authorization: 'Bearer ' + token});
  let outcome = 'no status';
  call.on('trailers', trailers => outcome = 'status ' + trailers['grpc-status']).on('error', () => {});
  call.on('close', () => { outcomes[outcome] = (outcomes[outcome] || 0) + 1; if (!--openCount) printOutcomes(); });
  setTimeout(() => call.resume(), +readDelayMs);
  call.end(body);
}
"""


def encode_request(index, start_seconds):
    window = encode_field(1, encode_field(1, start_seconds)) + encode_field(2, encode_field(1, start_seconds + 60))
    cells = b"".join(encode_field(1, create_cell(30 * index + offset)) for offset in range(30))
    reservation = cells + encode_field(2, 1) + encode_field(3, window)
    plan = encode_field(1, "acme") + encode_field(2, f"f{index}") + encode_field(5, reservation)
    request = encode_field(1, plan) + encode_field(4, index)
    return b"\0" + len(request).to_bytes(4, "big") + request


def has_connection(port):
    return bool(subprocess.check_output(["ss", "-Htn", "state", "established", f"sport = :{port}"]).strip())


def check_promise():
    with Cluster(14000, region_count=1, heap_mib=2458) as cluster:
        token, start_seconds = cluster.issue_token("acme"), get_slot_start() + 3600
        messages = b"".join(encode_request(index, start_seconds) for index in range(PLAN_COUNT))
        (cluster.directory / "messages.bin").write_bytes(messages)
        arguments = [f"https://{HOST}:{cluster.get_grpc_port(0)}", token, str(CALL_COUNT), READ_DELAY_MS]
        command = ["node", "-e", CLIENT_SOURCE, *arguments]
        with subprocess.Popen(command, cwd=cluster.directory, stdout=subprocess.PIPE) as client:
            time.sleep(3)
            # Node.js does not always report the close, so the node's socket is polled.
            while client.poll() is None and has_connection(cluster.get_grpc_port(0)):
                time.sleep(0.5)
            try:
                outcomes = json.loads(client.communicate(timeout=5)[0])
            except subprocess.TimeoutExpired:
                client.kill()
                outcomes = None
        print("exit code of the node:", cluster.processes[0].poll(), cluster.find_memory_errors(0))
        expected = "every call ends with a status"
        if outcomes is None:
            return True, expected, "the node's socket is closed, and calls are unfinished"
        if sum(outcomes.values()) < CALL_COUNT:
            raise TimeoutError(f"only {outcomes} of {CALL_COUNT} calls ended within 70 s")
        return "no status" in outcomes, expected, str(outcomes)


run_reproduction(check_promise)
