"""The faults of a load. Each host applies those that concern its own node."""

import multiprocessing
import os
import random
import signal
import time

from result_files import download_file, publish_text

MEAN_BURST_SECONDS = 0.004


def sleep_until(wall_time):
    time.sleep(max(0, wall_time - time.time()))


def add_fault_options(parser):
    faults = parser.add_mutually_exclusive_group()
    faults.add_argument("--kill-every", type=int, metavar="SECONDS", help="kill and restart random nodes")
    faults.add_argument("--restart-in-turn", action="store_true", help="send SIGTERM to one node at a time")
    faults.add_argument("--fail", nargs="+", metavar="REGION", help="pause these regions, then kill and restart them")
    faults.add_argument("--starve", nargs="+", metavar="REGION", help="take half of these regions' CPU time")
    parser.add_argument("--silent-seconds", type=int, default=15, help="the duration of that pause")
    parser.add_argument("--erase", action="store_true", help="restart those regions with empty data directories")


def kill_node_if_drawn(host, start_time, options):
    offsets = range(0, options.seconds, options.kill_every)
    drawn_nodes = random.Random(options.number).sample(host.run.nodes, len(offsets))
    if host.node not in drawn_nodes:
        return None
    sleep_until(start_time + offsets[drawn_nodes.index(host.node)])
    host.process.stop_process(signal.SIGKILL)
    return host.process.start_process()


def restart_node_in_turn(host, start_time, options):
    sleep_until(start_time)
    index = host.run.nodes.index(host.node)
    if index > 0:
        name = f"restarted-{options.number}-{index - 1}"
        download_file(host.run.nodes[index - 1]["host"], name, host.download_directory, 2 * options.seconds)
    host.process.stop_process(signal.SIGTERM)
    seconds = host.process.start_process()
    publish_text(host.result_directory / f"restarted-{options.number}-{index}", "")
    return seconds


def fail_node(host, start_time, options):
    sleep_until(start_time)
    host.process.pause_process()
    time.sleep(options.silent_seconds)
    host.process.stop_process(signal.SIGKILL)
    if options.erase:
        host.process.erase_data()
    return host.process.start_process()


def occupy_processor(processor_index, end_time):
    """Preempts every other thread in bursts of random length, as a busy hypervisor does."""
    os.sched_setaffinity(0, {processor_index})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    while time.time() < end_time:
        burst_end_time = time.time() + random.expovariate(1 / MEAN_BURST_SECONDS)
        while time.time() < burst_end_time:
            pass
        time.sleep(random.expovariate(1 / MEAN_BURST_SECONDS))


def starve_machine(start_time, options):
    sleep_until(start_time - options.warm_up_seconds)
    arguments = [(index, start_time + options.seconds) for index in os.sched_getaffinity(0)]
    with multiprocessing.get_context("spawn").Pool(len(arguments)) as pool:
        pool.starmap(occupy_processor, arguments, chunksize=1)


def apply_faults(host, start_time, options):
    """Returns the seconds from this node's restart to its health, or None if it had no fault."""
    if host.node is None:
        return None
    if options.kill_every:
        return kill_node_if_drawn(host, start_time, options)
    if options.restart_in_turn:
        return restart_node_in_turn(host, start_time, options)
    if host.node["region"] in (options.fail or []):
        return fail_node(host, start_time, options)
    if host.node["region"] in (options.starve or []):
        starve_machine(start_time, options)
    return None
