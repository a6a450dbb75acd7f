#!/usr/bin/env bash
# The simulation's part of CI, which takes a few minutes on any number of cores. It checks that a
# seed replays exactly and that the simulation can fail. It runs fresh seeds, which follow from the
# Go sources, and those that have found bugs. All these share one pool of JOBS, as in run.sh.
#
#     test/simulation/ci.sh          # all that
#     test/simulation/ci.sh quick    # only the first eight fresh seeds
#
# IN_TURN names a command that runs each of them, once the machine has room.
# FRESH replaces the first fresh seed. A soak draws by the clock: FRESH=$(date +%s)000.
set -uo pipefail
here=$(dirname "$0")
work=$(mktemp -d) && trap 'rm -rf "$work"' EXIT || exit
SIMULATE=$work/simulate
"$here/build.sh" "$SIMULATE" || exit
# These are above the seeds that the clock has given, some of which lack the later variants.
fresh=${FRESH-$((2000000000000 + $("$here/../../.ci/sources-hash") * 1000))} || exit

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

run_tasks() { xargs -P "${JOBS-$(nproc)}" -n 1 "${IN_TURN-env}" bash -c 'run_task "$1"' -; }

if [[ ${1-} == quick ]]; then
	seq "$fresh" $((fresh + 7)) | run_tasks
	exit
fi
# A number of fresh seeds and not a time, so that a busy machine tries no fewer.
seeds=$(seq $((fresh + 1)) $((fresh + 2 * $(nproc))) && awk '!/^#/ { print $1 }' "$here/seeds.txt") || exit
failed=0
run_tasks <<<"safeguard run replay $seeds" || failed=1
if ! grep -q '^seed .* passed: ' "$work/run" || ! cmp -s "$work/run" "$work/replay"; then
	echo "Seed $fresh failed, or did not replay exactly."
	failed=1
fi
exit $failed
