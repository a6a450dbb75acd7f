// Package member runs a node's member of the embedded etcd, if the node has one, and changes
// etcd's membership as nodes come and go.
//
// Raft assumes that a member never forgets, but a node may restart on an old or empty disk and
// cannot tell. So every restart is treated as a loss of data. If etcd has a leader, the member
// has it commit an entry and transfer its leadership, and then rejoins with an empty disk. If
// there is no leader, the member asks a recovery quorum: enough other members that one of them
// holds each entry that it may have acknowledged. It moves itself and them to a new term, which
// voids any vote or acknowledgment that it has forgotten. The best of their logs is then its
// minimum log position: until it has caught up, it helps to elect no log that is behind that.
//
// In detail, a stopped member goes by the newest committed membership that any node reports,
// and follows these rules:
//
//  1. If there is a leader, the commit shows that a majority holds every entry without this
//     member. The transfer clears the leader's record of what this member acknowledged.
//  2. If there is none, it waits for a recovery quorum (quorum.go). Then a bare majority starts:
//     the members that run already, and the stopped ones with the best logs (decide.go).
//     The remaining members follow by rule 1.
//  3. Only the first member bootstraps a cluster, and only when every member has reported an
//     empty disk, its node knows of no cluster, and the operator asks for one.
//  4. The bare majority may be unable to elect a leader, as when all stopped in the middle of a
//     membership change. After electionWait, the other members that have a log start too.
//  5. However it restarted, a member keeps a minimum log position (min_log.go). Members may go
//     by different memberships, so the choice of who starts cannot make elections safe by itself.
//  6. A member that starts without a leader drops every Raft message until a recovery quorum
//     has stored its new term.
//  7. If no member has run on from a time with a leader, most of the other nodes that the disk
//     knows of must answer first (cold.go).
//  8. After a clean stop, fewer members than a recovery quorum can vouch for its disk, once (clean_stop.go).
//
// The rules rely on three invariants: a learner stores only committed entries (filter.go), three
// voters never become two (plan.go), and a member ID is never used again.
//
// A member starts from a checksummed checkpoint and its log, never from etcd's own database file
// (checkpoint.go).
//
// No rule can stop a majority of former members that all start on disks from before any other
// node joined. They stop when the true leader contacts them, and no member follows them or empties
// its disk for them (fork.go).
// founder.go deals with a member that was once alone.
//
// etcd's leader changes the membership one member at a time (reconcile.go), and keeps no record
// of its plan. So a crash at any point leaves nothing to repair.
package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"ledgerline/internal/base/certs"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/invariant"
	"ledgerline/internal/base/promauto"
	"ledgerline/internal/net/dial"
	"ledgerline/internal/storage/disk"
)

const (
	// A stopped member asks the others again after a tenth of the time that it
	// has waited so far, within these bounds.
	minPollInterval = 20 * time.Millisecond
	maxPollInterval = 500 * time.Millisecond
	// idleInterval is how often a node that is not a member checks whether it has been named as one.
	idleInterval = 2 * time.Second
	// warnInterval spaces out the log lines that say why a member waits.
	warnInterval = 5 * time.Second

	// emptyWait is how long a member waits to be contacted if most of its peers have empty disks. All of
	// them may have been replaced, and the leader then contacts each about once a second.
	emptyWait = 3 * time.Second
	// coldWait is how long a member waits to be contacted if none of its peers runs, for the same reason.
	coldWait = 2 * time.Second
	// maxPeersAsked is how many nodes of --join a member asks before it starts without a leader.
	maxPeersAsked = 2 * maxVoters
	// electionWait is the wait of rule 4. It leaves time for several elections.
	electionWait = 5 * time.Second
	// startingTimeout bounds how long Starting holds back a node that the others do not list as a member.
	startingTimeout = 30 * time.Second
)

var errLost = errors.New("this node's cluster exists, but no member of etcd has its data; restore a backup into a new cluster if that data is gone for good")

var errAwaitsCopy = errors.New("its files of etcd are damaged; it copies them once enough sound members answer, or with --trust-disk from any, which may lack changes")

