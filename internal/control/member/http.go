package member

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/version"

	"ledgerline/internal/control/inquiry"
)

const (
	statusPath  = "/etcd/status"
	enlistPath  = "/etcd/enlist"
	makeWayPath = "/etcd/make-way"

	// statusTimeout is the silence after which a member counts as not heard.
	statusTimeout = 500 * time.Millisecond
	// makeWayTimeout covers a commit and an election, on slow disks too.
	makeWayTimeout = 5 * time.Second
	// maxCallers is how many of those who call a stopped member it remembers.
	maxCallers = 2 * maxVoters
)

// peerPaths are where etcd's members expect to find each other.
var peerPaths = []string{"/raft", "/raft/", "/members", "/leases", "/leases/"}

func (m *Member) serveHTTP() {
	m.Mux.HandleFunc("GET "+statusPath, func(w http.ResponseWriter, r *http.Request) {
		m.noteCaller(r.FormValue("leader"))
		json.NewEncoder(w).Encode(m.status())
	})
	m.Mux.HandleFunc("POST "+enlistPath, m.serveEnlistment)
	m.Mux.Handle("POST "+makeWayPath, m.ifRunning(func(s *server, w http.ResponseWriter, r *http.Request) {
		if err := s.makeWay(r.Context(), r.FormValue("to")); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		}
	}))
	m.Mux.Handle("GET "+dismissedPath, m.ifRunning((*server).serveDismissed))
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
func (m *Member) reportVersions(w http.ResponseWriter, _ *http.Request) {
	versions := version.Versions{Server: version.Version, Cluster: version.MinClusterVersion}
	if s := m.started(); s != nil && s.etcd.ClusterVersion() != nil {
		versions.Cluster = s.etcd.ClusterVersion().String()
	}
	json.NewEncoder(w).Encode(versions)
}

// started returns the member's server, or nil.
func (m *Member) started() *server {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.server
}

// ifRunning makes a stopped member look to the others like a closed port. Any
// status code would be taken for an answer from etcd.
func (m *Member) ifRunning(serve func(*server, http.ResponseWriter, *http.Request)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		s := m.started()
		if s == nil {
			m.noteCaller(hostOf(r.Header.Get("X-PeerURLs")))
			panic(http.ErrAbortHandler)
		}
		defer func() {
			// etcd's handler panics on a message that meets a Raft that has just stopped.
			if s.isStopping() && recover() != nil {
				panic(http.ErrAbortHandler)
			}
		}()
		serve(s, w, r)
	}
}

func (m *Member) noteCaller(address string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if address != "" && !slices.Contains(m.calling, address) {
		m.calling = append([]string{address}, m.calling[:min(len(m.calling), maxCallers-1)]...)
	}
}

func (m *Member) forgetCallers() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.calling = nil
}

// callers returns the members that take this node for one of them, or miss it.
func (m *Member) callers() []string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.calling
}

func (m *Member) serveEnlistment(w http.ResponseWriter, r *http.Request) {
	e := enlistment{leader: r.FormValue("by"), done: make(chan error, 1)}
	select {
	case m.enlistments <- e:
		if err := <-e.done; err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		}
	case <-r.Context().Done():
	}
}

func askLeaderToMakeWay(ctx context.Context, self report, others []report) error {
	leader := others[slices.IndexFunc(others, self.followsLeader)]
	successors := slices.DeleteFunc(slices.Clone(others), func(r report) bool { return !r.Running || r.Leader })
	if len(successors) == 0 {
		return errors.New("no member can succeed the leader")
	}
	successor := successors[rand.N(len(successors))]
	query := url.Values{"to": {self.Members[successor.Self]}}
	return inquiry.Post(ctx, self.Members[leader.Self], fmt.Sprint(makeWayPath, "?", query.Encode()), makeWayTimeout)
}
