#!/usr/bin/env bash
# Installs the client outside the checkout, checks the types, and runs payments.py.
# Usage: examples/python/run.sh URL...
set -euo pipefail
cd "$(dirname "$0")"
output_directory=$(mktemp --directory)
trap 'rm -rf "$output_directory"' EXIT
cp -R ../../clients/python "$output_directory/source"
/usr/bin/python3 -m pip install --quiet --no-index --no-build-isolation --target "$output_directory/packages" "$output_directory/source" </dev/null
MYPYPATH=$output_directory/source /usr/bin/python3 -m mypy --strict --cache-dir="$output_directory/cache" payments.py sqlite_copy.py
PYTHONPATH=$output_directory/packages /usr/bin/python3 payments.py "$@"
