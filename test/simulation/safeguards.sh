#!/usr/bin/env bash
# Shows that the simulation can fail. It switches off one safeguard at a time, runs seeds from 1 on
# until one finds a violation, and prints that seed. No seed knows which safeguard is off.
#
#     test/simulation/safeguards.sh LAST_SEED [SAFEGUARD...]
#
# It exits with 1 if no seed up to the last notices. JOBS, MATCHING, WITH and SIMULATE are as for run.sh.
set -uo pipefail
here=$(dirname "$0") last=${1?give the last seed to try}
shift
# The fence matters only if the lease deadline is gone too, since that refuses the same writes. The
# delete-only state matters only to a job without a side log, and reference marks only without locks.
(($#)) || set -- table.skip-indexes backfill.lose-entry catchup.skip change.no-side-log,table.skip-delete-only lease.no-grant-guard \
	shard.no-deadline shard.no-deadline,shard.no-fence backfill.late-timestamp shard.no-pin,catchup.no-read-ahead \
	txn.no-commit-wait shard.no-leader-lease raftlog.no-fsync shard.no-unique-lock \
	shard.trust-tentative-rows replica.trust-disk replica.no-voter-record disk.trust-cache \
	clock.no-confirm clock.no-raise clock.no-majority clock.trust-snapshot \
	table.no-key-locks,table.ignore-marks shard.serve-when-sealed split.no-last-pass tablelock.ignore-silence

if [[ -z ${SIMULATE-} ]]; then
	SIMULATE=$(mktemp) && trap 'rm -f "$SIMULATE"' EXIT && "$here/build.sh" "$SIMULATE" || exit 2
fi
export SIMULATE
missed=0
for safeguard; do
	reports=$(WITHOUT=$safeguard STOP=yes "$here/run.sh" 1 "$last")
	seed=$(awk '$1 == "seed" && $5 != "passed:" { print $2 }' <<<"$reports" | sort -n | head -n 1)
	if [[ -z $seed ]]; then
		echo "$safeguard: MISSED by $(grep -c '^seed ' <<<"$reports") seeds"
		missed=1
	elif ! "$here/run.sh" "$seed" >/dev/null; then
		echo "$safeguard: seed $seed FAILS WITH THE SAFEGUARD TOO"
		missed=1
	else
		echo "$safeguard: caught by seed $seed:$(grep -A 1 "^seed $seed " <<<"$reports" | tail -n 1 | cut -c 2-160)"
	fi
done
exit $missed
