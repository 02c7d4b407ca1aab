"""Joins the records that journal/time-table.patch writes into the phases of each sampled plan."""

import bisect
import collections
import enum
import itertools
import json
import struct
from pathlib import Path

NETWORK = json.loads(Path(__file__).with_name("link-delays.json").read_text())
LEADER_MASK = 1023

# The constants of Trace.java, in their order.
Kind = enum.IntEnum(  # type: ignore[misc]
    "Kind",
    "PARSED FILING PROPOSED SEEN COMMITTED DURABLE CLOSED WORKER_COMMITTED WORKER_CLOSED DECIDED ANSWERED "
    "LATE_POLL LONG_STEP SYNCED SEQUENCED FORWARDED REFUSED STARTED SENT FINISHED",
)
Record = collections.namedtuple("Record", "time detail key value thread")

# `node` is the one on which the plan waited, or None for the generator and the emulated delay.
Phase = collections.namedtuple("Phase", "start end node")


class Trace:
    """One machine's records between two times, in Unix microseconds."""

    def __init__(self, directory, start_time, end_time):
        self.by_key = collections.defaultdict(list)
        self.series = collections.defaultdict(list)
        for file in directory.glob("trace-*"):
            for header, time, key, value in struct.iter_unpack("<4q", file.read_bytes()):
                if start_time <= time < end_time:
                    kind, record = header & 255, Record(time, header >> 8 & 0xFFFFFF, key, value, header >> 32)
                    if kind in (Kind.DURABLE, Kind.WORKER_CLOSED):
                        self.series[kind, record.detail].append(record)
                    elif kind in (Kind.CLOSED, Kind.LATE_POLL, Kind.LONG_STEP, Kind.SYNCED):
                        self.series[kind, 0].append(record)
                    else:
                        self.by_key[kind, key].append(record)

    def list_records(self, kind, key):
        return self.by_key.get((kind, key), [])

    def find_passing(self, kind, detail, position):
        """Returns the first record of a rising series that reaches position, or raises IndexError."""
        records = self.series[kind, detail]
        return records[bisect.bisect_left(records, position, key=lambda record: record.key)]


def get_delay_micros(*route):
    return sum(NETWORK["rtt_ms"][source][target] * 500 for source, target in itertools.pairwise(route))


def compute_phases(key, generator, nodes):
    """Returns the plan's position and its consecutive phases, or raises IndexError if a record is missing."""
    started, sent = generator.list_records(Kind.STARTED, key)[0], generator.list_records(Kind.SENT, key)[-1]
    index, node = sent.detail, nodes[sent.detail]
    parsed, filing, proposed, sequenced, answered = (
        node.list_records(kind, key)[-1 if kind == Kind.ANSWERED else 0]
        for kind in (Kind.PARSED, Kind.FILING, Kind.PROPOSED, Kind.SEQUENCED, Kind.ANSWERED)
    )
    position = answered.value
    leader = position & LEADER_MASK
    committed, decided = node.list_records(Kind.COMMITTED, position)[0], node.list_records(Kind.DECIDED, position)[0]
    voter = committed.detail - 1 if committed.detail else index
    closed = node.find_passing(Kind.CLOSED, 0, position)
    delivered = [node.find_passing(Kind.WORKER_CLOSED, decided.detail, position)]
    delivered += node.list_records(Kind.WORKER_COMMITTED, position)
    stamp_time = nodes[leader].list_records(Kind.SEEN, position)[0].time
    vote_time = min(committed.time, nodes[voter].find_passing(Kind.DURABLE, leader, position).time)
    closed_time = min(decided.time, max(closed.time, committed.time))
    ends = {
        "generator's lateness": (started.time, None),
        "steering and retries": (sent.time, None),
        "network and API poll": (parsed.time - parsed.value, index),
        "admission and parsing": (parsed.time, index),
        "queue for filing": (filing.time, index),
        "filing": (proposed.time, index),
        "protocol poll": (sequenced.time, index),
        "stamp or forward": (stamp_time, leader),
        "delay to the voter": (stamp_time + get_delay_micros(leader, voter), None),
        "entry: pacing, network, poll": (nodes[voter].list_records(Kind.SEEN, position)[0].time, voter),
        "voter's sync": (vote_time, voter),
        "delay from the voter": (vote_time + get_delay_micros(voter, index), None),
        "vote: pacing, network, poll": (committed.time, index),
        "watermarks": (closed_time, closed.detail),
        "queue for deciding": (min(decided.time, max(closed_time, *(record.time for record in delivered))), index),
        "deciding": (decided.time, index),
        "queue for the answer": (answered.time, index),
        "answer and network": (generator.list_records(Kind.FINISHED, key)[0].time, index),
    }
    starts = [started.time - started.value, *(end for end, _ in ends.values())]
    return position, {name: Phase(start, *end) for start, (name, end) in zip(starts, ends.items(), strict=False)}
