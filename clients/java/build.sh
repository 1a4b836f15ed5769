#!/usr/bin/env bash
# Builds the client's jar, which needs Java 17 and Gson.
# Usage: [GSON_JAR=PATH] clients/java/build.sh OUTPUT_JAR
set -euo pipefail
class_directory=$(mktemp --directory)
trap 'rm -rf "$class_directory"' EXIT
javac --release 17 -Xlint:all,-path -Werror --class-path "${GSON_JAR:-/usr/share/java/gson.jar}" -d "$class_directory" \
  "$(dirname "$0")"/src/com/github/puvela/twinkv/client/*.java
jar --create --file "$1" -C "$class_directory" .
