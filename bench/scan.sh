#!/usr/bin/env bash
# Starts a local cluster, fills it, and times scans without a tag: 1,000 keys while idle, at a snapshot and beside
# writes, and then all keys.
#
# Environment: TWINKV (bin/twinkv), NODES (8), SHARDS (20000), RATE (60000 writes/s, for 15 s before the scans).
set -euo pipefail
twinkv=${TWINKV:-bin/twinkv}
directory=$(mktemp -d)
trap '"$twinkv" dev down --dir "$directory/cluster" --delete >/dev/null; rm -rf "$directory"' EXIT
go build -o "$directory/scan" ./bench/scan
"$twinkv" dev up --dir "$directory/cluster" --nodes "${NODES:-8}" --shards "${SHARDS:-20000}" --detach >/dev/null
export TWINKV_CONFIG=$directory/cluster/client.toml

run_writes() {
	"$twinkv" bench --workload unique-records --value-size 256 --rate "${RATE:-60000}" --duration "$1" --verify values -o json 2>/dev/null |
		jq -c '{write_p99_ms, error_count}'
}

jq -n '{operations: [range(1000) | {put: {key: "scanned/\(.)", value: ("x" * 100)}}]}' | "$twinkv" batch >/dev/null
echo "writes-alone $(run_writes 15s)"
echo "idle $("$directory/scan" --prefix scanned/)"
echo "snapshot $("$directory/scan" --prefix scanned/ --snapshot)"
run_writes 5s >"$directory/writes.json" &
sleep 2
echo "loaded $("$directory/scan" --prefix scanned/)"
wait
echo "writes-beside $(<"$directory/writes.json")"
echo "all $("$directory/scan" --count 1)"
