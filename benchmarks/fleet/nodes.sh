# Functions for the nodes of this machine. step.sh sets the variables.

list_ports() { seq "$BASE_PORT" $((BASE_PORT + NODES_PER_MACHINE - 1)); }

# request_node PORT PATH [TIMEOUT_SECONDS]
request_node() {
  curl -fsS --noproxy '*' -m "${3:-5}" "${curl_flags[@]}" "$scheme://$host:$1$2"
}

# is_running PID_FILE counts a zombie until its last thread has exited and released the files.
is_running() {
  [[ -e $1 ]] && awk '/^State:/ { state = $2 } /^Threads:/ { exit state == "Z" && $2 == 1 }' \
    "/proc/$(<"$1")/status" 2>/dev/null
}

# start_nodes gives each node a session, so that it outlasts the job that restarts it.
start_nodes() {
  local port security_flag=--insecure
  [[ -z $CERT_DIRECTORY ]] || security_flag=--cert-dir=$CERT_DIRECTORY/$index
  for port in $(list_ports); do
    setsid "$EXECUTABLE" server "$security_flag" --listen "0.0.0.0:$port" \
      --advertise "$host:$port" --zone "zone$zone" --join "$PRIMAKV_ENDPOINTS" \
      --data-dir "$state/data/$port" --memory-limit "$MEMORY_LIMIT" \
      </dev/null &>>"$state/node-$port.log" &
    echo $! >"$state/node-$port.pid"
    disown
  done
}

# stop_nodes SIGNAL returns once the nodes have exited.
stop_nodes() {
  local port
  for port in $(list_ports); do
    if is_running "$state/node-$port.pid"; then kill "-$1" "$(<"$state/node-$port.pid")"; fi
  done
  for port in $(list_ports); do
    while is_running "$state/node-$port.pid"; do sleep 0.1; done
    rm -f "$state/node-$port.pid"
  done
}

check_nodes_are_running() {
  local port
  for port in $(list_ports); do
    is_running "$state/node-$port.pid" ||
      fail "node $port has exited: $(tail -n 3 "$state/node-$port.log")"
  done
}

# wait_until_nodes_are_ready DEADLINE_UNIX
wait_until_nodes_are_ready() {
  local port
  for port in $(list_ports); do
    until request_node "$port" /readyz 2 &>/dev/null; do
      check_nodes_are_running
      ((EPOCHSECONDS < $1)) || fail "node $port is not ready at the deadline $1"
      sleep 0.5
    done
  done
}

is_oracle_machine() {
  local port
  for port in $(list_ports); do request_node "$port" /metrics || true; done |
    grep -Fx 'primakv_replica_is_leader{group="0"} 1' >/dev/null
}
