// Package tablelock implements PostgreSQL's table locks for the whole cluster.
//
// The three modes that statements take conflict with none of each other. So, as on PostgreSQL's fast path, such a
// lock is only an entry in its session's memory (session.go), and a table on which nobody wants more costs no call.
// A stronger lock is announced by a record in etcd, which every node mirrors (mirror.go). Its owner then asks
// the nodes whether any of their sessions is in its way (acquire.go).
//
// A record is soft while its owner waits. It then only holds a place in the queue, and a request may jump that to avoid
// a deadlock (deadlock.go). To be granted, it is made firm, and the nodes are asked once more.
//
// DDL takes locks of the kind Due, which keep out other DDL and LOCK TABLE, but no reader or writer.
// A lock may be narrowed to some columns (columns.go).
//
// Invariants:
//
//  1. A node grants no lock that conflicts with a firm record in its mirror. It answers a question only once
//     its mirror has the record in question. So a conflicting lock is either in the answer, or is not granted.
//  2. Of two firm records that conflict, the one that became firm later is not granted.
//  3. A node that does not answer is passed over, and its records are removed, only once its tenure has been
//     revoked (lease/tenure.go). Nothing that it began before can commit then.
//  4. A lock counts only in the tenure in which it was asked for, and the mirror is then at least as new as that tenure.
//     A transaction confirms its locks under the schema lease of each statement, and of its commit.
//  5. A commit whose outcome is unknown keeps its locks until the shards would refuse it.
package tablelock

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/cluster/clock"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/net/relay"
	"ledgerline/internal/net/transport"
	"ledgerline/internal/resource/quota"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/schema/lease"
)

const (
	// maxRecords bounds the locks that the sessions of one node have announced.
	maxRecords = 16384
	// askTimeout is how long a silent node holds up one round of questions.
	askTimeout = time.Second
)

// Config lists what a Service needs.
type Config struct {
	Plane     *control.Plane
	Clock     *clock.Clock
	Leases    *lease.Holder
	Transport *transport.Transport
}

// A Service is one node's part in the table locks.
type Service struct {
	Config
	// OtherWaits lists the cluster's waits for anything but a table. It must be set before the first Session.
	OtherWaits func(context.Context) []Wait

	mirror  atomic.Pointer[mirror]
	slots   *quota.Quota // counts this node's records
	serials atomic.Uint64
	untidy  chan struct{} // wakes tidy

	reloads async.Shared[struct{}]
	clears  async.Shared[struct{}]
	tenures async.Shared[[]lease.Tenure]
	surveys async.Shared[map[Wait]bool]

	open    context.Context // ends with Close
	stop    context.CancelFunc
	running sync.WaitGroup

	updating sync.Mutex // is held to replace the mirror

	mu        sync.Mutex
	sessions  map[*Session]bool
	owned     map[string]bool // the keys of the records that its sessions need
	lingering int             // the sessions that stand for a commit whose outcome is unknown
}

// Start returns a Service, which must be closed after its sessions and before its leases.
// Once the node has a lease, the strong locks of others wait for its answers.
func Start(config Config) *Service {
	s := &Service{Config: config, slots: quota.New(maxRecords), untidy: make(chan struct{}, 1), owned: map[string]bool{}}
	s.mirror.Store(newMirror(0, nil))
	s.open, s.stop = context.WithCancel(context.Background())
	entriesMethod.Handle(s.Transport, s.serveEntries)
	s.running.Go(func() { s.Plane.Watch(s.open, recordPrefix, s.apply) })
	s.running.Go(s.followTenures)
	s.running.Go(s.tidy)
	return s
}

// Close stops the service. If a commit may still be on its way, it keeps the node from giving its lease back early.
func (s *Service) Close() {
	s.mu.Lock()
	lingering := s.lingering > 0
	s.mu.Unlock()
	s.stop()
	s.running.Wait()
	if lingering {
		_, _ = s.Leases.HoldCatalog(s.open) // it fails only if there is no lease to give back
	}
}

// An entriesRequest asks a node for the entries that conflict with a lock, or for all if that has no table.
type entriesRequest struct {
	about    Entry
	revision int64 // that the node's mirror must have reached
}

func (r *entriesRequest) Wire(c *wire.Codec) {
	r.about.Wire(c)
	wire.Int(c, &r.revision)
}

type entriesReply struct {
	tenure  int64 // the answer does not speak for an earlier process of the same node
	entries []Entry
}

func (r *entriesReply) Wire(c *wire.Codec) {
	wire.Int(c, &r.tenure)
	wire.Messages(c, &r.entries)
}

// entriesMethod is new in wire.V6.
var entriesMethod = relay.NewMethod[entriesRequest, entriesReply](171, "tablelock.entries")

func (s *Service) serveEntries(ctx context.Context, request *entriesRequest) (*entriesReply, error) {
	if err := s.catchUp(ctx, request.revision); err != nil {
		return nil, err
	}
	reply, about := &entriesReply{tenure: s.Leases.Tenure()}, &request.about
	s.mu.Lock()
	defer s.mu.Unlock()
	for session := range s.sessions {
		session.mu.Lock()
		for i := range session.entries {
			e := &session.entries[i].Entry
			// The mirror speaks for those that are announced.
			if about.Table == 0 && e.Table != 0 || !e.isAnnounced() && e.conflicts(about.Lock) {
				reply.entries = append(reply.entries, *e)
			}
		}
		session.mu.Unlock()
	}
	return reply, nil
}

// ask returns, by tenure, the answers of the nodes that give one in time.
func (s *Service) ask(ctx context.Context, tenures []lease.Tenure, request *entriesRequest) map[int64][]Entry {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	var nodes []base.NodeID
	for i, t := range tenures {
		if i == 0 || t.Node != tenures[i-1].Node { // those of one node come together
			nodes = append(nodes, t.Node)
		}
	}
	answers := map[int64][]Entry{}
	for _, answer := range entriesMethod.CallAll(ctx, s.Transport, nodes, request) {
		if answer.Err == nil {
			answers[answer.Reply.tenure] = answer.Reply.entries
		}
	}
	return answers
}

// List returns the entries of the nodes that answer in time, and the waits among them.
func (s *Service) List(ctx context.Context) (entries []Entry, waits []Wait) {
	tenures, _ := s.Leases.Tenures(ctx) // the other kinds of lock can be seen during an outage of etcd
	var leased []lease.Tenure
	for _, t := range tenures {
		if !t.Expired {
			leased = append(leased, t)
		}
	}
	answers := s.ask(ctx, leased, &entriesRequest{about: Entry{Lock: presence}})
	byTable := map[catalog.TableID][]Entry{}
	for _, t := range leased {
		for _, e := range answers[t.ID] {
			entries, byTable[e.Table] = append(entries, e), append(byTable[e.Table], e)
		}
	}
	for _, e := range entries {
		for i := 0; !e.Granted && i < len(byTable[e.Table]); i++ {
			if other := &byTable[e.Table][i]; e.waitsFor(other) {
				waits = append(waits, Wait{Waiter: e.PID, Holder: other.PID, queued: !other.Granted, rank: rankOf(&e)})
			}
		}
	}
	return entries, waits
}
