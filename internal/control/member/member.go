// Package member runs one member of the etcd that is embedded in a cluster's
// first nodes.
//
// Raft assumes that a member never forgets. Ours may come back with an old
// disk or an empty one, and cannot tell. So a member asks the others before
// its server starts, and never votes unless forgetting is harmless:
//
//  1. If there is a leader, the member has it commit an entry and hand over to
//     another. The first shows that a majority of the others holds every entry.
//     The second clears the leader's record of what this member acknowledged.
//     Its disk is then of no importance, and it starts with an empty one.
//  2. If there is none, it waits until it has heard from enough members that
//     one of them holds each entry that it may have forgotten. Then a bare
//     majority starts: those running already, and the best logs of the rest.
//     An election needs the votes of them all, so the winner lacks nothing.
//     The remaining members follow by rule 1.
//  3. A cluster is founded only by the first member, and only when every
//     member has reported an empty disk.
//
// The set of members never changes, so a crash at any point leaves nothing to
// repair.
package member

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const (
	// A stopped member asks the others again after a tenth of the time that it
	// has waited so far, within these bounds.
	minPollInterval = 20 * time.Millisecond
	maxPollInterval = 500 * time.Millisecond
	// complaintInterval spaces out the log lines that say why it waits.
	complaintInterval = 5 * time.Second
)

// Roles shows which roles this node holds: etcd's lead, and those won through etcd.
var Roles = promauto.NewGaugeVec(prometheus.GaugeOpts{
	Name: "ledgerline_role", Help: "1 while this node holds the role.",
}, []string{"role"})

// Among returns the founders that embed etcd: the first one, three or five.
func Among(founders []string) []string {
	n := min(len(founders), 5)
	return founders[:n-1+n%2]
}

// Config describes a member.
type Config struct {
	Dir     string
	Members []string // their addresses, in the same order everywhere
	Self    int      // an index into Members
	// TrustDisk is the operator's word that no disk is an old copy. It lets
	// a bare majority start when the other members are gone for good.
	TrustDisk bool
	// Mux serves HTTP at the member's address.
	Mux *http.ServeMux
	// Listen returns the gRPC connections to that address.
	Listen func() net.Listener
}

type member struct {
	Config
	damage error // why its files cannot be used

	mu     sync.Mutex
	state  report
	server *server // nil until it has started
}

// Run runs a member until ctx ends or it cannot go on.
func Run(ctx context.Context, cfg Config) error {
	m := &member{Config: cfg}
	m.readDisk()
	m.serveHTTP()
	s, err := m.startWhenSafe(ctx)
	if s == nil {
		return err
	}
	m.mu.Lock()
	m.server = s
	m.mu.Unlock()
	go s.showLeadership(Roles.WithLabelValues("etcd-leader"))
	return s.serve(ctx, cfg.Listen())
}

// readDisk sets the state of a stopped member. Files that cannot be read count
// as no log: the rules allow for a member that has forgotten everything.
func (m *member) readDisk() {
	state := report{Members: m.Members, Self: m.Self}
	if state.Cluster, state.Log, m.damage = readLog(m.Dir); state.Cluster != 0 {
		m.damage = inspectDatabase(m.Dir, state.Log)
	}
	if m.damage != nil {
		slog.Error("the embedded etcd's files are damaged", "dir", m.Dir, "error", m.damage)
		state.Log = position{}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.state = state
}

func (m *member) report() report {
	m.mu.Lock()
	defer m.mu.Unlock()
	r := m.state
	if m.server != nil {
		r.Cluster, r.Leader = uint64(m.server.etcd.Cluster().ID()), m.server.isLeader()
	}
	return r
}

// startWhenSafe returns the started server. It returns neither that nor an
// error if ctx ends first.
func (m *member) startWhenSafe(ctx context.Context) (*server, error) {
	complaints := time.NewTicker(complaintInterval)
	defer complaints.Stop()
	for began := time.Now(); ; {
		self, others := m.report(), m.gather(ctx)
		var s *server
		var err error
		next := decide(self, others, m.TrustDisk)
		if m.damage != nil && (next == found || next == start) && !slices.ContainsFunc(others, func(r report) bool { return r.Running }) {
			if !slices.ContainsFunc(others, func(r report) bool { return r.Log != position{} }) {
				return nil, fmt.Errorf("%s is damaged, and no other member has a copy: %w", m.Dir, m.damage)
			}
			next = wait // for one to copy from
		}
		switch next {
		case stranger:
			return nil, fmt.Errorf("directory %s belongs to another cluster than the one at %v", m.Dir, m.Members)
		case found:
			return m.startServer(true)
		case start:
			if self.Cluster != 0 && m.damage == nil {
				return m.startServer(false)
			}
			s, err = m.startAfresh()
		case rejoin:
			if err = askLeaderToMakeWay(ctx, self, others); err == nil {
				s, err = m.startAfresh()
			}
		}
		if s != nil {
			return s, nil
		}
		select {
		case <-ctx.Done():
			return nil, nil
		case <-complaints.C:
			slog.Warn("the embedded etcd waits for its other members; if they are gone for good, see --trust-disk",
				"silent", m.silent(others), "error", err)
		case <-time.After(min(max(time.Since(began)/10, minPollInterval), maxPollInterval)):
		}
	}
}

// startAfresh joins the running members with an empty disk. It fails, and may
// be tried again, if none of them answers.
func (m *member) startAfresh() (*server, error) {
	// Renamed first, so that a crash cannot leave half a directory in use.
	discarded := m.Dir + ".discarded"
	os.RemoveAll(discarded)
	if err := os.Rename(m.Dir, discarded); err != nil && !os.IsNotExist(err) {
		return nil, err
	}
	os.RemoveAll(discarded)
	s, err := m.startServer(false)
	if err != nil {
		m.readDisk()
	}
	return s, err
}

func (m *member) startServer(founding bool) (*server, error) {
	m.mu.Lock()
	m.state.Running = true
	m.mu.Unlock()
	s, err := newServer(m.Config, founding)
	if err != nil {
		return nil, fmt.Errorf("starting the embedded etcd in %s: %w", m.Dir, err)
	}
	return s, nil
}
