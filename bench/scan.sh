#!/usr/bin/env bash
# Starts a local cluster, fills it, and times scans without a tag: 1,000 keys while idle, at a snapshot and beside
# writes, and all keys. The keys below scanned/ are written at once. Those below spread/ are in every flush, so their
# scan can skip no table.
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
	"$twinkv" bench --workload unique-records --value-size 256 --rate "${RATE:-60000}" --duration "$1" --warmup 500ms --verify values -o json 2>/dev/null |
		jq -c '{write_p99_ms, error_count}'
}

put_keys() {
	jq -n --arg prefix "$1" --argjson count "$2" '{operations: [range($count) | {put: {key: "\($prefix)\(.)", value: ("x" * 100)}}]}' |
		"$twinkv" batch >/dev/null
}

# run_writes_beside_scans repeats the scan with the given flags for as long as the writes last.
run_writes_beside_scans() {
	"$directory/scan" --count 1000000 --duration 4s "$@" &
	run_writes 4s
	wait $!
}

put_keys scanned/ 1000
for part in {1..20}; do
	put_keys "spread/$part/" 50
	sleep 0.7
done &
echo "fill $(run_writes 15s)"
wait $!
echo "idle $("$directory/scan" --prefix scanned/)"
echo "idle-spread $("$directory/scan" --prefix spread/)"
echo "snapshot $("$directory/scan" --prefix scanned/ --snapshot --count 5)"
echo "all $("$directory/scan" --count 1)"
echo "writes-alone $(run_writes 4s)"
echo "writes-beside-small-scans $(run_writes_beside_scans --prefix spread/)"
echo "writes-beside-full-scan $(run_writes_beside_scans)"
run_writes 4s >/dev/null &
sleep 1
echo "loaded $("$directory/scan" --prefix scanned/)"
wait
