#!/usr/bin/env bash
# Runs the Java and Python examples through a proxy, while a node hangs and then the primary site is lost.
set -euo pipefail
cd "$(dirname "$0")/.."

directory=$(mktemp --directory)
readonly twinkv=$directory/twinkv cluster=$directory/cluster languages=(java python) TIMEOUT_SECONDS=180
export TWINKV_CONFIG=$cluster/client.toml

stop_processes() {
  jobs -rp | xargs --no-run-if-empty kill || true
  "$twinkv" dev down --dir "$cluster" || true
  wait
  tail --lines 30 "$directory"/*.log
  rm -rf "$directory"
}

wait_until() {
  local deadline=$((SECONDS + TIMEOUT_SECONDS)) running_pids
  running_pids=$(jobs -rp)
  until "$@"; do
    [[ $(jobs -rp) == "$running_pids" ]] || { echo "the proxy or an example has exited" >&2 && return 1; }
    ((SECONDS < deadline)) || { echo "timeout after $TIMEOUT_SECONDS s: $*" >&2 && return 1; }
    sleep 0.1
  done
}

wait_for_examples() {
  local language
  for language in "${languages[@]}"; do
    wait_until grep --quiet --no-messages "$1" "$directory/$language.log"
  done
}

trap stop_processes EXIT
go build -o "$twinkv" ./cmd/twinkv
"$twinkv" dev up --dir "$cluster" --nodes 4 --shards 64 --detach >/dev/null
"$twinkv" proxy --grpc-address 127.0.0.1:0 --http-address 127.0.0.1:0 2>"$directory/proxy.log" &
wait_until test -s "$directory/proxy.log"
grpc_address=$(jq --raw-output .grpc_address "$directory/proxy.log")
http_address=$(jq --raw-output .http_address "$directory/proxy.log")

# The examples write until this script closes their stdin.
mkfifo "$directory/stdin"
exec {stdin_descriptor}<>"$directory/stdin"
example_pids=()
for language in "${languages[@]}"; do
  timeout $((2 * TIMEOUT_SECONDS)) "examples/$language/run.sh" "$grpc_address" \
    <"$directory/stdin" &>"$directory/$language.log" {stdin_descriptor}>&- &
  example_pids+=($!)
done
wait_for_examples "mode=sync"

"$twinkv" dev pause east-1 --dir "$cluster"
sleep 11 # Longer than max_write_stall, so a call that waited for the node would fail.
if grep retrying "$directory"/{java,python}.log; then
  echo "a call failed while one node hung; expected the proxy to retry it at the new leader" >&2
  exit 1
fi

"$twinkv" dev kill east --dir "$cluster"
wait_for_examples "retrying"
state_id=$(curl --silent --fail "http://$http_address/metrics" | awk '$1 == "twinkv_proxy_highest_state_id" { print $2 }')
"$twinkv" dr fence --confirm-primary-fenced dev --highest-acked-state-id "$state_id"
"$twinkv" dr promote --output json | jq --exit-status '.verdict == "no-data-loss"'
wait_for_examples "mode=async"

exec {stdin_descriptor}>&-
for pid in "${example_pids[@]}"; do
  wait "$pid"
done
