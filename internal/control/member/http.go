package member

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/version"

	"ledgerline/internal/control/inquiry"
)

const (
	reportPath  = "/etcd/report"
	makeWayPath = "/etcd/make-way"

	// reportTimeout is the silence after which a member counts as not heard.
	reportTimeout = 500 * time.Millisecond
	// makeWayTimeout covers a commit and an election, on slow disks too.
	makeWayTimeout = 5 * time.Second
)

// peerPaths are where etcd's members expect to find each other.
var peerPaths = []string{"/raft", "/raft/", "/members", "/leases", "/leases/"}

func (m *member) serveHTTP() {
	m.Mux.HandleFunc("GET "+reportPath, func(w http.ResponseWriter, _ *http.Request) {
		json.NewEncoder(w).Encode(m.report())
	})
	m.Mux.Handle("POST "+makeWayPath, m.ifRunning(func(s *server, w http.ResponseWriter, r *http.Request) {
		if err := s.makeWay(r.Context(), r.FormValue("to")); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		}
	}))
	m.Mux.HandleFunc("GET /version", m.reportVersions)
	// etcd's own handler waits for a leader, and a joining member waits for it.
	m.Mux.HandleFunc("GET /downgrade/enabled", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, false) })
	for _, path := range peerPaths {
		m.Mux.Handle(path, m.ifRunning(func(s *server, w http.ResponseWriter, r *http.Request) {
			s.peers.ServeHTTP(w, r)
		}))
	}
}

// reportVersions stands in for etcd's own handler. An empty member joins only
// if another names the cluster's version, which etcd does not do before it has
// had a leader; and that may take the empty member's vote.
func (m *member) reportVersions(w http.ResponseWriter, _ *http.Request) {
	versions := version.Versions{Server: version.Version, Cluster: version.MinClusterVersion}
	if s := m.started(); s != nil && s.etcd.ClusterVersion() != nil {
		versions.Cluster = s.etcd.ClusterVersion().String()
	}
	json.NewEncoder(w).Encode(versions)
}

// started returns the member's server, or nil.
func (m *member) started() *server {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.server
}

// ifRunning makes a stopped member look to the others like a closed port. Any
// status code would be taken for an answer from etcd.
func (m *member) ifRunning(serve func(*server, http.ResponseWriter, *http.Request)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		s := m.started()
		if s == nil {
			panic(http.ErrAbortHandler)
		}
		serve(s, w, r)
	}
}

// gather returns the reports of the other members that answer.
func (m *member) gather(ctx context.Context) []report {
	others := slices.Delete(slices.Clone(m.Members), m.Self, m.Self+1)
	return slices.DeleteFunc(inquiry.Gather[report](ctx, others, reportPath, reportTimeout), func(r report) bool {
		differs := !slices.Equal(r.Members, m.Members) || r.Self == m.Self || r.Self < 0 || r.Self >= len(m.Members)
		if differs {
			slog.Debug("a node was given another list of founders", "theirs", r.Members, "ours", m.Members)
		}
		return differs
	})
}

// silent returns the addresses of the other members that sent no report.
func (m *member) silent(reports []report) (addresses []string) {
	for i, address := range m.Members {
		if i != m.Self && !slices.ContainsFunc(reports, func(r report) bool { return r.Self == i }) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

func askLeaderToMakeWay(ctx context.Context, self report, others []report) error {
	leader := others[slices.IndexFunc(others, self.followsLeader)]
	successors := slices.DeleteFunc(slices.Clone(others), func(r report) bool { return !r.Running || r.Leader })
	if len(successors) == 0 {
		return errors.New("no member can succeed the leader")
	}
	successor := successors[rand.N(len(successors))]
	query := url.Values{"to": {name(successor.Self)}}
	return inquiry.Post(ctx, self.Members[leader.Self], fmt.Sprint(makeWayPath, "?", query.Encode()), makeWayTimeout)
}
