#!/usr/bin/env bash
# Runs "ledgerline torture" for a range of seeds, several at a time, and totals
# them. A run takes about two cores. Those that fail are kept in OUT/SEED.
#
#   [AT_ONCE=4] [DURATION=90s] [OUT=dir] test/torture/seeds.sh FIRST LAST [flags of torture]
set -euo pipefail
first=${1:?usage: seeds.sh FIRST LAST [flags of torture]} last=${2:?} && shift 2
export DURATION=${DURATION:-90s} OUT=${OUT:-$(mktemp -d -t ledgerline-seeds-XXXX)}
mkdir -p "$OUT" && OUT=$(realpath "$OUT")
cd "$(dirname "$0")/../.."
go build -tags faults -o "$OUT/ledgerline" ./cmd/ledgerline

one() {
	local seed=$1 && shift
	if "$OUT/ledgerline" torture --seed "$seed" --duration "$DURATION" --dir "$OUT/$seed" "$@" >"$OUT/$seed.txt" 2>&1; then
		rm -r "${OUT:?}/$seed"
	fi
	cut -c1-400 "$OUT/$seed.txt"
}
export -f one
seq "$first" "$last" | xargs -P "${AT_ONCE:-4}" -I{} bash -c 'one "$@"' one {} "$@"

seq -f "$OUT/%.0f.txt" "$first" "$last" | xargs cat | awk -v runs=$((last - first + 1)) -v out="$OUT" '
	/^seed / { passed += $3 == "passed:"; faults += $4; changes += $6; transactions += $9 }
	END {
		printf "%d of %d runs passed: %d faults, %d index changes, %d transactions; see %s\n", passed, runs, faults, changes, transactions, out
		exit passed != runs
	}'
