package control_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/cluster/control/etcdclient"
)

// A notaryStandIn is the time quorum's majority. Only one round of a node asks it at a time.
type notaryStandIn struct{ highest atomic.Int64 }

func (n *notaryStandIn) ask(_ context.Context, mark int64) (int64, error) {
	n.highest.Store(max(n.highest.Load(), mark))
	return n.highest.Load(), nil
}

func TestEveryKindOfWriteReturnsOnlyOnceItIsNotarized(t *testing.T) {
	e, _, cfg := startMovingEtcd(t)
	defer e.stop()
	p := must(join(t, cfg))
	defer p.Close()
	var notaries notaryStandIn
	p.SetNotaries(notaries.ask)
	var writers sync.WaitGroup
	for seed := range uint64(4) {
		writers.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for range 15 {
				key := fmt.Sprint("new-feature/", random.IntN(3))
				op := []clientv3.Op{clientv3.OpPut(key, ""), clientv3.OpDelete(key)}[random.IntN(2)]
				for depth := range random.IntN(3) {
					branches := [][]clientv3.Op{{clientv3.OpPut(fmt.Sprint("usage/", depth), ""), op}, {clientv3.OpGet(key)}}
					random.Shuffle(2, func(i, j int) { branches[i], branches[j] = branches[j], branches[i] })
					op = clientv3.OpTxn(nil, branches[0], branches[1])
				}
				before, err := p.Get(t.Context(), key)
				if err == nil {
					_, err = p.Do(t.Context(), op)
				}
				if pgerr.Is(err, pgerr.CannotConnectNow) { // which confirms nothing
					continue
				}
				if mark := notaries.highest.Load(); err != nil || mark < before.Header.Revision {
					t.Errorf("seed %d: a write returned %v with the mark at %d", seed, err, mark)
				}
			}
		})
	}
	writers.Wait()
	if revision := write(t, p, "new-feature/last"); notaries.highest.Load() < revision {
		t.Errorf("the write at revision %d is confirmed, and the mark is at %d", revision, notaries.highest.Load())
	}

	p.SetNotaries(func(context.Context, int64) (int64, error) { return 0, control.ErrNoNotaries })
	write(t, p, "leases/1")
	must(p.Put(control.Unnotarized(t.Context()), "new-feature/repair", ""))
	ctx, cancel := context.WithCancel(t.Context())
	p.SetNotaries(func(context.Context, int64) (int64, error) { cancel(); return 0, control.ErrNoNotaries })
	if _, err := p.Put(ctx, "new-feature/last", ""); err == nil {
		t.Error("a write was confirmed without the notaries")
	}
}

// The node itself has seen nothing that the old etcd lacks, and is not restarted.
func TestARunningNodeComparesEachNewConnectionWithTheNotaries(t *testing.T) {
	e, _, cfg := startMovingEtcd(t)
	defer func() { e.stop() }()
	p := must(join(t, cfg))
	defer p.Close()
	var notaries notaryStandIn
	p.SetNotaries(notaries.ask)
	write(t, p, "first")
	old := e.snapshot()
	write(t, p, "usage/1")

	// Others confirm a write in the present etcd, and raise the revision of the old one.
	stranger := cfg
	stranger.Dir, stranger.Address, stranger.Join, stranger.Dial = t.TempDir(), "b:1", []string{cfg.Address}, unreachable
	calls, sighting := p.Sight(t.Context())
	must(p.Get(calls, "first"))
	notaries.highest.Add(1)
	e.startOn(old)
	other := must(join(t, stranger))
	defer other.Close()
	for range 50 {
		write(t, other, "other")
	}
	write(t, p, "usage/1")

	if err := p.Notarize(t.Context(), sighting); !errors.Is(err, etcdclient.ErrReconnected) {
		t.Errorf("what was read before the restart gives %v", err)
	}
	mark := must(p.Get(t.Context(), "mark")).Kvs[0].ModRevision
	if _, err := p.Put(t.Context(), "later", ""); err == nil {
		t.Fatal("a write to the old etcd was confirmed")
	}
	if why := <-p.Failed(); !strings.Contains(why.Error(), "which the time quorum has seen") {
		t.Error(why)
	}
	if must(p.Get(t.Context(), "mark")).Kvs[0].ModRevision != mark {
		t.Error("the mark was written, and might hide that etcd is old")
	}
}
