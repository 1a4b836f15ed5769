#!/usr/bin/env bash
# Rewrites bench/cpu.pgo, the CPU profile that `make build` and `make dist` optimize for. It profiles a fifth of the
# reference run, the same load through gRPC and HTTP, and short peaks. A stale profile only loses part of the gain.
#
# Environment: TWINKV (bin/twinkv). Build it with GOFLAGS=-trimpath, because the profile names its source files.
set -euo pipefail
directory=$(mktemp -d)
# The profile names its binary, so that is a copy outside the checkout.
twinkv=$directory/twinkv
cp "${TWINKV:-bin/twinkv}" "$twinkv"
trap '"$twinkv" dev down --dir "$directory/cluster" --delete >/dev/null; rm -rf "$directory"' EXIT
"$twinkv" dev up --dir "$directory/cluster" --nodes 12 --shards 4000 --cache-mib 34 --gomaxprocs 2 --detach >/dev/null
for address in $("$twinkv" dev list --dir "$directory/cluster" -o json | jq -r '.[] | select(.role == "storage") | .http_address'); do
	curl --silent --show-error --fail --output "$directory/${address##*:}.pprof" "$address/debug/pprof/profile?seconds=38" &
done
"$twinkv" bench --config "$directory/cluster/client.toml" --rate 12000 --connections 400 --duration 14s --verify values --quiet
for interface in grpc http; do
	"$twinkv" bench --config "$directory/cluster/client.toml" --rate 12000 --interface $interface --duration 5s --verify values --quiet
done
for workload in unique-records reference read-mostly transfers; do
	"$twinkv" bench --config "$directory/cluster/client.toml" --rate 0 --workload $workload --value-size 256 --duration 3s --verify values --quiet
done
wait
go tool pprof -proto -output "$(dirname "$0")/cpu.pgo" "$directory"/*.pprof
