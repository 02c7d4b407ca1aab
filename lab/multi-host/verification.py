"""Saves the shards' listings, and verifies the loads on all generator hosts in parallel."""

import json
import os
import signal
import subprocess
import sys
import time

from bundle import start_lab_command
from result_files import download_available_files, download_files, publish_text, retry_call


def list_reporting_nodes(run):
    return [node for node in run.nodes if node["shard"] == 0 or node in run.list_exporting_nodes()]


def read_final_digest(host):
    """Fails until the node is healthy and has decided every plan. An earlier export would lack deferred plans."""
    digests = []
    for _ in range(2):
        time.sleep(3)
        host.run.call_api(host.node, "/v1/health")
        digests.append(json.loads(host.run.call_api(host.node, "/v1/state?consistency=latest", 30))["digest"])
    if digests[0] != digests[1]:
        raise OSError("the digest is still changing")
    return digests[0]


def export_listing(host, options, _):
    """Records each region's digest, then stops one node of each shard and exports its plans."""
    if host.node is None:
        return 0
    if host.node in list_reporting_nodes(host.run):
        digest = retry_call(lambda: read_final_digest(host), "waiting for a final state", 300)
        publish_text(host.result_directory / f"digest-{options.label}-{host.role_name}", digest)
    if host.node not in host.run.list_exporting_nodes():
        return 0
    download_digests(host, options.label)
    host.process.stop_process(signal.SIGTERM)
    listing_file = host.result_directory / f"listing-{options.label}-{host.role_name}"
    arguments = [
        *("bench", "export-listing", "--cluster", host.run.cluster_directory, "--name", host.node["name"]),
        *("--data", host.process.data_directory, "--output", f"{listing_file}.tmp"),
    ]
    exit_code = start_lab_command(host.build_directory, arguments).wait()
    if exit_code == 0:
        os.replace(f"{listing_file}.tmp", listing_file)
    return exit_code


def download_digests(host, label):
    """Each region's digest covers all shards, so no node may stop before they are recorded."""
    sources = [(node["host"], f"digest-{label}-{node['name']}") for node in list_reporting_nodes(host.run)]
    if not download_available_files(sources, host.download_directory / label, 300):
        sys.exit("no region has recorded its digest")


def collect_records(host, options, _):
    """Copies the digests, listings and histories to every generator host. The nodes' hosts are then free."""
    run, label = host.run, options.label
    if host.name in run.generator_hosts:
        download_digests(host, label)
        sources = [(node["host"], f"listing-{label}-{node['name']}") for node in run.list_exporting_nodes()]
        for number in options.numbers:
            sources += [(name, f"history-{number}-{part}") for part, name in enumerate(run.generator_hosts)]
        download_files(sources, host.download_directory / label)
    return 0


def verify_records(host, options, _):
    """Verifies this generator host's part of the collected records, and prints the regions' digest."""
    hosts = list(dict.fromkeys(host.run.generator_hosts))
    if host.name not in hosts:
        return 0
    directory = host.download_directory / options.label
    arguments = [
        *("verify", "--cluster", host.run.cluster_directory, "--clock-skew-ms", 5),
        *("--part", f"{hosts.index(host.name)}/{len(hosts)}"),
        *(f"--listing={file}" for file in directory.glob("listing-*")),
        *directory.glob("history-*"),
    ]
    jvm_options = [
        *("-XX:MaxRAMPercentage=85", "-Xmn2g", "-XX:+UseParallelGC"),
        *("-XX:+UseTransparentHugePages", "-XX:+UseCompactObjectHeaders"),
    ]
    process = start_lab_command(host.build_directory, arguments, jvm_options, stdout=subprocess.PIPE, text=True)
    findings = process.communicate()[0]
    print(findings, end="")
    for file in directory.glob("digest-*"):
        if file.read_text() not in findings:
            sys.exit(f"{file.name} is {file.read_text()}, which is not the digest of the listings")
    return process.returncode
