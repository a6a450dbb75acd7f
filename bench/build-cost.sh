#!/usr/bin/env bash
# How long three nodes take to build indexes of several shapes under the Tallow traffic.
#
#   bench/build-cost.sh /PATH/TO/DIR [bigint|text|composite|descending|partial|covering|expression|unique]...
#
# The first run loads DIR, and later runs start the same cluster again, so that binaries can take turns.
# SERVER is a ledgerline binary, or "postgres". For each build it prints the seconds and, on Ledgerline,
# those of the job's steps and the CPU seconds of its paced work. RATE=0 sends no traffic.
# Needs Linux, taskset, psql, and ./ledgerline built.
set -euo pipefail
cd "$(dirname "$0")/.."
work=$1

: "${CLIENT:=$PWD/ledgerline}" "${SERVER:=$CLIENT}" "${SERVER_CORES:=0-7}" "${CLIENT_CORES:=8-15}" "${PORT:=15433}"
: "${MEMORY:=4GB}" "${PG_BIN:=/usr/lib/postgresql/15/bin}" "${MAX_CONNECTIONS:=0}"
: "${ROWS:=10000000}" "${CONNECTIONS:=128}" "${RATE:=25000}"
: "${WARM_UP:=15}" "${REST:=3}" # seconds of traffic before the first build, and between two

declare -A shapes=(
	[bigint]='(buyer_id)' [text]='(note)' [composite]='(buyer_id, status, created_at)' [descending]='(total_cents DESC)'
	[partial]="(buyer_id) WHERE status = 'paid'" [covering]='(buyer_id) INCLUDE (status, total_cents)'
	[expression]='(lower(status), (total_cents / 100))' [unique]='(buyer_id, order_id)'
)

source bench/postgres.sh

[[ -e $work ]] && loaded=true || loaded=false
mkdir -p "$work"
if [[ $SERVER == postgres ]]; then
	trap 'kill $(jobs -p) 2>/dev/null || true; stop_postgres fast' EXIT
	start_postgres
else
	trap 'kill $(jobs -p); wait' EXIT
	taskset -c "$SERVER_CORES" "$SERVER" dev --nodes 3 --shards 12 --memory "$MEMORY" --dir "$work/data" --port "$PORT" >/dev/null &
	for port in "$PORT" $((PORT + 1)) $((PORT + 2)); do
		dsn=${dsn:+$dsn,}postgres://ledgerline@127.0.0.1:$port/ledgerline?sslmode=disable
		until psql "${dsn##*,}" -c 'SELECT 1' &>/dev/null; do sleep 0.2; done
	done
fi
export LEDGERLINE_DSN=$dsn
sql() { psql -qAt "${dsn%%,*}" -c "$1"; }
$loaded || taskset -c "$CLIENT_CORES" "$CLIENT" workload load --rows "$ROWS" >/dev/null
(($# > 1)) || exit 0

if ((RATE > 0)); then
	newest=$(sql 'SELECT max(order_id) FROM orders')
	clients=127.0.0.1:$((PORT + 10)),127.0.0.1:$((PORT + 11))
	for address in ${clients/,/ }; do
		taskset -c "$CLIENT_CORES" "$CLIENT" workload client --listen "$address" &>/dev/null &
	done
	sleep 0.5
	"$CLIENT" workload step traffic --clients "$clients" --connections "$CONNECTIONS" --rate "$RATE" --length 1h &>"$work/traffic.txt" &
	while [[ $(sql 'SELECT max(order_id) FROM orders') == "$newest" ]]; do
		kill -0 $!
		sleep 0.2
	done
fi

pause=$WARM_UP
for shape in "${@:2}"; do
	sleep "$pause"
	pause=$REST kind=$([[ $shape != unique ]] || echo UNIQUE) began=$EPOCHREALTIME
	sql "SET client_min_messages = warning; DROP INDEX IF EXISTS timed"
	sql "CREATE $kind INDEX CONCURRENTLY timed ON orders ${shapes[$shape]}" 2>"$work/notices.txt"
	printf '%-10s %.2f s ' "$shape" "$(awk "BEGIN { print $EPOCHREALTIME - $began }")"
	[[ $SERVER == postgres ]] || sql 'SELECT profile FROM ledgerline.jobs ORDER BY id DESC LIMIT 1' |
		sed -E 's/ \([^)]*\)//g; s/, pulled[^]]*//; s/[a-z][a-z -]* 0\.0[01]s,? ?//g' | tr -d '\n'
	echo
	sql 'DROP INDEX timed'
done
