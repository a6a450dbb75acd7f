package member

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"runtime"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/version"

	"ledgerline/internal/base/fault"
	"ledgerline/internal/cluster/control/peerhttp"
)

const (
	statusPath       = "/etcd/status"
	startLearnerPath = "/etcd/start-learner"
	transferPath     = "/etcd/transfer-leadership"

	// statusTimeout is the silence after which a member counts as not heard.
	statusTimeout = 500 * time.Millisecond
	// slowRequestTimeout covers a commit and an election, on slow disks too.
	slowRequestTimeout = 5 * time.Second
	// maxCallers is how many of those who call a stopped member it remembers.
	maxCallers = 2 * maxVoters
)

// peerPaths are where etcd's members expect to find each other.
var peerPaths = []string{"/raft", "/raft/", "/members", "/leases", "/leases/"}

func (m *Member) serveHTTP() {
	m.Mux.HandleFunc("GET "+statusPath, func(w http.ResponseWriter, r *http.Request) {
		m.noteCaller(r.FormValue("caller"))
		json.NewEncoder(w).Encode(m.status())
	})
	m.Mux.HandleFunc("GET "+logPath, m.serveLog)
	m.Mux.HandleFunc("POST "+startLearnerPath, m.serveStartLearner)
	m.Mux.Handle("POST "+transferPath, m.ifRunning(func(s *server, w http.ResponseWriter, r *http.Request) {
		if err := s.transferLeadership(r.Context(), r.FormValue("to")); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		}
		fault.Reach("member.transferred")
	}))
	m.Mux.Handle("GET "+proofPath, m.ifRunning(m.serveTestimony))
	m.Mux.Handle("POST "+proofPath, m.ifRunning((*server).keepProof))
	m.Mux.Handle("GET "+removedPath, m.ifRunning((*server).serveRemoved))
	m.Mux.Handle("GET "+digestPath, m.ifRunning((*server).serveDigest))
	m.Mux.HandleFunc("GET /version", m.reportVersions)
	// etcd's own handler waits for a leader, and a joining member waits for it.
	m.Mux.HandleFunc("GET /downgrade/enabled", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, false) })
	for _, path := range peerPaths {
		m.Mux.Handle(path, m.ifRunning((*server).servePeer))
	}
}

// reportVersions replaces etcd's own handler. An empty member joins only if another names the
// cluster's version. etcd does not do so before it has had a leader, and electing one may take the
// empty member's vote.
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
		s, sender := m.started(), hostOf(r.Header.Get("X-PeerURLs"))
		if s == nil || m.isUnknownSender(sender) {
			m.noteCaller(sender)
			panic(http.ErrAbortHandler)
		}
		defer func() {
			// etcd's handler drops a connection by panicking with an error: for a message from a removed
			// member, or one that meets a Raft that has just stopped. Neither is a crash.
			cause := recover()
			_, isError := cause.(error)
			_, isBug := cause.(runtime.Error)
			if cause != nil && (isError && !isBug || s.isStopping()) {
				panic(http.ErrAbortHandler)
			} else if cause != nil {
				panic(cause)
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

// callers returns the nodes that have contacted this one as a member, or because it is not live.
func (m *Member) callers() []string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.calling
}

func (m *Member) serveStartLearner(w http.ResponseWriter, r *http.Request) {
	e := learnerRequest{leader: r.FormValue("by"), done: make(chan error, 1)}
	select {
	case m.learnerRequests <- e:
		if err := <-e.done; err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		}
	case <-r.Context().Done():
	}
}

func (m *Member) requestTransfer(ctx context.Context, self voterReport, others []voterReport) error {
	leader := others[slices.IndexFunc(others, self.followsLeader)]
	successors := slices.DeleteFunc(slices.Clone(others), func(r voterReport) bool { return !r.Running || r.Leader })
	if len(successors) == 0 {
		return errors.New("no member can succeed the leader")
	}
	successor := successors[rand.N(len(successors))]
	query := url.Values{"to": {self.Members[successor.Self]}}
	return peerhttp.Post(ctx, m.Dial, self.Members[leader.Self], fmt.Sprint(transferPath, "?", query.Encode()), slowRequestTimeout)
}
