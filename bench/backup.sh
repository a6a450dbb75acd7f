#!/usr/bin/env bash
# Rows a second of a load, a backup and a restore of the Tallow table, each on a new local cluster
# of three nodes. The load's and the restore's times include building the table's indexes.
#
#   ROWS=5000000 RUNS=3 bench/backup.sh
set -euo pipefail
cd "$(dirname "$0")/.."
: "${ROWS:=5000000}" "${RUNS:=3}" "${MEMORY:=1GB}" "${PORT:=15433}"

work=$(mktemp -d -t backup.XXXXXX)
dev=
stop() { [[ -z $dev ]] || { kill "$dev" && wait "$dev" || true; }; dev=; rm -rf "$work/data"; }
trap 'stop; rm -rf "$work"' EXIT
go build -o "$work/ledgerline" ./cmd/ledgerline

start() {
	"$work/ledgerline" dev --shards "$1" --memory "$MEMORY" --dir "$work/data" --port "$PORT" >/dev/null &
	dev=$!
	until [[ -e $work/data/cluster.json ]]; do
		kill -0 "$dev"
		sleep 0.1
	done
	LEDGERLINE_DSN=$(grep -o 'postgres://[^"]*' "$work/data/cluster.json" | paste -sd,)
	export LEDGERLINE_DSN
}

# timed NAME ARGUMENTS... also prints the CPU time of the nodes, which other work on the machine disturbs less.
timed() {
	local began=${EPOCHREALTIME/[.,]/} ticks=$(node_ticks) took
	"$work/ledgerline" "${@:2}" >"$work/output" 2>&1 || { cat "$work/output"; exit 1; }
	took=$(((${EPOCHREALTIME/[.,]/} - began) / 1000))
	printf '%-8s %7d ms %9d rows/s   nodes %7d ms of CPU\n' "$1" "$took" $((ROWS * 1000 / took)) $((($(node_ticks) - ticks) * 1000 / $(getconf CLK_TCK)))
}
node_ticks() { sed -n 's|.*"pid": \([0-9]*\).*|/proc/\1/stat|p' "$work/data/cluster.json" | xargs awk '{ sum += $14 + $15 } END { print sum }'; }

echo "Commit $(git describe --always --dirty). ROWS=$ROWS MEMORY=$MEMORY, on $(nproc) cores. The backup is of 12 shards, and is restored into 20."
for _ in $(seq "$RUNS"); do
	start 12
	timed load workload load --rows "$ROWS"
	timed backup backup --to "$work/backup"
	stop
	start 20
	timed restore restore --from "$work/backup"
	stop
	rm -r "$work/backup"
done
