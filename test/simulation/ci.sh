#!/usr/bin/env bash
# The simulation's part of CI, which takes a few minutes on any number of cores. It checks that a
# seed replays exactly and that the simulation can fail. It runs seeds that no run has had before, and
# those that have found bugs. All these share one pool of JOBS, as in run.sh.
# IN_TURN names a command that runs each of them, once the machine has room.
set -uo pipefail
here=$(dirname "$0")
work=$(mktemp -d) && trap 'rm -rf "$work"' EXIT || exit
SIMULATE=$work/simulate
"$here/build.sh" "$SIMULATE" || exit
fresh=$(($(date +%s) * 1000))

run_task() {
	set -o pipefail
	case $1 in
	safeguard) JOBS=1 "$here/safeguards.sh" 8 table.skip-indexes ;;
	run | replay) "$here/run.sh" "$fresh" | tee "$work/$1" ;;
	*) "$here/run.sh" "$1" ;;
	esac | sed '/^1 seeds, /d'
}
export -f run_task
export SIMULATE here work fresh

# A number of fresh seeds and not a time, so that a busy machine tries no fewer.
seeds=$(seq $((fresh + 1)) $((fresh + 2 * $(nproc))) && awk '!/^#/ { print $1 }' "$here/seeds.txt") || exit
failed=0
xargs -P "${JOBS-$(nproc)}" -n 1 "${IN_TURN-env}" bash -c 'run_task "$1"' - <<<"safeguard run replay $seeds" || failed=1
if ! grep -q '^seed .* passed: ' "$work/run" || ! cmp -s "$work/run" "$work/replay"; then
	echo "Seed $fresh failed, or did not replay exactly."
	failed=1
fi
exit $failed
