#!/usr/bin/env bash
# Runs "ledgerline torture" for a range of seeds, several at a time, and totals
# them. A run takes two cores or more. Those that fail are kept in OUT/SEED.
#
# The seeds go through all variants in turn. With MIX=no each is a plain run.
#
#   [AT_ONCE=4] [DURATION=90s] [MIX=no] [OUT=dir] test/torture/seeds.sh FIRST LAST [flags of torture]
set -euo pipefail
first=${1:?usage: seeds.sh FIRST LAST [flags of torture]} last=${2:?} && shift 2
export DURATION=${DURATION:-90s} OUT=${OUT:-$(mktemp -d -t ledgerline-seeds-XXXX)}
mkdir -p "$OUT" && OUT=$(realpath "$OUT")
cd "$(dirname "$0")/../.."
go build -tags faults -o "$OUT/ledgerline" ./cmd/ledgerline

one() {
	local seed=$1 && shift
	# Thirteen, so that each meets every shape that a seed decides.
	local disks="--light --faults kill,kill-all,old-disk,empty-disk,isolate"
	local mix=("" "" --light --moves "--rolling --light" "--skew --rolling" --fleet "--fleet --light --rolling"
		"--fleet --skew" "--fleet --light --switch net.lossy" "--nodes 50 --shards 100 --fleet --light --rolling"
		"--moves $disks" "--fleet $disks")
	local variant=()
	local crowd=("" --crowd) # in every other round
	[[ ${MIX:-} == no ]] || read -ra variant <<<"${mix[seed % ${#mix[@]}]} ${crowd[seed / ${#mix[@]} % 2]}"
	if "$OUT/ledgerline" torture --seed "$seed" --duration "$DURATION" --dir "$OUT/$seed" "${variant[@]}" "$@" >"$OUT/$seed.txt" 2>&1; then
		rm -r "${OUT:?}/$seed"
	fi
	cut -c1-800 "$OUT/$seed.txt"
}
export -f one
seq "$first" "$last" | xargs -P "${AT_ONCE:-4}" -I{} bash -c 'one "$@"' one {} "$@"

seq -f "$OUT/%.0f.txt" "$first" "$last" | xargs cat | awk -v runs=$((last - first + 1)) -v out="$OUT" '
	/^seed / { passed += $3 == "passed:"; faults += $4; changes += $6; transactions += $9 }
	/^  reached / { gsub(/[][]/, ""); for (i = 2; i <= NF; i++) { split($i, pair, ":"); reached[pair[1]] += pair[2] } }
	END {
		for (what in reached) printf "%s: %d\n", what, reached[what] | "sort"
		close("sort")
		printf "%d of %d runs passed: %d faults, %d index changes, %d transactions; see %s\n", passed, runs, faults, changes, transactions, out
		exit passed != runs
	}'
