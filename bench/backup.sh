#!/usr/bin/env bash
# Times backup, verify and restore with 700-byte values, on local clusters of NODES nodes (default 8).
# With a WRITE_RATE above 0, it instead prints the write p99 beside repeated backups and scans.
# Usage, after `make build`: bench/backup.sh SHARD_COUNT KEY_COUNT WRITE_RATE
set -euo pipefail
shard_count=$1 key_count=$2 write_rate=$3
twinkv=$(realpath "${TWINKV:-bin/twinkv}")
directory=$(mktemp -d)
cd "$directory"
trap '"$twinkv" dev down --dir cluster >/dev/null 2>&1; rm -rf "$directory"' EXIT
export TWINKV_CONFIG=$directory/cluster/client.toml

start_cluster() { "$twinkv" dev up --detach --dir cluster --nodes "${NODES:-8}" --shards "$shard_count" >/dev/null 2>&1; }

# time_command prints its first argument, the duration of the twinkv command in the others, and that command's counts.
time_command() {
  local TIMEFORMAT="$1: %R s (CPU %U+%S s)"
  time "$twinkv" "${@:2}" --output json >result.json 2>errors.txt || { tail -n 3 errors.txt; exit 1; }
  grep -E '^  "(key_count|request_id_count|.*_bytes|.*_shard_count)"' result.json | tr -d '" \n' || true
  echo
}

# evict_files removes the files of all nodes from the page cache.
evict_files() { find cluster -type f -size +64k -print0 | xargs -0 -P 8 -I {} dd if={} iflag=nocache count=0 status=none || true; }

run_load() { "$twinkv" bench --quiet --value-size 700 --verify values "$@"; }

# measure_p99 prints its first argument, and the write p99 while the twinkv command in the others repeats.
measure_p99() {
  local deadline=$((SECONDS + 10)) run_count=0
  run_load --rate "$write_rate" --duration 9s --warmup 2s --output json >load.json 2>errors.txt &
  sleep 1
  while (($# > 1 && SECONDS < deadline)); do
    timeout $((deadline - SECONDS)) "$twinkv" "${@:2}" >/dev/null 2>progress.txt || (($? == 124))
    run_count=$((run_count + 1))
    rm -rf repeated
  done
  wait
  echo "p99 $1: $(jq .write_p99_ms load.json) ms ($run_count started) $(grep -s ^copied progress.txt | tail -n 1)"
  rm -f progress.txt
}

start_cluster
run_load --workload read-mostly --preload "$key_count" --duration 1s >/dev/null 2>&1
sleep 3 # The nodes throttle a backup until they have been idle for two snapshots.
if ((write_rate > 0)); then
  time_command backup backup full >/dev/null
  measure_p99 steady
  measure_p99 "beside backups" backup repeated
  measure_p99 "beside scans" scan ""
  measure_p99 "beside scans of a snapshot" scan "" --snapshot "$("$twinkv" snapshot create --output json | jq -r .snapshot)"
  measure_p99 steady
  measure_p99 "beside incremental backups" backup repeated --incremental-from full
  exit
fi
evict_files
time_command "cold backup" backup full
time_command "backup verify" backup verify full
evict_files
time_command "cold replica verify" verify
time_command "warm backup" backup repeated
time_command "warm replica verify" verify
"$twinkv" dev down --dir cluster >/dev/null 2>&1
rm -rf cluster
start_cluster
time_command restore restore full
