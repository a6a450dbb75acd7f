#!/usr/bin/env bash
# Runs pgbench and sysbench against each DSN in turn, and prints a line of transactions a second for each workload.
#
#   bench/oltp.sh postgres://USER@HOST:PORT/DATABASE...
set -euo pipefail
: "${CLIENTS:=16}" "${SECONDS_EACH:=10}" "${ROUNDS:=3}" "${SCALE:=5}" "${TABLE_ROWS:=100000}"

sysbench_on() {
	[[ $1 =~ //([^@]+)@([^:]+):([0-9]+)/([^?]+) ]]
	sysbench --db-driver=pgsql --pgsql-user="${BASH_REMATCH[1]}" --pgsql-host="${BASH_REMATCH[2]}" --pgsql-port="${BASH_REMATCH[3]}" \
		--pgsql-db="${BASH_REMATCH[4]}" --tables=4 --table-size="$TABLE_ROWS" "${@:2}"
}

rate() {
	case $2 in
	pgbench) pgbench -n -c "$CLIENTS" -j 4 -T "$SECONDS_EACH" "${@:3}" "$1" | awk '$1 == "tps" { printf "%9d", $3 }' ;;
	sysbench) sysbench_on "$1" --threads="$CLIENTS" --time="$SECONDS_EACH" "$3" run | awk -F'[(]' '/transactions:/ { printf "%9d", $2 }' ;;
	esac
}

for dsn; do
	pgbench -i -q -s "$SCALE" "$dsn"
	sysbench_on "$dsn" --threads=4 oltp_read_write prepare >/dev/null
	psql -q "$dsn" -c ANALYZE
done
for _ in $(seq "$ROUNDS"); do
	for workload in "pgbench -S" "pgbench -S -M prepared" "pgbench" "sysbench oltp_read_only" "sysbench oltp_read_write"; do
		printf '%-26s' "$workload"
		for dsn; do rate "$dsn" $workload; done
		echo
	done
done
