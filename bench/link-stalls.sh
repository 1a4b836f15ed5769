#!/usr/bin/env bash
# Measures the longest write stall at drops of the link, at a silent node and at a cut. nftables discards the packets, in a new
# network namespace, so this needs root. The arguments are those of `twinkv bench`.
#
#   bench/link-stalls.sh --rate 60000 --connections 2000                      # the reference run
#   DROP_COUNT=100 LOSS_PERCENT=1 bench/link-stalls.sh --rate 10000           # a flapping link that also loses packets
#
# Environment: TWINKV (bin/twinkv), NODES (60), SHARDS (20000), DEV_FLAGS (more flags for `dev up`), DROP_COUNT (4),
# DROP_MS (3000), LOSS_PERCENT (0; in each direction), OUTPUT_DIRECTORY (keeps the timeline and the logs).
set -euo pipefail
[[ ${IS_IN_NAMESPACE:-} ]] || IS_IN_NAMESPACE=1 exec unshare --net "$0" "$@"
ip link set lo up
twinkv=${TWINKV:-bin/twinkv}
directory=$(mktemp --directory)
export TWINKV_CONFIG=$directory/cluster/client.toml
run_dev() { "$twinkv" dev "$@" --dir "$directory/cluster"; }

delete_cluster() {
	jobs -p | xargs --no-run-if-empty kill
	if [[ ${OUTPUT_DIRECTORY:-} ]]; then
		mkdir -p "$OUTPUT_DIRECTORY" && cp -r "$directory/timeline" "$directory/cluster/logs" "$OUTPUT_DIRECTORY"
	fi
	run_dev kill all >/dev/null
	run_dev down --delete >/dev/null
	rm -rf "$directory"
}
trap delete_cluster EXIT

# shellcheck disable=SC2086
run_dev up --nodes "${NODES:-60}" --shards "${SHARDS:-20000}" --detach ${DEV_FLAGS:-} >/dev/null
port=$(jq --raw-output '.link.address | split(":")[1]' "$directory/cluster/dev.json")
nft "add table ip link { set dropped { type inet_service; flags timeout; }; chain input { type filter hook input priority 0;
	tcp dport @dropped drop; tcp sport @dropped drop;
	tcp dport $port numgen random mod 100 < ${LOSS_PERCENT:-0} drop; tcp sport $port numgen random mod 100 < ${LOSS_PERCENT:-0} drop; }; }"

# measure_fault NAME SECONDS COMMAND... runs COMMAND at a random phase, and then waits.
measure_fault() {
	sleep "0.$((RANDOM % 900 + 100))"
	echo "fault $1 $(date +%T.%3N)" >>"$directory/timeline"
	"${@:3}" >/dev/null
	sleep "$2"
}

"$twinkv" bench --verify values --duration 0 "$@" >/dev/null 2>>"$directory/timeline" &
sleep 10
for _ in $(seq "${DROP_COUNT:-4}"); do
	measure_fault drop 7 nft "add element ip link dropped { $port timeout ${DROP_MS:-3000}ms }"
done
echo "state ID after the drops: $("$twinkv" status --output json | jq .state_id)"
measure_fault silent-node 4 run_dev pause east-1
measure_fault resumed-node 15 run_dev resume east-1
measure_fault cut 10 nft "add element ip link dropped { $port }"
awk '$1 == "fault" {name[++count] = $2}
	$2 == "s" && count {errors += $8; if ($17 > longest[count]) longest[count] = $17}
	END {for (i = 1; i <= count; i++) stalls[name[i]] = stalls[name[i]] sprintf(" %.0f", longest[i])
		for (fault in stalls) print fault " stalls in ms:" stalls[fault]; print "failed operations: " errors + 0}' "$directory/timeline" | sort
