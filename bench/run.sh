#!/usr/bin/env bash
# Starts a local cluster, runs `twinkv bench` with the given flags, and prints one line of JSON: the
# bench figures, and the CPU time and disk traffic per operation of the whole machine. acknowledged_per_second counts the
# writes by the time of their answer. Use it under overload, where writes_per_second omits the backlog of the warmup.
#
#   bench/run.sh --rate 60000 --connections 2000 --duration 60s --warmup 10s     # the reference run
#
# Environment: TWINKV (bin/twinkv), NODES (60), SHARDS (20000), DEV_FLAGS (more flags for `dev up`),
# CORES_PER_NODE (pins each storage node to its own cores; pass --gomaxprocs in DEV_FLAGS too),
# KILLED_NODE (a node that is killed 15 s before the load starts),
# KILLED_LEADER_TAG (a tag whose shard's leader is killed 10 s after the load starts),
# CERTIFICATE_PREFIX (limits the generator to that key prefix; pass --tls in DEV_FLAGS too),
# GENERATOR (the binary that generates the load; TWINKV),
# GENERATOR_GOGC (GOGC of the load generator, whose garbage collections count as latency),
# TIMELINE (a file for the per-second figures). The data goes below TMPDIR, which must be on a real disk.
set -euo pipefail
twinkv=${TWINKV:-bin/twinkv}
directory=$(mktemp -d)
trap '"$twinkv" dev down --dir "$directory/cluster" --delete >/dev/null; rm -rf "$directory"' EXIT
# shellcheck disable=SC2086
"$twinkv" dev up --dir "$directory/cluster" --nodes "${NODES:-60}" --shards "${SHARDS:-20000}" --detach ${DEV_FLAGS:-} >/dev/null
# A node that has started late gets its leaderships only after some seconds.
until "$twinkv" status --config "$directory/cluster/client.toml" -o json | jq --exit-status '(.unsettled_shard_count // 0) == 0' >/dev/null; do
	if ((SECONDS > 300)); then echo "unsettled_shard_count is not 0 after 300 s" >&2 && exit 1; fi
	sleep 0.5
done
if [[ ${CERTIFICATE_PREFIX:-} ]]; then
	"$twinkv" cert issue generator --role write --prefix "$CERTIFICATE_PREFIX" --config "$directory/cluster/cluster.toml" >/dev/null
	set -- --identity generator "$@"
fi
if [[ ${KILLED_NODE:-} ]]; then
	"$twinkv" dev kill --dir "$directory/cluster" "$KILLED_NODE" >/dev/null
	sleep 15 # Its shards elect leaders and add third voters.
fi
if [[ ${CORES_PER_NODE:-} ]]; then
	first_core=0
	for pid in $("$twinkv" dev list --dir "$directory/cluster" -o json | jq '.[] | select(.role == "storage" and .state == "running") | .pid'); do
		taskset --all-tasks --pid --cpu-list "$first_core-$((first_core + CORES_PER_NODE - 1))" "$pid" >/dev/null
		first_core=$((first_core + CORES_PER_NODE))
	done
fi
if [[ ${KILLED_LEADER_TAG:-} ]]; then
	shard=$("$twinkv" delete "{$KILLED_LEADER_TAG}" --config "$directory/cluster/client.toml" -o json | jq .shard)
	leader=$("$twinkv" shard list --config "$directory/cluster/client.toml" -o json | jq -r ".[$shard].current_leader")
	(sleep 10 && "$twinkv" dev kill --dir "$directory/cluster" "$leader" >/dev/null) &
fi
device=$(basename "$(findmnt --noheadings --output SOURCE --target "$directory")")

read_counters() {
	local pids
	pids=$("$twinkv" dev list --dir "$directory/cluster" -o json | jq -r '.[] | select(.role != "link" and .state == "running") | "/proc/\(.pid)/stat"')
	# shellcheck disable=SC2086
	echo "[$(awk '/^cpu / {print $2 + $3 + $4 + $7 + $8}' /proc/stat), $(awk '{sum += $14 + $15} END {print sum}' $pids)," \
		"$(awk -v device="$device" '$3 == device {bytes = $10 * 512; count = $8} END {printf "%.0f, %.0f", bytes, count}' /proc/diskstats)]"
}

# The counters start again when a --preload ends.
follow_progress() {
	read_counters >"$directory/before.json"
	while IFS= read -r line; do
		echo "$line"
		if [[ $line == preloaded* ]]; then read_counters >"$directory/before.json"; fi
	done >"${TIMELINE:-/dev/null}"
}

GOGC=${GENERATOR_GOGC:-${GOGC:-100}} "${GENERATOR:-$twinkv}" bench --config "$directory/cluster/client.toml" --verify values -o json "$@" 2>&1 >"$directory/report.json" | follow_progress || true
jq -c --argjson before "$(<"$directory/before.json")" --argjson after "$(read_counters)" --argjson hertz "$(getconf CLK_TCK)" '
	def round2: . * 100 | round / 100;
	([.timeline[] | .write_count + .read_count] | add) as $count
	| (if .workload == "transfers" then {is_total_conserved: (.transfers != null and .transfers.closing_total == .transfers.opening_total)} else {} end
	   + if .settlements then {settlements} else {} end) as $transfers
	| (.timeline[-1].end_seconds - .duration_seconds) as $warmup
	| ([.timeline[:-1][] | select(.end_seconds > $warmup + 0.5) | .write_count] | (add // 0) / ([length, 1] | max)) as $acknowledged_per_second
	| .errors as $errors | .write_p99_ms_by_minute as $write_p99_ms_by_minute
	| def per_operation(i): ($after[i] - $before[i]) / $count;
	{writes_per_second, $acknowledged_per_second, write_p50_ms, write_p99_ms, write_p999_ms, max_stall_ms, sync_fraction, error_count, wrong_answer_count}
	+ if .warmup_turnover_count then {warmup_turnover_count} else {} end
	+ if .reads_per_second > 0 then {reads_per_second, read_p50_ms, read_p99_ms} else {} end
	+ if .reads_per_second == 0 and (.operations | length) > 1 then .operations | map({key: "\(.keys)_p99_ms", value: .p99_ms}) | from_entries else {} end
	+ {machine_cpu_us: (per_operation(0) * 1e6 / $hertz), server_cpu_us: (per_operation(1) * 1e6 / $hertz),
	   disk_bytes: per_operation(2), disk_requests: per_operation(3)}
	| map_values(round2) + $transfers + if ($write_p99_ms_by_minute | length) > 1 then {$write_p99_ms_by_minute} else {} end
	+ if $errors == {} then {} else {$errors} end' "$directory/report.json"
