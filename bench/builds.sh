#!/usr/bin/env bash
# Index builds on an idle cluster: seconds, CPU seconds of all nodes, and the
# largest node's peak memory.
#
#   [ROWS=20000000] [MEMORY=512MB] [NODES=3] [CORES=0-7] bench/builds.sh orders|shapes|kill
#
#   orders   a plain and a unique index on the Tallow table, three times each
#   shapes   uuid and text keys, wide rows, and a value that owns a third of the rows
#   kill     a build, and then the same build with a node killed half way
#
# Needs Linux, Go, psql, curl and taskset.
set -euo pipefail
cd "$(dirname "$0")/.."
: "${ROWS:=20000000}" "${MEMORY:=512MB}" "${NODES:=3}" "${CORES:=0-7}" "${PORT:=15433}"
mode=${1:?usage: builds.sh orders|shapes|kill}

work=$(mktemp -d -t builds.XXXXXX)
trap 'kill ${dev-} 2>/dev/null; wait; rm -rf "$work"' EXIT
go build -o "$work/ledgerline" ./cmd/ledgerline
taskset -c "$CORES" "$work/ledgerline" dev --nodes "$NODES" --memory "$MEMORY" --dir "$work/data" --port "$PORT" --no-restart >/dev/null &
dev=$!
until [[ -e $work/data/cluster.json ]]; do kill -0 "$dev" && sleep 0.1; done
mapfile -t dsns < <(grep -o 'postgres://[^"]*' "$work/data/cluster.json")
mapfile -t pids < <(grep -o '"pid": *[0-9]*' "$work/data/cluster.json" | tr -dc '0-9\n')

sql() { psql -qAt "${dsns[0]}" -v ON_ERROR_STOP=1 -c "$1"; }
cpu() { for pid in "${pids[@]}"; do cat "/proc/$pid/stat"; done | awk '{ ticks += $14 + $15 } END { print ticks / 100 }'; }
peak() { for pid in "${pids[@]}"; do grep VmHWM "/proc/$pid/status"; done | sort -nk2 | awk 'END { print int($2 / 1024) }'; }

# build KIND DEFINITION times an index, checks it, and drops it. It sets took.
build() {
	local before began
	before=$(cpu) began=$EPOCHREALTIME
	sql "CREATE $1 INDEX timed ON $2"
	took=$(awk "BEGIN { print $EPOCHREALTIME - $began }")
	printf '%-40s %6.2f s %6.1f CPU s %5d MB   rows|missing|extra: %s\n' "$1 $2" "$took" \
		"$(awk "BEGIN { print $(cpu) - $before }")" "$(peak)" "$(sql "SELECT * FROM ledgerline.check_index('timed')")"
	sql "DROP INDEX timed"
}

load() { "$work/ledgerline" workload load --rows "$ROWS" --dsn "$(IFS=,; echo "${dsns[*]}")" | tail -2 && sleep 5; }

# fill TABLE SELECT-LIST inserts ROWS rows, made from their number n.
fill() {
	seq 0 5000 $((ROWS - 1)) | awk -v table="$1" -v list="$2" \
		'{ printf "INSERT INTO %s SELECT %s FROM generate_series(%d, %d) AS n;\n", table, list, $1, $1 + 4999 }' >"$work/fill"
	split -n r/6 "$work/fill" "$work/fill-"
	printf '%s\n' "$work"/fill-* | xargs -P6 -n1 psql -q "${dsns[0]}" -v ON_ERROR_STOP=1 -f
}

case $mode in
orders)
	load
	for _ in 1 2 3; do
		build "" "orders (buyer_id)"
		build UNIQUE "orders (buyer_id, order_id)"
	done
	;;
shapes)
	sql "CREATE TABLE shapes (id uuid PRIMARY KEY, number bigint, other uuid, name text, third int)"
	fill shapes "gen_random_uuid(), (random() * 1e9)::bigint, gen_random_uuid(), 'customer-' || md5(n::text), CASE WHEN n % 3 = 0 THEN 0 ELSE n END"
	sql "CREATE TABLE wide (id bigint PRIMARY KEY, number bigint, body text)"
	ROWS=$((ROWS / 4)) fill wide "n, (random() * 1e9)::bigint, repeat(md5(n::text), 32)"
	sleep 5
	for definition in "shapes (number)" "shapes (other)" "shapes (name)" "shapes (third)" "wide (number)"; do
		build "" "$definition"
	done
	;;
kill)
	load
	build "" "orders (buyer_id)"
	victim=${pids[-1]} && unset 'pids[-1]'
	(sleep "$(awk "BEGIN { print $took / 2 }")" && kill -KILL "$victim") &
	build "" "orders (buyer_id)"
	;;
esac
