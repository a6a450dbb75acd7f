// Package member runs a node's member of the embedded etcd, if it has a seat,
// and keeps the seats filled as nodes come and go.
//
// Raft assumes that a member never forgets. Ours may come back with an old
// disk or an empty one, and cannot tell. So a member asks the others before
// its server starts, goes by the newest roster that any of them has, and never
// votes unless forgetting is harmless:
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
//  4. If all stopped in the middle of a change of roster, that bare majority may
//     not be one by the roster of its best log. When it has failed to elect for
//     a while, and does go by two rosters, the other members that have a log start.
//
// No rule can stop former members that all start on old disks. They end when the
// true leader calls them (fork.go).
//
// etcd's leader changes the roster one seat at a time (plan.go), and keeps no
// record of what it means to do. So a crash at any point leaves nothing to repair.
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
	// idleInterval is how often a node with no seat looks whether it has heard of one.
	idleInterval = 2 * time.Second
	// complaintInterval spaces out the log lines that say why it waits.
	complaintInterval = 5 * time.Second

	// loneWait is how long a member that knows of no other listens, before it starts.
	// Its disk may be empty, or from before the cluster grew. The others would be
	// calling, ten times a second.
	loneWait = 400 * time.Millisecond
	// emptyWait is how long one listens whose peers are mostly empty. All may have
	// been replaced, and then the leader calls each about once a second.
	emptyWait = 3 * time.Second
	// dividedWait is the while of rule 4: time for several elections.
	dividedWait = 5 * time.Second
	// startPatience bounds how long Starting holds a node back.
	startPatience = 30 * time.Second
)

// Roles shows which roles this node holds: a vote in etcd, etcd's lead, and those
// won through etcd.
var Roles = promauto.NewGaugeVec(prometheus.GaugeOpts{
	Name: "ledgerline_role", Help: "1 while this node holds the role.",
}, []string{"role"})

// Config describes a member.
type Config struct {
	Dir     string
	Address string
	// Known returns the voters as the node last heard of them. For a new cluster
	// they are in the same order everywhere. It must not block.
	Known func() []string
	// Fixed says that a lone member has always been alone, and need not listen.
	Fixed bool
	// TrustDisk is the operator's word that no disk is an old copy. It lets
	// a bare majority start when the other members are gone for good.
	TrustDisk bool
	// Mux serves HTTP at the member's address.
	Mux *http.ServeMux
	// Listen returns the gRPC connections to that address.
	Listen func() net.Listener
}

// A Member is one node's part in the embedded etcd, which may be none for now.
type Member struct {
	Config
	created     time.Time
	enlistments chan enlistment
	damage      error // why its files cannot be used

	mu      sync.Mutex
	state   status   // as on disk
	server  *server  // nil unless it has started
	calling []string // members that have called while it was stopped, or that miss its node
	heardOf []string // the members by the last muster
}

// New returns a member that answers the others, but has yet to Run.
func New(cfg Config) *Member {
	m := &Member{Config: cfg, created: time.Now(), enlistments: make(chan enlistment)}
	m.readDisk()
	m.serveHTTP()
	return m
}

// Run runs etcd whenever this node has a seat, until ctx ends or it cannot go on.
func (m *Member) Run(ctx context.Context) error {
	for {
		s, err := m.startWhenSafe(ctx)
		if s == nil {
			return err
		}
		go m.watchForFork(ctx, s)
		if err := s.serve(ctx, m.Listen()); err != errDismissed {
			return err
		}
		slog.Info("this node has lost its seat in etcd")
		m.readDisk()
	}
}

// Starting reports whether the node has a vote in etcd, and has yet to catch up
// since it started. Stopping another member now could leave no majority.
func (m *Member) Starting() bool {
	if time.Since(m.created) > startPatience || !slices.Contains(m.Known(), m.Address) {
		return false
	}
	s := m.started()
	return s == nil || !s.caughtUp.Load()
}

// HeardOf returns the addresses at which this node last found that etcd's members
// are, if it has had reason to ask.
func (m *Member) HeardOf() []string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.heardOf
}

// Leads reports whether this node is etcd's leader.
func (m *Member) Leads() bool {
	s := m.started()
	return s != nil && s.isLeader()
}

