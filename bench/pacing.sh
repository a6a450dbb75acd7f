#!/usr/bin/env bash
# Runs the Tallow traffic once for each trial of internal/pace/trial.go, on one cluster.
#
#   bench/pacing.sh SERVER_CORES CLIENT_CORES PORT ROWS SECONDS RATE:TRIAL...
#
# RATE is requests a second, or 0 for half of a peak measured first. TRIAL is like
# Share=1,Cede=200. No run starts after SECONDS. Needs ./ledgerline and python3.
servers=$1 clients=$2 port=$3 rows=$4 limit=$5
shift 5
work=$(mktemp -d)
export LEDGERLINE_PACE_TRIAL=$work/trial
taskset -c "$servers" ./ledgerline dev --nodes 3 --shards 12 --memory 4GB --dir "$work/data" --port "$port" --no-restart >/dev/null &
dev=$!
trap 'kill $dev; wait; rm -rf "$work"' EXIT
until [[ -e $work/data/cluster.json ]]; do sleep 0.1; done
dsn=$(grep -o 'postgres://[^"]*' "$work/data/cluster.json" | paste -sd,)
client() { timeout 150 taskset -c "$clients" ./ledgerline workload "$@" --dsn "$dsn" >"$work/log" 2>&1; }
client load --rows "$rows" --seed "$RANDOM"
for run; do
	((SECONDS < limit)) || break
	echo "{${run#*:}}" | sed -E 's/([A-Za-z]+)=/"\1":/g; s/(idle|nice)/"\1"/' >"$LEDGERLINE_PACE_TRIAL"
	rm -f "$work/json"
	client run --rate "${run%%:*}" --connections 128 --peak 4s --peak-after 1s --warm-up 6s --before 6s --after 3s --out "$work/json" || tail -c 200 "$work/log"
	python3 - "$run @$SECONDS" "$work/json" <<-'END'
		import json, sys
		r = json.load(open(sys.argv[2]))
		p = {x["name"]: x for x in r["phases"]}
		p99 = lambda kind: "/".join("%.1f" % p[n][kind]["p99_ms"] for n in ("before", "during", "after"))
		seconds = lambda kind: " ".join("%.0f" % x for x in p["during"][kind]["p99_ms_by_second"][:30])
		cores = lambda n: p[n].get("usage", {}).get("cpu_seconds", 0) / p[n]["seconds"]
		print(sys.argv[1], "%.0f/s %.1fs" % (r["offered_rate"], r["build_seconds"]), "R", p99("reads"), "W", p99("writes"),
		      "cpu %.1f/%.1f" % (cores("before"), cores("during")), "OK" if r["unharmed"] else "harm", "r[%s] w[%s]" % (seconds("reads"), seconds("writes")))
	END
done
cat "$work"/data/n*.log | grep -E "WARN|ERROR" | tail -n 2 | cut -c 1-150
