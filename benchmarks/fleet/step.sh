#!/usr/bin/env bash
# Runs one step of a fleet benchmark on one machine. Needs bash 5, curl and Python 3.11.
#
#   step.sh INDEX start                    start the sampler and the nodes, and create the cluster
#   step.sh INDEX load                     start the job that writes the resident keys
#   step.sh INDEX run START_UNIX           start the job with the load, the history and the faults
#   step.sh INDEX wait                     wait for the job; exit code 75 means that it still runs
#   step.sh INDEX collect OUTPUT_DIRECTORY write this machine's input of report.py
#   step.sh INDEX stop                     stop everything and delete the state, unless a job runs
#   step.sh INDEX abort                    end the job
#
# Run each step on all machines at once, and the next one only when it has succeeded everywhere.
# The SERVERS have the first indexes, a third of them in each zone. The GENERATORS follow, and then
# the checker, which records the history. These two commands run once, on any machine:
#
#   step.sh certificates                   create CERT_DIRECTORY, to be copied to every machine
#   step.sh schedule START_UNIX            print the windows, for the external faults
set -euo pipefail
export LC_ALL=C # EPOCHREALTIME uses the decimal separator of the locale.
script_directory=$(dirname "$0")
source "$script_directory/settings.sh"
source "$script_directory/nodes.sh"
source "$script_directory/faults.sh"
readonly machine_count=$((SERVERS + GENERATORS + 1)) still_running_code=75
readonly verification_seconds=1800 # The limit for the checks of the queue and of the history.

fail() {
  echo "step.sh: $*" >&2
  exit 1
}

log_event() { echo "$EPOCHREALTIME $window_start $1" >>"$state/events.txt"; }

sleep_until() {
  local microseconds=$(($1 * 1000000 - ${EPOCHREALTIME/./}))
  ((microseconds <= 0)) || sleep "${microseconds}e-6"
}

# announce_stage STAGE and wait_for_machines STAGE COUNT DEADLINE_UNIX form a barrier in the cluster.
announce_stage() { "$EXECUTABLE" put "fleet/{$1}/$index" done --timeout 60s >/dev/null; }

wait_for_machines() {
  (($2 > 0)) || return 0
  until (($("$EXECUTABLE" scan --prefix "fleet/{$1}/" --json | wc -l) >= $2)); do
    ((EPOCHSECONDS < $3)) || fail "fewer than $2 machines have reached $1 at the deadline $3"
    sleep 1
  done
}

create_certificates() {
  local ca_directory=${CERT_DIRECTORY:?expected a new directory}/ca index
  "$EXECUTABLE" cert ca --cert-dir "$ca_directory"
  "$EXECUTABLE" cert admin --ca-dir "$ca_directory" --cert-dir "$CERT_DIRECTORY/admin"
  for ((index = 0; index < SERVERS; index++)); do
    "$EXECUTABLE" cert node --ca-dir "$ca_directory" --cert-dir "$CERT_DIRECTORY/$index" \
      "$HOST_PREFIX$index"
  done
  rm -r "$ca_directory"
}

start_machine() {
  [[ ! -e $state ]] || fail "$state exists: run the step stop first"
  mkdir -p "$state"
  setsid python3 -B "$script_directory/sample.py" "$state" "$scheme://$host" \
    </dev/null &>"$state/sampler.log" &
  echo $! >"$state/sampler.pid"
  case $role in
  server)
    start_nodes
    wait_until_nodes_are_ready $((EPOCHSECONDS + 180))
    ;;
  checker)
    "$EXECUTABLE" init --nodes $((SERVERS * NODES_PER_MACHINE)) --shards "$SHARDS" --timeout 170s
    ;;
  esac
}

check_no_job_is_running() {
  ! is_running "$state/job.pid" || fail "a job is running: run the step wait or abort first"
}

# start_job NAME [ARGUMENT] runs the step job in a process group of its own.
start_job() {
  is_running "$state/sampler.pid" || fail "no sampler is running: run the step start first"
  rm -f "$state/job.exit"
  setsid "$0" "$index" job "$@" </dev/null &>"$state/job.log" &
  echo $! >"$state/job.pid"
}

wait_for_job() {
  local deadline=$((EPOCHSECONDS + WAIT_SECONDS))
  while is_running "$state/job.pid"; do
    if ((EPOCHSECONDS >= deadline)); then
      echo "step.sh: the job is still running after $WAIT_SECONDS s: repeat this step" >&2
      exit "$still_running_code"
    fi
    sleep 0.5
  done
  [[ -e $state/job.exit ]] || fail "no job has been started, or it was killed"
  [[ $(<"$state/job.exit") == 0 ]] || fail "the job has failed: $(tail -c 1000 "$state/job.log")"
  is_running "$state/sampler.pid" || fail "the sampler has exited: $(tail "$state/sampler.log")"
  [[ $role != server ]] || check_nodes_are_running
}

# run_client NAME COMMAND... records the process ID for the sampler.
run_client() {
  local name=$1 exit_code=0
  "${@:2}" >"$state/$name.out" 2>"$state/$name.log" &
  echo $! >"$state/client.pid"
  wait $! || exit_code=$?
  rm "$state/client.pid"
  ((exit_code == 0)) ||
    fail "$name has exit code $exit_code: $(tail -qc 300 "$state/$name".{log,out})"
}

