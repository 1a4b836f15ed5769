#!/usr/bin/env bash
# Cuts the link of a TLS cluster for 5 s while every node forwards reads. Prints the CPU time of all nodes' TLS
# handshakes in each second after the heal, and the longest forwarded call.
set -euo pipefail
readonly twinkv=${1:-bin/twinkv}
directory=$(mktemp --directory)
trap '"$twinkv" dev down --dir "$directory" >/dev/null; wait; rm -rf "$directory"' EXIT
"$twinkv" dev up --dir "$directory" --nodes "${NODES:-60}" --shards 1024 --tls --detach >/dev/null 2>&1
"$twinkv" settings set --async-after 2s --config "$directory/client.toml" >/dev/null
mapfile -t addresses < <("$twinkv" dev list --dir "$directory" --output json | jq --raw-output '.[] | select(.role == "storage") | .http_address')
jq --null-input '{operations: [range(200) | {get: {key: "key-\(.)"}}]}' >"$directory/batch.json"
curl=(curl --silent --cacert "$directory/certs/ca.crt" --cert "$directory/certs/operator.crt" --key "$directory/certs/operator.key")

for address in "${addresses[@]}"; do
  "${curl[@]}" --rate 2/s --data "@$directory/batch.json" --write-out '%{stderr}%{time_total}\n' \
    "https://$address/v1/batch#[1-14]" >/dev/null 2>"$directory/$address.durations" &
done
sleep 1
"$twinkv" dev link cut --dir "$directory" >/dev/null
sleep 4
# Profile 0 has the handshake of curl itself.
for address in "${addresses[@]}"; do
  "${curl[@]}" "https://$address/debug/pprof/profile?seconds=1#[0-5]" --output "$directory/$address.#1.profile" &
done
sleep 1.3
"$twinkv" dev link heal --dir "$directory" >/dev/null
wait
for second in 1 2 3 4 5; do
  go tool pprof -top -unit=ms -nodefraction=0 -focus='tls.*handshakeContext' "$directory"/*".$second.profile" 2>/dev/null |
    awk -v second=$second '/^Showing nodes/ { print "second " second ": handshakes " $5 " all " $8 }'
done
echo "longest call: $(sort --numeric-sort "$directory"/*.durations | tail --lines 1) s"
