# shellcheck shell=bash
# Sourced by bin/test and .ci/run, which set max_job_count. Runs commands concurrently, each with its own log.

log_directory=$(mktemp -d)
job_names=()

# Usage: start_job NAME COMMAND... Blocks while max_job_count jobs run.
start_job() {
  while (($(jobs -rp | wc -l) >= ${max_job_count:?})); do sleep 0.2; done
  job_names+=("$1")
  # A job is a process group of its own, so that stop_jobs reaches its descendants.
  set -m
  run_job "$@" </dev/null &
  set +m
}

run_job() {
  local name=$1 prefix=$log_directory/$1 result=passed wall_seconds user_seconds system_seconds load
  local TIMEFORMAT='%0R %0U %0S'
  shift
  # In a condition, bash would ignore errexit within a command that is a function.
  set +e
  { time {
    (
      set -e
      "$@"
    ) >"$prefix.log" 2>&1
  }; } 2>"$prefix.time"
  local exit_code=$?
  ((exit_code == 0)) || result=FAILED
  read -r wall_seconds user_seconds system_seconds <"$prefix.time"
  read -r load _ </proc/loadavg
  printf '%-6s %-20s %4d s, %5d s of CPU, load %s\n' \
    $result "$name" "$wall_seconds" $((user_seconds + system_seconds)) "$load" | tee "$prefix.result"
}

has_job_ended() {
  [[ -s $log_directory/$1.result ]]
}

has_job_passed() {
  grep -qs ^passed "$log_directory/$1.result"
}

# Waits for all jobs, prints the logs of those that have failed, and returns 1 if there are any.
wait_for_jobs() {
  local name exit_code=0
  wait
  for name in "${job_names[@]}"; do
    if ! has_job_passed "$name"; then
      printf '\n======== Output of %s, which FAILED ========\n' "$name"
      cat "$log_directory/$name.log"
      exit_code=1
    fi
  done
  return $exit_code
}

stop_jobs() {
  local process_id
  for process_id in $(jobs -rp); do kill -- "-$process_id" || true; done
  wait
  rm -rf "$log_directory"
}

trap stop_jobs EXIT
