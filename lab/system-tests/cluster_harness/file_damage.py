"""The kinds of file in a data directory, the offsets of their fields, and the damage that a sweep does to them."""

import os
import random
import re
import struct
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path

from .disk_faults import SECTOR_BYTES, DiskFaults

# Returns the offset of a field in the content of a file. A negative offset counts from its end.
FieldLocator = Callable[[bytes], int]
LOG_SALT_OFFSET = 16


def at_offset(offset: int) -> FieldLocator:
    return lambda _: offset


def at_fraction(fraction: float) -> FieldLocator:
    return lambda content: int(fraction * len(content))


def list_binary_fields(start: FieldLocator, prefix: str = "", **byte_counts: int) -> dict[str, FieldLocator]:
    """Locates the last byte of each of the consecutive fields from start on."""

    def create_locator(offset: int) -> FieldLocator:
        return lambda content: start(content) + offset

    fields, offset = {}, 0
    for name, byte_count in byte_counts.items():
        offset += byte_count
        fields[prefix + name] = create_locator(offset - 1)
    return fields


def list_text_fields(*names: str) -> dict[str, FieldLocator]:
    """Locates the key and the value of each name, in JSON or in key=value pairs."""

    def create_locator(name: str, group: int) -> FieldLocator:
        def locate_field(content: bytes) -> int:
            match = re.search(rb"\b(" + name.encode() + rb')"?\s*[:=][\s"\[{]*(.)', content, re.DOTALL)
            if match is None:
                raise LookupError(f"{content[:300]!r} has no field {name}")
            return match.start(group)

        return locate_field

    return {
        f"{name}-{part}": create_locator(name, group) for name in names for part, group in (("key", 1), ("value", 2))
    }


def find_log_owner_end(content: bytes) -> int:
    return 26 + int.from_bytes(content[24:26], "big")


def find_last_frame(content: bytes) -> int:
    salt = content[LOG_SALT_OFFSET : LOG_SALT_OFFSET + 8]
    offsets = range(SECTOR_BYTES, len(content), SECTOR_BYTES)
    return max((offset for offset in offsets if content[offset + 8 : offset + 16] == salt), default=SECTOR_BYTES)


def find_last_manifest_record(content: bytes) -> int:
    offset = 0
    while (end_offset := offset + 7 + struct.unpack_from("<H", content, offset + 4)[0]) + 7 <= len(content):
        offset = end_offset
    return offset


def find_text(text: bytes) -> FieldLocator:
    return lambda content: content.rindex(text)


@dataclass(frozen=True)
class FileKind:
    """pattern is relative to the data directory, and ** matches the directory of a later generation.

    Of several matching files, the sweep takes the one at file_index, or else any. A start writes a file with
    is_rewritten again. The sweep fails if its cluster lacks a file, unless that has is_optional.
    """

    name: str
    pattern: str
    fields: Mapping[str, FieldLocator]
    is_scrubbed: bool = False
    file_index: int | None = None
    needs_maintenance: bool = False
    is_rewritten: bool = False
    is_optional: bool = False

    def list_files(self, data_directory: Path) -> list[Path]:
        files = sorted(data_directory.glob(self.pattern))
        return files if self.file_index is None or not files else [files[self.file_index]]


START, MIDDLE = at_offset(0), {"middle": at_fraction(0.5)}
CHECKED_FIELDS = {"content": START, "checksum": at_offset(-1)}
IDENTITY_FIELDS = list_text_fields(
    "format_version", "format_1_fingerprints", "cluster_id", "node_name", "shard_map", "checksum"
)
LAYOUT_FIELDS = list_text_fields("checksum", "generation", "peer_port") | {"start": START}
LOG_HEADER_FIELDS = list_binary_fields(START, magic=4, version=4, number=8, salt=8, owner_length=2, owner=1)
LOG_HEADER_FIELDS |= list_binary_fields(find_log_owner_end, filled_length=4, checksum=4)
FRAME_BYTE_COUNTS = {"checksum": 4, "length": 4, "salt": 8, "sequence": 8, "record_length": 4, "record": 1}
LOG_FIELDS = {
    **LOG_HEADER_FIELDS,
    **list_binary_fields(at_offset(SECTOR_BYTES), "first_frame_", **FRAME_BYTE_COUNTS),
    **list_binary_fields(find_last_frame, "last_frame_", **FRAME_BYTE_COUNTS),
}
BLOCK_FIELDS = {"summary": START, "first_plan": at_offset(80), **MIDDLE, "last_plan": at_offset(-1)}
DESCRIPTOR_FIELDS = list_binary_fields(
    START, position=8, max_end=8, latest_end=8, offset=8, length=4, block_checksum=4, checksum=4
) | {"last_descriptor": at_offset(-1)}
IMAGE_FIELDS = list_binary_fields(
    START, version=4, checksum=4, word_count=8, first_block=8, end_block=8, hash=8, least_end=8, record=1
)
RUN_FIELDS = list_binary_fields(START, capacity=8, entry_count=8, padding=488, page_index=4, checksum=4, filter=8)
RUN_FIELDS |= {"sample": at_offset(1024), "entry": at_offset(-512)}
MANIFEST_FIELDS = {
    **list_binary_fields(START, "first_", checksum=4, length=2, type=1, payload=1),
    **list_binary_fields(find_last_manifest_record, "last_", checksum=4, length=2, type=1, payload=1),
}
TABLE_FIELDS = {
    "data": at_offset(4),
    "properties": find_text(b"rocksdb.block.based"),
    "meta_index": find_text(b"partitionedfilter"),
    "footer": at_offset(-45),
    "magic": at_offset(-1),
}
STORE = "**/state/store*"


