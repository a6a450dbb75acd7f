#!/usr/bin/env bash
# Rehearses bench/fleet.sh on one Linux machine, with a loopback address for each of NODES nodes.
#
#   bench/fleet-here.sh DIR NODES up        and then init, ready, load and so on, as there
set -euo pipefail
(($# >= 3 && $2 <= 250)) || { echo "usage: $0 DIR NODES COMMAND..., with at most 250 nodes" >&2; exit 2; }
dir=$1 nodes=$2
shift 2

pids=() status=0
for ((i = 0; i < nodes; i++)); do
	[[ $1 != up ]] || set -- up "127.0.1.{1..$nodes}" $i "$dir/data$i"
	LISTEN=127.0.1.$((i + 1)) "$(dirname "$0")/fleet.sh" "$dir/out$i" "$@" &
	pids+=($!)
done
for pid in "${pids[@]}"; do wait "$pid" || status=$?; done
exit $status
