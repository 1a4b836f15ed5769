#!/usr/bin/env bash
# Prints the median latency, in milliseconds, of each operation through each interface as a Markdown table.
# Environment: CALL_COUNT (15), the number of calls for each figure. The cluster's directory is below $TMPDIR.
set -euo pipefail
cd "$(dirname "$0")/.."
if ! output=$(go test ./test/e2e/interfaces -run '^$' -bench Interfaces -benchtime "${CALL_COUNT:-15}x"); then
	echo "$output" >&2
	exit 1
fi
echo '| Value | Operation | Go client | gRPC | HTTP | gRPC proxy | HTTP proxy | CLI |'
echo '|---|---|---|---|---|---|---|---|'
awk '
	$NF == "p50-ms" {
		sub(/-[0-9]+$/, "", $1)
		gsub(/_/, " ", $1)
		split($1, name, "/")
		row = (name[2] == "100B" ? "100 B" : "1 MiB") " | " name[3]
		if (row != rows[row_count]) rows[++row_count] = row
		milliseconds = $(NF - 1)
		cells[row, name[4]] = sprintf(milliseconds < 9.95 ? " %.1f" : " %.0f", milliseconds)
	}
	END {
		column_count = split("go grpc http grpc-proxy http-proxy cli", columns, " ")
		for (i = 1; i <= row_count; i++) {
			printf "| %s |", rows[i]
			for (j = 1; j <= column_count; j++) printf "%s |", cells[rows[i], columns[j]]
			print ""
		}
	}' <<<"$output"
