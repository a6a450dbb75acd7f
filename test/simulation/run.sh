#!/usr/bin/env bash
# Runs seeds of the deterministic simulation (see docs/CONTRIBUTING.md).
#
#     test/simulation/run.sh FIRST [LAST]
#
# It prints a line for each seed, with a hash of all that happened in it, and then the totals. It
# exits with 1 if a seed has found a violation. These variables change what it does:
#
#     JOBS=4         how many seeds run at once (default: one for each core)
#     LOGS=DIR       keep the nodes' logs, the faults and the history in DIR/SEED: of a single
#                    seed, or of those that fail
#     WITH=a,b       add these variants of torture, or kinds of fault, to every seed
#     WITHOUT=a,b    switch these safeguards off, to see that the simulation notices
#     MATCHING=ERE   run only the seeds whose cluster and faults, as their lines end, match this
#     STOP=yes       start no seed after one has failed
#     MINUTES=3      start no seed after that long
#     SIMULATE=FILE  use this binary, from build.sh, and do not build one
set -uo pipefail
if ! [[ ${1-} =~ ^[0-9]+$ && ${2-$1} =~ ^[0-9]+$ ]]; then
	sed -n '2,/^set /s/^#//p' "$0" >&2
	exit 2
fi
first=$1 last=${2-$1}

scratch=$(mktemp -d) || exit 2
# The nodes' files are best kept in memory, but a container's /dev/shm is often too small.
disks=$scratch
if (($(df -k --output=avail /dev/shm 2>/dev/null | tail -n 1) + 0 > 4000000)); then
	disks=$(mktemp -d -p /dev/shm) || exit 2
fi
trap 'rm -rf "$scratch" "$disks"' EXIT
if [[ -z ${SIMULATE-} ]]; then
	SIMULATE=$scratch/simulate
	"$(dirname "$0")/build.sh" "$SIMULATE" || exit 2
fi

# A seed that takes this many seconds of processor time is in a loop that never blocks. Real time says
# little on a busy machine, so its limit only ends a seed that is stuck in a system call.
longest=1200 stuck=3h
deadline=$(($(date +%s) + 60 * ${MINUTES-1000000}))

run_seed() {
	local seed=$1 dir=$disks/$1 report
	(($(date +%s) < deadline)) || exit 255 # which stops xargs
	mkdir "$dir"
	report=$(ulimit -S -t $longest && GOMAXPROCS=1 timeout --foreground -s QUIT $stuck "$SIMULATE" -seed "$seed" -dir "$dir" -with "${WITH-}" -without "${WITHOUT-}" -matching "${MATCHING-}" 2>"$dir/stderr")
	if [[ $report == skipped ]]; then
		rm -rf "$dir"
		return
	elif [[ -z $report ]]; then # A node has panicked, and taken the whole simulation with it.
		report="seed $seed trace none FAILED"$'\n'$(head -n 20 "$dir/stderr" | sed 's/^/  /')
	fi
	printf '%s\n' "$report"
	if [[ ${LOGS-} && ($first == "$last" || $report != *" passed: "*) ]]; then
		mkdir -p "$LOGS/$seed" && cp "$dir"/{stderr,run/plan,run/history.json.gz,run/cluster/*.log} "$LOGS/$seed" 2>/dev/null
	fi
	rm -rf "$dir"
	[[ -z ${STOP-} || $report == *" passed: "* ]] || exit 255
}
export -f run_seed
export SIMULATE first last disks deadline longest stuck

seq "$first" "$last" | xargs -P "${JOBS-$(nproc)}" -n 1 bash -c 'run_seed "$1"' - 2> >(grep -v 'status 255' >&2) | tee "$scratch/reports"
awk '$1 == "seed" { seeds++; failed += $5 != "passed:"; faults += $6; changes += $8; transactions += $11; seconds += $13 }
	END {
		printf "%d seeds, %d failed: %d faults, %d schema changes, %d transactions, %d simulated seconds\n", seeds, failed, faults, changes, transactions, seconds
		exit failed > 0 || seeds == 0
	}' "$scratch/reports"
