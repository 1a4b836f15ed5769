#!/usr/bin/env bash
# Catch-up under the payment-lifecycle workload, at a tenth of the reference deployment: 6 nodes with their own cores,
# 2,000 shards, 6,000 writes/s and 1 Gbit/s. A second client shortens the outage by writing most of the backlog.
# Prints the write p99 of every second, in milliseconds, by phase.
#
# Environment: TWINKV (bin/twinkv), CORES_PER_NODE (2), STEADY_SECONDS (30; before the outage and after sync),
# FILL_SECONDS (40; each adds 6 s of outage), DEV_FLAGS, and SECONDARY_TMPDIR, which gives that site another disk.
set -euo pipefail
readonly twinkv=${TWINKV:-bin/twinkv} core_count=${CORES_PER_NODE:-2} steady_seconds=${STEADY_SECONDS:-30}
directory=$(mktemp --directory)
secondary_directory=$(mktemp --directory --tmpdir="${SECONDARY_TMPDIR:-$directory}")
export TWINKV_CONFIG=$directory/cluster/client.toml
run_dev() { "$twinkv" dev "$@" --dir "$directory/cluster"; }
list_nodes() { run_dev list --output json | jq --raw-output ".[] | select(.role == \"storage\") | $1"; }
start_phase() { echo "phase $1" >>"$directory/timeline"; }
trap 'jobs -p | xargs --no-run-if-empty kill; run_dev down >/dev/null; rm -rf "$directory" "$secondary_directory"' EXIT

# shellcheck disable=SC2086
run_dev up --nodes 6 --shards 2000 --gomaxprocs "$core_count" --link-mbit 1000 --recover-after 3s --detach \
	${DEV_FLAGS:-} >/dev/null 2>&1
if [[ ${SECONDARY_TMPDIR:-} ]]; then
	run_dev down >/dev/null
	for name in $(list_nodes 'select(.site == "west") | .name'); do
		mv "$directory/cluster/data/$name" "$secondary_directory"
		ln --symbolic "$secondary_directory/$name" "$directory/cluster/data/$name"
	done
	run_dev up --detach >/dev/null 2>&1
fi
first_core=0
for pid in $(list_nodes .pid); do
	taskset --all-tasks --pid --cpu-list "$first_core-$((first_core + core_count - 1))" "$pid" >/dev/null
	first_core=$((first_core + core_count))
done
client=(taskset --cpu-list "$first_core-$(($(nproc) - 1))" "$twinkv" bench --workload payment-lifecycle --verify values)

start_phase before
"${client[@]}" --rate 6300 --connections 200 --duration 0 >/dev/null 2>>"$directory/timeline" &
sleep "$steady_seconds"
start_phase outage
run_dev link cut >/dev/null
sleep 5
"${client[@]}" --rate 38000 --seed 2 --duration "${FILL_SECONDS:-40}s" --quiet >/dev/null || true
sleep 3
start_phase catch-up
run_dev link heal >/dev/null
until "$twinkv" status --output json | jq --exit-status '.mode == "sync"' >/dev/null; do sleep 0.5; done
start_phase after
sleep "$steady_seconds"
awk '/^phase/ { printf "%s%s:", separator, $2; separator = "\n" } $2 == "s" { printf " %.1f", $14 } END { print "" }' \
	"$directory/timeline"
