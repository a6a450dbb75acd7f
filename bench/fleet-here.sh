#!/usr/bin/env bash
# Rehearses a fleet on one Linux machine, with a loopback address for each of NODES nodes.
#
#   bench/fleet-here.sh DIR NODES up               and then init, ready, load and so on, as for bench/fleet.sh
#   bench/fleet-here.sh DIR NODES test [PART...]   bench/fleet-test.sh
set -euo pipefail
(($# >= 3 && $2 <= 250)) || { echo "usage: $0 DIR NODES COMMAND..., with at most 250 nodes" >&2; exit 2; }
dir=$1 nodes=$2 command=$3
shift 3

pids=() status=0
for ((i = 0; i < nodes; i++)); do
	export LISTEN=127.0.1.$((i + 1))
	place=("127.0.1.{1..$nodes}" $i "$dir/data$i")
	case $command in
	test) "$(dirname "$0")/fleet-test.sh" "$dir/out$i" "${place[@]}" "$@" & ;;
	up) "$(dirname "$0")/fleet.sh" "$dir/out$i" up "${place[@]}" & ;;
	*) "$(dirname "$0")/fleet.sh" "$dir/out$i" "$command" "$@" & ;;
	esac
	pids+=($!)
done
for pid in "${pids[@]}"; do wait "$pid" || status=$?; done
exit $status
