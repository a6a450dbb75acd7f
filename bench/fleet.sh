#!/usr/bin/env bash
# The benchmark on many machines, one step at a time. bench/README.md explains it.
#
# Run the same command on every machine, by whatever means you have. Each does its
# own part; a step is the coordinator's alone, and the others return at once.
#
#   bench/fleet.sh OUT up HOSTS INDEX DATA   start this machine's node, client and floor
#   bench/fleet.sh OUT init                  found the cluster, once every machine is up
#   bench/fleet.sh OUT node                  start the node again, after a crash
#   bench/fleet.sh OUT ready                 wait until the whole cluster serves
#   bench/fleet.sh OUT load ROWS SEED        load this machine's part of the table
#   bench/fleet.sh OUT STEP [flags]          see "ledgerline workload step --help"
#   bench/fleet.sh OUT show [COUNT]          print what the last steps have said so far
#   bench/fleet.sh OUT down                  stop what "up" started
#
# OUT is a directory for logs and results, in which "up" also keeps its settings.
# HOSTS names all the machines, as a,b,c or as a pattern such as 'db{0..399}'.
# INDEX is this machine's place among them, from 0. DATA is for the node's files.
#
# Unless its flags say otherwise, a step offers half of the last peak and takes its ceiling
# from the last "ping". "peak" starts from the last one, or from 1,000 requests a second
# for each machine. Steps that are started together take turns.
set -euo pipefail
export LC_NUMERIC=C

