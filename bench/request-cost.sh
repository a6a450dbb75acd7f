#!/usr/bin/env bash
# The peak of three nodes, and the CPU that a request costs at peak and at a set rate, with the buyer index in use.
#
#   bench/request-cost.sh /PATH/TO/DIR [label]
#
# The first run loads DIR, and later runs start the same cluster again, so that settings or binaries can
# take turns quickly. SERVER is a ledgerline binary, or "postgres". It prints one line: for each rate, the requests
# a second, the CPU for each if the servers report it, and p50 and p99 of reads/writes in ms.
# Needs Linux, taskset, psql, Python, and ./ledgerline built.
set -euo pipefail
cd "$(dirname "$0")/.."
work=$1 label=${2:-}

: "${CLIENT:=$PWD/ledgerline}" "${SERVER:=$CLIENT}" "${SERVER_CORES:=0-7}" "${CLIENT_CORES:=8-15}" "${PORT:=15433}"
: "${MEMORY:=4GB}" "${PG_BIN:=/usr/lib/postgresql/15/bin}" "${MAX_CONNECTIONS:=1024}"
: "${SERVER_ENV:=}" # such as GOMAXPROCS=4
: "${ROWS:=10000000}" "${CONNECTIONS:=384}" "${WARM_UP:=10s}" "${LENGTH:=8s}"
: "${RATES:=0 27000}" # requests a second; 0 is flat out
: "${FLAGS:=}"        # for "workload step traffic"

start_ledgerline() {
	env $SERVER_ENV taskset -c "$SERVER_CORES" "$SERVER" dev --nodes 3 --shards 12 --memory "$MEMORY" --dir "$work/data" --port "$PORT" >/dev/null &
	for port in "$PORT" $((PORT + 1)) $((PORT + 2)); do
		dsn=${dsn:+$dsn,}postgres://ledgerline@127.0.0.1:$port/ledgerline?sslmode=disable
		until psql "${dsn##*,}" -c 'SELECT 1' &>/dev/null; do sleep 0.2; done
	done
}

source bench/postgres.sh

[[ -e $work ]] && loaded=true || loaded=false
mkdir -p "$work"
if [[ $SERVER == postgres ]]; then
	trap 'kill $(jobs -p); stop_postgres fast' EXIT
	start_postgres
else
	trap 'kill $(jobs -p); wait' EXIT
	start_ledgerline
fi
export LEDGERLINE_DSN=$dsn
if ! $loaded; then
	taskset -c "$CLIENT_CORES" "$CLIENT" workload load --rows "$ROWS" >/dev/null
	psql -q "${dsn%%,*}" -c 'CREATE INDEX orders_buyer ON orders (buyer_id)'
fi

clients=127.0.0.1:$((PORT + 10)),127.0.0.1:$((PORT + 11))
for address in ${clients/,/ }; do
	taskset -c "$CLIENT_CORES" "$CLIENT" workload client --listen "$address" >/dev/null &
done
sleep 0.5

for rate in $RATES; do
	"$CLIENT" workload step traffic --clients "$clients" --connections "$CONNECTIONS" --rate "$rate" \
		--warm-up "$WARM_UP" --length "$LENGTH" --out "$work/traffic.json" $FLAGS >/dev/null || label+=" WRONG"
	label+=$(python3 - "$work/traffic.json" <<-'END'
		import json, sys
		p = json.load(open(sys.argv[1]))["phases"][-1]
		cpu = (p.get("usage") or {}).get("cpu_seconds")
		cost = f" {1e6 * cpu / (p['rate'] * p['seconds']):.0f}us" if cpu else ""
		failed = f" failed {p['failed']}" if p["failed"] else ""
		print(f" | {p['rate']:.0f}/s{cost} p50 {p['reads']['p50_ms']:.2f}/{p['writes']['p50_ms']:.1f}"
		      f" p99 {p['reads']['p99_ms']:.1f}/{p['writes']['p99_ms']:.1f}{failed}", end="")
	END
	)
	WARM_UP=1s
done
echo "$label"
