# The settings of a fleet. The environment overrides the defaults, which are those of the full size.
# All steps of one fleet need the same values.

: "${HOST_PREFIX:?expected the host name of the machines without their index}"
: "${SERVERS:=48}" "${GENERATORS:=24}" "${NODES_PER_MACHINE:=1}" "${BASE_PORT:=7400}"
: "${MEMORY_LIMIT:=$((16384 / NODES_PER_MACHINE))MiB}" # Of one node.
: "${CERT_DIRECTORY:=}"                                # Empty turns mutual TLS off.
: "${EXECUTABLE:=bin/primakv}" "${CHAOS:=bin/chaos}"
: "${STATE_DIRECTORY:=/var/tmp/fleet}" # Data, complete logs and complete results.

: "${SHARDS:=128}" "${KEYS:=2000000000}" "${RATE:=400000}" "${BACKLOG:=1000000}"
: "${CLIENTS_PER_GENERATOR:=1}" "${HISTORY_RATE:=1000}"

# Consecutive windows as NAME:SECONDS, in multiples of 5 s. faults.sh explains the names.
: "${WARMUP_SECONDS:=30}"
: "${SCHEDULE:=healthy:90 external_partition:30 recovery:45 external_packet_loss:30 recovery:15
  external_slow_disk:30 recovery:15 crash_machine:50 crash_oracle:50 crash_all:90
  wipe_machine:180 split:90}"
: "${FAULT_MACHINE:=1}" "${CRASH_SECONDS:=20}" "${SPLIT_SHARDS:=$((SHARDS + 1))}"

: "${WAIT_SECONDS:=540}"                   # The longest time for which a step blocks.
: "${OUTPUT_BYTES:=$((60 * 1024 * 1024))}" # The limit of the output of all machines together.
