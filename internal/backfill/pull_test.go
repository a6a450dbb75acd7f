package backfill

import (
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"ledgerline/internal/extsort"
	"ledgerline/internal/pace"
	"ledgerline/internal/spool"
	"ledgerline/internal/store"
	"ledgerline/internal/transport"
	"ledgerline/internal/transport/transporttest"
)

// fourShards has them all on node 1.
type fourShards struct{ oneShard }

func (fourShards) Shards() int { return 4 }

// A shuffler is a node that has scanned four shards, and is loading them.
type shuffler struct {
	*job
	calls atomic.Int64
	lost  int64 // the first of them
}

// newShuffler gives each destination the stated number of entries from each source.
func newShuffler(t *testing.T, entries [4]int) *shuffler {
	s := &Service{
		config: Config{Transport: transporttest.NewNetwork(t).Start(1), Placement: fourShards{}},
		space:  spool.NewSpace(t.TempDir(), 0), taskMemory: leastTaskMemory, sortSlots: newSlots(1),
	}
	n := &shuffler{job: &job{service: s, ctx: t.Context(), tasks: map[taskID]*task{}, exchanges: map[transport.NodeID]*exchange{}}}
	s.jobs = map[jobID]*job{n.id: n.job}
	pullMethod.Handle(s.config.Transport, func(ctx context.Context, from transport.NodeID, request *pullRequest) (*pullReply, error) {
		if n.calls.Add(1) <= n.lost {
			return nil, transport.ErrLost
		}
		return s.handlePull(ctx, from, request)
	})
	random := rand.New(rand.NewPCG(1, 2))
	for _, source := range allShards(fourShards{}) {
		scan := &task{done: make(chan struct{}), entries: newPartition(s.space, len(entries))}
		filer := scan.entries.newFiler(leastTaskMemory)
		t.Cleanup(scan.entries.close)
		for destination, count := range entries {
			for range count {
				must(t, filer.add(store.ShardID(destination), binary.BigEndian.AppendUint64([]byte{byte(destination)}, random.Uint64()), nil))
			}
		}
		must(t, filer.finish(t.Context().Err))
		close(scan.done)
		n.tasks[taskID{scanStep, source}], n.tasks[taskID{loadStep, source}] = scan, &task{}
	}
	return n
}

// load checks that a destination gets the given number of entries, all its own.
func (n *shuffler) load(t *testing.T, destination store.ShardID, want int) {
	w := &worker{Config: &n.service.config, ctx: t.Context(), job: n.job, shard: destination, pace: pace.NewGovernor(t.Context()).NewWorker()}
	n.fullPace.Store(true)
	got := 0
	must(t, w.withEntries([]transport.NodeID{1, 1, 1, 1}, func(sorter *extsort.Sorter) error {
		sorted, err := sorter.Sort()
		must(t, err)
		entries := distinct{Iterator: sorted}
		for ; entries.Next(); got++ {
			if entries.Key()[0] != byte(destination) {
				t.Fatalf("shard %d got an entry of shard %d", destination, entries.Key()[0])
			}
		}
		return entries.Err()
	}))
	if got != want {
		t.Errorf("shard %d got %d entries, want %d", destination, got, want)
	}
}

func TestTwoNodesWithLittleToExchangeMakeOneCall(t *testing.T) {
	entries := [4]int{470, 0, 470, 1}
	n := newShuffler(t, entries)
	for destination, count := range entries {
		n.load(t, store.ShardID(destination), 4*count)
	}
	if calls := n.calls.Load(); calls != 1 {
		t.Errorf("%d calls", calls)
	}
}

func TestALargeDestinationComesInPages(t *testing.T) {
	entries := [4]int{10, 30_000, 10, 20_000}
	n := newShuffler(t, entries)
	for destination, count := range entries {
		n.load(t, store.ShardID(destination), 4*count)
	}
	if calls, least := n.calls.Load(), int64(4*50_000*8/(pageBytes+mostBlockBytes)); calls < least || calls > 3*least {
		t.Errorf("%d calls, for at least %d pages", calls, least)
	}
}

// A node that has restarted may cut its blocks elsewhere, so a bookmark would skip entries.
func TestABookmarkIsNotGoodForAnotherScan(t *testing.T) {
	n := newShuffler(t, [4]int{30_000})
	request := pullRequest{Sources: allShards(fourShards{})}
	first, err := n.pull(t.Context(), 1, &request)
	must(t, err)
	n.edition++
	request.After = *first.Page.Next
	if _, err := n.pull(t.Context(), 1, &request); !errors.Is(err, errRescanned) {
		t.Errorf("the next page: %v", err)
	}
}

func TestAPullInsistsOnlyOnANodeThatTheOwnerHears(t *testing.T) {
	for _, silent := range [][]transport.NodeID{{2}, {1}} {
		n := newShuffler(t, [4]int{1})
		n.lost = 1
		n.silent.Store(&silent)
		_, err := n.pull(t.Context(), 1, &pullRequest{Sources: allShards(fourShards{})})
		if (err != nil) != (silent[0] == 1) {
			t.Errorf("with %v silent, a pull from node 1 that was lost once: %v", silent, err)
		}
	}
}
