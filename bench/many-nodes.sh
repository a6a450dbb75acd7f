#!/bin/bash
# Times index changes on a cluster of many local processes: first on an empty
# table, then on a loaded one. Prints each job's profile, and the messages sent.
#
# Usage: bench/many-nodes.sh BINARY DIR PORT NODES SHARDS ROWS
set -eu
binary=$1 dir=$2 port=$3 nodes=$4 shards=$5 rows=$6
"$binary" dev --nodes "$nodes" --shards "$shards" --dir "$dir" --port "$port" --memory "${MEMORY:-256MB}" >"$dir.log" 2>&1 &
trap 'kill $!; wait; rm -rf "$dir" "$dir.log"' EXIT
until [ -f "$dir/cluster.json" ]; do sleep 0.5; done
dsn="postgres://ledgerline@127.0.0.1:$port/ledgerline?sslmode=disable"
echo "$nodes nodes and $shards shards were up after $SECONDS s"

# counts sums the nodes' CPU, and their messages on behalf of jobs.
counts() {
	grep -o 'http://[^"]*' "$dir/cluster.json" | sed 's|$|/metrics|' | xargs curl -s |
		awk '/^process_cpu_seconds_total|sent_messages_total.*(backfill|change|shard.step)/ { sum[$1] += $2 } END { for (name in sum) print name, sum[name] }' | sort
}

change() {
	local before
	before=$(counts)
	echo "== $1: $(psql "$dsn" -qAt -c '\timing' -c "$1" 2>&1 | tr '\n' ' ')"
	join <(echo "$before") <(counts) | awk '$3 > $2 { sub(/.*method="/, "", $1); sub(/".*/, "", $1); printf "%s %d, ", $1, $3 - $2 } END { print "" }'
	psql "$dsn" -qAt -c 'SELECT profile FROM ledgerline.jobs ORDER BY id DESC LIMIT 1' || true
}

psql "$dsn" -qc 'CREATE TABLE empty (id bigint PRIMARY KEY, n bigint)'
for _ in 1 2; do
	change 'CREATE INDEX on_empty ON empty (n)'
	change 'DROP INDEX on_empty'
done
"$binary" workload load --dsn "$dsn" --rows "$rows" | tail -1
change 'CREATE INDEX by_buyer ON orders (buyer_id)'
change "SELECT * FROM ledgerline.check_index('by_buyer')" | head -2
change 'CREATE UNIQUE INDEX by_note ON orders (created_at, order_id)'
