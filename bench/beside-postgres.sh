#!/usr/bin/env bash
# Starts three nodes, and PostgreSQL with two quorum standbys on the same cores, and runs a command with both DSNs appended.
#
#   bench/beside-postgres.sh bench/oltp.sh
#
# Needs Linux, taskset, psql, and ./ledgerline built.
set -euo pipefail
cd "$(dirname "$0")/.."

: "${SERVER:=$PWD/ledgerline}" "${SERVER_CORES:=0-7}" "${CLIENT_CORES:=8-11}" "${PORT:=15433}"
: "${MEMORY:=4GB}" "${PG_BIN:=/usr/lib/postgresql/15/bin}" "${CONNECTIONS:=128}" "${MAX_CONNECTIONS:=0}"

work=$(mktemp -d)
chmod a+rx "$work"
source bench/postgres.sh
trap 'kill $(jobs -p); stop_postgres; wait; rm -rf "$work"' EXIT
taskset -c "$SERVER_CORES" "$SERVER" dev --nodes 3 --shards 12 --memory "$MEMORY" --dir "$work/nodes" --port $((PORT + 3)) >/dev/null &
start_postgres
ours=postgres://ledgerline@127.0.0.1:$((PORT + 3))/ledgerline?sslmode=disable
until psql "$ours" -c 'SELECT 1' &>/dev/null; do sleep 0.2; done
taskset -c "$CLIENT_CORES" "$@" "$ours" "$dsn"
