#!/usr/bin/env bash
# The Tallow run, on Ledgerline and on PostgreSQL 15 in turn, on the same cores.
# bench/README.md says what is measured.
#
#   bench/tallow.sh [postgres] [ledgerline] [-- flags for "workload run"]
#
# Both keep three copies and acknowledge a write once two have it on disk:
# Ledgerline as three nodes, PostgreSQL as a primary and two quorum standbys.
# Needs Linux, Go, taskset, and for PostgreSQL its server (Debian: postgresql-15).
set -euo pipefail
export LC_NUMERIC=C
cd "$(dirname "$0")/.."

# Every setting may be given in the environment.
mapfile -t cores < <(taskset -cp $$ | sed 's/.*: //' | tr , '\n' | while IFS=- read -r a b; do seq "$a" "${b:-$a}"; done)
servers=$((${#cores[@]} >= 12 ? 8 : (${#cores[@]} * 2 + 1) / 3))
list() { local IFS=,; echo "$*"; }
: "${SERVER_CORES:=$(list "${cores[@]:0:servers}")}"
: "${CLIENT_CORES:=$(list "${cores[@]:servers:servers}")}"
: "${CLIENT_CORES:=$SERVER_CORES}" # on a machine with one core
: "${ROWS:=20000000}" "${RUNS:=5}" "${VARIANT:=plain}"
: "${SERIES:=own same}" # at half of each system's own peak; and Ledgerline at the rate that PostgreSQL last got
: "${CONTROLS:=true}" # a control follows each build, at its rate
: "${MEMORY:=4GB}" # Ledgerline's --memory, PostgreSQL's shared_buffers; for each of the three
: "${SHARDS:=12}" "${CONNECTIONS:=32}" "${MAX_CONNECTIONS:=2048}" "${PROCESSES:=2}" "${PORT:=15433}"
: "${RESULTS:=bench/results/tallow-$(date +%Y%m%d-%H%M%S)}"
: "${PG_BIN:=/usr/lib/postgresql/15/bin}"
: "${RETENTION:=1m}" # with a longer warm-up, such as -- --warm-up 65s, the drop is followed until its space is free
: "${LOAD_FLAGS:=}" # for "workload load", such as --index-first
: "${SECURE:=false}" # true runs Ledgerline with TLS on every connection, and a password
: "${SERVER:=}" # another ledgerline binary to run as the nodes, such as an older one
: "${AFTER_LOAD:=true}" # a command to run between the load and the traffic

systems=()
while (($#)) && [[ $1 != -- ]]; do
	[[ $1 == ledgerline || $1 == postgres ]] || { echo "usage: $0 [postgres] [ledgerline] [-- flags]" >&2; exit 2; }
	systems+=("$1")
	shift
done
((${#systems[@]})) || systems=(postgres ledgerline)
run_flags=("${@:2}")
if [[ ${systems[*]} == *postgres* && ! -x $PG_BIN/postgres ]]; then
	echo "There is no $PG_BIN/postgres: install postgresql-15, or set PG_BIN." >&2
	exit 2
fi

# The data goes under TMPDIR, which should be a real disk: fsync is part of the run.
work=$(mktemp -d -t tallow.XXXXXX)
chmod 755 "$work"
system=none
stop_none() { :; }
trap 'stop_$system; rm -rf "$work"' EXIT

start_ledgerline() {
	local secure=()
	[[ $SECURE == false ]] || secure=(--secure="$SECURE") # older versions have no such flag
	taskset -c "$SERVER_CORES" "${SERVER:-$work/ledgerline}" dev --nodes 3 --shards "$SHARDS" --memory "$MEMORY" \
		--dir "$work/data" --port "$PORT" --retention "$RETENTION" --no-restart "${secure[@]}" >/dev/null &
	dev=$!
	until [[ -e $work/data/cluster.json ]]; do
		kill -0 "$dev"
		sleep 0.1
	done
	dsn=$(grep -o 'postgres://[^"]*' "$work/data/cluster.json" | paste -sd,)
}

stop_ledgerline() {
	kill "$dev" && wait "$dev" || true
	cat "$work"/data/n*.log >>"$RESULTS/ledgerline-nodes.log" || true
}

source bench/postgres.sh

client() { taskset -c "$CLIENT_CORES" "$work/ledgerline" workload "$@" --dsn "$dsn"; }

field() { grep -m1 "\"$2\"" "$1" | sed 's/.*: //; s/,$//'; }

# latest NAME prints the file of the last build of that name. RESULTS may hold those of earlier calls too.
latest() { find "$RESULTS" -name "$1-build-*.json" | sort -V | tail -1; }

# measure NAME FLAGS... makes one run, under the next free number.
measure() {
	local name=$RESULTS/$1-$(($(find "$RESULTS" -name "$1-*.txt" | wc -l) + 1))
	printf '\n=== %s\n' "${name##*/}"
	client run --processes "$PROCESSES" --await-collection --out "$name.json" --plot "$name.svg" "${@:2}" "${run_flags[@]}" 2>&1 | tee "$name.txt"
}

# measure_series NAME FLAGS... adds a build and its control to a series.
measure_series() {
	measure "$1-build" --variant "$VARIANT" "${@:2}" || return
	local build=$(latest "$1")
	connections=$(field "$build" connections)
	[[ $CONTROLS == false ]] || measure "$1-control" --variant control --rate "$(field "$build" offered_rate)" --connections "$connections"
}

measure_system() {
	local theirs=$(latest postgres-own)
	connections=$CONNECTIONS
	client load --rows "$ROWS" --seed "$seed" $LOAD_FLAGS 2>&1 | tee -a "$RESULTS/$system-loads.txt" && bash -c "$AFTER_LOAD" || return
	[[ $SERIES != *own* ]] || measure_series "$system-own" --connections "$CONNECTIONS" --max-connections "$MAX_CONNECTIONS" || return
	[[ $SERIES != *same* || $system == postgres || -z $theirs ]] ||
		measure_series "$system-same" --rate "$(field "$theirs" offered_rate)" --connections "$connections"
}

mkdir -p "$RESULTS"
go build -o "$work/ledgerline" ./cmd/ledgerline
{
	echo "Commit $(git describe --always --dirty). Servers on cores $SERVER_CORES, clients on $CLIENT_CORES. Results go to $RESULTS."
	echo "ROWS=$ROWS SERIES='$SERIES' VARIANT=$VARIANT MEMORY=$MEMORY SHARDS=$SHARDS CONNECTIONS=$CONNECTIONS MAX_CONNECTIONS=$MAX_CONNECTIONS PROCESSES=$PROCESSES RETENTION=$RETENTION SECURE=$SECURE LOAD_FLAGS='$LOAD_FLAGS' -- ${run_flags[*]}"
} | tee -a "$RESULTS/settings.txt"

status=0
for _ in $(seq "$RUNS"); do
	seed=$((RANDOM << 15 | RANDOM))
	for system in "${systems[@]}"; do
		"start_$system"
		measure_system || status=1
		"stop_$system"
		system=none
		rm -rf "$work/data"
	done
done
for series in postgres-own ledgerline-own ledgerline-same; do
	[[ $(latest $series) ]] || continue
	printf '\n=== %s\n' $series
	"$work/ledgerline" workload judge "$RESULTS/$series"-*.json || echo "It is wrong, or could not be judged."
done 2>&1 | tee "$RESULTS/summary.txt"
exit "$status"
