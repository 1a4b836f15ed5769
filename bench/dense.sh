#!/usr/bin/env bash
# Measures one storage node whose data is many times its memory. Each step prints lines of JSON.
#
#   dense.sh fill DIRECTORY RECORD_COUNT    create a cluster with that many records of payment-lifecycle, and stop it
#   dense.sh measure DIRECTORY              time a restart after SIGKILL, cold gets, a fixed rate, the peak, and a backup
#   dense.sh repair DIRECTORY               time the first minute of the partner's rebuild from the measured node
#
# Every record has four replicas, which would fill the disk with four copies. So the secondary site stays down, and the
# partner of the measured node keeps its data below PARTNER_DIRECTORY, which may be on another disk or in a tmpfs.
#
# Environment: TWINKV (bin/twinkv), PARTNER_DIRECTORY (required), MEMORY_CGROUP (required: a cgroup whose limit applies to the
# measured node and its page cache), RATE (4200 operations/s, those of a node in the aged run), DURATION (30s).
set -euo pipefail
readonly twinkv=${TWINKV:-bin/twinkv} directory=${2:?expected STEP DIRECTORY} sample_count=2000
readonly partner_directory=${PARTNER_DIRECTORY:?}/${directory##*/} memory_cgroup=${MEMORY_CGROUP:?}
export TWINKV_CONFIG=$directory/client.toml

run_dev() { "$twinkv" dev "$@" --dir "$directory" >/dev/null; }
get_process_field() { "$twinkv" dev list --dir "$directory" -o json | jq -r --arg name "$1" ".[] | select(.name == \$name) | .$2"; }
get_data_size() { du --summarize --block-size 1 "$directory/data/east-1" | cut -f 1; }
get_elapsed_seconds() { jq -n "$EPOCHREALTIME - $1 | . * 100 | round / 100"; }

# print_directory_rate prints the rate at which step $1 has filled the directory $2 since the time $3.
print_directory_rate() {
	jq -n -c "{step: \"$1\", bytes_per_second: ($(du --summarize --bytes "$2" | cut -f 1) / $(get_elapsed_seconds "$3") | round)}"
}

wait_for_status() {
	until "$twinkv" status -o json 2>/dev/null | jq --exit-status "$1" >/dev/null; do sleep 0.2; done
}

# start_node prints the time until the measured node listens, which follows the replay of its log.
start_node() {
	local start=$EPOCHREALTIME
	(echo $BASHPID >"$memory_cgroup/cgroup.procs" && run_dev start east-1)
	get_elapsed_seconds "$start"
}

start_cluster() {
	run_dev start link east-controller-{1,2,3} west-controller-{1,2,3} east-2
	echo "{\"step\": \"restart\", \"seconds\": $(start_node), \"data_bytes\": $(get_data_size)}"
	"$twinkv" dr confirm-no-promotion dev &>/dev/null || true # The secondary nodes cannot answer.
	wait_for_status '.serving_shard_count == .shard_count'
}

# run_load prints the results of the bench flags after $1, with the measured node's CPU time and disk traffic for each write.
run_load() {
	local pid before
	pid=$(get_process_field east-1 pid)
	before=$(read_counters "$pid")
	"$twinkv" bench --workload payment-lifecycle --verify values --quiet -o json "${@:2}" >"$directory/load.json" || true
	jq -c --arg step "$1" --argjson before "$before" --argjson after "$(read_counters "$pid")" --argjson size "$(get_data_size)" '
		([.timeline[].write_count] | add) as $count |
		{step: $step, writes_per_second, write_p50_ms, write_p99_ms, max_stall_ms, error_count, wrong_answer_count, data_bytes: $size} +
		($after | with_entries(.value = ((.value - $before[.key]) / $count | round)))' "$directory/load.json"
}

read_counters() {
	awk '/^[0-9]/ { cpu = ($14 + $15) * 10000 } $1 == "read_bytes:" { read = $2 } $1 == "write_bytes:" { written = $2 }
		END { printf "{\"cpu_us\": %.0f, \"read_bytes\": %.0f, \"written_bytes\": %.0f}", cpu, read, written }' "/proc/$1/stat" "/proc/$1/io"
}

fill_cluster() {
	run_dev up --nodes 4 --shards 1333 --cache-mib 1024 --gomaxprocs 8 --history-retention 1m --repair-after 24h --detach
	"$twinkv" maintenance start >/dev/null
	wait_for_status '.mode == "async"'
	run_dev kill west-{1,2} east-{1,2}
	printf '[storage]\nmax_archive_size = "1GiB"\n' >>"$directory/cluster.toml"
	mv "$directory/data/east-2" "$partner_directory"
	ln --symbolic "$partner_directory" "$directory/data/east-2"
	start_cluster >/dev/null
	local start=$EPOCHREALTIME
	run_load fill --preload "$1" --rate "${RATE:-4200}" --duration 5s >/dev/null
	echo "{\"step\": \"fill\", \"seconds\": $(get_elapsed_seconds "$start"), \"data_bytes\": $(get_data_size)}"
	# The IDs are random, so consecutive keys are in unrelated shards and files.
	"$twinkv" scan bench/ --limit "$sample_count" -o json | jq -r '.items[].key' >"$directory/sample"
}

# measure_cold_gets reports the slower half, because the partner leads the other shards.
measure_cold_gets() {
	jq -R -r --arg address "$(get_process_field east-1 http_address)" '"url = \"http://\($address)/v1/kv/\(@uri)\"\noutput = /dev/null"' "$directory/sample" |
		curl --silent --fail --globoff --config - --write-out '%{time_total}\n' |
		jq -s -c 'sort | {step: "cold-gets", count: length, p75_ms: (.[length * 0.75 | floor] * 1000), p99_ms: (.[length * 0.99 | floor] * 1000)}'
}

# measure_backup stops after 15 s, because a whole backup would need as much space as the node.
measure_backup() {
	local start=$EPOCHREALTIME output=$partner_directory.backup
	"$twinkv" backup "$output" &>/dev/null &
	timeout 15 tail --pid $! --sleep-interval 0.1 --follow /dev/null || true
	print_directory_rate backup "$output" "$start"
	kill $! 2>/dev/null || true
	wait
	rm -rf "$output"
}

measure_node() {
	start_cluster
	measure_cold_gets
	run_load fixed-rate --rate "${RATE:-4200}" --duration "${DURATION:-30s}" --warmup 3s
	measure_backup
	run_load peak --rate 0 --duration 15s --warmup 3s
}

measure_repair() {
	start_cluster >/dev/null
	run_dev kill east-2
	rm -r "${partner_directory:?}"/*
	local start=$EPOCHREALTIME
	run_dev start east-2
	wait_for_status '.serving_shard_count == 0'
	"$twinkv" dr recover --dead-nodes east-2,west --confirm-nodes-dead dev &>/dev/null
	wait_for_status '.catch_up.replica_count > 0'
	sleep 60
	print_directory_rate repair "$partner_directory" "$start"
}

trap 'run_dev kill east west link' EXIT
case $1 in
fill) fill_cluster "${3:?expected RECORD_COUNT}" ;;
measure) measure_node ;;
repair) measure_repair ;;
*) echo "unknown step '$1': expected fill, measure or repair" >&2 && exit 2 ;;
esac
