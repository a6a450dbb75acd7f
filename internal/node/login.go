package node

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"ledgerline/internal/base/certs"
	"ledgerline/internal/base/promauto"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/net/pending"
	"ledgerline/internal/net/port"
	"ledgerline/internal/node/console"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/access/password"
	"ledgerline/internal/sql/pgwire"
)

// A node with certificates has two HTTP servers. Only other nodes reach the one with all the paths.
// Everyone else reaches the one in this file, which passes on the paths that are listed here. So a
// path that some layer adds is closed to outsiders until it is listed.
var (
	// openPaths are for load balancers and monitors. They show no data, and nothing of the schema.
	openPaths = []string{"GET /ready", "GET /metrics", "GET " + statusPath}
	// superuserPaths need a superuser's password or certificate.
	superuserPaths = append([]string{"GET /pid", "POST " + control.InitPath, "/debug/", "/fault/"}, console.Paths...)
)

const (
	// These bound what an outsider can make the node hold.
	maxOutsideHeaderBytes = 16 << 10
	maxOutsideConnections = 256
	// maxOutsideRequests, a second, bounds the CPU that goes to them: a password or the metrics take
	// a few milliseconds each. The administrator's certificate is exempt.
	maxOutsideRequests = 100
)

var certificateExpiry = promauto.NewGauge(prometheus.GaugeOpts{
	Name: "ledgerline_certificate_expiry_timestamp_seconds", Help: "When the node's certificate or its authority's expires, or 0 if it has none.",
})

// loadCredentials reads the node's certificates, if it has any, and makes its dialers use them.
func (n *node) loadCredentials(context.Context) error {
	if n.Certs == "" {
		return nil
	}
	host, _, err := net.SplitHostPort(n.Advertise)
	if err != nil {
		return err
	}
	if n.credentials, err = certs.Load(certs.Dir(n.Certs), host); err != nil {
		return err
	}
	n.dialEtcd = n.dial.WithTLS(n.credentials.ToGRPCServer)
	n.dial = n.dial.WithTLS(n.credentials.ToNode)
	return nil
}

type certifiedUserKey struct{}

// isAnonymous reports whether a request comes from an outsider other than the administrator.
func isAnonymous(r *http.Request) bool {
	certified, outsider := r.Context().Value(certifiedUserKey{}).(string)
	return outsider && certified != catalog.Administrator
}

func (n *node) serveOutsiders() {
	mux := http.NewServeMux()
	for _, path := range openPaths {
		mux.Handle(path, n.mux)
	}
	for _, path := range superuserPaths {
		mux.HandleFunc(path, n.requireSuperuser)
	}
	limiter := rate.NewLimiter(maxOutsideRequests, maxOutsideRequests)
	limited := func(w http.ResponseWriter, r *http.Request) {
		if !isAnonymous(r) || r.URL.Path == "/ready" || limiter.Wait(r.Context()) == nil {
			mux.ServeHTTP(w, r)
		}
	}
	connections, removals := pending.Set{Limit: maxOutsideConnections}, new(sync.Map)
	server := &http.Server{
		Handler: n.refuseWebPages(http.HandlerFunc(limited)), MaxHeaderBytes: maxOutsideHeaderBytes, ReadHeaderTimeout: headerTimeout, IdleTimeout: idleTimeout,
		ErrorLog: slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			removals.Store(conn, connections.Add(conn))
			return context.WithValue(ctx, certifiedUserKey{}, port.UserOf(conn))
		},
		ConnState: func(conn net.Conn, state http.ConnState) {
			if state == http.StateClosed {
				remove, _ := removals.LoadAndDelete(conn)
				remove.(func())()
			}
		},
	}
	go server.Serve(n.port.Listener(port.OutsideHTTP))
	n.onStop(func() { server.Close() })
}

// requireSuperuser passes a request on if it comes from a superuser. The administrator's certificate
// is accepted without a look at the catalog, so it works while the cluster is down.
func (n *node) requireSuperuser(w http.ResponseWriter, r *http.Request) {
	certified := r.Context().Value(certifiedUserKey{}).(string)
	if certified == catalog.Administrator || n.checkLogin(w, r, certified) {
		n.mux.ServeHTTP(w, r)
	}
}

// checkLogin reports whether the client is a superuser. If not, it has answered the request.
func (n *node) checkLogin(w http.ResponseWriter, r *http.Request, certified string) bool {
	askForPassword := func() bool {
		// A browser would hold the console's request until its user answers a dialog, and the page would never learn that its password is void.
		if r.Header.Get("Sec-Fetch-Dest") != "empty" || r.Header.Get("Authorization") == "" {
			w.Header().Set("WWW-Authenticate", `Basic realm="Ledgerline", charset="UTF-8"`)
		}
		http.Error(w, "log in as a superuser", http.StatusUnauthorized)
		return false
	}
	name, given, hasPassword := r.BasicAuth()
	if !hasPassword {
		name = certified
	}
	if name == "" {
		return askForPassword()
	}
	if !n.started.Load() {
		http.Error(w, "this node cannot check a password until it has started; use the administrator's certificate", http.StatusServiceUnavailable)
		return false
	}
	ctx, cancel := context.WithTimeout(r.Context(), headerTimeout)
	defer cancel()
	login, err := n.engine.Login(ctx, name)
	switch {
	case err != nil:
		http.Error(w, "this node cannot check a password now; use the administrator's certificate: "+err.Error(), http.StatusServiceUnavailable)
		return false
	case hasPassword && !password.Matches(login.Keys, given), !login.Allowed:
		pgwire.NoteFailedLogin(name, r.RemoteAddr)
		return askForPassword()
	case !login.Superuser:
		http.Error(w, "only a superuser may see this", http.StatusForbidden)
		return false
	}
	return true
}
