// Package advisory implements PostgreSQL's advisory locks for the whole cluster.
//
// The locks are kept in etcd, so they survive the failure of any node but the holder's own. A
// session has one record for each lock that it holds or waits for. etcd orders a lock's records by
// their creation, which makes them a queue, and queue.go says which of them are granted. Taking a
// lock again, or in a weaker mode, only changes counts in the session's memory (session.go). Those who wait learn of
// their turn from the node's copy of the queue (mirror.go).
//
// The records of all databases share one queue, in which each waits only for those of its own database. A record from
// before wire.V7 names none, and counts in all. So a lock that was taken during an upgrade keeps its rivals out afterwards.
//
// Every record belongs to a lease of its session's node (lease.go). A node has such a lease only
// while its sessions use advisory locks.
//
// Invariants:
//
//  1. A record is disregarded only after its lease's key has been deleted. Other nodes delete that
//     key only when the lease has ended by every clock, and it is never written again.
//  2. A node ends the sessions that hold locks under a lease before that lease ends by any clock.
//     A node that is paused cannot, so their commits carry the lease's end as a deadline, which the
//     shards enforce, and their jobs and setvals require the lease's key.
//     Nothing that such a session writes commits after another has its lock.
//  3. A write of a record whose outcome is unknown cannot take effect later. Each write requires
//     that the lease's key is unchanged, and the node renews the lease before it goes on.
package advisory

import (
	"context"
	"fmt"
	"sync"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base/async"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/cluster/clock"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/resource/quota"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/activity"
)

// These bound the locks that are held or waited for. One session cannot use up its node's.
const (
	maxSessionLocks = 1024
	maxNodeLocks    = 4096
)

// A Key names a lock. As in PostgreSQL, one bigint and two integers are different locks, and each database has its own.
type Key struct {
	Database catalog.TableID // 0 for a lock that holds in every database
	Value    int64
	Pair     bool // Value has the first integer in its upper half, and the second in its lower

	job bool // it says that its holder waits for a job, and no client can ask for it: see jobKey
}

// A Mode says whom a lock keeps out. A stronger mode is greater.
type Mode uint8

// The modes.
const (
	Shared Mode = iota + 1
	Exclusive
)

// String returns the mode's name in pg_locks.
func (m Mode) String() string {
	if m == Shared {
		return "ShareLock"
	}
	return "ExclusiveLock"
}

// maxCalls bounds the calls to etcd that each of a node's two lines has under way. They do not wait with the other
// calls of its clients (etcdclient.ForClient), whose DDL and table locks a crowd would starve.
const maxCalls = 16

// turns is a line of calls to etcd, which are let through in the order of their arrival.
type turns chan struct{}

func (t turns) take(ctx context.Context) error {
	if ctx.Err() == nil {
		select {
		case t <- struct{}{}:
			return nil
		case <-ctx.Done():
		}
	}
	return context.Cause(ctx)
}

func (t turns) end() { <-t }

// A Service is one node's access to the advisory locks.
type Service struct {
	// RowWaits lists the cluster's waits for row locks.
	RowWaits func(context.Context) []Wait

	plane   *control.Plane
	kv      clientv3.KV                                                          // the plane's, unless a test puts faults in between
	version func() wire.Version                                                  // likewise
	watch   func(ctx context.Context, prefix string, apply func(control.Update)) // likewise
	clock   *clock.Clock
	slots   *quota.Quota // counts this node's records

	// Releases have a line of their own, since a statement cannot give up waiting for one.
	requests, releases turns

	open    context.Context // ends with Close
	stop    context.CancelFunc
	running sync.WaitGroup

	mirrors mirrors
	waits   async.Shared[map[activity.PID]Entry]
	surveys async.Shared[survey]
	joining chan struct{} // a mutex whose wait can be cancelled, for making a lease

	mu    sync.Mutex
	lease *lease // the one for new records, or nil
}

// New returns a Service, which must be closed after all its sessions.
func New(plane *control.Plane, clock *clock.Clock) *Service {
	s := &Service{plane: plane, kv: plane.KV, version: plane.Version, clock: clock, slots: quota.New(maxNodeLocks), joining: make(chan struct{}, 1)}
	s.requests, s.releases = make(turns, maxCalls), make(turns, maxCalls)
	s.RowWaits = func(context.Context) []Wait { return nil }
	s.watch, s.mirrors.byPrefix = plane.Watch, map[string]*mirror{}
	s.open, s.stop = context.WithCancel(context.Background())
	return s
}

// Close gives the node's lease back.
func (s *Service) Close() {
	s.stop()
	s.running.Wait()
}

// reserve accounts for one more record of a session that has some already.
func (s *Service) reserve(ctx context.Context, held int) error {
	if held >= maxSessionLocks {
		return errTooMany(fmt.Sprintf("A session may hold %d.", maxSessionLocks))
	}
	if err := context.Cause(ctx); err != nil {
		return err
	}
	reserved := s.slots.TryAcquire(1)
	if !reserved {
		return errTooMany(fmt.Sprintf("The sessions of one node may hold or wait for %d.", maxNodeLocks))
	}
	return nil
}

func errTooMany(detail string) error {
	return pgerr.New(pgerr.OutOfMemory, "too many advisory locks").WithDetail("%s", detail)
}
