#!/usr/bin/env bash
# Times backup, incremental backup, verify and restore with 700-byte values, on local clusters of 8 nodes.
# Usage, after `make build`: bench/backup.sh SHARD_COUNT KEY_COUNT WRITE_RATE
set -euo pipefail
shard_count=$1 key_count=$2 write_rate=$3
twinkv=$PWD/bin/twinkv
directory=$(mktemp -d)
cd "$directory"
trap '"$twinkv" dev down --dir cluster >/dev/null 2>&1; rm -rf "$directory"' EXIT
export TWINKV_CONFIG=$directory/cluster/client.toml

start_cluster() { "$twinkv" dev up --detach --dir cluster --shards "$shard_count" >/dev/null 2>&1; }

# time_command prints its first argument, the duration of the twinkv command in the others, and that command's counts.
time_command() {
  local TIMEFORMAT="$1: %R s (CPU %U+%S s)"
  time "$twinkv" "${@:2}" --output json >result.json 2>errors.txt || { tail -n 3 errors.txt; exit 1; }
  grep -E '^  "(key_count|request_id_count|.*_bytes|.*_shard_count)"' result.json | tr -d '" \n' || true
  echo
}

run_load() { "$twinkv" bench --quiet --value-size 700 --verify values "$@"; }

start_cluster
run_load --workload read-mostly --preload "$key_count" --duration 1s >/dev/null 2>&1
time_command "idle backup" backup idle
time_command "backup verify" backup verify idle
rm -r idle
time_command "replica verify" verify
run_load --rate "$write_rate" --duration 15s >load.txt 2>&1 &
time_command "backup under load" backup full
wait
time_command "incremental backup" backup incremental --incremental-from full
"$twinkv" dev down --dir cluster >/dev/null 2>&1
rm -rf cluster
start_cluster
time_command restore restore full incremental
