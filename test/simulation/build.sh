#!/usr/bin/env bash
# Builds the simulator, with its overlay of Go's standard library.
#
#     test/simulation/build.sh FILE [FLAGS OF go build]
set -euo pipefail
binary=$(realpath -m "$1")
shift
cd "$(dirname "$0")/../.."

overlay=$(mktemp -d)
trap 'rm -rf "$overlay"' EXIT
root=$(go env GOROOT)
# Go refuses an overlay of its module cache, which is where it keeps a toolchain that it has fetched.
# A copy elsewhere will do. Its path stays the same, so that later builds are cached.
if [[ $root == "$(go env GOMODCACHE)"/* ]]; then
	copy=$(go env GOCACHE)/ledgerline-$(go env GOVERSION)
	if [[ ! -d $copy ]]; then
		mkdir -p "${copy%/*}"
		cp -r "$root" "$copy.$$" && chmod -R u+w "$copy.$$" && mv -T "$copy.$$" "$copy"
	fi
	root=$copy
	export GOROOT=$root GOTOOLCHAIN=local
fi
"$root/bin/go" run ./test/simulation/overlay "$root" "$overlay"
# The tag simulation turns our costly assertions on. The tag invariants would turn on Pebble's too,
# some of which decide by an address, and so do not repeat.
"$root/bin/go" build -overlay "$overlay/overlay.json" -tags simulation,faults -o "$binary" "$@" ./test/simulation/simulate