def list_database_kinds(name: str, *, needs_maintenance: bool) -> list[FileKind]:
    return [
        FileKind(f"{name}/{pattern}", f"{STORE}/{name}/{pattern}", fields, is_scrubbed, None, needs_maintenance)
        for pattern, fields, is_scrubbed in [
            ("CURRENT", {"prefix": START, "number": at_offset(-2), "newline": at_offset(-1)}, True),
            ("MANIFEST-*", MANIFEST_FIELDS, True),
            ("*.sst", TABLE_FIELDS, True),
            ("IDENTITY", MIDDLE, False),
            ("OPTIONS-*", MIDDLE, False),
            ("*.log", {}, False),
            ("LO[CG]*", {}, False),
        ]
    ]


BLOCKS = FileKind("plans.blocks", f"{STORE}/plans.blocks", BLOCK_FIELDS, is_scrubbed=True)
REPAIRED_BLOCK = FileKind("repaired", f"{STORE}/repaired/*", CHECKED_FIELDS, is_scrubbed=True)
TRAFFIC_SAMPLE = FileKind("traffic-sample", "traffic-sample.json.gz", MIDDLE)
LOG_SEGMENTS = [
    FileKind("log-segment", "**/state/log/*.log", LOG_FIELDS, is_scrubbed=True, file_index=0),
    FileKind("prepared-segment", "**/state/log/*.log", LOG_HEADER_FIELDS, is_scrubbed=True, file_index=-1),
]
FILE_KINDS = [
    FileKind("identity", "**/identity.properties", IDENTITY_FIELDS, is_rewritten=True),
    FileKind("lock", "**/lock", {}),
    FileKind("log-used", "**/log-used", {}, is_rewritten=True),
    FileKind("log-lost", "**/log-lost", {}, is_optional=True),
    FileKind("first-log", "**/first-log", {}, is_optional=True),
    FileKind("cluster-version", "cluster-version", list_text_fields("active", "pinned", "base_version", "checksum")),
    FileKind("disk-history", "disk-history", CHECKED_FIELDS),
    FileKind("started-shards", "started-shards", {"content": START}, is_optional=True),
    FileKind("started-shards.checked", "started-shards.checked", CHECKED_FIELDS, is_optional=True),
    FileKind("data-layout", "data-layout/layout.json", LAYOUT_FIELDS, is_rewritten=True),
    FileKind("layout", "layout.json", LAYOUT_FIELDS, needs_maintenance=True),
    FileKind("moves", "moves.json", list_text_fields("count", "peer_port", "checksum"), needs_maintenance=True),
    FileKind("suspensions", "suspensions.json", list_text_fields("operator", "version", "suspended", "checksum")),
    FileKind(
        "start-position", "start-position", list_binary_fields(START, value=8, complement=8), needs_maintenance=True
    ),
    TRAFFIC_SAMPLE,
    *LOG_SEGMENTS,
    FileKind("spare-segment", "**/state/log/*.spare", MIDDLE, is_optional=True),
    BLOCKS,
    REPAIRED_BLOCK,
    FileKind("plans.descriptors", f"{STORE}/plans.descriptors", DESCRIPTOR_FIELDS, is_scrubbed=True),
    FileKind("committed-position", f"{STORE}/committed-position", CHECKED_FIELDS, is_rewritten=True),
    FileKind("image", f"{STORE}/image/*", IMAGE_FIELDS),
    FileKind("index/*.run", f"{STORE}/index/*.run", RUN_FIELDS, is_scrubbed=True),
    *list_database_kinds("index", needs_maintenance=False),
    FileKind("stubs-used", f"{STORE}/stubs-used", {}, needs_maintenance=True),
    *list_database_kinds("stubs", needs_maintenance=True),
]


@dataclass(frozen=True)
class DamageCase:
    """fault is flip, truncate, delete or unreadable. Only a flip has a field."""

    kind: FileKind
    is_running: bool
    fault: str
    field: str = ""

    def __str__(self) -> str:
        return ":".join(["running" if self.is_running else "stopped", self.kind.name, self.fault, self.field]).strip(
            ":"
        )

    def damage_file(self, file: Path, generator: random.Random, faults: DiskFaults) -> None:
        content = file.read_bytes()
        # A log segment ends with unwritten space.
        used_bytes = find_last_frame(content) + 1 if self.kind in LOG_SEGMENTS else len(content)
        if self.fault == "delete":
            file.unlink()
        elif self.fault == "truncate":
            os.truncate(file, int(generator.random() * used_bytes))
        elif self.fault == "unreadable":
            faults.fail_reads(file, int(generator.random() * used_bytes))
        elif content:
            offset = self.kind.fields[self.field](content) % len(content)
            with file.open("r+b", buffering=0) as stream:
                os.pwrite(stream.fileno(), bytes([content[offset] ^ 1 << generator.randrange(8)]), offset)
                os.fsync(stream.fileno())


def list_cases(kinds: Sequence[FileKind], generator: random.Random) -> list[DamageCase]:
    """A running node takes a scrub's time for a case, so it gets a flip in only one field of each kind."""
    cases = []
    for kind in kinds:
        faults = ["delete", "truncate", "unreadable"] if kind.fields else ["delete", "unreadable"]
        cases += [DamageCase(kind, is_running, fault) for is_running in (False, True) for fault in faults]
        cases += [DamageCase(kind, False, "flip", field) for field in kind.fields]
        if kind.fields:
            cases.append(DamageCase(kind, True, "flip", generator.choice(list(kind.fields))))
    generator.shuffle(cases)
    return cases
