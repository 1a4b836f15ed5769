#!/usr/bin/env bash
# Runs the single-machine measurements of docs/using/performance.md, and prints one line for each.
#
#   bench/targets.sh                   # all of them
#   bench/targets.sh reference peak    # some
#
# Environment: DURATION (20s), WARMUP (5s, a part of DURATION), CONCURRENCY (of the peaks), CORES (8, of each node of
# two-primaries), and that of run.sh.
set -euo pipefail
run="$(dirname "$0")/run.sh"
timing=(--duration "${DURATION:-20s}" --warmup "${WARMUP:-5s}")

# Like the peers in this directory, a peak has no link delay. The first argument is the default number of writes in flight.
run_peak() {
	NODES=${NODES:-8} GENERATOR_GOGC=400 DEV_FLAGS="--rtt 0s ${DEV_FLAGS:-}" \
		"$run" "${timing[@]}" --rate 0 --connections 16 --concurrency "${CONCURRENCY:-$1}" "${@:2}"
}

run_small_peak() { run_peak 65536 --value-size 256 "$@"; }

# The store is small, so that WARMUP=16s replaces its records three times. Updates come early, while their records exist.
run_retention() {
	DEV_FLAGS="--history-retention 10s ${DEV_FLAGS:-}" run_peak 16384 --retained-records 200000 \
		--workload <(sed '1a update_delay_ms = 1000' "$(dirname "$0")/../internal/dev/workload/builtin/payment-retention.toml")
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
	peak) run_small_peak --workload unique-records ;;
	two-primaries) NODES=4 CORES_PER_NODE=${CORES:-8} DEV_FLAGS="--gomaxprocs ${CORES:-8} ${DEV_FLAGS:-}" run_small_peak --workload unique-records ;;
	gets) NODES=4 run_peak 4096 --value-size 256 --preload 200000 --workload <(printf '[[operation]]\nkind = "get"\nkeys = "records"\nweight = 1\n') ;;
	peak-200-shards) SHARDS=200 run_small_peak --workload unique-records ;;
	peak-tls) DEV_FLAGS="--tls ${DEV_FLAGS:-}" run_small_peak --workload unique-records ;;
	put-if-absent | hot-key | heavy-deletes) run_small_peak --workload "$1" ;;
	transactions) run_peak 32768 --value-size 256 --workload "$1" ;;
	payment-lifecycle) run_peak 16384 --workload "$1" ;;
	payment-expiry) run_peak 16384 --workload "$1" --ttl 5s ;;
	payment-retention) run_retention ;;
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
