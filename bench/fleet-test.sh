#!/usr/bin/env bash
# A fleet's whole test, by bench/fleet.sh. bench/README.md has its marks, and bench/fleet-report.py judges it.
#
#   bench/fleet-test.sh OUT HOSTS INDEX DATA [PART...]
#
# Run it on every machine at about the same time, by whatever means you have. The arguments are those of fleet.sh.
# The third machine from the end coordinates, and the last two are made to fail. The parts, by default all:
#
#   start    found the cluster, load it, and begin to record each machine
#   floor    lower the rate until the floor holds it; the parts that follow offer that
#   turns    the floor, the traffic without a hot order, and the traffic with one at the target's load
#   builds   a control and a build in turn; the first build is followed by the drop
#   faults   a duplicate undoes a unique build; then, in a build, one node pauses for 40 s and another loses its power
#   audit    every acknowledged write, and each index
#
# Needs Linux, curl and Python 3.11. "bench/fleet.sh OUT down" ends what it has started.
set -uo pipefail
export LC_NUMERIC=C
(($# >= 4)) || { sed -n '2,/^set /s/^#//p' "$0" >&2; exit 2; }
out=$1 host_list=$2 own_index=$3 data_dir=$4 parts=("${@:5}")
((${#parts[@]})) || parts=(start floor turns builds faults audit)
bench=$(dirname "$0")
fleet() { "$bench/fleet.sh" "$out" "$@"; }

# These may be given in the environment, as may those of fleet.sh.
case ${SIZE:=slice} in
slice) # 18 machines, each with its share of the target and its rounds of the time scheduled as among 400
	: "${ROWS:=13500000}" "${SHARDS:=36}" "${TARGET_RATE:=37500}" "${TURNS:=5}" "${BUILDS:=3}"
	export LEDGERLINE_ROUNDS_AS_FOR=400
	;;
whole) : "${ROWS:=300000000}" "${SHARDS:=800}" "${TARGET_RATE:=750000}" "${TURNS:=1}" "${BUILDS:=1}" ;;
*) echo "$0: SIZE must be slice or whole" >&2 && exit 2 ;;
esac
: "${RATE:=}" # offer this, whatever the floor has held
: "${SEED:=$(date -u +%Y%m%d)}" "${LENGTH:=10s}" "${PAUSE:=40}"
# A command that cuts the last machine's power. If the script does not outlive it, run "fleet.sh OUT node" afterwards.
: "${POWER_CUT:=kill -KILL \$(<\"\$out/node.pid\")}"
export SHARDS SPARED=2 NODE_FLAGS="--log-format json --log-level debug ${NODE_FLAGS:-}"

status=0
step() { fleet "$1" --rate "$(rate)" --warm-up 3s --length "$LENGTH" --before "$LENGTH" --after "$LENGTH" "${@:2}" || status=1; }
rate() { echo "${RATE:-$(cat "$out/rate" 2>/dev/null || echo "$TARGET_RATE")}"; }
coordinates() { ((index == ${#hosts[@]} - SPARED - 1)); }

part_start() {
	fleet up "$host_list" "$own_index" "$data_dir" || return
	"$bench/fleet-record.py" "$out" "$data_dir" </dev/null &>>"$out/record.log" &
	fleet init && fleet ready && fleet load "$ROWS" "$SEED" && fleet ping
}

part_floor() {
	coordinates || return 0
	for percent in 100 75 50 35; do
		echo $((TARGET_RATE * percent / 100)) >"$out/rate"
		RATE= step floor
		! "$bench/fleet-report.py" --floor-held "$out" || return 0
	done
	echo "$0: the floor has held no rate, so these machines can show nothing" >&2
	return 1
}

part_turns() {
	coordinates || return 0
	local hot cool # percentages; the target's busiest order gets 3,750 requests a second
	read -r hot cool < <(awk "BEGIN { hot = 375000 / $(rate); if (hot > 10) hot = 10; print hot, hot / 20 }")
	for _ in $(seq "$TURNS"); do
		step floor
		step traffic --busiest "$cool"
		step traffic --busiest "$hot"
	done
}

part_builds() {
	coordinates || return 0
	for _ in $(seq "$BUILDS"); do
		step tallow --variant control
		step tallow
	done
}

# The machines that are to fail see from their own nodes when the build after the unique one begins.
await_faulted_build() {
	local address=${LISTEN/#0.0.0.0/127.0.0.1}:$PORT
	is_building() { [[ $(curl -s "http://$address/metrics") =~ $'\n'ledgerline_backfill_jobs\ [1-9] ]]; }
	until "$LEDGERLINE" jobs --dsn "postgres://ledgerline@$address/ledgerline?sslmode=disable" 2>&1 | grep 'failed.*orders_planted' >/dev/null; do
		kill -0 "$(<"$out/node.pid")" || return
		sleep 1
	done
	while is_building; do sleep 0.2; done
	until is_building; do
		kill -0 "$(<"$out/node.pid")" || return
		sleep 0.05
	done
}

part_faults() {
	if coordinates; then
		step duplicate --shard $((SHARDS * 3 / 4))
		step tallow --after $((PAUSE + 5))s
		fleet ready
	elif ((index == ${#hosts[@]} - 2)); then
		await_faulted_build || return
		date -u +%FT%T.%3NZ >>"$out/faults"
		kill -STOP "$(<"$out/node.pid")"
		sleep "$PAUSE"
		kill -CONT "$(<"$out/node.pid")"
	elif ((index == ${#hosts[@]} - 1)); then
		await_faulted_build || return
		date -u +%FT%T.%3NZ >>"$out/faults"
		eval "$POWER_CUT"
		sleep 10
		fleet node
	fi
}

part_audit() { step audit; }

for part in "${parts[@]}"; do
	[[ $(type -t "part_$part") ]] || { echo "$0: there is no part called $part" >&2; exit 2; }
done
for part in "${parts[@]}"; do
	[[ $part == start ]] || source "$out/settings" || exit
	"part_$part" || exit
done
exit $status
