package backfill

import (
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/minio/minlz"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/hashspace"
	"ledgerline/internal/net/transport"
	"ledgerline/internal/net/transport/transporttest"
	"ledgerline/internal/storage/spool"
)

// fourShards has them all on node 1.
type fourShards struct{ oneShard }

func (fourShards) Layout() *hashspace.Layout { return hashspace.Even(4) }

// blockEntries of 11 bytes fit in blockBytes.
const blockEntries, blockBytes = 5000, 64 << 10

// A shuffler is a node that has scanned four shards, and is loading them.
type shuffler struct {
	*localWork
	calls atomic.Int64
	lost  int64 // the first of them
}

// newShuffler gives each destination the stated number of entries from each source.
func newShuffler(t *testing.T, entries [4]int) *shuffler {
	s := newService(t, Config{Transport: transporttest.NewNetwork(t).Start(1), Placement: fourShards{}}, 0)
	s.sortSlots = newSlots(1)
	n := &shuffler{localWork: &localWork{service: s, ctx: t.Context(), layout: hashspace.Even(4), nextSort: make(chan struct{}, 1), tasks: map[taskID]*task{}, exchanges: map[base.NodeID]*exchange{}}}
	s.jobs = map[jobID]*localWork{n.id: n.localWork}
	pullMethod.Handle(s.config.Transport, func(ctx context.Context, from base.NodeID, request *pullRequest) (*pullReply, error) {
		if n.calls.Add(1) <= n.lost {
			return nil, transport.ErrLost
		}
		return s.handlePull(ctx, from, request)
	})
	random := rand.New(rand.NewPCG(1, 2))
	for _, source := range allShards(fourShards{}) {
		scan := &task{done: make(chan struct{}), entries: newPartition(s, len(entries))}
		t.Cleanup(scan.entries.close)
		for destination, count := range entries {
			for ; count > 0; count -= blockEntries {
				var records []byte
				for range min(count, blockEntries) {
					records = spool.AppendRecord(records, binary.BigEndian.AppendUint64([]byte{byte(destination)}, random.Uint64()), nil)
				}
				compressed, err := minlz.Encode(nil, records, minlz.LevelFastest)
				must(t, err)
				_, err = scan.entries.put(base.ShardID(destination), compressed)
				must(t, err)
			}
		}
		close(scan.done)
		n.tasks[taskID{scanTask, source}], n.tasks[taskID{loadTask, source}] = scan, &task{}
	}
	return n
}

// load checks that a destination gets the given number of entries. A test gives each destination
// another number, so that it notices if one gets the entries of another.
func (n *shuffler) load(t *testing.T, destination base.ShardID, want int) {
	w := newWorker(t, n.localWork, destination)
	got := 0
	must(t, w.withEntries([]base.NodeID{1, 1, 1, 1}, func() error {
		err := w.session.Compare(nil)
		got = int(w.session.Result.Missing)
		return err
	}))
	if got != want {
		t.Errorf("shard %d got %d entries, want %d", destination, got, want)
	}
}

func TestTwoNodesWithLittleToExchangeMakeOneCall(t *testing.T) {
	entries := [4]int{470, 0, 460, 1}
	n := newShuffler(t, entries)
	for destination, count := range entries {
		n.load(t, base.ShardID(destination), 4*count)
	}
	if calls := n.calls.Load(); calls != 1 {
		t.Errorf("%d calls", calls)
	}
}

func TestALargeDestinationComesInPages(t *testing.T) {
	entries := [4]int{10, 30_000, 11, 20_000}
	n := newShuffler(t, entries)
	for destination, count := range entries {
		n.load(t, base.ShardID(destination), 4*count)
	}
	if calls, least := n.calls.Load(), int64(4*50_000*8/(pageBytes+blockBytes)); calls < least || calls > 3*least {
		t.Errorf("%d calls, for at least %d pages", calls, least)
	}
}

// A node that has restarted may have other block boundaries, so an old page position would skip entries.
func TestAPagePositionIsRefusedAfterARescan(t *testing.T) {
	n := newShuffler(t, [4]int{30_000})
	request := pullRequest{Sources: allShards(fourShards{})}
	first, err := n.pull(t.Context(), 1, &request)
	must(t, err)
	n.incarnation++
	request.After = *first.Page.Next
	if _, err := n.pull(t.Context(), 1, &request); !errors.Is(err, errRescanned) {
		t.Errorf("the next page: %v", err)
	}
}

func TestAPullIsRetriedOnlyIfTheOwnerReachesTheNode(t *testing.T) {
	for _, silent := range [][]base.NodeID{{2}, {1}} {
		n := newShuffler(t, [4]int{1})
		n.lost = 1
		n.unreachable.Store(&silent)
		_, err := n.pull(t.Context(), 1, &pullRequest{Sources: allShards(fourShards{})})
		if (err != nil) != (silent[0] == 1) {
			t.Errorf("with %v silent, a pull from node 1 that was lost once: %v", silent, err)
		}
	}
}

// The cluster's version may rise between two dispatchers of one build.
func TestADispatcherThatHashesOtherwiseGetsNoEarlierResults(t *testing.T) {
	spec := jobSpec{Table: newOrders(t, 10, 0).local.target.Table}
	s := newService(t, Config{Placement: fourShards{}}, 0)
	s.ctx, s.jobs = t.Context(), map[jobID]*localWork{}
	t.Cleanup(s.background.Wait)
	join := func() *localWork {
		local, err := s.join(t.Context(), &spec)
		must(t, err)
		return local
	}
	first := join()
	if join() != first {
		t.Error("the same dispatcher has lost its work")
	}
	spec.Hashing.ByWords = true
	if join() == first || first.ctx.Err() == nil {
		t.Error("the work goes on with two kinds of hash")
	}
}