// Roles shows which roles this node holds: etcd's voter, etcd's leader, and the roles that are elected
// through etcd.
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
	// FirstMember is the address of the member with which the cluster began, if
	// it began with only one.
	FirstMember string
	// Peers are the other nodes that the operator named in --join.
	Peers []string
	// Others are the other nodes of the cluster, as the disk has them (cold.go).
	Others []string
	// Leavers are the rest of those: the drained, dead and removed ones.
	Leavers []string
	// Home, if set, returns the ID of the cluster that the node has joined, or 0.
	Home func() uint64
	// Founded says that the node knows its cluster to exist, so that empty disks are no reason to begin one.
	Founded bool
	// MayFound reports whether the operator is asking for a new cluster. It must not block.
	MayFound func() bool
	// AlwaysAlone promises that a sole member has never had peers, so it need not wait for any.
	AlwaysAlone bool
	// TrustDisk is the operator's assurance that no disk is an old copy. It lets a bare majority start
	// when the other members are gone for good.
	TrustDisk bool
	// Mux serves HTTP at the member's address.
	Mux *http.ServeMux
	// Listen returns the gRPC connections to that address.
	Listen func() net.Listener
	// Awaiting, if set, is told which members are silent each time that this one looks for a recovery quorum,
	// and is given nil once it has caught up.
	Awaiting func(silent []string)
	// Unusable, if set, is told that the member's files are damaged, and is given nil when they are not.
	Unusable func(why error)
	// SetAside, if set, moves Dir to where it is kept. It takes the place of deleting damaged files.
	SetAside func() error
	// Dial connects to other nodes.
	Dial dial.Func
	// Certs holds the node's certificates, if it has any. etcd dials its own peers, and cannot be given Dial.
	Certs certs.Dir
}

// A Member runs etcd on one node whenever that node is in etcd's membership. The lock order is disk,
// then mu.
type Member struct {
	Config
	created         time.Time
	learnerRequests chan learnerRequest
	damage          error        // why its files cannot be used
	unread          error        // why they could not be read, which may pass: the member then ends
	alone           bool         // its disk shows it as the only voter
	checkpoint      checkpoint   // from which it starts
	witnesses       []memberInfo // on whose word it starts, if on any
	// commit is the commit index with which it starts. That is beyond the one in its log if it has
	// committed a promotion as the only voter. It then applies that at once, and cannot elect itself alone.
	commit uint64

	disk       sync.Mutex // guards the files while there is no server
	mu         sync.Mutex
	state      status   // as on disk
	server     *server  // nil unless it has started
	calling    []string // the nodes that have recently contacted this one as a member
	discovered []string // the members, as of the last discovery
	removedIDs []uint64 // the members that its disk has shown as removed
}

// New returns a member that answers the others' questions. It starts etcd only in Run.
func New(cfg Config) *Member {
	m := &Member{Config: cfg, created: time.Now(), learnerRequests: make(chan learnerRequest)}
	m.readDisk()
	if m.unread == nil { // or the others would take it for a member without a log
		m.serveHTTP()
	}
	return m
}

// Run runs etcd whenever this node is a member, until ctx ends or etcd fails.
func (m *Member) Run(ctx context.Context) error {
	go m.guardFirstMember(ctx)
	for {
		s, err := m.startWhenSafe(ctx)
		if s == nil {
			return err
		}
		go m.watchForFork(ctx, s)
		go m.recoverMinLog(ctx, s)
		go m.stopIfRemoved(ctx, s)
		err = s.serve(ctx, m.Listen())
		if err == nil && s.caughtUp.Load() {
			m.leaveProof()
		}
		if err != errRemoved {
			return err
		}
		slog.Info("this node has been removed from etcd's membership")
		m.readDisk()
	}
}

// Starting reports whether the node has a vote in etcd, and has yet to catch up
// since it started. Stopping another member now could leave no majority.
func (m *Member) Starting() bool {
	confirmed := slices.Contains(m.DiscoveredMembers(), m.Address)
	if !confirmed && time.Since(m.created) > startingTimeout || !slices.Contains(m.Known(), m.Address) {
		return false
	}
	s := m.started()
	return s == nil || !s.caughtUp.Load()
}

