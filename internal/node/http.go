package node

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"os"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/promauto"
	"ledgerline/internal/net/pending"
	"ledgerline/internal/net/port"
	"ledgerline/internal/node/console"
	"ledgerline/internal/storage/spool"
)

const (
	// headerTimeout and idleTimeout bound what a silent client holds. Bodies have
	// no timeout, as etcd's members stream to each other in them.
	headerTimeout = 10 * time.Second
	idleTimeout   = 2 * time.Minute
)

// serveHTTP starts first and stops last: etcd's members speak through it, and
// an operator needs it most when the node is stuck.
func (n *node) serveHTTP() {
	n.mux = http.NewServeMux()
	n.mux.HandleFunc("GET /ready", n.reportReadiness)
	n.mux.HandleFunc("GET "+healthPath, n.reportHealth)
	n.mux.HandleFunc("GET "+droppedPath, n.reportDropped)
	n.mux.HandleFunc("GET "+receiptsPath, n.reportReceipts)
	n.mux.HandleFunc("GET "+statusPath, n.reportStatus)
	n.mux.HandleFunc("GET /pid", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, os.Getpid()) })
	n.mux.HandleFunc("GET /metrics", n.reportMetrics)
	n.mux.HandleFunc("/debug/pprof/", pprof.Index)
	n.mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	n.mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	fault.Register(n.mux)
	console.Register(n.mux, n.forConsole)

	server := &http.Server{
		Handler:           n.refuseWebPages(n.mux),
		ReadHeaderTimeout: headerTimeout,
		IdleTimeout:       idleTimeout,
		ErrorLog:          slog.NewLogLogger(slog.Default().Handler(), slog.LevelWarn),
	}
	if n.credentials == nil { // otherwise only nodes reach this server
		boundConnections(server, n.budget.httpClients())
	}
	go server.Serve(n.port.Listener(port.HTTP))
	n.onStop(func() { server.Close() })
	n.serveOutsiders()
}

// boundConnections makes a server close its oldest connection when it has too many. One that is serving
// a path between nodes does not count, since etcd's members stream to each other for as long as they run.
func boundConnections(server *http.Server, limit int) {
	type connKey struct{}
	connections, removals := pending.Set{Limit: limit}, new(sync.Map)
	add := func(conn net.Conn) { removals.Store(conn, connections.Add(conn)) }
	remove := func(conn net.Conn) (found bool) {
		removal, found := removals.LoadAndDelete(conn)
		if found {
			removal.(func())()
		}
		return found
	}
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		add(conn)
		return context.WithValue(ctx, connKey{}, conn)
	}
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		if state == http.StateClosed {
			remove(conn)
		}
	}
	next, forOutsiders := server.Handler, matcher(openPaths, superuserPaths)
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if conn := r.Context().Value(connKey{}).(net.Conn); !forOutsiders(r) && remove(conn) {
			defer add(conn)
		}
		next.ServeHTTP(w, r)
	})
}

func (n *node) forConsole() (console.Node, error) {
	if !n.started.Load() || n.leaving.Load() {
		return console.Node{}, n.whyClosed()
	}
	return console.Node{Engine: n.engine, Plane: n.plane, Dial: n.dial}, nil
}

var temporaryBytes = promauto.NewGauge(prometheus.GaugeOpts{
	Name: "ledgerline_temporary_bytes", Help: "Temporary data of index builds, sorts and Raft snapshots, in memory and on disk.",
})

// reportMetrics answers /metrics. Between machines, two ratios there decide what the traffic costs: the transport's
// messages and replies for each statement, and the Raft log's syncs for each commit.
func (n *node) reportMetrics(w http.ResponseWriter, r *http.Request) {
	temporaryBytes.Set(float64(spool.Held() + temporaryFileBytes(n.Dir)))
	if n.fitness() == nil {
		readyGauge.Set(1)
	} else {
		readyGauge.Set(0)
	}
	if n.started.Load() && !n.leaving.Load() {
		n.vitals.Export()
	}
	if n.credentials != nil {
		certificateExpiry.Set(float64(n.credentials.Expires().Unix()))
	}
	promauto.Handler().ServeHTTP(w, r)
}
