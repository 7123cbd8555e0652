#!/usr/bin/env bash
# Runs all steps and the report for a small fleet on one machine. Needs root and iproute2.
#
#   rehearse.sh OUTPUT_DIRECTORY [tls]
#
# Each machine is a network namespace, and the data is in memory. The window external_partition cuts
# off the first zone. The machines share the CPUs and disks, so only the processes' CPU times and the
# nodes' metrics differ between them. The environment overrides the settings.
set -euo pipefail
if [[ ${IS_IN_NAMESPACE:-} != 1 ]]; then
  IS_IN_NAMESPACE=1 exec unshare --net --mount --pid --mount-proc --kill-child "$0" "$@"
fi
output_directory=${1:?expected OUTPUT_DIRECTORY} script_directory=$(dirname "$0")
set -a
: "${SERVERS:=6}" "${GENERATORS:=2}" "${SHARDS:=8}" "${KEYS:=200000}" "${RATE:=500}"
: "${BACKLOG:=1000}" "${HISTORY_RATE:=50}" "${MEMORY_LIMIT:=256MiB}" "${GOMAXPROCS:=2}"
: "${WARMUP_SECONDS:=5}" "${CRASH_SECONDS:=5}"
: "${SCHEDULE:=healthy:10 external_partition:10 recovery:15 crash_machine:20 crash_oracle:20
  crash_all:20 rolling_restart:30 wipe_machine:20 split:20}"
HOST_PREFIX=10.0.0.1 STATE_DIRECTORY=/var/tmp/fleet CERT_DIRECTORY=${2:+/var/tmp/certificates}
set +a
source "$script_directory/settings.sh"
readonly last_index=$((SERVERS + GENERATORS)) preparation_seconds=15

# create_network connects the first zone to bridge1, all other machines to bridge0, and the two.
create_network() {
  ip link add bridge0 up type bridge
  ip link add bridge1 up type bridge
  ip link add uplink0 type veth peer name uplink1
  ip link set uplink0 master bridge0 up
  ip link set uplink1 master bridge1 up
  for index in $(seq 0 "$last_index"); do
    ip netns add "machine$index"
    ip link add "port$index" type veth peer name eth0 netns "machine$index"
    ip link set "port$index" master "bridge$((index < SERVERS / 3))" up
    ip -n "machine$index" address add "$HOST_PREFIX$index/24" dev eth0
    ip -n "machine$index" link set eth0 up
    ip -n "machine$index" link set lo up
  done
}

# run_step returns the highest exit code of all machines.
run_step() {
  local index pid pids=() exit_code=0
  echo "$(date +%T) $*" >&2
  for index in $(seq 0 "$last_index"); do
    nsenter "--net=/run/netns/machine$index" "$script_directory/step.sh" "$index" "$@" >&2 &
    pids+=($!)
  done
  for pid in "${pids[@]}"; do wait "$pid" || exit_code=$(($? > exit_code ? $? : exit_code)); done
  return "$exit_code"
}

wait_for_jobs() {
  until run_step wait; do (($? == 75)) || return 1; done
}

inject_partitions() {
  local name window_start window_end
  "$script_directory/step.sh" schedule "$1" | while read -r name window_start window_end; do
    [[ $name == external_partition ]] || continue
    while ((EPOCHSECONDS < window_start)); do sleep 0.1; done
    ip link set uplink0 nomaster
    sleep $((window_end - window_start))
    ip link set uplink0 master bridge0
  done
}

mkdir "$output_directory"
mkdir -p /run/netns
for directory in /run/netns /dev/shm /var/tmp; do mount -t tmpfs tmpfs "$directory"; done
create_network
[[ -z $CERT_DIRECTORY ]] || "$script_directory/step.sh" certificates
run_step start
run_step load
wait_for_jobs
start=$(((EPOCHSECONDS + preparation_seconds) / 5 * 5))
run_step run "$start"
inject_partitions "$start"
exit_code=0
wait_for_jobs || exit_code=1
run_step collect "$output_directory"
run_step stop
python3 -B "$script_directory/report.py" "$output_directory" --executable "$EXECUTABLE"
exit "$exit_code"
