#!/usr/bin/env python3
"""Performs one step of a run on separate machines. Run it as root on every host at once. See docs/scaling.md."""

import argparse
import signal
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bundle import RunDirectory
from faults import add_fault_options
from load import run_load
from node_process import NodeProcess
from overload import add_overload_options, run_overload
from result_files import serve_directory
from verification import collect_records, export_listing, verify_records


class Host:
    """One role of this machine, and its directories. node and process are None on a host without a node."""

    def __init__(self, options, run, node):
        subdirectory = node["name"] if node and len(run.list_host_nodes(options.host)) > 1 else ""
        work_directory = options.work.resolve() / subdirectory
        self.name = options.host
        self.run = run
        self.build_directory = Path(__file__).resolve().parent.parent
        self.result_directory = options.work.resolve() / "results"
        self.download_directory = work_directory / "downloads"
        self.node = node
        self.role_name = node["name"] if node else self.name
        data_directory = (options.disk or options.work).resolve() / subdirectory / "skyway-benchmark-data"
        self.process = self.node and NodeProcess(self.run, self.node, work_directory, data_directory)
        self.result_directory.mkdir(parents=True, exist_ok=True)
        work_directory.mkdir(exist_ok=True)


def serve_results(host, *_):
    """Serves the result files to the other hosts until it is stopped. Use it on a private network only."""
    serve_directory(host.result_directory)


def start_node(host, options, node_options):
    """Replaces the running node and its data, and waits for health. Other options go to `skyway node`.

    Without --keep-data, --run must be a cluster that has never run, and under an hour old.
    """
    if host.process:
        host.process.stop_process(signal.SIGKILL)
        host.process.install_files(host.build_directory, node_options, options.keep_data)
        print(f"healthy after {host.process.start_process():.0f} s")


def stop_node(host, options, _):
    """Stops the node, and waits for its exit."""
    if host.process:
        host.process.stop_process(signal.SIGKILL if options.kill else signal.SIGTERM)


def create_parser():
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--run", type=Path, required=True, help="the output of `prepare.py cluster`")
    parser.add_argument("--host", required=True, help="this host's name, as given to prepare.py")
    parser.add_argument("--work", type=Path, required=True, help="a directory for logs and results")
    parser.add_argument("--disk", type=Path, help="the parent of the node's data directory; default: --work")
    commands = parser.add_subparsers(required=True)

    def add_command(name, handler):
        command = commands.add_parser(name, help=handler.__doc__, description=handler.__doc__, allow_abbrev=False)
        command.set_defaults(handler=handler)
        return command

    add_command("serve", serve_results)
    add_command("start", start_node).add_argument("--keep-data", action="store_true", help="restart with the data")
    add_command("stop", stop_node).add_argument("--kill", action="store_true", help="send SIGKILL, not SIGTERM")
    load = add_command("load", run_load)
    load.add_argument("number", type=int, help="a number that no earlier load on these hosts had")
    load.add_argument("rate", type=int, help="operations a second")
    load.add_argument("--seconds", type=int, default=30, help="the measured duration")
    load.add_argument("--warm-up-seconds", type=int, default=15)
    add_fault_options(load)
    add_overload_options(add_command("overload", run_overload))
    add_command("export", export_listing).add_argument("label", help="a name that no earlier export had")
    collect = add_command("collect", collect_records)
    collect.add_argument("label")
    collect.add_argument("numbers", type=int, nargs="+", help="the loads since the nodes' first start")
    add_command("verify", verify_records).add_argument("label")
    return parser


def main():
    parser = create_parser()
    options, other_options = parser.parse_known_args()
    if other_options and options.handler not in (start_node, run_load):
        parser.error(f"unrecognized arguments: {' '.join(other_options)}")
    run = RunDirectory(options.run.resolve())
    nodes = run.list_host_nodes(options.host)
    if options.handler is serve_results or (options.host in run.generator_hosts and not nodes):
        sys.exit(options.handler(Host(options, run, None), options, other_options))
    if options.host in run.generator_hosts and len(nodes) > 1:
        parser.error(f"generator host {options.host} has {len(nodes)} nodes, expected at most 1")
    with ThreadPoolExecutor(len(nodes) or 1) as executor:
        exit_codes = executor.map(lambda node: options.handler(Host(options, run, node), options, other_options), nodes)
        sys.exit(next(filter(None, list(exit_codes)), 0))


if __name__ == "__main__":
    main()
