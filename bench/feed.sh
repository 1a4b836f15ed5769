#!/usr/bin/env bash
# Runs the reference load on a new cluster, with or without a consumer of the change feed. It prints the server CPU while idle, the
# figures of the writes, the lag, and the time in which each interface then reads all those changes as a backlog.
#
#   bench/feed.sh on     # or off, for the run to compare with; further arguments go to `twinkv bench`
#
# Environment: TWINKV (bin/twinkv), NODES (60), SHARDS (20000), RATE (60000), DURATION (18s, of which 6 are a warm-up),
# INTERFACES (go; also any of cli, http, grpc and python, of which the last three use a proxy), CONSUMER_FLAGS.
set -euo pipefail
readonly twinkv=${TWINKV:-bin/twinkv} feed_state=${1:?expected on or off} IDLE_SECONDS=5
directory=$(mktemp --directory)
export TWINKV_CONFIG=$directory/cluster/client.toml
run_dev() { "$twinkv" dev "$@" --dir "$directory/cluster"; }
read_cpu_seconds() { run_dev list --output json | jq '[.[] | select(.role != "link") | .cpu_seconds] | add'; }
create_snapshot() { "$twinkv" snapshot create --output json | jq --raw-output .snapshot; }
trap 'jobs -p | xargs --no-run-if-empty kill 2>/dev/null || true; run_dev down --delete >/dev/null; rm -rf "$directory"' EXIT

time_lines() {
	local start count
	start=$(date +%s%3N)
	count=$("$@" | wc --lines)
	echo "{\"lines\":$count,\"ms\":$(($(date +%s%3N) - start))}"
}

# time_backlog INTERFACE START UNTIL
time_backlog() {
	local http_url grpc_address
	http_url=http://$(jq --raw-output .http_address "$directory/proxy.log")
	grpc_address=$(jq --raw-output .grpc_address "$directory/proxy.log")
	case $1 in
	go) "$directory/consumer" -snapshot "$2" -until "$3" ;;
	grpc) "$directory/consumer" -snapshot "$2" -until "$3" -grpc-address "$grpc_address" ;;
	cli) time_lines "$twinkv" feed --snapshot "$2" --until "$3" ;;
	http) time_lines curl --silent --fail "$http_url/v1/feed?snapshot=$2&until=$3" ;;
	python) time_lines env PYTHONPATH=clients/python python3 -B -c 'import sys, twinkv_client
for batch in twinkv_client.Client(sys.argv[1:2]).read_feed(snapshot=sys.argv[2], until=sys.argv[3]): print("\n" * len(batch.changes))' "$http_url" "$2" "$3" ;;
	*) echo "unknown interface: $1" >&2 && return 2 ;;
	esac
}

go build -o "$directory/consumer" ./bench/feed
run_dev up --nodes "${NODES:-60}" --shards "${SHARDS:-20000}" --detach >/dev/null 2>&1
if [[ $feed_state == on ]]; then
	"$twinkv" settings set --feed-retention 1h >/dev/null 2>&1
	"$twinkv" feed >/dev/null 2>&1 &
fi
sleep 3
before=$(read_cpu_seconds)
sleep $IDLE_SECONDS
echo "idle $(jq --null-input --compact-output "{server_cores: (($(read_cpu_seconds) - $before) / $IDLE_SECONDS * 100 | round / 100)}")"

if [[ $feed_state == on ]]; then
	kill $!
	start=$(create_snapshot)
	# shellcheck disable=SC2086
	exec {consumer_descriptor}> >("$directory/consumer" -snapshot "$start" ${CONSUMER_FLAGS:-} >"$directory/lag.json")
	consumer_pid=$!
fi
before=$(read_cpu_seconds)
"$twinkv" bench --rate "${RATE:-60000}" --connections 2000 --duration "${DURATION:-18s}" --warmup 6s --verify values --quiet --output json "${@:2}" >"$directory/report.json"
echo "writes $(jq --compact-output "{writes_per_second, write_p50_ms, write_p99_ms, error_count,
	server_cpu_us: (($(read_cpu_seconds) - $before) * 1e6 / ([.timeline[].write_count] | add))} | map_values(. * 10 | round / 10)" "$directory/report.json")"
[[ $feed_state == on ]] || exit 0

exec {consumer_descriptor}>&-
"$twinkv" proxy --grpc-address 127.0.0.1:0 --http-address 127.0.0.1:0 2>"$directory/proxy.log" &
until=$(create_snapshot)
wait "$consumer_pid"
echo "lag $(<"$directory/lag.json")"
empty_until=$(create_snapshot)
"$twinkv" feed --snapshot "$until" --until "$empty_until" >/dev/null # It waits for the floor.
for interface in ${INTERFACES:-go}; do
	echo "$interface backlog $(time_backlog "$interface" "$start" "$until") nearly empty $(time_backlog "$interface" "$until" "$empty_until")"
done
