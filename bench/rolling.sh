#!/usr/bin/env bash
# Restarts nodes one after another under the Tallow traffic. The
# clients use the nodes that stay, so no request should fail. Prints how long each
# restart takes, where the roles were, and the workload's report.
#
#   bench/rolling.sh
#
# Needs Linux, Go and curl.
set -euo pipefail
cd "$(dirname "$0")/.."
: "${NODES:=12}" "${RESTARTED:=10}" "${ROWS:=2000000}" "${RATE:=10000}" "${PORT:=15433}" "${SIGNAL:=TERM}"

work=$(mktemp -d -t rolling.XXXXXX)
pids=()
trap 'kill -KILL "${pids[@]}"; wait 2>/dev/null; rm -rf "$work"' EXIT
[[ -n ${BINARY:-} ]] || go build -o "${BINARY:=$work/ledgerline}" ./cmd/ledgerline

addresses() { seq -s, -f 127.0.0.1:%g $((PORT + $1)) $((PORT + NODES - 1)); }
dsn=$(addresses "$RESTARTED" | sed -E 's|[^,]+|postgres://ledgerline@&/ledgerline?sslmode=disable|g')
get() { curl -fs "http://127.0.0.1:$((PORT + $1))/$2"; }
await() { until get "$1" ready >/dev/null; do sleep 0.05; done; }
now() { echo $(($(date +%s%N) / 1000000)); }

start() {
	GOMAXPROCS=2 "$BINARY" start --dir "$work/n$1" --listen "127.0.0.1:$((PORT + $1))" --join "$(addresses 0)" \
		--shards $((2 * NODES)) --memory 1GB 2>>"$work/n$1.log" &
	pids[$1]=$!
}

roles() {
	for ((n = 0; n < NODES; n++)); do
		get $n metrics | sed -nE "s/^ledgerline_role.role=\"(etcd-leader|timekeeper|owner)\". 1$/\1 $((n + 1))/p"
	done | sort | paste -sd,
}

for ((i = 0; i < NODES; i++)); do start $i; done
"$BINARY" init --addr "127.0.0.1:$PORT" >/dev/null
for ((i = 0; i < NODES; i++)); do await $i; done
"$BINARY" workload load --dsn "$dsn" --rows "$ROWS" >/dev/null 2>&1
echo "at first: $(roles)"
"$BINARY" workload run --dsn "$dsn" --rate "$RATE" --warm-up 3s --before 15s --after 10s >"$work/report" 2>/dev/null &
run=$!
sleep 10
for ((i = 0; i < RESTARTED; i++)); do
	began=$(now)
	kill "-$SIGNAL" "${pids[i]}"
	wait "${pids[i]}" 2>/dev/null || true
	ended=$(now)
	start $i
	await $i
	echo "node $((i + 1)): stopped in $((ended - began)) ms, ready $(($(now) - ended)) ms later; $(roles)"
done
wait $run || true
cat "$work/report"
