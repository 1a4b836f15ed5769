#!/usr/bin/env bash
# The payment-lifecycle workload in sync, async and catch-up, at a tenth of the reference deployment: 6 nodes with their
# own cores, 2,000 shards, 6,000 writes/s and 1 Gbit/s. A second client shortens the outage by writing most of the backlog.
# Prints one line for each phase: its duration, the median and the maximum of the one-second write p99, the longest
# write, the server CPU time per write and the failed operations. Run it alternately on two binaries to compare them.
#
# Environment: TWINKV (bin/twinkv), GENERATOR (the binary that generates the load; TWINKV), CORES_PER_NODE (2),
# STEADY_SECONDS (30; in sync and in async), FILL_SECONDS (40; each adds 6 s of outage), DEV_FLAGS,
# and SECONDARY_TMPDIR, which gives that site another disk.
set -euo pipefail
readonly twinkv=${TWINKV:-bin/twinkv} core_count=${CORES_PER_NODE:-2} steady_seconds=${STEADY_SECONDS:-30}
directory=$(mktemp --directory)
secondary_directory=$(mktemp --directory --tmpdir="${SECONDARY_TMPDIR:-$directory}")
export TWINKV_CONFIG=$directory/cluster/client.toml
run_dev() { "$twinkv" dev "$@" --dir "$directory/cluster"; }
list_nodes() { run_dev list --output json | jq --raw-output ".[] | select(.role == \"storage\") | $1"; }
start_phase() {
	echo "phase $1 $(date +%s.%N) $(run_dev list --output json | jq '[.[] | select(.role != "link") | .cpu_seconds] | add')" \
		>>"$directory/timeline"
}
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
client=(taskset --cpu-list "$first_core-$(($(nproc) - 1))" "${GENERATOR:-$twinkv}" bench --workload payment-lifecycle --verify values)

start_phase warm-up
"${client[@]}" --rate 6300 --connections 200 --duration 0 >/dev/null 2>>"$directory/timeline" &
sleep 3
start_phase sync
sleep "$steady_seconds"
start_phase cut
run_dev link cut >/dev/null
sleep 6
start_phase fill
"${client[@]}" --rate 38000 --seed 2 --duration "${FILL_SECONDS:-40}s" --quiet >/dev/null || true
sleep 2
start_phase async
sleep "$steady_seconds"
start_phase catch-up
run_dev link heal >/dev/null
deadline=$((SECONDS + 300))
until "$twinkv" status --output json | jq --exit-status '.mode == "sync"' >/dev/null; do
	((SECONDS < deadline)) || { echo "the cluster is not in sync 300 s after the heal" >&2 && exit 1; }
	sleep 0.5
done
start_phase end
jq --raw-input --null-input --raw-output '
	def round1: . * 10 | round / 10;
	reduce (inputs | [splits(" +") | select(. != "") | tonumber? // .]) as $fields ([];
		if $fields[0] == "phase" then . + [{name: $fields[1], time: $fields[2], cpu_seconds: $fields[3], seconds: []}]
		elif $fields[1] == "s" then .[-1].seconds += [{writes: $fields[3], errors: $fields[7], p99: $fields[13], max: $fields[16]}]
		else . end)
	| . as $phases | range(1; length - 1) as $i | $phases[$i + 1] as $next | $phases[$i]
	| ($next.time - .time) as $duration | (.seconds | map(.p99) | sort) as $p99
	| (.seconds | map(.writes) | add / length * $duration) as $write_count
	| "\(.name) \($duration | round1) s: p99 \($p99[$p99 | length / 2 | floor] | round1) ms, worst \($p99[-1] | round1), max \(.seconds | map(.max) | max | round)"
	+ if .name == "fill" then "" else ", CPU \(($next.cpu_seconds - .cpu_seconds) * 1e6 / $write_count | round) us" end
	+ ", errors \(.seconds | map(.errors) | add)"' "$directory/timeline"
