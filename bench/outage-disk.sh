#!/usr/bin/env bash
# The disk space of a primary node through a link outage, under payment-retention on 4 nodes, which each hold every shard.
# Prints one line for each phase: its duration, the node's largest size, the bytes that it wrote, and the ratio of that size
# to the live data, the history and the backlog at the end of the outage. Then the engine stalls, and the load's result.
#
# Environment: TWINKV (bin/twinkv), RATE (100000 operations/s), RECORD_COUNT (1000000), SYNC_SECONDS (90; three turnovers of
# the records), OUTAGE_SECONDS (600; needs over 200 GB at the default rate), DEV_FLAGS.
set -euo pipefail
readonly twinkv=${TWINKV:-bin/twinkv} rate=${RATE:-100000} record_count=${RECORD_COUNT:-1000000} outage_seconds=${OUTAGE_SECONDS:-600}
# RECORD_SIZE is the mean size of a key and its value, and PUT_PERCENT the share of the operations that write one.
readonly HISTORY_SECONDS=10 RECORD_SIZE=730 PUT_PERCENT=64
directory=$(mktemp --directory)
export TWINKV_CONFIG=$directory/cluster/client.toml
run_dev() { "$twinkv" dev "$@" --dir "$directory/cluster"; }
trap 'jobs -p | xargs --no-run-if-empty kill || true; run_dev down >/dev/null; rm -rf "$directory"' EXIT
# shellcheck disable=SC2086
run_dev up --nodes 4 --shards 2000 --history-retention "${HISTORY_SECONDS}s" --recover-after 3s --detach ${DEV_FLAGS:-} >/dev/null 2>&1
node_pid=$(run_dev list --output json | jq '.[] | select(.name == "east-1") | .pid')
read_written_size() { awk '/^write_bytes/ { print $2 }' "/proc/$node_pid/io"; }
has_elapsed() { ((SECONDS >= $1)); }
is_in_sync() { "$twinkv" status --output json | jq --exit-status '.mode == "sync"' >/dev/null || has_elapsed $((3 * outage_seconds)); }

# run_phase NAME BACKLOG_SECONDS COMMAND... samples the node until COMMAND succeeds.
run_phase() {
	local size max_size=0 written_size
	local needed_size=$((RECORD_SIZE * (record_count + rate * PUT_PERCENT * (HISTORY_SECONDS + $2) / 100)))
	written_size=$(read_written_size)
	SECONDS=0
	until "${@:3}"; do
		sleep 1
		size=$(du --summarize --block-size=1 "$directory/cluster/data/east-1/store" 2>/dev/null | cut --fields=1) || true # Files vanish.
		max_size=$((size > max_size ? size : max_size))
	done
	echo "$1 $SECONDS s: $((max_size / 10 ** 6)) MB, wrote $((($(read_written_size) - written_size) / 10 ** 6)) MB," \
		"ratio $(jq --null-input "$max_size * 100 / $needed_size | round / 100")"
}

"$twinkv" bench --workload payment-retention --retained-records "$record_count" --rate "$rate" --duration 0 --verify values \
	--quiet --output json >"$directory/report.json" &
run_phase sync 0 has_elapsed "${SYNC_SECONDS:-90}"
run_dev link cut >/dev/null
run_phase outage "$outage_seconds" has_elapsed "$outage_seconds"
run_dev link heal >/dev/null
run_phase catch-up "$outage_seconds" is_in_sync
kill -TERM $! && wait $! || true
echo "mode $("$twinkv" status --output json | jq --raw-output .mode), nodes with an engine stall:" \
	"$(grep --recursive --files-with-matches --include='*.log' 'engine stalls' "$directory/cluster" | xargs --no-run-if-empty basename --multiple | xargs)"
jq --compact-output '{writes_per_second, write_p50_ms, error_count, wrong_answer_count} | map_values(round)' "$directory/report.json"
