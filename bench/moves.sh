#!/usr/bin/env bash
# Changes a large cluster on one machine, and prints what each change cost: how
# long it took, the map's edits, and the replicas that were copied.
#
# Needs Linux, Go, curl and Python. Put TMPDIR on a file system in memory.
set -euo pipefail
cd "$(dirname "$0")/.."
: "${NODES:=400}" "${SHARDS:=800}" "${JOINING:=100}" "${ROWS:=200000}" "${PORT:=15433}"

work=$(mktemp -d -t moves.XXXXXX)
pids=()
trap 'kill -KILL "${pids[@]}" 2>/dev/null; sleep 1; rm -rf "$work"' EXIT
[[ -n ${BINARY:-} ]] || go build -o "${BINARY:=$work/ledgerline}" ./cmd/ledgerline
founders=$(seq -s, -f 127.0.0.1:%g "$PORT" $((PORT + NODES - 1)))
client() { "$BINARY" "$@" --dsn "postgres://ledgerline@127.0.0.1:$PORT/ledgerline?sslmode=disable"; }

start() {
	for _ in $(seq "$1"); do
		GOMAXPROCS=2 "$BINARY" start --dir "$work/n${#pids[@]}" --listen "127.0.0.1:$((PORT + ${#pids[@]}))" --join "$founders" \
			--shards "$SHARDS" --memory 256MB --dead-after 5s 2>"$work/n${#pids[@]}.log" &
		pids+=($!)
		disown
	done
}

# balanced succeeds if so many nodes are active, and they have all the replicas, evenly.
balanced() {
	client status --json 2>/dev/null | python3 -c '
import json, sys
nodes = json.load(sys.stdin)["nodes"]
counts = [n["replicas"] for n in nodes if n["state"] == "active"]
sys.exit(len(counts) != int(sys.argv[1]) or sum(counts) != 3 * int(sys.argv[2]) or max(counts) - min(counts) > 1 or any(n["moving"] for n in nodes))
' "$1" "$SHARDS" 2>/dev/null
}

# await waits for balance, and prints counters summed over the nodes since they started.
await() {
	local began=$SECONDS
	until balanced "$2"; do sleep 1; done
	echo "$1: balanced after $((SECONDS - began)) s"
	curl -s "http://127.0.0.1:[$PORT-$((PORT + ${#pids[@]} - 1))]/metrics" |
		awk '/^ledgerline_(placement_edits|replica_snapshots_installed)/ { sum[$1] += $2 } END { for (name in sum) print "   ", name, sum[name] }' | sort || true
}

start "$NODES"
"$BINARY" init --addr "127.0.0.1:$PORT" >/dev/null
await "founded" "$NODES"
client workload load --rows "$ROWS" >/dev/null 2>&1
await "loaded" "$NODES"
start 1
await "one joins" $((NODES + 1))
start "$JOINING"
await "$JOINING join" $((NODES + 1 + JOINING))
kill -KILL "${pids[NODES / 2]}"
await "one dies" $((NODES + JOINING))
client status | tail -1