fail() { echo "$0: $*" >&2; exit 2; }
(($# >= 2)) || fail "see the top of this file for its usage"
mkdir -p "$1"
out=$(realpath "$1") command=$2
shift 2

if [[ $command == up ]]; then
	(($# == 3)) || fail "up takes HOSTS INDEX DATA"
	[[ $1 =~ ^[[:alnum:].,{}_-]+$ ]] || fail "HOSTS must be like a,b,c or 'db{0..9}'"
	eval "hosts=($([[ $1 == *{* ]] && echo "$1" || echo "${1//,/ }"))"
	index=$2 data=$(realpath -m "$3")
	((index < ${#hosts[@]})) || fail "there are only ${#hosts[@]} hosts"

	# These may be given in the environment of "up".
	: "${LEDGERLINE:=$(dirname "$0")/../bin/ledgerline}"
	: "${SHARDS:=$((2 * ${#hosts[@]}))}" "${MEMORY:=4GB}" "${NODE_FLAGS:=}"
	: "${PORT:=5433}" "${CLIENT_PORT:=$((PORT + 1))}" "${FLOOR_PORT:=$((PORT + 2))}" "${LISTEN:=0.0.0.0}"
	: "${CONNECTIONS:=128}" # of each client
	: "${SPARED:=0}"        # how many of the last machines run no client, and may be made to fail
	# With OVERFLOW, a client whose own node is slow also uses that many others. Set it where some machines
	# are much slower than the rest. It is off since its gain there is not measured: see journal 2371.
	: "${OVERFLOW:=0}"
	# CERTS turns TLS on. Make it once, and copy it to every machine:
	#   ledgerline certs init --dir CERTS && ledgerline certs node 127.0.0.1 HOST... --dir CERTS
	: "${CERTS:=}"
	LEDGERLINE=$(realpath "$LEDGERLINE") CERTS=${CERTS:+$(realpath "$CERTS")}
	declare -p hosts index data LEDGERLINE SHARDS MEMORY NODE_FLAGS PORT CLIENT_PORT FLOOR_PORT LISTEN CONNECTIONS SPARED OVERFLOW CERTS >"$out/settings"
fi
[[ -e $out/settings ]] || fail "$out has no settings: begin with up"
source "$out/settings"

# The first machines hold etcd, so the last one with a client coordinates.
clients=$((${#hosts[@]} - SPARED))
coordinator=$((clients - 1))

list() { local IFS=,; echo "$*"; }
tls=sslmode=disable security=(--insecure)
if [[ $CERTS ]]; then
	tls="sslmode=verify-full&sslrootcert=$CERTS/ca.crt&sslcert=$CERTS/client.ledgerline.crt&sslkey=$CERTS/client.ledgerline.key"
	security=(--certs "$CERTS")
fi
dsn_of() { echo "postgres://ledgerline@$1:$PORT/ledgerline?$tls"; }
own_host=${LISTEN/#0.0.0.0/127.0.0.1}
own_dsn=$(dsn_of "$own_host")

# daemon NAME ARGUMENTS... runs ledgerline in the background, unless NAME still runs.
daemon() {
	running "$1" && return
	"$LEDGERLINE" "${@:2}" </dev/null >>"$out/$1.log" 2>&1 &
	echo $! >"$out/$1.pid"
}

running() { [[ -e $out/$1.pid ]] && grep -qsaF "$LEDGERLINE" "/proc/$(<"$out/$1.pid")/cmdline"; }

start_node() {
	daemon node start --dir "$data/node" --listen "$LISTEN:$PORT" --advertise "${hosts[index]}:$PORT" \
		--join "$(list "${hosts[@]/%/:$PORT}")" --shards "$SHARDS" --memory "$MEMORY" "${security[@]}" $NODE_FLAGS
}

start_client() {
	local others=() i
	for ((i = 1; i <= OVERFLOW && i < clients; i++)); do others+=(--overflow-dsn "$(dsn_of "${hosts[(index + i) % clients]}")"); done
	daemon client workload client --listen "$LISTEN:$CLIENT_PORT" --dsn "$own_dsn" --floor "$own_host:$FLOOR_PORT" "${others[@]}"
}

start_floor() {
	mkdir -p "$data"
	daemon floor workload floor --listen "$LISTEN:$FLOOR_PORT" --servers "$(list "${hosts[@]/%/:$FLOOR_PORT}")" --index "$index" --dir "$data"
}

await_cluster() {
	local status deadline=$((SECONDS + ${1:-120}))
	until status=$(timeout 15 "$LEDGERLINE" status --dsn "$own_dsn" 2>&1 | grep 'nodes are live') &&
		[[ $status == "${#hosts[@]} of ${#hosts[@]} nodes are live. $SHARDS of "* ]]; do
		((SECONDS < deadline)) || fail "the cluster is not whole: ${status:-this node does not answer}"
		sleep 1
	done
	echo "$status"
}

# The coordinator loads part 0, which ends last, so a step can follow at once.
load() {
	(($# >= 2)) || fail "load takes ROWS SEED"
	local began=$SECONDS status=0
	"$LEDGERLINE" workload load --dsn "$own_dsn" --rows "$1" --seed "$2" --connections 32 --parts ${#hosts[@]} \
		--part $(((index + SPARED + 1) % ${#hosts[@]})) "${@:3}" >>"$out/00-load.txt" 2>&1 || status=$?
	echo "load has ended after $((SECONDS - began)) s" >>"$out/00-load.txt"
	((index != coordinator && status == 0)) || tail -6 "$out/00-load.txt"
	return "$status"
}

# latest STEP FIELD prints a number from the last such step that has it.
latest() { cat "$out"/[0-9][0-9]-"$1".json 2>/dev/null | sed -n "s/^  \"$2\": \([0-9.]*\).*/\1/p" | tail -1 || true; }

step() {
	exec 9>"$out/turn"
	flock 9
	local name peak ceiling addresses=("${hosts[@]:0:clients}")
	name=$(printf '%s/%02d-%s' "$out" $(($(find "$out" -name '[0-9][0-9]-*.txt' ! -name '00-*' | wc -l) + 1)) "$command")
	peak=$(latest peak peak_held) ceiling=$(latest ping p99_ceiling_ms)
	peak=${peak:-$((1000 * ${#hosts[@]}))}
	[[ $command == peak ]] && peak=${peak%.*} || peak=$((${peak%.*} / 2))
	local flags=(--rate "$peak" --ceiling "${ceiling:-20}ms" --connections $((CONNECTIONS * clients)) --timeout 4m --client-timeout 10s "$@")
	{
		echo "$(date -u +%T) $command ${flags[*]}"
		"$LEDGERLINE" workload step "$command" --dsn "$own_dsn,$(dsn_of "${hosts[0]}")" \
			--clients "$(list "${addresses[@]/%/:$CLIENT_PORT}")" --out "$name.json" --plot "$name.svg" "${flags[@]}" 9>&- && status=0 || status=$?
		echo "$(date -u +%T) $command has ended"
		exit "$status"
	} 2>&1 | tee -p "$name.txt"
}

case $command in
up)
	start_node
	((${#hosts[@]} < 3)) || start_floor
	((index >= clients)) || start_client
	;;
init) ((index != coordinator)) || "$LEDGERLINE" init --addr "${hosts[index]}:$PORT" ${CERTS:+--certs "$CERTS"} ;;
node) start_node ;;
down) for name in client floor node; do ! running $name || kill "$(<"$out/$name.pid")"; done ;;
load) load "$@" ;;
ready) ((index != coordinator)) || await_cluster "$@" ;;
show) ((index != coordinator)) || find "$out" -name '[0-9][0-9]-*.txt' | sort | tail -n "${1:-1}" | xargs -r cat ;;
*) ((index != coordinator)) || step "$@" ;;
esac
