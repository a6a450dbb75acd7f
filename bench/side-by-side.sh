#!/usr/bin/env bash
# Two series of Tallow runs at once, each on half of a machine's cores, to halve the time that a comparison takes.
# In each round both sides load their tables, and then start their traffic together. They share the disk.
#
#   OLD=/path/to/older/ledgerline bench/side-by-side.sh RESULTS 'new postgres' 'old new' [flags for "workload run"]
#
# A series names what runs in each round: new (this tree), control (this tree, with no build), old or postgres.
set -euo pipefail
cd "$(dirname "$0")/.."
results=$1 series=("$2" "$3") run_flags=("${@:4}")
: "${SIDES:=0-15 16-31}" "${PORT:=15433}"
read -ra sides <<<"$SIDES"
mkdir -p "$results"

side() {
	local round=0 name system settings
	for name in ${series[$1]}; do
		system=ledgerline settings=(CONNECTIONS=256) round=$((round + 1))
		case $name in
		control) settings+=(VARIANT=control) ;;
		old) settings+=(SERVER="$OLD") ;;
		postgres) system=postgres settings=(CONNECTIONS=32) ;;
		esac
		local mine=$results/loaded-$round-$1 other=$results/loaded-$round-$((1 - $1))
		env "${settings[@]}" RUNS=1 SERIES=own CONTROLS=false PORT=$((PORT + 100 * $1)) RESULTS="$results/$round-side$1-$name" \
			AFTER_LOAD="touch '$mine'; until test -e '$other'; do sleep 0.1; done" \
			taskset -c "${sides[$1]}" bench/tallow.sh "$system" -- "${run_flags[@]}" >"$results/$round-side$1-$name.log" 2>&1 || true
		touch "$mine" # so that a failed load does not hold up the other side
	done
}
side 0 &
side 1
wait
rm "$results"/loaded-*
