#!/usr/bin/env bash
# Runs jobqueue at one rate on 12 nodes, once for each number of clients in the arguments.
#
#   benchmarks/many-clients.sh 1 1000
#   PIN_NODES=1 benchmarks/many-clients.sh 1 1000
set -euo pipefail
: "${RATE:=20000}" "${NODES:=12}" "${SHARDS:=32}" "${WARMUP:=8s}" "${DURATION:=8s}"
export NODES SHARDS

for client_count in "$@"; do
  "$(dirname "$0")/measure.sh" jobqueue --rate "$RATE" --clients "$client_count" --warmup "$WARMUP" --duration "$DURATION" --timeout 3s |
    grep '^{' | jq -c "{clients: $client_count, txn_per_s, p50_ms, p99_ms, failed, violations, server_cpu_us, client_cpu_us} | map_values(. * 10 | round / 10)"
done
