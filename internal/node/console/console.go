// Package console serves the web console: one page of plain JavaScript in static/, which needs no
// build step, and the few paths that it polls.
//
// The console knows the cluster as any client can. It reads the system views and calls their
// functions, through SQL sessions inside the node. Only the history of latencies has no view.
// The node decides who may reach these paths.
package console

import (
	"context"
	"embed"
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/net/dial"
	"ledgerline/internal/sql"
)

// Paths are the patterns that the console serves to a browser.
var Paths = []string{"GET /{$}", "GET /static/", "/api/"}

// requestTimeout outlasts the views' own wait for a silent shard. The advice samples tables, and needs more.
const requestTimeout, adviceTimeout = 8 * time.Second, time.Minute

//go:embed static
var static embed.FS

// queries are all that the page can ask.
var queries = map[string]string{
	"jobs":       "SELECT *, now() AS now_ms FROM ledgerline.jobs ORDER BY finished_at DESC NULLS FIRST, id DESC LIMIT 300",
	"job_shards": "SELECT * FROM ledgerline.job_shards",
	"nodes":      "SELECT id, address, zone, live, schema_version, state, replicas, moving, etcd FROM ledgerline.nodes ORDER BY id", // slow would wait for a silent node
	"shards":     "SELECT * FROM ledgerline.shards ORDER BY id",
	"indexes":    "SELECT * FROM ledgerline.indexes ORDER BY bytes DESC, name LIMIT 1000",
	"hot_keys":   "SELECT * FROM ledgerline.hot_keys LIMIT 10",
	"vitals":     "SELECT * FROM ledgerline.vitals ORDER BY node",
	"findings":   "SELECT * FROM ledgerline.findings ORDER BY degrades DESC LIMIT 30",
	// A number of JavaScript cannot hold a queryid.
	"statements": `SELECT queryid::text, query, rolname, calls, rows, total_ms, p99_ms, max_ms, indexes, latest_p50_ms, former_indexes, former_p50_ms,
		(SELECT datname FROM pg_database WHERE oid = dbid AND datname <> current_database()) AS database
		FROM ledgerline.statements LEFT JOIN pg_roles ON oid = userid ORDER BY total_ms DESC LIMIT 50`,
	"advice": `SELECT action, statement, reason, queryids::text[], seconds_saved_a_day, build_seconds, extra_shards_per_write FROM ledgerline.advice`,
}

// actions are all that it can do, each to the job with some id.
var actions = map[string]string{
	"pause": "pause_job(%d)", "resume": "resume_job(%d)", "cancel": "cancel_job(%d)",
	"auto": "set_pace(%d, 'auto')", "full": "set_pace(%d, 'full')",
}

// A Node is what the console needs of the node that serves it.
type Node struct {
	Engine *sql.Engine
	Plane  *control.Plane
	Dial   dial.Func
}

type console struct {
	node func() (Node, error)
}

// Register adds the console to a mux. The function node fails while the node is starting or
// stopping. The page is served even then, and shows why.
func Register(mux *http.ServeMux, node func() (Node, error)) {
	c, own := console{node}, http.NewServeMux()
	own.HandleFunc("GET /{$}", func(w http.ResponseWriter, r *http.Request) { http.ServeFileFS(w, r, static, "static/index.html") })
	own.Handle("GET /static/", http.FileServerFS(static))
	own.Handle("GET /api/views/{name}", c.api(readView))
	own.Handle("GET /api/jobs/{id}/duplicates", c.api(readDuplicates))
	own.Handle("POST /api/jobs/{id}/{action}", c.api(steerJob))
	own.Handle("GET /api/latency", c.api(clusterLatency))
	mux.Handle("GET "+ownLatencyPath, c.api(ownLatency))

	for _, path := range Paths {
		mux.HandleFunc(path, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'")
			w.Header().Set("X-Content-Type-Options", "nosniff")
			w.Header().Set("Cache-Control", "no-store")
			own.ServeHTTP(w, r)
		})
	}
}

func (c console) api(answer func(Node, *http.Request) (any, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		timeout := requestTimeout
		if r.PathValue("name") == "advice" {
			timeout = adviceTimeout
		}
		ctx, cancel := context.WithTimeoutCause(r.Context(), timeout, errTimeout)
		defer cancel()
		var value any
		node, err := c.node()
		if err == nil {
			value, err = answer(node, r.WithContext(ctx))
		}
		switch {
		case pgerr.Is(err, pgerr.UndefinedObject):
			http.Error(w, err.Error(), http.StatusNotFound)
		case pgerr.Is(err, pgerr.NotInPrerequisiteState):
			http.Error(w, err.Error(), http.StatusConflict)
		case err != nil:
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		default:
			w.Header().Set("Content-Type", "application/json")
			json.NewEncoder(w).Encode(value)
		}
	}
}

var errTimeout = pgerr.New(pgerr.QueryCanceled, "the cluster has not answered in time")

var errNotFound = pgerr.New(pgerr.UndefinedObject, "there is no such view or action")

func readView(node Node, r *http.Request) (any, error) {
	text, known := queries[r.PathValue("name")]
	if !known {
		return nil, errNotFound
	}
	return Query(r.Context(), node.Engine, text)
}

func readDuplicates(node Node, r *http.Request) (any, error) {
	id, err := strconv.ParseInt(r.PathValue("id"), 10, 64)
	if err != nil {
		return nil, errNotFound
	}
	return Query(r.Context(), node.Engine, fmt.Sprintf("SELECT * FROM ledgerline.duplicates(%d)", id))
}

func steerJob(node Node, r *http.Request) (any, error) {
	call, known := actions[r.PathValue("action")]
	id, err := strconv.ParseInt(r.PathValue("id"), 10, 64)
	if !known || err != nil {
		return nil, errNotFound
	}
	return Query(r.Context(), node.Engine, "SELECT ledgerline."+fmt.Sprintf(call, id))
}
