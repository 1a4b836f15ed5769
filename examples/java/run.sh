#!/usr/bin/env bash
# Generates the gRPC stubs, compiles Payments.java, and runs it with Debian's packages.
# Usage: examples/java/run.sh PROXY_GRPC_ADDRESS
set -euo pipefail
cd "$(dirname "$0")"
output_directory=$(mktemp --directory)
trap 'rm -rf "$output_directory"' EXIT
class_path=$output_directory$(printf ':/usr/share/java/%s.jar' grpc-{api,context,core,netty,protobuf,protobuf-lite,stub} \
  netty-{buffer,codec,codec-http,codec-http2,common,handler,handler-proxy,resolver,transport} \
  geronimo-annotation-1.3-spec guava perfmark-api protobuf)
/usr/bin/protoc --proto_path=../../api --java_out="$output_directory" \
  --plugin=protoc-gen-grpc=/usr/bin/grpc_java_plugin --grpc_out="$output_directory" twinkv/v1/kv.proto
javac --class-path "$class_path" --source-path "$output_directory" -d "$output_directory" Payments.java
java --class-path "$class_path" Payments "$@"
