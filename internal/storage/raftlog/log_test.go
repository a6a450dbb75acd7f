package raftlog

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"
)

const testSegmentBytes = 4 << 10

func testConfig(fs vfs.FS) Config {
	return Config{FS: fs, Dir: "/log", SegmentBytes: testSegmentBytes, CacheBytes: 2 << 10, Synced: func([]GroupID) {}, Failed: func(error) {}}
}

func mustOpen(t testing.TB, config Config) *Log {
	t.Helper()
	l, err := Open(config)
	check(t, err)
	return l
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// entry returns an entry whose data follows from its index and term.
func entry(index, term uint64) *raftpb.Entry {
	data := bytes.Repeat(fmt.Appendf(nil, "%d@%d ", index, term), int(index*term%23))
	return &raftpb.Entry{Index: &index, Term: &term, Data: data}
}

// A history is all that a group's log would hold had nothing been reclaimed.
type history struct {
	state   State
	terms   []uint64 // by index; terms[0] is 0
	applied uint64   // entries up to here may be reclaimed
}

func (h *history) last() uint64 { return uint64(len(h.terms) - 1) }

func (h history) clone() history {
	h.terms = slices.Clone(h.terms)
	return h
}

// matches reports whether g is h, less some of its applied entries.
func (h *history) matches(g *Group) bool {
	if g.state != h.state || g.base.index > h.applied {
		return false
	}
	if g.last() != h.last() {
		return g.last() == 0 && h.applied == h.last()
	}
	entries, err := g.Entries(g.base.index+1, g.last()+1, math.MaxUint64)
	return err == nil && g.base.term == h.terms[g.base.index] && !slices.ContainsFunc(entries, func(e *raftpb.Entry) bool {
		want := entry(e.GetIndex(), h.terms[e.GetIndex()])
		return e.GetTerm() != want.GetTerm() || !bytes.Equal(e.GetData(), want.GetData())
	})
}

// change makes one random write to both h and g.
func (h *history) change(random *rand.Rand, g *Group) {
	h.state.Commit++
	switch random.IntN(20) {
	case 0:
		h.state.Term++
		h.terms = h.terms[:h.applied+1+random.Uint64N(h.last()-h.applied+1)]
	case 1:
		h.terms = append(h.terms, h.state.Term, h.state.Term)
		h.applied = h.last()
		g.Reset(h.state, h.last(), h.state.Term)
		return
	case 2:
		g.Append(h.state, nil)
		return
	}
	var entries []*raftpb.Entry
	for range 1 + random.IntN(3) {
		h.terms = append(h.terms, h.state.Term)
		entries = append(entries, entry(h.last(), h.state.Term))
	}
	g.Append(h.state, entries)
}

func reclaim(t *testing.T, l *Log, through func(GroupID) uint64, groups int) {
	t.Helper()
	cut := l.TruncationPoint(testSegmentBytes)
	needed := cut
	for id := range GroupID(groups) {
		from, err := l.Group(id).TrimOrRewrite(cut, through(id))
		check(t, err)
		needed = min(needed, from)
	}
	check(t, l.DeleteBefore(needed))
}

// After a crash each group is as it was at the last sync, or at some moment since.
func TestCrashKeepsWhatWasSynced(t *testing.T) {
	const groups = 3
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		fs := vfs.NewCrashableMem()
		l := mustOpen(t, testConfig(fs))
		now := make([]history, groups)
		for id := range now {
			now[id] = history{state: State{Term: 1}, terms: []uint64{0}}
			l.Group(GroupID(id)).Append(now[id].state, nil)
		}
		for round := range uint64(30) {
			for range random.IntN(60) {
				id := random.IntN(groups)
				now[id].change(random, l.Group(GroupID(id)))
				if random.IntN(4) == 0 {
					check(t, l.Sync())
					now[id].applied += random.Uint64N(now[id].last() - now[id].applied + 1)
				}
			}
			reclaim(t, l, func(id GroupID) uint64 { return now[id].applied }, groups)
			check(t, l.SetDiskEpoch(round+1))
			possible := make([][]history, groups)
			for id := range now {
				possible[id] = append(possible[id], now[id].clone())
				for range 5 {
					now[id].change(random, l.Group(GroupID(id)))
					possible[id] = append(possible[id], now[id].clone())
				}
				if !now[id].matches(l.Group(GroupID(id))) {
					t.Fatalf("seed %d: group %d differs from what was written", seed, id)
				}
			}
			fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random})
			check(t, l.Close())
			l = mustOpen(t, testConfig(fs))
			if l.DiskEpoch() != round+1 {
				t.Fatalf("seed %d: epoch %d after round %d", seed, l.DiskEpoch(), round)
			}
			for id := range now {
				g := l.Group(GroupID(id))
				i := slices.IndexFunc(possible[id], func(h history) bool { return h.matches(g) })
				if i < 0 {
					t.Fatalf("seed %d: group %d came back as it never was", seed, id)
				}
				now[id] = possible[id][i]
				if g.last() == 0 {
					g.Reset(g.state, now[id].last(), now[id].terms[now[id].last()])
				}
			}
		}
		check(t, l.Close())
	}
}

// fill writes n entries to group 0, a frame for each.
func fill(t *testing.T, l *Log, n int) {
	g := l.Group(0)
	for range n {
		g.Append(State{Term: 1}, []*raftpb.Entry{entry(g.last()+1, 1)})
		check(t, l.Sync())
	}
}

func flipByte(t *testing.T, l *Log, at Position) {
	s, b := l.segmentAt(at), make([]byte, 1)
	_, err := s.file.ReadAt(b, int64(at-s.start))
	check(t, err)
	_, err = s.file.WriteAt([]byte{^b[0]}, int64(at-s.start))
	check(t, err)
}

