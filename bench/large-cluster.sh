#!/usr/bin/env bash
# Runs a large cluster on one machine. Prints the idle CPU of its storage nodes in cores, and the result of a load
# during which the link is cut for 15 s.
#
# Environment: TWINKV (bin/twinkv), NODES (240), SHARDS (80000), RATE (60000), DURATION (50s), TIMEOUT (90, the seconds
# after which a load that is behind its schedule is interrupted).
set -euo pipefail
twinkv=${TWINKV:-bin/twinkv}
directory=$(mktemp -d)
trap '"$twinkv" dev down --dir "$directory/cluster" --delete >/dev/null; rm -rf "$directory"' EXIT
"$twinkv" dev up --dir "$directory/cluster" --nodes "${NODES:-240}" --shards "${SHARDS:-80000}" --detach >/dev/null
stat_files=$("$twinkv" dev list --dir "$directory/cluster" -o json | jq -r '.[] | select(.role == "storage") | "/proc/\(.pid)/stat"')

# shellcheck disable=SC2086
read_cpu_ticks() { awk '{sum += $14 + $15} END {print sum}' $stat_files; }

sleep 7 # The peers become stable.
start_ticks=$(read_cpu_ticks)
sleep 4
idle_ticks=$(($(read_cpu_ticks) - start_ticks))

timeout --signal INT "${TIMEOUT:-90}" "$twinkv" bench --config "$directory/cluster/client.toml" --verify values -o json --quiet \
	--rate "${RATE:-60000}" --connections 2000 --duration "${DURATION:-50s}" --warmup 3s >"$directory/report.json" &
sleep 8
"$twinkv" dev link cut --dir "$directory/cluster" >/dev/null
sleep 15
"$twinkv" dev link heal --dir "$directory/cluster" >/dev/null
wait || true
jq -c --argjson ticks "$idle_ticks" --argjson hertz "$(getconf CLK_TCK)" \
	'{idle_cores: ($ticks / $hertz / 4), writes_per_second, write_p99_ms, max_stall_ms, sync_fraction, error_count, wrong_answer_count}' "$directory/report.json"
