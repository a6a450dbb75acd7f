#!/usr/bin/env bash
# Counts the shards and the round trips of short ordered scans, with routing by hash and by range, and shows how evenly
# the rows lie. It makes two tables in the cluster that DSN names, and grows each to ROWS rows in three steps. It needs psql.
#
#     ledgerline dev --shards 800 &
#     bench/ordered.sh postgres://localhost:5433/ledgerline 7000000
set -euo pipefail
dsn=$1 rows=${2-1000000}
sql() { psql "$dsn" -XAtq -v ON_ERROR_STOP=1 -c "SET client_min_messages = warning" -c "$1"; }

# One row a tenth of a second, as a rising key and a rising timestamp.
load() {
	for ((from = $2 + 1; from <= $3; from += 50000)); do
		sql "INSERT INTO $1 SELECT g, timestamptz '2024-01-01' + g * interval '100 ms', g % 1000 FROM generate_series($from, least($from + 49999, $3)) g"
	done
}

work() { sql "EXPLAIN ANALYZE $1" | sed -n 's/^Work: cost=[0-9]* //p'; }

report() {
	local t=$1 last=$2 middle=$(($2 / 2))
	local time="timestamptz '2024-01-01' + $middle * interval '100 ms'"
	while IFS='|' read -r name query; do
		printf '%-7s %9d  %-28s %s\n' "$t" "$last" "$name" "$(work "$query")"
	done <<-END
		latest ten by id|SELECT * FROM $t ORDER BY id DESC LIMIT 10
		latest ten by time|SELECT * FROM $t ORDER BY created DESC LIMIT 10
		page of 1,000 by id|SELECT * FROM $t WHERE id > $middle ORDER BY id LIMIT 1000
		page of 100 by time|SELECT * FROM $t WHERE (created, id) < ($time, $middle) ORDER BY created DESC, id DESC LIMIT 100
		one time|SELECT id FROM $t WHERE created = $time
	END
	local counts="SELECT count(*) n FROM generate_series(%s) id GROUP BY ledgerline.shard_of('$t', id)"
	# shellcheck disable=SC2059
	printf '%-7s %9d  largest shard / mean: %s; shards of the last 1,000 rows: %s\n' "$t" "$last" \
		"$(sql "SELECT round(max(n) * (SELECT count(*) FROM ledgerline.shards) / sum(n), 2) FROM ($(printf "$counts" "1, $last")) s")" \
		"$(sql "SELECT count(*) FROM ($(printf "$counts" "$last - 999, $last")) s")"
}

echo "$(sql "SELECT count(*) FROM ledgerline.shards") shards"
for t in ${TABLES-hashed ranged}; do
	key= index=
	[[ $t == hashed ]] || key="WITH (route_by = 'range(id)')" index="WITH (route_by = 'range(created)')"
	sql "DROP TABLE IF EXISTS $t"
	sql "CREATE TABLE $t (id bigint PRIMARY KEY $key, created timestamptz NOT NULL, n int)"
	loaded=0
	for size in $((rows / 20)) $((rows / 4)) "$rows"; do
		load $t $loaded "$size"
		((loaded > 0)) || sql "CREATE INDEX ${t}_created ON $t (created) $index"
		loaded=$size
		sql "ANALYZE $t"
		report $t "$size"
	done
	sql "SELECT indexdef, missing, extra FROM pg_indexes, ledgerline.check_index(indexname) WHERE tablename = '$t'"
done
