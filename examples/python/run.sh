#!/usr/bin/env bash
# Generates the gRPC stubs, checks the types of payments.py, and runs it with Debian's packages.
# Usage: examples/python/run.sh PROXY_GRPC_ADDRESS
set -euo pipefail
cd "$(dirname "$0")"
output_directory=$(mktemp --directory)
trap 'rm -rf "$output_directory"' EXIT
/usr/bin/protoc --proto_path=../../api --python_out="$output_directory" --pyi_out="$output_directory" \
  --plugin=protoc-gen-grpc=/usr/bin/grpc_python_plugin --grpc_out="$output_directory" twinkv/v1/kv.proto
MYPYPATH=$output_directory /usr/bin/python3 -m mypy --cache-dir="$output_directory/cache" payments.py
PYTHONPATH=$output_directory /usr/bin/python3 payments.py "$@"