func TestOnlyTheLastFrameMayBeTorn(t *testing.T) {
	const entries = 80
	for at := Position(0); ; at += 13 {
		config := testConfig(vfs.NewMem())
		l := mustOpen(t, config)
		fill(t, l, entries-1)
		lastFrame := l.End()
		fill(t, l, 1)
		if at >= l.End() {
			check(t, l.Close())
			return
		}
		flipByte(t, l, at)
		check(t, l.Close())
		l, err := Open(config)
		if at < lastFrame {
			if !errors.Is(err, ErrCorrupt) {
				t.Fatalf("a bad byte at %d: got %v, want corruption", at, err)
			}
			continue
		}
		check(t, err)
		if got := l.Group(0).last(); got != entries-1 {
			t.Fatalf("a bad byte in the last frame left %d entries", got)
		}
		check(t, l.Close())
	}
}

func TestReadingACorruptEntryFails(t *testing.T) {
	l := mustOpen(t, testConfig(vfs.NewMem()))
	defer l.Close()
	fill(t, l, 3)
	g := l.Group(0)
	g.Release(3)
	flipByte(t, l, g.slots[1].at)
	if _, err := g.Entries(1, 4, math.MaxUint64); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("got %v, want corruption", err)
	}
}

func TestAStalledGroupPinsNeitherDiskNorMemory(t *testing.T) {
	config := testConfig(vfs.NewMem())
	l := mustOpen(t, config)
	stalled := history{state: State{Term: 7, Vote: 2}, terms: []uint64{0, 7, 7}}
	l.Group(1).Append(stalled.state, []*raftpb.Entry{entry(1, 7), entry(2, 7)})
	for range 50 {
		fill(t, l, 100)
		if cached := l.cached.Load(); cached > 2*config.CacheBytes {
			t.Fatalf("%d bytes are cached", cached)
		}
		reclaim(t, l, func(id GroupID) uint64 { return []uint64{math.MaxUint64, 0}[id] }, 2)
	}
	files, err := config.FS.List(config.Dir)
	check(t, err)
	if l.Size() > 2*testSegmentBytes || len(files) > 2+maxSpares {
		t.Fatalf("%d bytes are left, in %v", l.Size(), files)
	}
	check(t, l.Close())
	l = mustOpen(t, config)
	defer l.Close()
	if !stalled.matches(l.Group(1)) {
		t.Fatal("the stalled group lost its entries")
	}
}

func TestOneSyncServesAllGroups(t *testing.T) {
	config := testConfig(vfs.NewMem())
	batches, resume := make(chan []GroupID, 2), make(chan struct{})
	config.Synced = func(groups []GroupID) {
		batches <- slices.Clone(groups)
		<-resume
	}
	l := mustOpen(t, config)
	defer l.Close()
	fill(t, l, 1)
	<-batches
	for _, id := range []GroupID{1, 2, 1, 0} {
		l.Group(id).Append(State{Term: 2}, nil)
	}
	close(resume)
	if got := <-batches; !slices.Equal(got, []GroupID{1, 2, 0}) {
		t.Fatalf("the second batch served groups %v", got)
	}
}

func TestNothingIsDurableAfterAFailedSync(t *testing.T) {
	var failNext atomic.Bool
	config := testConfig(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData && failNext.Swap(false) {
			return errorfs.ErrInjected
		}
		return nil
	})))
	failed := make(chan error, 1)
	config.Failed = func(err error) { failed <- err }
	l := mustOpen(t, config)
	defer l.Close()
	fill(t, l, 1)
	durable := l.Durable()
	failNext.Store(true)
	for range 2 {
		l.Group(0).Append(State{Term: 2}, nil)
		if l.Sync() == nil || l.Durable() != durable {
			t.Fatal("a write became durable")
		}
	}
	if err := <-failed; !strings.Contains(err.Error(), "injected") {
		t.Fatal(err)
	}
}

// BenchmarkSync times one small durable append, to a file that grows and to
// one that is overwritten.
func BenchmarkSync(b *testing.B) {
	for _, reuse := range []bool{false, true} {
		b.Run(fmt.Sprint("reuse=", reuse), func(b *testing.B) {
			config := testConfig(vfs.Default)
			config.Dir, config.SegmentBytes = b.TempDir(), 64<<10
			l := mustOpen(b, config)
			defer l.Close()
			for g := l.Group(0); b.Loop(); {
				g.Append(State{Term: 1}, []*raftpb.Entry{entry(g.last()+1, 1)})
				check(b, l.Sync())
				if reuse && l.Size() > 4*config.SegmentBytes {
					needed, err := g.TrimOrRewrite(l.TruncationPoint(0), g.last())
					check(b, errors.Join(err, l.DeleteBefore(needed)))
				}
			}
		})
	}
}

func TestTheEndOfAnOnlyCopyIsNotTakenForTorn(t *testing.T) {
	for name, damage := range map[string]func(*Log){
		"a bad byte":     func(l *Log) { flipByte(t, l, l.End()-1) },
		"a missing file": func(l *Log) { check(t, l.config.FS.Remove(l.segmentPath(l.segmentAt(l.End()).start))) },
	} {
		fs := vfs.NewCrashableMem()
		l := mustOpen(t, testConfig(fs))
		l.Group(0).OnlyCopy = true
		fill(t, l, 80)
		check(t, l.Close())
		config := testConfig(fs.CrashClone(vfs.CrashCloneCfg{}))
		l = mustOpen(t, config)
		damage(l)
		check(t, l.Close())
		if _, err := Open(config); !errors.Is(err, ErrCorrupt) {
			t.Errorf("after %s: got %v, want corruption", name, err)
		}
	}
}
