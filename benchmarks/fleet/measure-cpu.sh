#!/usr/bin/env bash
# Prints the cores that this machine and its primakv processes use during an interval.
#
#   measure-cpu.sh SECONDS
set -euo pipefail

read_ticks() {
  awk '/^cpu / { printf "%d ", $2 + $3 + $4 + $7 + $8 }' /proc/stat
  for pid in $(pgrep -f 'primakv (server|bench)'); do cat "/proc/$pid/stat"; done | awk '{ sum += $14 + $15 } END { print sum + 0 }'
}

read -r machine_before process_before < <(read_ticks)
sleep "$1"
read -r machine_after process_after < <(read_ticks)
awk -v ticks=$(($1 * $(getconf CLK_TCK))) -v machine=$((machine_after - machine_before)) -v process=$((process_after - process_before)) \
  'BEGIN { printf "machine_cores %.2f primakv_cores %.2f\n", machine / ticks, process / ticks }'
