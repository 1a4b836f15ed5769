#!/usr/bin/env bash
# Prints the peak write rate through each interface, and the CPU time per write of the storage nodes, the proxies and
# the load generator.
# Usage: bench/interfaces.sh [TWINKV_BINARY]. The cluster's directory is below $TMPDIR.
# Environment: RATE (0, the peak), CONCURRENCY (2048), SHARD_COUNT (20000), DURATION_SECONDS (5), of which
# WARMUP_SECONDS (2) are not measured.
set -euo pipefail
readonly twinkv=${1:-bin/twinkv} seconds=${DURATION_SECONDS:-5} proxy_count=4
directory=$(mktemp --directory)
proxy_pids=()
trap 'kill "${proxy_pids[@]}" || true; "$twinkv" dev down --dir "$directory" >/dev/null; wait; rm -rf "$directory"' EXIT
"$twinkv" dev up --dir "$directory" --nodes 4 --shards "${SHARD_COUNT:-20000}" --detach >/dev/null 2>&1
export TWINKV_CONFIG=$directory/client.toml
mapfile -t node_pids < <("$twinkv" dev list --dir "$directory" --output json | jq '.[] | select(.role == "storage") | .pid')
for index in $(seq $proxy_count); do
  "$twinkv" proxy --grpc-address 127.0.0.1:0 --http-address 127.0.0.1:0 2>"$directory/proxy-$index.log" &
  proxy_pids+=($!)
  until [[ -s $directory/proxy-$index.log ]]; do sleep 0.05; done
done

sum_cpu_ticks() {
  local pid
  for pid; do cat "/proc/$pid/stat"; done | awk '{ sum += $14 + $15 } END { print sum }'
}

measure_peak() {
  local label=$1 node_ticks proxy_ticks report
  shift
  node_ticks=$(sum_cpu_ticks "${node_pids[@]}") proxy_ticks=$(sum_cpu_ticks "${proxy_pids[@]}")
  report=$(GOGC=800 "$twinkv" bench --workload unique-records --value-size 256 --rate "${RATE:-0}" --concurrency "${CONCURRENCY:-2048}" \
    --duration "${seconds}s" --warmup "${WARMUP_SECONDS:-2}s" --verify values --quiet --output json "$@")
  jq --raw-output --arg name "$label" --argjson scale "$((1000000 / $(getconf CLK_TCK) / seconds))" \
    --argjson nodes "$(($(sum_cpu_ticks "${node_pids[@]}") - node_ticks))" \
    --argjson proxies "$(($(sum_cpu_ticks "${proxy_pids[@]}") - proxy_ticks))" \
    '.writes_per_second as $rate | "\($name): \($rate | round) writes/s, p99 \(.write_p99_ms) ms, nodes \($nodes * $scale / $rate | round) us, " +
      "proxies \($proxies * $scale / $rate | round) us, generator \(.client_cpu_us_per_operation | round) us, " +
      "\(.error_count) errors"' <<<"$report"
}

list_proxies() { jq --raw-output --slurp "map(.$1_address // empty) | join(\",\")" "$directory"/proxy-*.log; }

# A new process takes page faults until its heap has grown, which would be charged to the first interfaces.
RATE=0 measure_peak warm-up --interface grpc --proxies "$(list_proxies grpc)" >/dev/null
measure_peak go
for interface in grpc http; do
  measure_peak "$interface" --interface "$interface"
  measure_peak "$interface proxy" --interface "$interface" --proxies "$(list_proxies "$interface")"
done
measure_peak "go again"
