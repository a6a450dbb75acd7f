#!/usr/bin/env bash
# One of the Tallow run's three servers, for a run with each on a machine of its own.
# Run it on all three, and then "ledgerline workload load" and "run" on a fourth, with the DSN that it prints.
#
#   bench/machines.sh ledgerline|postgres|stop HOSTS INDEX DIR
#
# HOSTS is like a,b,c, and INDEX this machine's place among them, from 0. PostgreSQL's primary is the first.
# "stop" also deletes the data. Anybody who can reach the servers may log in.
set -euo pipefail
(($# == 4)) || { sed -n '2,/^set /s/^#//p' "$0" >&2; exit 2; }
IFS=, read -ra hosts <<<"$2"
index=$3 work=$(realpath -m "$4")

# These may be given in the environment, as for tallow.sh.
: "${LEDGERLINE:=$(dirname "$0")/../bin/ledgerline}" "${PG_BIN:=/usr/lib/postgresql/15/bin}" "${PORT:=5433}"
: "${MEMORY:=8GB}" "${SHARDS:=12}" "${CONNECTIONS:=128}" "${MAX_CONNECTIONS:=2048}" "${SERVER_CORES:=0-7}"
source "$(dirname "$0")/postgres.sh"
list() { local IFS=,; echo "$*"; }
mkdir -p "$work"

case $1 in
ledgerline)
	taskset -c "$SERVER_CORES" "$LEDGERLINE" start --dir "$work/data" --listen "0.0.0.0:$PORT" --advertise "${hosts[index]}:$PORT" \
		--join "$(list "${hosts[@]/%/:$PORT}")" --shards "$SHARDS" --memory "$MEMORY" --insecure </dev/null >>"$work/node.log" 2>&1 &
	echo $! >"$work/node.pid"
	until curl -sf "http://127.0.0.1:$PORT/ready" >/dev/null; do
		kill -0 $!
		sleep 1
		((index > 0)) || "$LEDGERLINE" init --addr "127.0.0.1:$PORT" >>"$work/node.log" 2>&1 || true
	done
	printf "postgres://ledgerline@%s:$PORT/ledgerline?sslmode=disable\n" "${hosts[@]}" | paste -sd,
	;;
postgres)
	if ((index == 0)); then
		create_postgres
		printf 'host %s all 0.0.0.0/0 trust\n' all replication >>"$work/data/0/pg_hba.conf"
		# Otherwise one standby's checkpoint can remove the log that the other is about to copy.
		echo "wal_keep_size = 128MB" >>"$work/data/0/postgresql.conf"
	else
		create_data_directory
		until pg pg_isready -q -h "${hosts[0]}" -p "$PORT"; do sleep 1; done
		pg pg_basebackup -h "${hosts[0]}" -p "$PORT" -U postgres -D "$work/data/$index" -R -C -S "standby$index" -c fast
	fi
	pg pg_ctl start -s -w -D "$work/data/$index" -l "$work/data/$index.log" -o "-h 0.0.0.0 -p $PORT"
	echo "postgres://postgres@${hosts[0]}:$PORT/postgres?sslmode=disable"
	;;
stop)
	if [[ -e $work/node.pid ]]; then
		kill -KILL "$(<"$work/node.pid")"
		tail --pid "$(<"$work/node.pid")" -f /dev/null
	else
		pg pg_ctl stop -s -m immediate -D "$work/data/$index"
	fi
	rm -rf "$work/data" "$work/node.pid"
	;;
*) echo "$0: there is no system called $1" >&2 && exit 2 ;;
esac
