#!/usr/bin/env python3
"""`config token-keys --base-version N` is refused by its own first step, after it has changed the configuration.

Promises: J2 (exit code 3 means refused, and only a stale base version is refused; a dry run reports what would happen), K6.

Trigger: the documented option --base-version, with the latest version. With --control, it is omitted.

Running time: about 25 s.
"""

from layout_cluster import IS_CONTROL, Cluster, run_reproduction


def run_scenario():
    with Cluster("a", is_secure=True, base_port=16250) as cluster:
        cluster.start_cluster()
        arguments = ["config", "token-keys", "--revoke-earlier", *([] if IS_CONTROL else ["--base-version=0"])]
        cluster.run_checked_command(*arguments, "--dry-run")
        exit_code, output = cluster.run_command(*arguments)
        old_token_status, _ = cluster.send_request("a-0", "/v1/state")
        new_token = cluster.issue_token("admin", "configuration")
        version = cluster.send_request("a-0", "/v1/configuration?consistency=latest", token=new_token)[1]["version"]
        return (
            "exit code 0, and an earlier token gets 401",
            f"exit code {exit_code} ({output.strip().splitlines()[-1]}); the version rose from 0 to {version}; "
            f"an earlier token gets {old_token_status}",
            exit_code != 0 or old_token_status != 401,
        )


run_reproduction(run_scenario)
