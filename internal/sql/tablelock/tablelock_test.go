package tablelock

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/cluster/clock"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/cluster/control/controltest"
	"ledgerline/internal/net/transport/transporttest"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/schema/lease"
	"ledgerline/internal/sql/activity"
)

func startNodes(t *testing.T, count int) (nodes []*Service) {
	t.Parallel()
	etcd, now, network := controltest.Start(t), clock.Local(), transporttest.NewNetwork(t)
	for range count {
		plane := etcd.Join(control.Config{LeasePeriod: time.Hour})
		leases := lease.Start(lease.Config{Plane: plane, Clock: now})
		t.Cleanup(leases.Close)
		node := Start(Config{Plane: plane, Clock: now, Leases: leases, Transport: network.Start(plane.Self())})
		node.OtherWaits = func(context.Context) []Wait { return nil }
		t.Cleanup(node.Close)
		if err := leases.AwaitTenure(t.Context(), 0); err != nil {
			t.Fatal(err)
		}
		nodes = append(nodes, node)
	}
	return nodes
}

func randomLock(random *rand.Rand) Lock {
	l := Lock{Table: catalog.TableID(1 + random.IntN(2)), Kind: []Kind{Implicit, Implicit, Implicit, Explicit, Explicit, Due, IndexJob}[random.IntN(7)]}
	first, last := AccessShare, AccessExclusive
	if l.Kind == Implicit {
		last = RowExclusive
	} else if l.Kind.IsDue() {
		first = ShareUpdateExclusive
	}
	l.Mode = first + Mode(random.IntN(int(last-first)+1))
	if l.Mode == RowExclusive && l.Kind == Implicit || l.Mode == ShareRowExclusive && l.Kind == Explicit {
		l.Columns = []Columns{"", ColumnsOf(nil), ColumnsOf([]int{0}), ColumnsOf([]int{70}), ColumnsOf([]int{0, 70})}[random.IntN(5)]
	}
	return l
}

func TestNoTwoSessionsHoldConflictingLocks(t *testing.T) {
	nodes := startNodes(t, 3)
	var mu sync.Mutex
	holds, grants := map[activity.PID][]Lock{}, 0
	var sessions sync.WaitGroup
	for pid := activity.PID(1); pid <= 9; pid++ {
		sessions.Go(func() {
			random, s := rand.New(rand.NewPCG(1, uint64(pid))), nodes[int(pid)%len(nodes)].Session(pid)
			defer s.Close()
			for range 60 {
				// A session that has nothing is in no cycle but a queue's, so it must get its lock.
				for n, patience := 1+random.IntN(3), Forever; n > 0; n, patience = n-1, []Patience{NoWait, time.Millisecond, 20 * time.Millisecond}[random.IntN(3)] {
					l := randomLock(random)
					if err := s.Lock(t.Context(), l, patience); pgerr.Is(err, pgerr.LockNotAvailable) {
						continue
					} else if err != nil {
						t.Error(err)
						return
					}
					mu.Lock()
					for other, locks := range holds {
						for _, theirs := range locks {
							if other != pid && l.conflicts(theirs) {
								t.Errorf("session %d got %+v, while %d has %+v", pid, l, other, theirs)
							}
						}
					}
					holds[pid], grants = append(holds[pid], l), grants+1
					mu.Unlock()
					time.Sleep(time.Duration(random.IntN(2000)) * time.Microsecond)
				}
				mu.Lock()
				delete(holds, pid)
				mu.Unlock()
				s.RollbackTo(0)
			}
		})
	}
	sessions.Wait()
	if grants < 9*60 {
		t.Errorf("only %d locks were granted", grants)
	}
	for _, node := range nodes {
		if len(node.owned) > 0 || len(node.sessions) > 0 {
			t.Errorf("a node is left with %d records and %d sessions", len(node.owned), len(node.sessions))
		}
	}
}

func TestAnUnknownCommitKeepsItsLocksUntilItsDeadline(t *testing.T) {
	nodes := startNodes(t, 2)
	writer, locker := nodes[0].Session(1), nodes[1].Session(2)
	if err := writer.AwaitWrite(t.Context(), 1, Forever); err != nil {
		t.Fatal(err)
	}
	now, _ := nodes[0].Clock.Now()
	deadline := now.Latest.Add(300 * time.Millisecond)
	writer.KeepUntil(deadline)
	writer.Close()
	if err := locker.Lock(t.Context(), Lock{Table: 1, Mode: Share, Kind: Explicit}, Forever); err != nil {
		t.Fatal(err)
	}
	if now, _ := nodes[0].Clock.Now(); now.Earliest <= deadline {
		t.Error("the lock was granted while the commit could still land")
	}
}

func TestADumpAnnouncesOneRecordForAllItsTables(t *testing.T) {
	nodes := startNodes(t, 2)
	dump, migration := nodes[0].Session(1), nodes[1].Session(2)
	const tables = 2000
	for table := range catalog.TableID(tables) {
		if err := dump.Lock(t.Context(), Lock{Table: 1 + table, Mode: AccessShare, Kind: Explicit}, NoWait); err != nil {
			t.Fatal(err)
		}
	}
	if records := len(nodes[0].mirror.Load().records); records != 1 {
		t.Errorf("%d records", records)
	}
	if err := migration.Lock(t.Context(), Lock{Table: tables, Mode: AccessExclusive, Kind: Due}, NoWait); !errors.Is(err, ErrNotAvailable) {
		t.Errorf("a migration got %v", err)
	}
}

func TestAStatementsLockCostsNoAllocation(t *testing.T) {
	s := &Session{service: &Service{Config: Config{Leases: new(lease.Holder)}}}
	s.service.mirror.Store(newMirror(0, nil))
	if allocations := testing.AllocsPerRun(100, func() { // and no call, since the service has nothing to call with
		if s.AwaitWrite(context.Background(), 1, Forever) != nil || s.Check() != nil {
			t.Error("the lock was refused")
		}
		s.RollbackTo(0)
	}); allocations != 0 {
		t.Errorf("%v allocations", allocations)
	}
}

func BenchmarkAStatementsLock(b *testing.B) {
	s := &Session{service: &Service{Config: Config{Leases: new(lease.Holder)}}}
	s.service.mirror.Store(newMirror(0, nil))
	for b.Loop() {
		_, _, _ = s.Revision(), s.AwaitWrite(context.Background(), 1, Forever), s.Check()
		_, _ = s.TryWrite(1), s.Check()
		s.RollbackTo(0)
	}
}
