# The windows of a schedule. Every machine calls inject_NAME before the window starts, with
# window_start and window_end in Unix seconds. A fault fails unless it is over by window_end.
# In a window named recovery or external_*, the scripts only measure.

readonly all_crash_seconds=3 oracle_lookup_seconds=2

# The first healthy window is the baseline of the report. It yields CPU profiles of a few nodes.
inject_healthy() {
  [[ $role == server && ! -e $state/cpu.pprof ]] && ((index % 12 == 1)) || return 0
  local seconds=$(((window_end - window_start) / 5))
  sleep_until $((window_start + seconds))
  request_node "$BASE_PORT" "/debug/pprof/profile?seconds=$seconds" $((4 * seconds)) \
    >"$state/cpu.pprof"
}

restart_nodes() {
  start_nodes
  log_event started
  wait_until_nodes_are_ready "$window_end"
  log_event ready
}

# crash_nodes DOWNTIME_SECONDS
crash_nodes() {
  sleep_until "$window_start"
  log_event injected
  stop_nodes KILL
  sleep "$1"
  restart_nodes
}

inject_crash_machine() { if ((index == FAULT_MACHINE)); then crash_nodes "$CRASH_SECONDS"; fi; }

inject_crash_all() { if [[ $role == server ]]; then crash_nodes "$all_crash_seconds"; fi; }

# The machines look for the oracle before the window, because one that looked after the crash could
# find the successor and crash too.
inject_crash_oracle() {
  [[ $role == server ]] || return 0
  sleep_until $((window_start - oracle_lookup_seconds))
  is_oracle_machine || return 0
  sleep_until "$window_start"
  is_oracle_machine || fail "the oracle has left this machine just before the window"
  crash_nodes "$CRASH_SECONDS"
}

inject_wipe_machine() {
  ((index == FAULT_MACHINE)) || return 0
  sleep_until "$window_start"
  log_event injected
  stop_nodes KILL
  rm -r "$state/data"
  restart_nodes
}

# The machines of a zone restart a second apart, once those of all earlier zones are ready again.
# That suffices because a shard has one replica in each zone.
inject_rolling_restart() {
  [[ $role == server ]] || return 0
  local first_index=$((zone * SERVERS / 3))
  sleep_until "$window_start"
  wait_for_machines "restarted-$window_start" "$first_index" "$window_end"
  sleep $((index - first_index))
  log_event injected
  stop_nodes TERM
  restart_nodes
  announce_stage "restarted-$window_start"
}

inject_split() {
  [[ $role == checker ]] || return 0
  sleep_until "$window_start"
  log_event injected
  "$EXECUTABLE" shard split --shards "$SPLIT_SHARDS" --timeout "$((window_end - window_start))s"
  log_event ready
}

# list_windows START_UNIX prints NAME START_UNIX END_UNIX for each window after the warm-up.
list_windows() {
  local entry name seconds start=$(($1 + WARMUP_SECONDS))
  ((start % 5 == 0)) || fail "START_UNIX + WARMUP_SECONDS is $start, expected a multiple of 5"
  [[ $SCHEDULE == healthy:* ]] || fail "SCHEDULE is '$SCHEDULE', expected a healthy window first"
  for entry in $SCHEDULE; do
    name=${entry%%:*} seconds=${entry#*:}
    [[ $seconds =~ ^([1-9][0-9]*[05]|5)$ ]] ||
      fail "window $entry of SCHEDULE: expected a positive multiple of 5 seconds"
    [[ $name == recovery || $name == external_* || $(type -t "inject_$name") == function ]] ||
      fail "window $entry of SCHEDULE: unknown name"
    echo "$name $start $((start + seconds))"
    start=$((start + seconds))
  done
}

# run_schedule continues after a failed window, so that the later ones are still measured.
run_schedule() {
  local name window_start window_end pids=() pid exit_code=0
  while read -r name window_start window_end; do
    if [[ $(type -t "inject_$name") == function ]]; then
      "inject_$name" </dev/null &
      pids+=($!)
    fi
  done <"$state/windows.txt"
  for pid in "${pids[@]}"; do wait "$pid" || exit_code=1; done
  return "$exit_code"
}
