#!/usr/bin/env bash
# Runs a benchmark or a check, and keeps its raw output in bench/results, with the
# command, the commit and the machine. Commit that file with any figure that you quote.
#
#   bench/record.sh NAME [VARIABLE=VALUE ...] COMMAND [ARGUMENT ...]
#
#   bench/record.sh builds MEMORY=4GB bench/builds.sh orders
#   bench/record.sh overload taskset -c 4-7 go run ./bench/stress -cores 0-3 overload
#   bench/record.sh seeds-19001 test/torture/seeds.sh 19001 19050
#
# It appends to bench/results/NAME.txt, so a repeated run never replaces an earlier one.
set -uo pipefail
if (($# < 2)) || [[ ! $1 =~ ^[[:alnum:]_-]+$ ]]; then
	echo "usage: $0 NAME [VARIABLE=VALUE ...] COMMAND [ARGUMENT ...]" >&2
	exit 2
fi
root=$(dirname "$0")/..
file=$root/bench/results/$1.txt
shift

now() { echo "$(date -u '+%F %T') UTC, load average$(uptime | sed 's/.*average//')"; }

{
	echo "==$(printf ' %q' "$@")"
	echo "== commit $(git -C "$root" describe --always --dirty), $(nproc) cores, $(uname -sm), began $(now)"
	env "$@"
	status=$?
	printf '== exit status %d, ended %s\n\n' "$status" "$(now)"
	exit "$status"
} 2>&1 | tee -a "$file"
