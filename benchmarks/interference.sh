#!/usr/bin/env bash
# Runs the job queue beside each slow node, link and tenant, and prints one line per run. A run meets the
# target if no transaction fails and p99, from 3 s after the start of the interference, is within twice its
# earlier value. Node faults are repeated on 3 nodes and on the oracle's leader. The exit code is 1 after a
# violation or a run that could not start. Needs jq.
#
#   benchmarks/interference.sh [PASS_COUNT [SCENARIO_PATTERN]]
set -euo pipefail
pass_count=${1:-1} pattern=${2:-.} exit_code=0
node_faults=(slow-sync hung-sync short-pauses long-pauses retransmissions discarded-connections restart-backlog)
other_scenarios=(
  no-interference alternating-sync oracle-link leader-link all-discarded-connections dropped-syns slow-lookup
  old-snapshot cold-backup large-values large-transactions large-reads mass-deletion incomplete-frames stalled-uploads
)

directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
go build -o "$directory" ./cmd/primakv ./test/cmd/chaos

run_scenario() {
  [[ $* =~ $pattern ]] || return 0
  "$directory/chaos" --executable "$directory/primakv" --seed "$pass" --json --scenario "$@" | jq -r --arg run "$*" '
    . + .figures | (.failed + .violations == 0 and .after_p99_ms <= 2 * .before_p99_ms) as $is_met |
    "\(if $is_met then "met   " else "MISSED" end) \($run): p99 \(.before_p99_ms) ms, then \(.after_p99_ms); back after" +
    " \(.p99_recovery_ms) ms; \(.failed) failed, \(.violations) violations, \(.elections) elections \(.messages // [] | join("; "))"' || exit_code=1
}

for pass in $(seq "$pass_count"); do
  for scenario in "${node_faults[@]}"; do
    run_scenario "$scenario"
    run_scenario "$scenario" --nodes 3
    run_scenario "$scenario" --target-oracle
  done
  for scenario in "${other_scenarios[@]}"; do
    run_scenario "$scenario"
  done
done
exit $exit_code
