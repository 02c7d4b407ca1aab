"""Runs scripted cases on secure nodes: archiving, and the steps by which release 0.1.0 failed. Needs libfaketime."""

import argparse
import asyncio
import sys
import time
import traceback
from pathlib import Path

from archive_cases import ArchiveCases
from cluster import SKYWAY, Cluster
from outage_cases import OutageCases
from restore_cases import RestoreCases
from shard_cases import ShardCases
from usage_cases import UsageCases

GROUPS = {
    "usage": UsageCases,
    "outage": OutageCases,
    "restore": RestoreCases,
    "shard": ShardCases,
    "archive": ArchiveCases,
}


async def run_group(group, options):
    """Runs the group's check_ methods in source order on one cluster, and returns the results."""
    launcher = options.backup_by if group == "restore" else SKYWAY
    directory, shard_count = options.output.resolve() / group, 2 if group in ("shard", "archive") else 1
    async with Cluster(directory, 3, shard_count, True, options.port, launcher=launcher) as cluster:
        cases = GROUPS[group](cluster)
        try:
            await cases.wait_until_healthy()
            for name in vars(type(cases)):
                if name.startswith("check_") and options.case in name:
                    print(time.strftime("%X"), group, name, flush=True)
                    await getattr(cases, name)()
        except Exception as error:
            traceback.print_exc()
            cases.report_result(f"the group {group} completes", False, error)
        return cases.results


async def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output", type=Path, help="a new directory")
    parser.add_argument("--group", action="append", choices=GROUPS, help="default: all")
    parser.add_argument("--case", default="", help="run only the cases whose name contains this text")
    parser.add_argument("--backup-by", type=Path, default=SKYWAY, help="bin/skyway of the release that is backed up")
    parser.add_argument("--backlog-plans", type=int, default=5000, help="0.1.0 stopped after about 230,000")
    parser.add_argument("--port", type=int, default=27600, help="the first of about 100 ports")
    options = parser.parse_args()
    ShardCases.backlog_plan_count = options.backlog_plans
    results = [result for group in options.group or GROUPS for result in await run_group(group, options)]
    print(f"{sum(results)} of {len(results)} passed")
    return not all(results)


if __name__ == "__main__":
    sys.exit(asyncio.run(main()))
