#!/usr/bin/env bash
# Runs the single-machine measurements of docs/using/performance.md, and prints one line for each.
#
#   bench/targets.sh                   # all of them
#   bench/targets.sh reference peak    # some
#
# Environment: DURATION (20s), WARMUP (5s, a part of DURATION), and that of run.sh.
set -euo pipefail
run="$(dirname "$0")/run.sh"
timing=(--duration "${DURATION:-20s}" --warmup "${WARMUP:-5s}")

# Like the peers in this directory, the peak has small values and no link delay.
run_peak() {
	NODES=4 DEV_FLAGS="--rtt 0s ${DEV_FLAGS:-}" "$run" "${timing[@]}" --rate 0 --value-size 256 --concurrency "${CONCURRENCY:-16384}" "$@"
}

# 60,000 conditional writes/s on six nodes with four cores each.
run_six_nodes() {
	NODES=6 CORES_PER_NODE=4 DEV_FLAGS="--gomaxprocs 4 ${DEV_FLAGS:-}" \
		"$run" "${timing[@]}" --rate 63200 --connections 200 --workload payment-lifecycle --preload 200000 --verify answers
}

measure_target() {
	case $1 in
	reference) "$run" "${timing[@]}" --rate 60000 --connections 2000 ;;
	unique-60-nodes) "$run" "${timing[@]}" --rate 60000 --connections 2000 --workload unique-records ;;
	hot-key-60-nodes) "$run" "${timing[@]}" --rate 60000 --connections 2000 --workload hot-key ;;
	peak) run_peak --workload unique-records ;;
	peak-200-shards) SHARDS=200 run_peak --workload unique-records ;;
	peak-tls) DEV_FLAGS="--tls ${DEV_FLAGS:-}" run_peak --workload unique-records ;;
	put-if-absent | transactions | hot-key | heavy-deletes | payment-lifecycle) run_peak --workload "$1" ;;
	debits) NODES=8 "$run" "${timing[@]}" --rate 32000 --workload conditional-debits --verify full ;;
	debits-peak) NODES=8 "$run" "${timing[@]}" --rate 0 --workload conditional-debits --verify full ;;
	six-nodes) run_six_nodes ;;
	six-nodes-one-dead) KILLED_NODE=east-1 run_six_nodes ;;
	reads) NODES=8 GENERATOR_GOGC=800 "$run" "${timing[@]}" --rate 200000 --workload read-mostly ;;
	*) echo "unknown measurement: $1" >&2 && return 2 ;;
	esac
}

(($#)) || set -- reference unique-60-nodes hot-key-60-nodes peak peak-200-shards peak-tls put-if-absent transactions hot-key reads debits debits-peak \
	six-nodes six-nodes-one-dead
for name; do
	echo "$name $(measure_target "$name")"
done
