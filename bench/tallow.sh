#!/usr/bin/env bash
# The Tallow run, on Ledgerline and on PostgreSQL 15 in turn, on the same cores.
# docs/BENCHMARK.md says what is measured.
#
#   bench/tallow.sh [ledgerline] [postgres] [-- flags for "workload run"]
#
# Both keep three copies and acknowledge a write once two have it on disk:
# Ledgerline as three nodes, PostgreSQL as a primary and two quorum standbys.
# Needs Linux, Go, taskset, and for PostgreSQL its server (Debian: postgresql-15).
set -euo pipefail
export LC_NUMERIC=C
cd "$(dirname "$0")/.."

# Every setting may be given in the environment.
mapfile -t cores < <(taskset -cp $$ | sed 's/.*: //' | tr , '\n' | while IFS=- read -r a b; do seq "$a" "${b:-$a}"; done)
servers=$((${#cores[@]} >= 12 ? 8 : (${#cores[@]} * 2 + 1) / 3))
list() { local IFS=,; echo "$*"; }
: "${SERVER_CORES:=$(list "${cores[@]:0:servers}")}"
: "${CLIENT_CORES:=$(list "${cores[@]:servers:servers}")}"
: "${CLIENT_CORES:=$SERVER_CORES}" # on a machine with one core
: "${ROWS:=20000000}" "${RUNS:=3}" "${VARIANT:=plain}"
: "${MEMORY:=4GB}" # Ledgerline's --memory, PostgreSQL's shared_buffers; for each of the three
: "${SHARDS:=12}" "${CONNECTIONS:=128}" "${PROCESSES:=2}" "${PORT:=15433}"
: "${RESULTS:=results/$(date +%Y%m%d-%H%M%S)}"
: "${PG_BIN:=/usr/lib/postgresql/15/bin}"
: "${LOAD_FLAGS:=}" # for "workload load", such as --index-first

systems=()
while (($#)) && [[ $1 != -- ]]; do
	[[ $1 == ledgerline || $1 == postgres ]] || { echo "usage: $0 [ledgerline] [postgres] [-- flags]" >&2; exit 2; }
	systems+=("$1")
	shift
done
((${#systems[@]})) || systems=(ledgerline postgres)
run_flags=("${@:2}")
if [[ ${systems[*]} == *postgres* && ! -x $PG_BIN/postgres ]]; then
	echo "There is no $PG_BIN/postgres: install postgresql-15, or set PG_BIN." >&2
	exit 2
fi

# The data goes under TMPDIR, which should be a real disk: fsync is part of the run.
work=$(mktemp -d -t tallow.XXXXXX)
chmod 755 "$work"
system=none
stop_none() { :; }
trap 'stop_$system; rm -rf "$work"' EXIT

start_ledgerline() {
	taskset -c "$SERVER_CORES" "$work/ledgerline" dev --nodes 3 --shards "$SHARDS" --memory "$MEMORY" \
		--dir "$work/data" --port "$PORT" --no-restart >/dev/null &
	dev=$!
	until [[ -e $work/data/cluster.json ]]; do
		kill -0 "$dev"
		sleep 0.1
	done
	dsn=$(grep -o 'postgres://[^"]*' "$work/data/cluster.json" | paste -sd,)
}

stop_ledgerline() {
	kill "$dev" && wait "$dev" || true
	cat "$work"/data/n*.log >>"$RESULTS/ledgerline-nodes.log" || true
}

# PostgreSQL refuses to run as root.
pg() {
	local as=()
	[[ $(id -u) != 0 ]] || as=(runuser -u nobody --)
	(cd "$work" && taskset -c "$SERVER_CORES" "${as[@]}" "$PG_BIN/$1" "${@:2}")
}

start_postgres() {
	mkdir "$work/data"
	[[ $(id -u) != 0 ]] || chown nobody "$work/data"
	# Text sorts by bytes, as in Ledgerline.
	pg initdb -D "$work/data/0" -U postgres -A trust -E UTF8 --locale=C >/dev/null
	cat >>"$work/data/0/postgresql.conf" <<-END
		unix_socket_directories = ''
		max_connections = $((CONNECTIONS + 50))
		shared_buffers = $MEMORY
		maintenance_work_mem = 1GB
		max_wal_size = 16GB
		random_page_cost = 1.1
		synchronous_standby_names = 'ANY 1 (*)'
	END
	for i in 0 1 2; do
		((i == 0)) || pg pg_basebackup -h 127.0.0.1 -p "$PORT" -U postgres -D "$work/data/$i" -R -C -S "standby$i" -c fast
		pg pg_ctl start -s -w -D "$work/data/$i" -l "$work/data/$i.log" -o "-p $((PORT + i))"
	done
	dsn="postgres://postgres@127.0.0.1:$PORT/postgres?sslmode=disable"
}

stop_postgres() {
	for i in 2 1 0; do
		pg pg_ctl stop -s -m immediate -D "$work/data/$i" || true
	done
}

client() { taskset -c "$CLIENT_CORES" "$work/ledgerline" workload "$@" --dsn "$dsn"; }

field() { grep -m1 "\"$2\"" "$1" | sed 's/.*: //; s/,$//'; }

mkdir -p "$RESULTS"
go build -o "$work/ledgerline" ./cmd/ledgerline
echo "Servers on cores $SERVER_CORES, clients on $CLIENT_CORES. Results go to $RESULTS."

status=0
summary=$(printf '%-14s %9s %10s %9s %12s' run 'build s' 'offered/s' unharmed 'peak/s/core')
core_count=$(taskset -c "$SERVER_CORES" nproc)
for run in $(seq "$RUNS"); do
	seed=$((RANDOM << 15 | RANDOM))
	for system in "${systems[@]}"; do
		name=$system-$run
		printf '\n=== %s\n' "$name"
		"start_$system"
		{
			client load --rows "$ROWS" --seed "$seed" $LOAD_FLAGS &&
				client run --variant "$VARIANT" --connections "$CONNECTIONS" --processes "$PROCESSES" \
					--out "$RESULTS/$name.json" --plot "$RESULTS/$name.svg" "${run_flags[@]}"
		} 2>&1 | tee "$RESULTS/$name.txt" || status=1
		"stop_$system"
		system=none
		rm -rf "$work/data"

		json=$RESULTS/$name.json
		if [[ -e $json ]]; then
			peak=$(field "$json" peak_rate_after)
			summary+=$(printf '\n%-14s %9.2f %10.0f %9s %12d' "$name" "$(field "$json" build_seconds)" \
				"$(field "$json" offered_rate)" "$(field "$json" unharmed)" $((${peak%.*} / core_count)))
		else
			summary+=$(printf '\n%-14s did not finish' "$name")
		fi
	done
done
printf '\n%s\n' "$summary" | tee "$RESULTS/summary.txt"
exit "$status"
