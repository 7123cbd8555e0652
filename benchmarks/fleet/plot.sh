#!/usr/bin/env bash
# Plots the rate and latency of a benchmark result as SVG. Needs jq and gnuplot.
#
#   plot.sh RESULT_JSON [SECOND:LABEL]... >plot.svg
set -euo pipefail
result=$1
shift

series=$(jq -r '.series[0].unix as $start | .series[] | [.unix - $start, .txn_per_s / 1000, .p50_ms, .p99_ms] | @tsv' "$result")
marks=$(for mark in "$@"; do
  echo "set arrow from ${mark%%:*}, graph 0 to ${mark%%:*}, graph 1 nohead dashtype 2 linecolor 'gray40'"
  echo "set label '${mark#*:}' at ${mark%%:*}, graph 0.95 offset 0.5, 0 font ',10'"
done)
gnuplot <<EOF
\$series <<DATA
$series
DATA
set terminal svg size 1000, 560 background 'white' font 'sans,12'
set multiplot layout 2, 1
set lmargin 10
set grid
set autoscale xfix
$marks
set ylabel 'thousand txn/s'
set yrange [0:*]
plot \$series using 1:2 with lines linewidth 2 notitle
unset label
set xlabel 'seconds'
set ylabel 'latency, ms'
set logscale y
set yrange [10:*]
plot \$series using 1:4 with lines linewidth 2 title 'p99', \$series using 1:3 with lines linewidth 2 title 'p50'
EOF
