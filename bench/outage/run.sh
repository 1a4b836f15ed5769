#!/usr/bin/env bash
# The steps of a run on separate machines. bench/README.md has the schedule of the outage run.
#
#   run.sh config EAST_HOSTS WEST_HOSTS DATA_DIRECTORY    print the cluster file; hosts are separated by commas
#   run.sh serve HOST                                     start the processes of HOST that are not running
#   run.sh kill                                           send SIGKILL to this machine's storage node
#   run.sh cut HOSTS                                      drop all packets from HOSTS; needs root and nftables
#   run.sh heal                                           end that
#   run.sh profile HOST NAME                              save a 10 s CPU profile of the node on HOST as NAME.pprof
#   run.sh load CLIENT_COUNT [BENCH_FLAG...]              generate one client machine's share of the load
#   run.sh watch                                          record the cluster's status every second
#
# Shards, link capacity, write rate and connections are those of the reference deployment times the node count / 60.
# Environment: TWINKV (bin/twinkv), TWINKV_CONFIG (the cluster file), OUTPUT_DIRECTORY (this machine's logs and results),
# WRITE_RATE and LINK_MBIT (which replace those two totals).
set -euo pipefail
readonly twinkv=${TWINKV:-bin/twinkv}

# print_site prints a node for each host of site $1 in the list $2, and a controller for the last three. IDs follow $3.
print_site() {
	local hosts index
	IFS=, read -ra hosts <<<"$2"
	for index in "${!hosts[@]}"; do
		printf '[[node]]\nid = %d\nname = "%s-%d"\nsite = "%s"\nhost = "%s"\n' $(($3 + index + 1)) "$1" $((index + 1)) "$1" "${hosts[index]}"
		if ((index >= ${#hosts[@]} - 3)); then
			printf '[[controller]]\nid = %d\nname = "%s-controller-%d"\nsite = "%s"\nhost = "%s"\n' \
				$(($3 + index + 501)) "$1" $((index + 1)) "$1" "${hosts[index]}"
		fi
	done
}

print_config() {
	local node_count
	node_count=$(tr , '\n' <<<"$1,$2" | wc --lines)
	cat <<-EOF
		name = "outage"
		sites = ["east", "west"]
		primary_site = "east"
		shard_count = $((20000 * node_count / 60))
		settings.link_mbit = ${LINK_MBIT:-$((10000 * node_count / 60))}
		security.allow_plaintext = true
		storage.data_directory = "$3"
	EOF
	print_site east "$1" 0
	print_site west "$2" 1000
}

# sample_counters prints one line a second while process $1 runs: the time, its CPU ticks and resident pages, and the
# machine's busy ticks, stolen ticks, sent TCP segments and written KiB.
sample_counters() {
	while awk -v time="$EPOCHREALTIME" '
		NR == 1 { process = $14 + $15 " " $24 }
		$1 == "cpu" { machine = $2 + $3 + $4 + $7 + $8 " " $9 }
		$1 == "Tcp:" { segments = $12 }
		$1 == "pgpgout" { print time, process, machine, segments, $2 }' "/proc/$1/stat" /proc/stat /proc/net/snmp /proc/vmstat; do
		sleep 1
	done
}

start_processes() {
	local name role
	for name in $(awk -F '"' -v host="$1" '/^name/ { name = $2 } /^host/ && $2 == host { print name }' "$TWINKV_CONFIG"); do
		role=node
		if [[ $name == *controller* ]]; then role=controller; fi
		if pgrep --pidfile "$OUTPUT_DIRECTORY/$role.pid" &>/dev/null; then continue; fi
		"$twinkv" "$role" --name "$name" &>>"$OUTPUT_DIRECTORY/$name.log" &
		echo $! >"$OUTPUT_DIRECTORY/$role.pid"
		if [[ $role == node ]]; then sample_counters $! >>"$OUTPUT_DIRECTORY/$name.counters" 2>/dev/null & fi
	done
}

drop_packets() {
	nft "table ip twinkv_outage { chain input { type filter hook input priority 0; ip saddr { $1 } drop; }; }"
}

# 95% of the operations of payment-lifecycle are writes.
generate_load() {
	local node_count
	node_count=$(grep --count --fixed-strings '[[node]]' "$TWINKV_CONFIG")
	exec "$twinkv" bench --workload payment-lifecycle --rate $((${WRITE_RATE:-$((1000 * node_count))} * 100 / 95 / $1)) \
		--connections $((2000 * node_count / 60 / $1)) --duration 0 --verify answers --output json "${@:2}" \
		>"$OUTPUT_DIRECTORY/load.json" 2>"$OUTPUT_DIRECTORY/load.log"
}

record_status() {
	"$twinkv" status --watch --output json | jq --compact-output --unbuffered '
		{time: now, mode, state_id, serving_shard_count, lagging_shard_count, blocked_shard_count, unsettled_shard_count,
		 unhealthy_nodes: [.nodes[]? | select(.health != "up") | "\(.name) \(.health)"]}' >"$OUTPUT_DIRECTORY/status.jsonl"
}

case ${1:-} in
config) print_config "${@:2}" ;;
serve) start_processes "$2" ;;
kill) pkill --signal KILL --pidfile "$OUTPUT_DIRECTORY/node.pid" && rm "$OUTPUT_DIRECTORY/node.pid" ;;
cut) drop_packets "$2" ;;
heal) nft delete table ip twinkv_outage ;;
profile) curl --silent --show-error --output "$OUTPUT_DIRECTORY/$3.pprof" "http://$2:7401/debug/pprof/profile?seconds=10" ;;
load) generate_load "${@:2}" ;;
watch) record_status ;;
*) echo "unknown step '${1:-}': expected config, serve, kill, cut, heal, profile, load or watch" >&2 && exit 2 ;;
esac
