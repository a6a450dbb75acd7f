#!/usr/bin/env bash
# Doubles the shards of three nodes under traffic at a set rate. It prints how long that takes, and p99 of reads/writes
# in ms before and meanwhile. It then audits the table.
#
#   bench/split.sh /PATH/TO/NEW/DIR
#
# Needs Linux, taskset, psql, Python, and ./ledgerline built.
set -euo pipefail
cd "$(dirname "$0")/.."
work=$1

: "${CLIENT:=$PWD/ledgerline}" "${SERVER:=$CLIENT}" "${SERVER_CORES:=0-7}" "${CLIENT_CORES:=8-15}" "${PORT:=15433}"
: "${MEMORY:=4GB}" "${ROWS:=20000000}" "${CONNECTIONS:=384}" "${RATE:=23000}"
: "${BEFORE:=15}" "${LENGTH:=60}" # seconds of traffic before the split, and from its start

mkdir "$work"
trap 'kill $(jobs -p); wait; rm -rf "$work"' EXIT
taskset -c "$SERVER_CORES" "$SERVER" dev --nodes 3 --shards 12 --memory "$MEMORY" --dir "$work/data" --port "$PORT" >/dev/null &
for port in "$PORT" $((PORT + 1)) $((PORT + 2)); do
	dsn=${dsn:+$dsn,}postgres://ledgerline@127.0.0.1:$port/ledgerline?sslmode=disable
	until psql "${dsn##*,}" -c 'SELECT 1' &>/dev/null; do sleep 0.2; done
done
export LEDGERLINE_DSN=$dsn
taskset -c "$CLIENT_CORES" "$CLIENT" workload load --rows "$ROWS" >/dev/null

clients=127.0.0.1:$((PORT + 10)),127.0.0.1:$((PORT + 11))
for address in ${clients/,/ }; do
	taskset -c "$CLIENT_CORES" "$CLIENT" workload client --listen "$address" >/dev/null &
done
sleep 0.5
traffic() {
	"$CLIENT" workload step traffic --clients "$clients" --connections "$CONNECTIONS" --rate "$RATE" \
		--warm-up "$1" --length "$2s" --out "$work/$3.json" >/dev/null || echo "WRONG $3"
}

traffic 5s "$BEFORE" before
traffic 2s "$LENGTH" meanwhile &
sending=$!
sleep 2
began=$EPOCHREALTIME
timeout "$LENGTH" "$CLIENT" shards split --dsn "$dsn" --to 24 &>/dev/null || true
ended=$EPOCHREALTIME
shards=$(psql -At "${dsn%%,*}" -c 'SELECT count(*) FROM ledgerline.shards')
wait $sending
python3 - "$work" "$shards" "$began" "$ended" <<-'END'
	import json, math, statistics, sys
	work, shards, took = sys.argv[1], sys.argv[2], float(sys.argv[4]) - float(sys.argv[3])
	print(f"12 shards became {shards} in {took:.1f} s")
	for name, seconds in ("before", None), ("meanwhile", math.ceil(took)):
	    p = json.load(open(f"{work}/{name}.json"))["phases"][-1]
	    reads, writes = (p[kind]["p99_ms_by_second"][:seconds] for kind in ("reads", "writes"))
	    print(f"{name}: {p['rate']:.0f}/s, {p['failed']} failed; p99 of the median second {statistics.median(reads):.1f}/{statistics.median(writes):.1f},"
	          f" and of the worst {max(reads):.0f}/{max(writes):.0f}")
END
"$CLIENT" workload step audit --clients "$clients" | grep -i 'right\|wrong'
