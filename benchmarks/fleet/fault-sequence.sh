#!/usr/bin/env bash
# Runs a fleet on one machine through a zone partition, a rolling restart and the rebuild of a wiped machine,
# under an open loop of the job queue and beside a checked history. Needs root, iproute2, curl and jq.
#
#   fault-sequence.sh OUTPUT_DIRECTORY RATE
#
# It fails unless the history and the queue verify, and every generator has its rate and no failure in the last
# seconds before the first fault and of each fault's phase. Each zone is a network namespace.
set -euo pipefail
if [[ ${IS_IN_NAMESPACE:-} != 1 ]]; then
  IS_IN_NAMESPACE=1 exec unshare --net --mount "$0" "$@"
fi
output_directory=$1 rate=$2
: "${EXECUTABLE:=bin/primakv}" "${CHAOS:=bin/chaos}" "${MACHINES_PER_ZONE:=9}" "${NODES_PER_MACHINE:=8}" "${SHARDS:=128}"
: "${GENERATORS:=6}" "${CLIENTS_PER_GENERATOR:=1}" "${RESIDENT_KEYS:=1000000}" "${MEMORY_LIMIT:=256MiB}"
: "${BASELINE_SECONDS:=30}" "${PARTITION_SECONDS:=20}" "${PHASE_SECONDS:=70}"
export EXECUTABLE NODES_PER_MACHINE MEMORY_LIMIT GOMAXPROCS=2
export PRIMAKV_ENDPOINTS=10.0.0.1:19000,10.0.0.2:19000,10.0.0.3:19000
readonly checked_seconds=10 min_rate_fraction=0.9
readonly duration=$((BASELINE_SECONDS + 3 * PHASE_SECONDS)) machine_count=$((3 * MACHINES_PER_ZONE))
readonly data_directory=/dev/shm/data

log_event() { echo "$(date +%s) $*" | tee -a "$output_directory/events.log"; }
get_zone() { echo $(($1 / MACHINES_PER_ZONE + 1)); }
get_base_port() { echo $((19000 + $1 % MACHINES_PER_ZONE * NODES_PER_MACHINE)); }
sleep_until() { while (($(date +%s) < $1)); do sleep 0.2; done; }

create_network() {
  ip link set lo up
  ip link add bridge0 type bridge
  ip address add 10.0.0.100/24 dev bridge0
  ip link set bridge0 up
  for zone in 1 2 3; do
    ip netns add "zone$zone"
    ip link add "port$zone" type veth peer name eth0 netns "zone$zone"
    ip link set "port$zone" master bridge0 up
    ip -n "zone$zone" address add "10.0.0.$zone/24" dev eth0
    ip -n "zone$zone" link set eth0 up
    ip -n "zone$zone" link set lo up
  done
}

# start_machine starts a session, to which the kernel's autogroup scheduling gives an equal share of the CPUs.
start_machine() {
  local zone
  zone=$(get_zone "$1")
  mkdir -p "$output_directory/machine-$1"
  BASE_PORT=$(get_base_port "$1") setsid --wait nsenter "--net=/run/netns/zone$zone" "$(dirname "$0")/start-machine.sh" \
    "10.0.0.$zone" "zone$zone" "$PRIMAKV_ENDPOINTS" "$data_directory/$1" "$output_directory/machine-$1"
}

# stop_machine MACHINE SIGNAL returns once the machine's nodes have exited.
stop_machine() {
  local pids
  pids=$(paste -sd, "$output_directory/machine-$1/pids")
  xargs kill "-$2" <"$output_directory/machine-$1/pids"
  while ps -o stat= -p "$pids" | grep -qv Z; do sleep 0.1; done
}

wait_until_machine_is_ready() {
  local base_port
  base_port=$(get_base_port "$1")
  for ((port = base_port; port < base_port + NODES_PER_MACHINE; port++)); do
    curl -fs -o /dev/null --retry 600 --retry-delay 1 --retry-all-errors "http://10.0.0.$(get_zone "$1"):$port/readyz"
  done
}