// DiscoveredMembers returns the addresses of etcd's members as of this node's last discovery, or nil
// if it has made none.
func (m *Member) DiscoveredMembers() []string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.discovered
}

func (m *Member) noteAwaiting(silent []string) {
	if m.Awaiting != nil {
		m.Awaiting(silent)
	}
}

func (m *Member) noteUnusable(why error) {
	if m.Unusable != nil {
		m.Unusable(why)
	}
}

// readDisk sets the state of a stopped member. Damaged files count
// as no log: the rules allow for a member that has forgotten everything.
func (m *Member) readDisk() {
	m.disk.Lock()
	defer m.disk.Unlock()
	var state status
	var tail logTail
	m.damage = disk.Confirm(func() (err error) {
		state = status{Address: m.Address, FirstMember: m.FirstMember}
		m.checkpoint, tail, err = readStoppedMember(m.Dir, &state)
		return err
	})
	if m.damage != nil && !isDamage(m.damage) {
		m.unread = fmt.Errorf("%w: %w; that may pass, so its files are left as they are", ErrFailed, m.damage)
		return
	}
	m.commit, m.witnesses = state.applyLog(tail), nil
	var unusable error
	if m.damage != nil {
		slog.Error("the embedded etcd's files are damaged", "dir", m.Dir, "error", m.damage)
		state.Log, state.Membership, state.Installing, state.Damaged = position{}, membership{}, false, true
		unusable = errAwaitsCopy
	}
	m.noteUnusable(unusable)
	m.alone = state.isSoleVoter() && !state.Installing
	if m.alone && len(m.Known()) > 1 {
		state.Membership = membership{} // the node knows of more members, so etcd's files are an old copy
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.state, m.server = state, nil
	if m.damage == nil {
		m.removedIDs = slices.Concat(m.removedIDs, m.checkpoint.removed, tail.removed())
	}
}

func (m *Member) status() status {
	m.mu.Lock()
	state, s := m.state, m.server
	m.mu.Unlock()
	if s != nil {
		state.Cluster, state.ID, state.Leader = uint64(s.etcd.Cluster().ID()), uint64(s.etcd.MemberID()), s.isLeader()
		state.Recovered, state.CaughtUp = !s.filters(), s.caughtUp.Load()
		// While etcd replays its log, the membership that was read from the disk is the newer.
		if applied := s.etcd.AppliedIndex(); applied >= state.Membership.Index {
			state.Membership = newMembership(applied, s.etcd.Cluster().Members(), state.ID, m.Address)
		}
	}
	state.Voters = m.Known()
	if m.Home != nil {
		state.Home = m.Home()
	}
	if state.Membership.Index == 0 || len(state.Membership.Members) == 0 {
		state.Membership = unconfirmedMembership(m.Known())
	}
	return state
}

// A startup is the state of a stopped member that waits until it may start.
type startup struct {
	*Member
	began, warnedAt time.Time
	rereadAt        time.Time
	minorityAt      time.Time // when it last saw no majority of the voters running
	removed         bool      // etcd has been seen to go on without this node
	outgrown        bool      // some node has said that this one is no longer the only member
	vouched         []string  // see awaitedOthers
}

// startWhenSafe returns the started server. It returns neither that nor an
// error if ctx ends first.
func (m *Member) startWhenSafe(ctx context.Context) (*server, error) {
	now := time.Now()
	for st := (startup{Member: m, began: now, warnedAt: now, minorityAt: now, rereadAt: now}); ; {
		if disk.MayPass(m.damage) && time.Since(st.rereadAt) > warnInterval { // the device may answer again
			m.readDisk()
			st.rereadAt = time.Now()
		}
		if m.unread != nil {
			return nil, m.unread
		}
		pause := idleInterval
		wasMember := m.status().Cluster != 0 || m.damage != nil
		if wasMember && !st.removed || len(m.callers()) > 0 || slices.Contains(m.Known(), m.Address) {
			if s, err := st.tryStart(ctx); s != nil || err != nil {
				return s, err
			}
			pause = min(max(time.Since(st.began)/10, minPollInterval), maxPollInterval)
		}
		select {
		case <-ctx.Done():
			return nil, nil
		case e := <-m.learnerRequests:
			s, err := m.startAsLearner(ctx, e.leader)
			e.done <- err
			if s != nil {
				return s, nil
			}
		case <-time.After(pause):
		}
	}
}

// tryStart returns a started server, or an error that is permanent, or neither if the member must
// wait.
func (st *startup) tryStart(ctx context.Context) (*server, error) {
	heard := st.discover(ctx, st.othersToAsk()...)
	st.outgrown = st.outgrown || slices.ContainsFunc(heard.others, func(s status) bool { return s.hasOutgrown(st.Address) })
	membership := heard.newest.Membership
	own, listed := membership.find(st.Address)
	switch {
	case !listed && heard.hasLeader():
		// The files are kept, because they tell members that were removed earlier of their removal.
		st.removed = true
		st.noteUnusable(nil)
		st.forgetCallers()
		return nil, nil
	case !listed || own.Learner: // a learner never restarts, so the leader will remove it
		return nil, nil
	case len(membership.voters()) == 1 && !st.mayStartAlone(heard):
		return nil, nil
	case len(membership.voters()) > 1 && st.alone && membership.Index == 0:
		st.warn("etcd's files say that this node is its only member, but the node knows of more; waiting for them")
		return nil, nil
	case len(membership.voters()) > 1 && st.alone:
		// On this disk the member would elect itself without asking for a vote. The log lacks the first
		// promotion, so the member that has applied that promotion holds all of this log.
		err := st.discardDisk()
		st.readDisk()
		return nil, err
	}
	if !heard.intersectsEveryQuorum() && !heard.hasLeader() && st.damage == nil {
		heard.witnesses = st.findWitnesses(ctx, heard)
	}
	self, others := heard.voterReports()
	next := st.choose(self, others, st.TrustDisk || heard.intersectsEveryQuorum())
	if st.damage != nil && (next == bootstrap || next == start) && !slices.ContainsFunc(others, func(r voterReport) bool { return r.Running }) {
		if !slices.ContainsFunc(others, func(r voterReport) bool { return r.Log != position{} }) {
			return nil, fmt.Errorf("%s is damaged, and no other member has a copy: %w", st.Dir, st.damage)
		}
		next = wait // until a member with a copy runs
	}
	if awaited := st.awaitedOthers(heard); next == start && len(awaited) > 0 {
		st.noteAwaiting(awaited)
		st.warn("the embedded etcd waits to hear from most of the other nodes; if they are gone for good, see --trust-disk", "silent", awaited)
		return nil, nil
	}
	var s *server
	var err error
	if next == start || next == rejoin {
		if err = st.checkSuperseded(ctx, heard.newest); err != nil {
			next = wait
		}
	}
	switch next {
	case wrongCluster:
		return nil, fmt.Errorf("directory %s belongs to another cluster than the one at %v", st.Dir, self.Members)
	case bootstrap:
		if !st.Founded && !st.MayFound() {
			break
		}
		if !st.Founded {
			if err := st.discardDisk(); err != nil { // an earlier attempt may have left files
				return nil, err
			}
			return st.startServer(membership, bootstrap)
		}
		err = errLost
		if len(self.Members) == 1 {
			return nil, fmt.Errorf("%s: %w", st.Dir, err)
		}
	case start:
		if self.Cluster != 0 && st.damage == nil {
			st.witnesses = heard.witnesses
			return st.startServer(membership, start)
		}
		if st.TrustDisk || !heard.mayBeFormerMember(st.Known()) {
			s, err = st.startEmpty(membership, start)
		}
	case rejoin:
		if err = st.requestTransfer(ctx, self, others); err == nil {
			s, err = st.rejoin(heard)
		}
	}
	if s == nil {
		st.noteAwaiting(heard.silentAmong(addresses(membership.Members)))
	}
	if s == nil && (st.Founded || heard.newest.Cluster != 0) {
		st.warn("the embedded etcd waits for its other members; if they are gone for good, see --trust-disk",
			"silent", heard.silentAmong(addresses(membership.Members)), "error", cmp.Or(err, st.damage))
	}
	return s, nil
}

// warn logs why the member waits, once in warnInterval.
func (st *startup) warn(why string, attributes ...any) {
	if time.Since(st.warnedAt) >= warnInterval {
		st.warnedAt = time.Now()
		slog.Warn(why, attributes...)
	}
}

// choose applies decide, and then the rules that depend on how long the member has waited.
func (st *startup) choose(self voterReport, others []voterReport, heardEnough bool) startMode {
	running := len(slices.DeleteFunc(slices.Clone(others), func(r voterReport) bool { return !r.Running || r.Cluster != self.Cluster }))
	if running <= len(self.Members)/2 {
		st.minorityAt = time.Now()
	}
	empty := len(slices.DeleteFunc(slices.Clone(others), func(r voterReport) bool { return r.Cluster != 0 || r.Running }))
	switch next := decide(self, others, heardEnough); {
	case next == wait && self.Log != position{} && time.Since(st.minorityAt) > electionWait:
		return start
	case next == start && empty > len(self.Members)/2 && time.Since(st.began) < emptyWait:
		return wait
	case next == start && running == 0 && len(self.Members) > 1 && time.Since(st.began) < coldWait:
		return wait
	default:
		return next
	}
}

// discardDisk renames the directory first, so that a crash cannot leave half of it in use.
func (m *Member) discardDisk() error {
	m.disk.Lock()
	defer m.disk.Unlock()
	if m.damage != nil && m.SetAside != nil {
		return m.SetAside()
	}
	discarded := m.Dir + ".discarded"
	os.RemoveAll(discarded)
	if err := os.Rename(m.Dir, discarded); err != nil && !os.IsNotExist(err) {
		return err
	}
	os.RemoveAll(discarded)
	return nil
}

// startEmpty joins the running members with an empty disk. It fails, and may
// be tried again, if none of them answers or they have another membership.
func (m *Member) startEmpty(r membership, how startMode) (*server, error) {
	if err := m.discardDisk(); err != nil {
		return nil, err
	}
	m.readDisk()
	s, err := m.startServer(r, how)
	if err != nil {
		m.readDisk()
	}
	return s, err
}

func (m *Member) startServer(r membership, how startMode) (*server, error) {
	if m.unread != nil {
		return nil, m.unread
	}
	m.mu.Lock()
	m.state.Running = true
	m.mu.Unlock()
	fault.Reach("member.starting")
	m.disk.Lock()
	defer m.disk.Unlock()
	err := createApplied(m.Dir)
	if err == nil && m.status().Cluster != 0 {
		err = m.checkpoint.restore(m.Dir, m.commit)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: restoring its checkpoint in %s: %w", ErrFailed, m.Dir, err)
	}
	own, listed := r.find(m.Address)
	if !listed {
		invariant.Violated("%s starts etcd with the members %v", m.Address, r.Members)
	}
	s, err := newServer(m.Config, r, how == bootstrap)
	if err != nil {
		return nil, fmt.Errorf("starting the embedded etcd in %s: %w", m.Dir, err)
	}
	if err := m.checkScheme(s); err != nil {
		s.etcd.HardStop()
		return nil, err
	}
	s.membership, s.witnesses, s.checkpoints.newest = r, m.witnesses, m.checkpoint.applied.Index
	switch {
	case own.Learner: // a new learner has acknowledged nothing, so it needs no minimum log position
		s.newcomer, s.addedBy = true, r.Index
	case len(r.voters()) == 1:
		// etcd fails if it calls an election while it cuts a log that it is still replaying. So a
		// member with that long a log waits for its election timeout.
		if !mayCutLog(m.checkpoint.applied.Index, m.status().Log.Index) {
			go s.electItself()
		}
	case how != bootstrap:
		s.minLog.Store(&unknownMinLog)
		// Another disk may show a promotion that its own disk lacks.
		onDisk := m.status()
		s.newcomer = onDisk.Cluster == 0 || !slices.ContainsFunc(onDisk.Membership.voters(), func(v memberInfo) bool { return v.ID == onDisk.ID })
		s.isolated.Store(how == start) // rule 1 has begun a new term already
	}
	go s.showRoles()
	go func() {
		s.awaitCatchUp()
		m.noteAwaiting(nil)
	}()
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
