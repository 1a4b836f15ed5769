#!/usr/bin/env bash
# Runs the Java and Python examples through the loss of their first proxy, a link cut, a node hang and a promotion.
# A SQLite copy follows their payments through the change feed, and is killed once.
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

is_in_sync() { "$twinkv" status --output json | jq --exit-status '.mode == "sync"' >/dev/null; }

count_retries() { cat "$directory"/{java,python}.log | grep --count retrying; }

trap stop_processes EXIT
go build -o "$twinkv" ./cmd/twinkv
"$twinkv" dev up --dir "$cluster" --nodes 4 --shards 64 --detach >/dev/null
proxy_pids=() urls=()
for log_path in "$directory"/proxy-{1,2}.log; do
  "$twinkv" proxy --grpc-address 127.0.0.1:0 --http-address 127.0.0.1:0 2>"$log_path" &
  proxy_pids+=($!)
  wait_until test -s "$log_path"
  urls+=("http://$(jq --raw-output .http_address "$log_path")")
done

"$twinkv" settings set --feed-retention 1h >/dev/null
readonly copy_command=(env PYTHONPATH=clients/python /usr/bin/python3 -B examples/python/sqlite_copy.py "$directory/copy.db" "${urls[@]}")
"${copy_command[@]}" &>"$directory/copy.log" &
copy_pid=$!
wait_until grep --quiet copied "$directory/copy.log"

# The examples write until this script closes their stdin.
mkfifo "$directory/stdin"
exec {stdin_descriptor}<>"$directory/stdin"
example_pids=()
for language in "${languages[@]}"; do
  timeout $((2 * TIMEOUT_SECONDS)) "examples/$language/run.sh" "${urls[@]}" \
    <"$directory/stdin" &>"$directory/$language.log" {stdin_descriptor}>&- &
  example_pids+=($!)
done
wait_for_examples "mode=sync"

kill -KILL "${proxy_pids[0]}"
wait "${proxy_pids[0]}" || true
wait_for_examples "retrying after code=connection_failed"

"$twinkv" dev link cut --dir "$cluster"
wait_for_examples "mode=async"
"$twinkv" dev link heal --dir "$cluster"
wait_until is_in_sync
kill -KILL "$copy_pid"
wait "$copy_pid" || true
"${copy_command[@]}" &>>"$directory/copy.log" {stdin_descriptor}>&- &
copy_pid=$!

retry_count=$(count_retries)
"$twinkv" dev pause east-1 --dir "$cluster"
sleep 11 # Longer than max_write_stall, so a call that waited for the node would fail.
if (($(count_retries) != retry_count)); then
  echo "a call failed while one node hung; expected the proxy to retry it at the new leader" >&2
  exit 1
fi

"$twinkv" dev kill east --dir "$cluster"
wait_for_examples "retrying after code=\(unavailable\|timeout\|no_majority\)"
state_id=$(curl --silent --fail "${urls[1]}/metrics" | awk '$1 == "twinkv_proxy_highest_state_id" { print $2 }')
"$twinkv" dr fence --confirm-primary-fenced dev --highest-acked-state-id "$state_id"
"$twinkv" dr promote --output json | jq --exit-status '.verdict == "no-data-loss"'
wait_for_examples "recovery_token=2"

exec {stdin_descriptor}>&-
for pid in "${example_pids[@]}"; do
  wait "$pid"
done

kill -KILL "$copy_pid"
wait "$copy_pid" || true
"$twinkv" dev start east --dir "$cluster" # The feed pauses until both sites have the last payments.
"$twinkv" dr rejoin
payment_count=$(awk -F = '/^verified payment_count/ { sum += $2 } END { print sum }' "$directory"/{java,python}.log)
timeout $TIMEOUT_SECONDS "${copy_command[@]}" --until "$("$twinkv" snapshot create --output json | jq --raw-output .snapshot)" >>"$directory/copy.log"
grep "^verified .* payment_count=$payment_count$" "$directory/copy.log"
