#!/usr/bin/env bash
# Compares the changed bytes with what incremental backups read and transfer, after 300, 60 and 0 seconds of writes.
# Each node has an eighth of the replicas, the writes and the write buffer of one of 60 nodes with 20,000 shards and
# 60,000 writes/s. So a shard gets the same number of writes in each second and in each flush.
# Usage, after `make build`: bench/incremental-backup.sh WORKLOAD
set -euo pipefail
workload=$1
twinkv=$PWD/bin/twinkv
directory=$(mktemp -d)
cd "$directory"
trap '"$twinkv" dev down --dir cluster >/dev/null 2>&1; rm -rf "$directory"' EXIT
export TWINKV_CONFIG=$directory/cluster/client.toml

# count_read_bytes prints the bytes that the storage nodes have read so far, including those from the page cache.
count_read_bytes() {
  jq -r '"/proc/\(.pid)/io"' cluster/run/{east,west}-?.json | xargs awk '/^rchar/ {sum += $2} END {printf "%.0f", sum}'
}

# measure_backup continues the backup in its argument. The restart empties the block caches and postpones the scrub.
measure_backup() {
  "$twinkv" dev down --dir cluster >/dev/null 2>&1
  "$twinkv" dev up --detach --dir cluster >/dev/null
  sleep 3
  local initial_size received_size
  initial_size=$(count_read_bytes)
  # The counters of a process include those of its finished children.
  received_size=$("$twinkv" backup "after-$1" --incremental-from "$1" --output json >result.json 2>/dev/null &&
    read -r _ size <"/proc/$BASHPID/io" && echo "$size")
  jq -c --arg base "$1" --argjson read $(($(count_read_bytes) - initial_size)) \
    --argjson received $((received_size - $(stat -c %s "$1/manifest.json"))) \
    '{$base, key_count, data_bytes, read_bytes: $read, transferred_bytes: $received}' result.json
}

"$twinkv" dev up --detach --dir cluster --nodes 4 --shards 166 --cache-mib 32 >/dev/null
"$twinkv" bench --quiet --workload "$workload" --rate 10000 --duration 15s --verify values >/dev/null
"$twinkv" bench --quiet --workload "$workload" --rate 500 --duration 305s --verify values >/dev/null &
(sleep 5 && "$twinkv" backup 300s --unthrottled >/dev/null 2>&1) &
sleep 245
"$twinkv" backup 60s --incremental-from 300s >/dev/null 2>&1
wait
measure_backup 300s
measure_backup 60s
measure_backup after-60s
