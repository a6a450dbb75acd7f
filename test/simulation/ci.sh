#!/usr/bin/env bash
# The simulation's part of CI, which takes a few minutes on any number of cores. It checks that a
# seed replays exactly, that the simulation can fail, and then runs seeds that no run has had before.
set -uo pipefail
here=$(dirname "$0")
SIMULATE=$(mktemp) && trap 'rm -f "$SIMULATE"' EXIT && "$here/build.sh" "$SIMULATE" || exit
export SIMULATE
fresh=$(($(date +%s) * 1000))
failed=0

echo "-- seed $fresh, twice"
both=$("$here/run.sh" $fresh & "$here/run.sh" $fresh)
echo "$both"
if [[ $(grep -c '^seed .* passed: ' <<<"$both") != 2 || $(grep '^seed ' <<<"$both" | sort -u | wc -l) != 1 ]]; then
	echo "The seed failed, or did not replay exactly."
	failed=1
fi

echo "-- without a safeguard"
"$here/safeguards.sh" 8 table.skip-indexes || failed=1

echo "-- the seeds that have found bugs"
awk '!/^#/ { print $1 }' "$here/seeds.txt" | xargs -P "$(nproc)" -n 1 "$here/run.sh" || failed=1

echo "-- fresh seeds"
MINUTES=1 "$here/run.sh" $((fresh + 1)) $((fresh + 999)) || failed=1
exit $failed
