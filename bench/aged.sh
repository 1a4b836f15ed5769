#!/usr/bin/env bash
# The aged run: fills a local cluster with old records, runs the payment-lifecycle workload at the reference
# run's 1,000 writes/s per node, and prints one line of JSON with the latency tail and the floor of this machine.
#
#   bench/aged.sh                                      # 30 minutes on 20 million records (60 GB)
#   RECORDS=2000000 DURATION=3m bench/aged.sh          # further arguments go to `twinkv bench`
#
# Environment: NODES (8), RECORDS (20000000), DURATION (30m), RATE (operations/s, of which 95% are writes),
# CACHE_MIB (256), and that of run.sh. The default SHARDS gives a node as many replicas as in the reference run.
set -euo pipefail
export NODES=${NODES:-8}
export SHARDS=${SHARDS:-$((NODES * 20000 / 60))} DEV_FLAGS="--cache-mib ${CACHE_MIB:-256} ${DEV_FLAGS:-}"
bench_directory=$(dirname "$0")

floor=$(go run -C "$bench_directory" ./floor -writers "$NODES" -duration 5s)
"$bench_directory/run.sh" --workload payment-lifecycle --preload "${RECORDS:-20000000}" --rate "${RATE:-$((NODES * 100000 / 95))}" \
	--connections $((NODES * 2000 / 60)) --duration "${DURATION:-30m}" --warmup 10s --verify answers "$@" |
	jq -c --argjson floor "$floor" '{floor_p50_ms: $floor.total_p50_ms, floor_p99_ms: $floor.total_p99_ms} + .'
