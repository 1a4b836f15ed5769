#!/usr/bin/env bash
# Times the restore of a full and an incremental backup into new clusters: plain from a directory, and encrypted from a
# SeaweedFS on loopback, which uses the ports from 18330 on. It needs weed in PATH.
# Usage, after `make build`: bench/offsite-restore.sh SHARD_COUNT KEY_COUNT
set -euo pipefail
shard_count=$1 key_count=$2 twinkv=$(realpath "${TWINKV:-bin/twinkv}")
directory=$(mktemp -d)
go run filippo.io/age/cmd/age-keygen 2>/dev/null >"$directory/key"
cd "$directory"
trap '"$twinkv" dev down --dir cluster >/dev/null 2>&1; kill -KILL $(jobs -p); wait 2>/dev/null; rm -rf "$directory"' EXIT
export TWINKV_CONFIG=$directory/cluster/client.toml
export AWS_ENDPOINT_URL_S3=http://127.0.0.1:18330 AWS_ACCESS_KEY_ID=bench AWS_SECRET_ACCESS_KEY=bench-secret

mkdir objects
weed server -dir=objects -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -master.volumeSizeLimitMB=1024 -volume.max=64 -s3 \
  -s3.port=18330 -s3.port.iceberg=0 -master.port=18331 -volume.port=18332 -filer.port=18333 >weed.log 2>&1 &
curl --silent --fail --retry 60 --retry-delay 1 --retry-all-errors --request PUT --output /dev/null \
  --aws-sigv4 aws:amz:us-east-1:s3 --user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" --header "x-amz-content-sha256: UNSIGNED-PAYLOAD" "$AWS_ENDPOINT_URL_S3/backups"

replace_cluster() {
  [[ ! -d cluster ]] || "$twinkv" dev down --dir cluster --delete >/dev/null
  "$twinkv" dev up --detach --dir cluster --nodes "${NODES:-8}" --shards "$shard_count" >/dev/null 2>&1
}

# add_backups writes that many keys, and then continues both chains.
add_backups() {
  "$twinkv" bench --quiet --value-size 700 --verify values --workload read-mostly --preload "$1" --duration 1s >/dev/null
  "$twinkv" backup run plain >/dev/null 2>&1
  "$twinkv" backup run s3://backups/encrypted --encrypt-to "$(awk '/public key/ {print $NF}' key)" >/dev/null 2>&1
}

# time_restore prints the milliseconds of the restore of the chain in a location.
time_restore() {
  local chain start
  chain=$("$twinkv" backup list "$1" --output json | jq --raw-output '[.. | .path? // empty][0]')
  replace_cluster
  start=$(date +%s%3N)
  "$twinkv" restore "${chain%/*}/*" "${@:2}" --output json >result.json 2>errors.txt || { tail -n 3 errors.txt >&2 && return 1; }
  echo "$(($(date +%s%3N) - start)) $(jq .key_count result.json)"
}

replace_cluster
add_backups "$key_count"
add_backups $((key_count / 10))
plain=$(time_restore plain)
offsite=$(time_restore s3://backups/encrypted --decrypt-with key)
echo "$plain $offsite" | awk '{printf "plain_ms=%d key_count=%d offsite_ms=%d key_count=%d speed_percent=%.1f\n", $1, $2, $3, $4, 100 * $1 / $3}'