// readDisk sets the state of a stopped member. Files that cannot be read count
// as no log: the rules allow for a member that has forgotten everything.
func (m *Member) readDisk() {
	state := status{Address: m.Address}
	if m.damage = readLog(m.Dir, &state); state.Cluster != 0 {
		m.damage = inspectDatabase(m.Dir, &state)
	}
	if m.damage != nil {
		slog.Error("the embedded etcd's files are damaged", "dir", m.Dir, "error", m.damage)
		state.Log, state.Roster = position{}, roster{}
	}
	if len(state.Roster.Seats) == 1 && len(m.Known()) > 1 {
		state.Roster = roster{} // it was stopped while it replayed the first entries
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.state, m.server = state, nil
}

func (m *Member) status() status {
	m.mu.Lock()
	state, s := m.state, m.server
	m.mu.Unlock()
	if s != nil {
		state.Cluster, state.ID, state.Leader = uint64(s.etcd.Cluster().ID()), uint64(s.etcd.MemberID()), s.isLeader()
		state.Roster = newRoster(s.etcd.AppliedIndex(), s.etcd.Cluster().Members(), state.ID, m.Address)
	}
	if state.Roster.Index == 0 || len(state.Roster.Seats) == 0 {
		state.Roster = hearsay(m.Known())
	}
	return state
}

// A vigil is one wait for the moment to start.
type vigil struct {
	*Member
	began, complained time.Time
	undividedAt       time.Time
	retired           bool // etcd has been seen to go on without this node
}

// startWhenSafe returns the started server. It returns neither that nor an
// error if ctx ends first.
func (m *Member) startWhenSafe(ctx context.Context) (*server, error) {
	now := time.Now()
	for v := (vigil{Member: m, began: now, complained: now, undividedAt: now}); ; {
		pause := idleInterval
		hadSeat := m.status().Cluster != 0 || m.damage != nil
		if hadSeat && !v.retired || len(m.callers()) > 0 || slices.Contains(m.Known(), m.Address) {
			if s, err := v.tryStart(ctx); s != nil || err != nil {
				return s, err
			}
			pause = min(max(time.Since(v.began)/10, minPollInterval), maxPollInterval)
		}
		select {
		case <-ctx.Done():
			return nil, nil
		case e := <-m.enlistments:
			s, err := m.startAsLearner(ctx, e.leader)
			if e.done <- err; s != nil {
				return s, nil
			}
		case <-time.After(pause):
		}
	}
}

// tryStart returns a server, or an error that no waiting will mend, or neither.
func (v *vigil) tryStart(ctx context.Context) (*server, error) {
	heard := v.muster(ctx)
	roster := heard.newest.Roster
	own, seated := roster.find(v.Address)
	switch {
	case !seated && heard.isLed():
		// The files stay. They are what tells members who left earlier that they have.
		v.retired = true
		v.forgetCallers()
		return nil, nil
	case !seated || own.Learner: // the leader will take that seat away
		return nil, nil
	case len(roster.voters()) == 1 && !v.Fixed && time.Since(v.began) < loneWait:
		return nil, nil
	}
	self, others := heard.reports()
	next := v.choose(self, others, heard.isDivided())
	if v.damage != nil && (next == found || next == start) && !slices.ContainsFunc(others, func(r report) bool { return r.Running }) {
		if !slices.ContainsFunc(others, func(r report) bool { return r.Log != position{} }) {
			return nil, fmt.Errorf("%s is damaged, and no other member has a copy: %w", v.Dir, v.damage)
		}
		next = wait // for one to copy from
	}
	var s *server
	var err error
	switch next {
	case stranger:
		return nil, fmt.Errorf("directory %s belongs to another cluster than the one at %v", v.Dir, self.Members)
	case found:
		return v.startServer(roster, true)
	case start:
		if self.Cluster != 0 && v.damage == nil {
			return v.startServer(roster, false)
		}
		s, err = v.startAfresh(roster)
	case rejoin:
		if err = askLeaderToMakeWay(ctx, self, others); err == nil {
			s, err = v.startAfresh(roster)
		}
	}
	if s == nil && time.Since(v.complained) >= complaintInterval {
		v.complained = time.Now()
		slog.Warn("the embedded etcd waits for its other members; if they are gone for good, see --trust-disk",
			"silent", heard.silent(), "error", err)
	}
	return s, nil
}

// choose adds to decide the rules that depend on how long it has waited.
func (v *vigil) choose(self report, others []report, divided bool) step {
	if !divided {
		v.undividedAt = time.Now()
	}
	empty := len(slices.DeleteFunc(slices.Clone(others), func(r report) bool { return r.Cluster != 0 || r.Running }))
	switch next := decide(self, others, v.TrustDisk); {
	case next == wait && self.Log != position{} && time.Since(v.undividedAt) > dividedWait:
		return start
	case next == start && empty > len(self.Members)/2 && time.Since(v.began) < emptyWait:
		return wait
	default:
		return next
	}
}

// discardDisk renames the directory first, so that a crash cannot leave half of it in use.
func (m *Member) discardDisk() error {
	discarded := m.Dir + ".discarded"
	os.RemoveAll(discarded)
	if err := os.Rename(m.Dir, discarded); err != nil && !os.IsNotExist(err) {
		return err
	}
	os.RemoveAll(discarded)
	return nil
}

// startAfresh joins the running members with an empty disk. It fails, and may
// be tried again, if none of them answers or they have another roster.
func (m *Member) startAfresh(r roster) (*server, error) {
	if err := m.discardDisk(); err != nil {
		return nil, err
	}
	m.readDisk()
	s, err := m.startServer(r, false)
	if err != nil {
		m.readDisk()
	}
	return s, err
}

func (m *Member) startServer(r roster, founding bool) (*server, error) {
	m.mu.Lock()
	m.state.Running = true
	m.mu.Unlock()
	s, err := newServer(m.Config, r, founding)
	if err != nil {
		return nil, fmt.Errorf("starting the embedded etcd in %s: %w", m.Dir, err)
	}
	if voters := r.voters(); len(voters) == 1 && voters[0].Address == m.Address {
		go s.electItself()
	}
	go s.showRoles()
	go s.awaitCatchUp()
	m.mu.Lock()
	defer m.mu.Unlock()
	m.server = s
	return s, nil
}

// sleep waits for d, and reports whether ctx is still alive.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}
