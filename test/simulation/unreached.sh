#!/usr/bin/env bash
# Reports which branches of the distributed layers no seed has reached.
#
#     test/simulation/build.sh /tmp/simulate -cover -coverpkg=./internal/...,./test/simulation/simulate
#     mkdir /tmp/coverage
#     GOCOVERDIR=/tmp/coverage SIMULATE=/tmp/simulate test/simulation/run.sh 1 100
#     test/simulation/unreached.sh /tmp/coverage
#
# It leaves out the branches that only pass an error on, assert an invariant or obey a fault switch.
set -euo pipefail
coverage=$(realpath "${1?give the directory of the coverage data}")
cd "$(dirname "$0")/../.."
profile=$(mktemp)
trap 'rm -f "$profile"' EXIT
go tool covdata textfmt -i "$coverage" -o "$profile"

# A line of the profile is FILE:LINE.COLUMN,LINE.COLUMN STATEMENTS COUNT.
grep -E '^ledgerline/internal/(net|cluster|storage|kv|schema|table|jobs)/' "$profile" | sed 's|^ledgerline/||' |
	sort -t : -k 1,1 -k 2n | awk '
	{
		split($1, place, ":"); split(place[2], at, /[.,]/)
		file = package = place[1]; sub(/\/[^\/]*$/, "", package)
		if (file != loaded) {
			for (n = 0; (getline source[n + 1] < file) > 0;) n++
			close(file); loaded = file
		}
		statements[package] += $2; reached[package] += $2 * ($3 > 0)
		head = source[at[1]]; sub(/^\t*/, "", head)
		body = source[at[1] + 1]
		if ($3 > 0 || $2 == 0 || head ~ /fault\.On/ || head ~ /err != nil/ && body ~ /return|continue/ || body ~ /invariant\.Violated/) next
		if (head ~ /^(if|case|default|} else|func)/) branches[++count] = file ":" at[1] ": " substr(head, 1, 110)
	}
	END {
		print "Statements reached:"
		for (p in statements) printf "%5.1f%% of %4d  %s\n", 100 * reached[p] / statements[p], statements[p], p | "sort -k 4"
		close("sort -k 4")
		print "\n" count " branches and functions that no seed reached:"
		for (i = 1; i <= count; i++) print branches[i]
	}'
