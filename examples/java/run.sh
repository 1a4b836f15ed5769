#!/usr/bin/env bash
# Builds the client's jar outside the checkout, and runs Payments.java with it.
# Usage: examples/java/run.sh URL...
set -euo pipefail
cd "$(dirname "$0")"
output_directory=$(mktemp --directory)
trap 'rm -rf "$output_directory"' EXIT
../../clients/java/build.sh "$output_directory/twinkv-client.jar"
java -enableassertions --class-path "$output_directory/twinkv-client.jar:${GSON_JAR:-/usr/share/java/gson.jar}" Payments.java "$@"
