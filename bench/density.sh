#!/usr/bin/env bash
# A few machines, filled far beyond their memory. Each runs "node" and "drive load".
# The first then goes on with the steps that are wanted.
#
#   export MACHINES=a,b,c SELF=a DIR=/data RESULTS=out
#   bench/density.sh node &
#   bench/density.sh drive load plain traffic unique
#
#   load     ROWS orders, and then the two indexes that a run starts with
#   plain    an idle build of the buyer index, its check, and its drop
#   unique   the same for a unique index
#   traffic  the Tallow run, for which every machine's "node" supplies a client
#
# "node" writes a line of figures each second. "drive" notes when each step began
# and ended, and takes CPU profiles of the idle builds. Needs Linux, psql and curl.
set -euo pipefail
: "${MACHINES:?}" "${SELF:?}" "${RESULTS:?}" "${LEDGERLINE:=ledgerline}" "${PORT:=5433}"
: "${ROWS:=100000000}" "${SEED:=1}" "${MEMORY:=4GB}" "${LOAD_FLAGS:=}" "${RUN_FLAGS:=}"
IFS=, read -ra machines <<<"$MACHINES"
list() { local IFS=,; echo "$*"; }
dsn() { echo "postgres://ledgerline@$1:$PORT/ledgerline?sslmode=disable"; }
client_port=$((PORT + 1))
for part in "${!machines[@]}"; do [[ ${machines[part]} != "$SELF" ]] || break; done

series="process_cpu_seconds_total process_resident_memory_bytes ledgerline_temporary_bytes ledgerline_raftlog_bytes
	ledgerline_disk_free_bytes ledgerline_backfill_scanned_rows_total ledgerline_backfill_loaded_entries_total
	ledgerline_replica_leadership_changes_total ledgerline_replica_snapshots_installed_total ledgerline_shard_bulk_pause_seconds_total
	ledgerline_pace_share_cores"

sample() {
	echo time $series read_bytes written_bytes
	while sleep 1; do
		{ curl -sm 1 "http://$SELF:$PORT/metrics" && cat "/proc/$1/io"; } | awk -v now="$EPOCHREALTIME" -v names="$(echo $series) read_bytes: write_bytes:" '
			{ value[$1] = $2 }
			END { printf "%.1f", now; for (i = 1; i <= split(names, name); i++) printf " %.12g", value[name[i]]; print "" }' || kill -0 "$1"
	done
}

node() {
	"$LEDGERLINE" start --dir "$DIR" --listen "0.0.0.0:$PORT" --advertise "$SELF:$PORT" --join "$(list "${machines[@]/%/:$PORT}")" \
		--shards $((2 * ${#machines[@]})) --memory "$MEMORY" --insecure >>"$RESULTS/node.log" 2>&1 &
	local pid=$!
	sample "$pid" | tee -a "$RESULTS/samples.txt" |
		"$LEDGERLINE" workload client --listen "0.0.0.0:$client_port" --dsn "$(dsn "$SELF")" --until-eof >>"$RESULTS/client.log" 2>&1
}

sql() { psql -qAt "$(dsn "${machines[0]}")" -v ON_ERROR_STOP=1 -c "$1"; }

timed() {
	local began=$EPOCHREALTIME
	"${@:2}" || echo "$1 FAILED"
	awk "BEGIN { printf \"== %s: from %.1f for %.1f s\n\", \"$1\", $began, $EPOCHREALTIME - $began }"
}

# profile NAME has every node profiled for as long as NAME.profiling exists.
profile() {
	for machine in "${machines[@]}"; do
		for ((i = 0; ; i++)); do
			[[ -e $RESULTS/$1.profiling ]] && curl -so "$RESULTS/$1-$machine-$i.pprof" "http://$machine:$PORT/debug/pprof/profile?seconds=5" || break
		done &
	done
}

build() {
	touch "$RESULTS/$1.profiling" && profile "$1"
	timed "$1 build" sql "$2"
	rm "$RESULTS/$1.profiling" && wait
	sql "SELECT name, bytes FROM ledgerline.indexes"
	timed "$1 check" sql "SELECT * FROM ledgerline.check_index('timed')"
	timed "$1 drop" sql "DROP INDEX timed"
}

drive() {
	local all=()
	((part != 0)) || "$LEDGERLINE" init --addr "$SELF:$PORT" || true # an earlier drive may have founded the cluster
	for machine in "${machines[@]}"; do
		until curl -sf "http://$machine:$PORT/ready" >/dev/null; do sleep 0.2; done
		all+=("$(dsn "$machine")")
	done
	for step; do
		((part == 0)) || [[ $step == load ]] || continue
		case $step in
		load) timed load "$LEDGERLINE" workload load --rows "$ROWS" --seed "$SEED" --dsn "$(dsn "$SELF")" --parts "${#machines[@]}" --part "$part" $LOAD_FLAGS ;;
		plain) build plain "CREATE INDEX timed ON orders (buyer_id)" ;;
		unique) build unique "CREATE UNIQUE INDEX timed ON orders (buyer_id, created_at)" ;;
		traffic)
			timed traffic "$LEDGERLINE" workload run --dsn "$(list "${all[@]}")" --clients "$(list "${machines[@]/%/:$client_port}")" \
				--connections $((128 * ${#machines[@]})) --out "$RESULTS/run-$EPOCHSECONDS.json" $RUN_FLAGS
			;;
		esac
	done
}

case ${1-} in
node | drive) "$@" ;;
*) echo "usage: $0 node | drive STEP..." >&2 && exit 2 ;;
esac
