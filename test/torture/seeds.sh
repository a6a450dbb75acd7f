#!/usr/bin/env bash
# Runs "ledgerline torture" for a range of seeds, several at a time, and totals
# them. A run takes two cores or more. Those that fail are kept in OUT/SEED.
#
# OUT/summary.txt gets one line for each seed, and the totals. It names no path, so
# it can be committed to bench/results as it is.
#
# The seeds go through all variants in turn. With MIX=no each is a plain run.
# BINARY names a binary that was built with -tags faults,invariants, for a machine without Go.
#
#   [AT_ONCE=4] [DURATION=90s] [MIX=no] [OUT=dir] [BINARY=path] test/torture/seeds.sh FIRST LAST [flags of torture]
set -euo pipefail
first=${1:?usage: seeds.sh FIRST LAST [flags of torture]} last=${2:?} && shift 2
export DURATION=${DURATION:-90s} OUT=${OUT:-$(mktemp -d -t ledgerline-seeds-XXXX)}
mkdir -p "$OUT" && OUT=$(realpath "$OUT")
cd "$(dirname "$0")/../.."
echo "# seeds.sh $first $last${*:+ $*}; DURATION=$DURATION AT_ONCE=${AT_ONCE:-4} MIX=${MIX:-yes}; $(git describe --always --dirty 2>/dev/null || true); $(nproc) cores; $(date -u +%F)" >"$OUT/summary.txt"
if [[ -n ${BINARY:-} ]]; then cp "$BINARY" "$OUT/ledgerline"; else go build -tags faults,invariants -o "$OUT/ledgerline" ./cmd/ledgerline; fi

one() {
	local seed=$1 && shift
	# Thirteen, so that each meets every shape that a seed decides.
	local disks="--light --faults kill,kill-all,old-disk,empty-disk,isolate"
	local mix=("" "" --light --moves "--rolling --light" "--skew --rolling" --fleet "--fleet --light --rolling"
		"--fleet --skew" "--fleet --light --switch net.delay" "--nodes 50 --shards 100 --fleet --light --rolling"
		"--moves $disks" "--fleet $disks")
	local variant=()
	local hot_row=("" --hot-row) # in every other round
	# In two rounds of every four. Earlier seeds were run without it, and keep their workloads.
	local more_sql=
	((seed < 34001 || seed / ${#mix[@]} % 4 < 2)) || more_sql=--more-sql
	local keys=
	((seed < 40001 || seed % 3)) || keys=--foreign-keys
	local table_locks=
	((seed < 50001 || seed % 5 != 2)) || table_locks=--table-locks
	[[ ${MIX:-} == no ]] || read -ra variant <<<"${mix[seed % ${#mix[@]}]} ${hot_row[seed / ${#mix[@]} % 2]} $more_sql $keys $table_locks"
	if "$OUT/ledgerline" torture --seed "$seed" --duration "$DURATION" --dir "$OUT/$seed" "${variant[@]}" "$@" >"$OUT/$seed.txt" 2>&1; then
		rm -r "${OUT:?}/$seed"
	fi
	cut -c1-800 "$OUT/$seed.txt"
	# The report's first line, the run's flags, and the checks that failed.
	awk -v seed="$seed" -v flags="${variant[*]}" '
		/^seed / { result = $0 }
		/^  [a-z-]+: / && !seen[$1]++ { failed = failed " " substr($1, 1, length($1) - 1) }
		/^  (no |it never )/ { failed = failed " (" substr($0, 3) ")" }
		END { print (result ? result : "seed " seed " FAILED: no result") (flags ? "; flags " flags : "") (failed ? "; failed" failed : "") }
	' "$OUT/$seed.txt" >"$OUT/$seed.line"
}
export -f one
seq "$first" "$last" | xargs -P "${AT_ONCE:-4}" -I{} bash -c 'one "$@"' one {} "$@"

seq -f "$OUT/%.0f.line" "$first" "$last" | xargs cat >>"$OUT/summary.txt"
seq -f "$OUT/%.0f.txt" "$first" "$last" | xargs cat | awk -v runs=$((last - first + 1)) -v out="$OUT" '
	/^seed / { passed += $3 == "passed:"; faults += $4; changes += $6; transactions += $9 }
	/^  reached / { gsub(/[][]/, ""); for (i = 2; i <= NF; i++) { split($i, pair, ":"); reached[pair[1]] += pair[2] } }
	END {
		for (what in reached) printf "%s: %d\n", what, reached[what] | "sort"
		close("sort")
		totals = sprintf("%d of %d runs passed: %d faults, %d index changes, %d transactions", passed, runs, faults, changes, transactions)
		print "# " totals >>(out "/summary.txt")
		print totals "; see " out
		exit passed != runs
	}'
