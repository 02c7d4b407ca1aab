# shellcheck shell=bash
# Sourced by the tests of the release archive. Its functions run in an installation's directory.

port=${SKYWAY_TEST_PORT:-9870}
work_directory=$(mktemp -d)
server_pid=
export SKYWAY_WARM_UP_SECONDS=0 SKYWAY_SESSION_FILE=$work_directory/sessions

stop_server() {
  if [[ -n $server_pid ]]; then
    kill "$server_pid" || true
    wait "$server_pid" || true
    server_pid=
  fi
}

# Usage: start_server EXPECTED_LOG_TEXT COMMAND...
start_server() {
  local expected_text=$1 log_file=$work_directory/server.log deadline=$((SECONDS + 900))
  shift
  : >"$log_file"
  "$@" >>"$log_file" 2>&1 &
  server_pid=$!
  until [[ $(<"$log_file") == *"$expected_text"* ]]; do
    if ((SECONDS > deadline)) || ! kill -0 "$server_pid"; then
      cat "$log_file" >&2
      echo "${0##*/}: '$*' did not print '$expected_text'" >&2
      exit 1
    fi
    sleep 0.2
  done
}

# Usage: expect_output EXPECTED_TEXT COMMAND...
expect_output() {
  local expected_text=$1 output
  shift
  if ! output=$("$@") || [[ $output != *"$expected_text"* ]]; then
    echo "${0##*/}: '$*' printed '$output', expected success and '$expected_text'" >&2
    exit 1
  fi
}

import_example_flight() {
  bin/skyway import examples/route.geojson --operator acme --start +10m --altitude-m 70 \
    --speed-mps 15
}

file_example_flight() {
  import_example_flight | bin/skyway submit --json
}

# Creates the directory of a secure cluster of one node, and exports an operator's token.
create_cluster() {
  echo '{}' >airspace.json
  cat >topology.json <<JSON
{"regions": [{"name": "dallas", "lat": 32.777, "lng": -96.797}],
 "nodes": [{"name": "dallas-0", "region": "dallas", "shard": 0, "host": "127.0.0.1",
            "api_port": $port, "peer_port": $((port + 1))}]}
JSON
  expect_output "Created secure cluster" \
    bin/skyway init --topology topology.json --airspace airspace.json --output cluster
  SKYWAY_TOKEN=$(bin/skyway token --cluster cluster --operator acme)
  export SKYWAY_TOKEN
}

start_node() {
  start_server '"serving"' bin/skyway node --cluster cluster --name dallas-0 --data data
}

trap 'stop_server; rm -rf "$work_directory"' EXIT