stop_all_processes() {
  cat "$output_directory"/machine-*/pids <(jobs -p) | xargs kill -KILL 2>/dev/null || true
}

partition_zone() {
  ip link set port1 nomaster
  sleep "$PARTITION_SECONDS"
  ip link set port1 master bridge0
}

# restart_machines waits for readiness only between zones, because a shard has one replica in each.
restart_machines() {
  for first in 0 "$MACHINES_PER_ZONE" $((2 * MACHINES_PER_ZONE)); do
    local machines restarts=()
    machines=$(seq "$first" $((first + MACHINES_PER_ZONE - 1)))
    for machine in $machines; do
      (stop_machine "$machine" TERM && start_machine "$machine" && wait_until_machine_is_ready "$machine") &
      restarts+=($!)
      sleep 1
    done
    for restart in "${restarts[@]}"; do wait "$restart"; done
  done
}

rebuild_machine() {
  stop_machine 1 KILL
  rm -r "${data_directory:?}/1"
  start_machine 1
  wait_until_machine_is_ready 1
}

# check_generators END prints each generator's figures for the checked_seconds before the Unix time END.
check_generators() {
  jq -cse --argjson until "$1" --argjson seconds "$checked_seconds" --argjson rate "$rate" --argjson fraction "$min_rate_fraction" '
    map([.series[] | select(.unix >= $until - $seconds and .unix < $until)]
      | {rate: (map(.txn_per_s) | add / length | round), failed: (map(.failed) | add), p99_ms: (map(.p99_ms) | max | round)})
    | length as $count | ., all(.failed == 0 and .rate >= $fraction * $rate / $count)' "$output_directory"/generator-*.json
}

mkdir "$output_directory"
mkdir -p /run/netns
mount -t tmpfs tmpfs /run/netns
mount -t tmpfs tmpfs /dev/shm # The data is in memory, so that CPUs are the bottleneck.
trap stop_all_processes EXIT
create_network
for ((machine = 0; machine < machine_count; machine++)); do start_machine "$machine"; done
"$EXECUTABLE" init --nodes $((machine_count * NODES_PER_MACHINE)) --shards "$SHARDS" --timeout 2m
"$EXECUTABLE" bench load --keys "$RESIDENT_KEYS" >"$output_directory/load.log" 2>&1

start=$(($(date +%s) + 15))
checks=()
for ((index = 0; index < GENERATORS; index++)); do
  GOGC=400 setsid --wait "$EXECUTABLE" bench jobqueue --rate "$rate" --clients "$CLIENTS_PER_GENERATOR" --warmup 0s --duration "${duration}s" \
    --start-at "$start" --backlog 10000 --partitions "$SHARDS" --resident-keys "$RESIDENT_KEYS" --generator-count "$GENERATORS" \
    --generator-index "$index" --output "$output_directory/generator-$index.json" &>"$output_directory/generator-$index.log" &
  checks+=($!)
done
sleep_until "$start"
TMPDIR=$output_directory setsid --wait "$CHAOS" --scenario workload --endpoints "$PRIMAKV_ENDPOINTS" --duration "${duration}s" \
  --rate $((rate / 50 + 1)) --skip-checksums &>"$output_directory/history.log" &
checks+=($!)

log_event "start of the load"
phase_ends=($((start + BASELINE_SECONDS)))
for fault in partition_zone restart_machines rebuild_machine; do
  sleep_until "${phase_ends[-1]}"
  log_event "start of $fault"
  "$fault"
  log_event "end of $fault"
  phase_ends+=($((phase_ends[-1] + PHASE_SECONDS)))
done

exit_code=0
for check in "${checks[@]}"; do wait "$check" || exit_code=1; done
cat "$output_directory/history.log"
"$EXECUTABLE" bench merge "$output_directory"/generator-*.json || exit_code=1
for phase_end in "${phase_ends[@]}"; do
  echo "until second $((phase_end - start)):"
  check_generators "$phase_end" || exit_code=1
done
exit "$exit_code"