run_generator() {
  run_client "$1" "$EXECUTABLE" bench "${@:2}" --generator-count "$GENERATORS" \
    --generator-index $((index - SERVERS)) --output "$state/$1.json"
}

run_load_job() {
  [[ $role != generator ]] || run_generator load load --keys "$KEYS" --workers 16
}

# run_workload START_UNIX END_UNIX
run_workload() {
  case $role in
  generator)
    GOGC=800 run_generator run jobqueue --rate "$RATE" --workers 16384 --backlog "$BACKLOG" \
      --warmup "${WARMUP_SECONDS}s" --duration "$(($2 - $1 - WARMUP_SECONDS))s" --start-at "$1" \
      --partitions "$SHARDS" --resident-keys "$KEYS" --run-id "run$1" --seed "$1" \
      --clients "$CLIENTS_PER_GENERATOR"
    ;;
  checker)
    sleep_until "$1"
    TMPDIR=$state run_client history "$CHAOS" --scenario workload --duration "$(($2 - $1))s" \
      --endpoints "$PRIMAKV_ENDPOINTS" --cert-dir "$admin_directory" --rate "$HISTORY_RATE" \
      --skip-checksums --json
    ;;
  esac
}

# A server's job lasts until all clients have verified their results, and stop refuses to run beside
# a job. So no node stops during a check.
run_benchmark_job() {
  local start=$1 end schedule_pid exit_code=0
  end=$(awk 'END { print $3 }' "$state/windows.txt")
  run_schedule &
  schedule_pid=$!
  run_workload "$start" "$end" &
  wait $! || exit_code=1
  wait "$schedule_pid" || exit_code=1
  if [[ $role == server ]]; then
    sleep_until "$end"
    wait_for_machines "verified-$start" $((GENERATORS + 1)) $((end + verification_seconds))
    check_nodes_are_running
  else
    announce_stage "verified-$start"
  fi
  return "$exit_code"
}

start_benchmark() {
  local windows
  windows=$(list_windows "$1")
  (($1 > EPOCHSECONDS)) || fail "START_UNIX is $1, expected a time after $EPOCHSECONDS"
  rm -f "$state"/{events.txt,cpu.pprof,run.*,history.*}
  echo "$windows" >"$state/windows.txt"
  start_job benchmark "$1"
}

stop_machine() {
  stop_nodes KILL
  if is_running "$state/sampler.pid"; then kill "$(<"$state/sampler.pid")"; fi
  while is_running "$state/sampler.pid"; do sleep 0.1; done
  rm -rf "$state"
}

case ${1:-} in
certificates) create_certificates >/dev/null; exit ;;
schedule) list_windows "${2:?expected START_UNIX}"; exit ;;
esac

index=${1:?expected INDEX} step=${2:?expected a step}
[[ $index =~ ^(0|[1-9][0-9]*)$ ]] && ((index < machine_count)) ||
  fail "INDEX is $index, expected 0 to $((machine_count - 1))"
((SERVERS % 3 == 0)) || fail "SERVERS is $SERVERS, expected a multiple of 3"
((FAULT_MACHINE < SERVERS)) || fail "FAULT_MACHINE is $FAULT_MACHINE, expected a server's index"
host=$HOST_PREFIX$index state=$STATE_DIRECTORY/$index zone=$((index * 3 / SERVERS)) role=checker
((index >= SERVERS + GENERATORS)) || role=generator
((index >= SERVERS)) || role=server
printf -v PRIMAKV_ENDPOINTS "$HOST_PREFIX%d:$BASE_PORT," 0 $((SERVERS / 3)) $((SERVERS * 2 / 3))
export PRIMAKV_ENDPOINTS=${PRIMAKV_ENDPOINTS%,}
scheme=http admin_directory='' curl_flags=()
unset PRIMAKV_CERT_DIR
if [[ -n $CERT_DIRECTORY ]]; then
  scheme=https admin_directory=$CERT_DIRECTORY/admin
  curl_flags=(--cacert "$admin_directory/ca.crt" --cert "$admin_directory/admin.crt"
    --key "$admin_directory/admin.key")
  export PRIMAKV_CERT_DIR=$admin_directory
fi

case $step in
load | run | stop) check_no_job_is_running ;;
esac
case $step in
start) start_machine ;;
load) start_job load ;;
run) start_benchmark "${3:?expected START_UNIX}" ;;
job)
  trap 'echo $? >"$state/job.exit"' EXIT
  "run_$3_job" "${@:4}"
  ;;
wait) wait_for_job ;;
collect)
  python3 -B "$script_directory/collect.py" "$state" "${3:?expected OUTPUT_DIRECTORY}" \
    --index "$index" --role "$role" --machine-count "$machine_count" --executable "$EXECUTABLE" \
    --rate "$RATE" --max-bytes $((OUTPUT_BYTES / machine_count))
  ;;
stop) stop_machine ;;
abort)
  if is_running "$state/job.pid"; then kill -KILL -- "-$(<"$state/job.pid")"; fi
  while is_running "$state/job.pid"; do sleep 0.1; done
  ;;
*) fail "unknown step $step" ;;
esac
