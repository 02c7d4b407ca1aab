#!/usr/bin/env python3
"""J12: after one EIO (or ENOSPC, with --enospc) while a node writes the stubs, a repeated `archive` waits until its timeout and fails.

A preloaded library fails one write of the node to a table file in stubs. --control injects no error.
Needs gcc and libfaketime.
"""

import subprocess
import sys
import time

from maintenance_harness import IS_CONTROL, Cluster, create_flight, derive_cell, require, run_script

ERROR_NAME = "ENOSPC" if "--enospc" in sys.argv else "EIO"
LIBRARY_SOURCE = r"""
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t write(int descriptor, const void *buffer, size_t byte_count) {
  char link[64], path[4096] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/stubs/") && strstr(path, ".sst")
      && unlink(getenv("FAULT_FILE")) == 0) {
    errno = ERROR_NUMBER;
    return -1;
  }
  return syscall(SYS_write, descriptor, buffer, byte_count);
}
"""


class FaultInjectionCluster(Cluster):
    def create_environment(self, heap_mib):
        environment = super().create_environment(heap_mib)
        libraries = f"{environment.get('LD_PRELOAD', '')} {self.directory / 'fault.so'}"
        return environment | {"LD_PRELOAD": libraries.strip(), "FAULT_FILE": str(self.directory / "fault")}


def check_archive():
    with FaultInjectionCluster(14500, region_count=1) as cluster:
        command = ["gcc", "-shared", "-fPIC", "-x", "c", "-o", cluster.directory / "fault.so", "-"]
        subprocess.run(command, input=LIBRARY_SOURCE.replace("ERROR_NUMBER", ERROR_NAME), text=True, check=True)
        cluster.clock_offset_seconds = -3 * 86400
        cluster.initialize_cluster()
        cluster.start_nodes()
        cluster.submit_plan(create_flight("flight", [derive_cell()], cluster.get_time() + 600), "admitted")
        cluster.skip_time(3 * 86400)
        fault_file = cluster.directory / "fault"
        if not IS_CONTROL:
            fault_file.touch()
        arguments = ["archive", "--older-than-days", 1, "--directory", cluster.directory / "archive", "--wait-minutes"]
        output = cluster.run_on_cluster(*arguments, 0, must_succeed=False)[1]
        require("Archived 1 plans" in output, output)
        deadline = time.monotonic() + 60
        while fault_file.exists():
            require(time.monotonic() < deadline, "the node has not written a table file in stubs within 60 s")
            time.sleep(0.2)
        exit_code, output = cluster.run_on_cluster(*arguments, 1, must_succeed=False)
        cluster.wait_until_healthy()
        return "the repeated command exits with 0", f"exit code {exit_code}: {output}", exit_code != 0


run_script(check_archive)
