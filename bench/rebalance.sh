#!/usr/bin/env bash
# A fourth node joins three under the Tallow traffic. Prints how long it takes to
# get its share, and the traffic's latency before and meanwhile.
#
#   bench/rebalance.sh [MOVE_RATE ...]      0 is no throttle
#
# Each node has two cores of its own, and the clients have the rest. Needs Linux,
# Go, taskset, Python and ten cores.
set -euo pipefail
cd "$(dirname "$0")/.."
: "${ROWS:=5000000}" "${SHARDS:=12}" "${RATE:=15000}" "${PORT:=15433}" "${QUIET:=10}" "${WATCHED:=40}"

mapfile -t cores < <(taskset -cp $$ | sed 's/.*: //' | tr , '\n' | while IFS=- read -r a b; do seq "$a" "${b:-$a}"; done)
list() { local IFS=,; echo "$*"; }
work=$(mktemp -d -t rebalance.XXXXXX)
pids=()
stop() { ((${#pids[@]} == 0)) || kill -KILL "${pids[@]}"; wait 2>/dev/null; pids=(); rm -rf "$work"/n?; }
trap 'stop; rm -rf "$work"' EXIT
[[ -n ${BINARY:-} ]] || go build -o "${BINARY:=$work/ledgerline}" ./cmd/ledgerline

founders=$(list 127.0.0.1:{$PORT,$((PORT + 1)),$((PORT + 2))})
dsn=$(sed -E 's|[^,]+|postgres://ledgerline@&/ledgerline?sslmode=disable|g' <<<"$founders")
client() { taskset -c "$(list "${cores[@]:8}")" "$BINARY" "$@" --dsn "$dsn"; }

start() {
	taskset -c "$(list "${cores[@]:2*$1:2}")" "$BINARY" start --dir "$work/n$1" --listen "127.0.0.1:$((PORT + $1))" \
		--join "$founders" --shards "$SHARDS" --memory 2GB --move-rate "$move_rate" 2>"$work/n$1.log" &
	pids+=($!)
}

balanced() {
	client status --json | python3 -c '
import json, sys
nodes = json.load(sys.stdin)["nodes"]
counts = [n["replicas"] for n in nodes]
sys.exit(len(nodes) < 4 or max(counts) - min(counts) > 1 or any(n["moving"] for n in nodes))'
}

for move_rate in "${@:-32MB}"; do
	for i in 0 1 2; do start $i; done
	"$BINARY" init --addr "127.0.0.1:$PORT" >/dev/null
	until client status >/dev/null 2>&1; do sleep 0.2; done
	client workload load --rows "$ROWS" >/dev/null 2>&1
	client workload run --variant empty --rate "$RATE" --warm-up 5s --before "$((QUIET + WATCHED))s" --after 1s \
		--out "$work/run.json" >/dev/null 2>&1 &
	run=$!
	sleep $((5 + QUIET))
	began=$(date +%s.%N)
	start 3
	until balanced; do sleep 0.5; done
	ended=$(date +%s.%N)
	wait $run || true
	client status | sed -n 1,5p
	python3 - "$work/run.json" "$move_rate" "$QUIET" "$began" "$ended" <<-'END'
		import json, math, statistics, sys
		run, quiet, took = json.load(open(sys.argv[1])), int(sys.argv[3]), float(sys.argv[5]) - float(sys.argv[4])
		phase = next(p for p in run["phases"] if p["name"].startswith("before"))
		print(f"--move-rate {sys.argv[2]}: balanced in {took:.1f} s; {phase['failed']} failed; correct: {run['correct']}")
		for kind in "reads", "writes":
		    seconds = phase[kind]["p99_ms_by_second"]
		    for name, some in ("before", seconds[:quiet - 1]), ("moving", seconds[quiet - 1:quiet + math.ceil(took)]):
		        print(f"  {kind:6} {name}: p99 {statistics.median(some):.1f} ms in the median second, {max(some):.1f} in the worst")
		    print("   ", *(f"{ms:.1f}" for ms in seconds))
	END
	stop
done
