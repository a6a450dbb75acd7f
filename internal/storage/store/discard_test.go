package store

import (
	"context"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"ledgerline/internal/base"
	"ledgerline/internal/resource/pace"
)

// contendedGovernor returns one that has stopped while there were requests.
func contendedGovernor(t *testing.T) (g *pace.Governor) {
	synctest.Test(t, func(t *testing.T) {
		g = pace.NewGovernor(t.Context())
		for !g.HasRequests() {
			pace.NoteRequest()
			time.Sleep(time.Millisecond)
		}
	})
	return g
}

type diskWithSpace struct {
	vfs.FS
	free uint64
}

func (d diskWithSpace) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: d.free}, nil
}

func TestOnlyLargeDiscardsTakeTurnsAndNotOnAFullDisk(t *testing.T) {
	const large, small = 2 * minRewrittenBytes, 100
	for _, c := range []struct {
		bytes           int
		free            uint64
		requests, waits bool
	}{{large, 1 << 39, true, true}, {small, 1 << 39, true, false}, {large, 1 << 20, true, false}, {large, 1 << 39, false, false}} {
		s := must(OpenOn(diskWithSpace{vfs.NewMem(), c.free}, "", 64<<20))
		const index = base.IndexID(1)
		value := make([]byte, c.bytes)
		_, _ = rand.NewChaCha8([32]byte{}).Read(value)
		check(s.Set(VersionKey(nil, 0, index, []byte("k"), 1), value, pebble.NoSync))
		check(s.Flush())
		if c.requests {
			s.PaceBy(contendedGovernor(t))
		}
		s.discarding <- struct{}{} // another replica has the turn
		impatient, cancel := context.WithCancel(t.Context())
		cancel()
		if err := s.PaceDiscard(impatient, 0, index, func() error { return nil }); (err != nil) != c.waits {
			t.Errorf("%+v: %v", c, err)
		}
		check(s.Close())
	}
}

func TestAPacedDiscardWaitsForAFlushThatComesByItself(t *testing.T) {
	const index = base.IndexID(1)
	s := must(OpenOn(diskWithSpace{vfs.NewMem(), 1 << 39}, "", 64<<20))
	defer func() { check(s.Close()) }()
	value := make([]byte, 2*minRewrittenBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	check(s.Set(VersionKey(nil, 0, index, []byte("k"), 1), value, pebble.NoSync))
	check(s.Flush())
	check(s.Delete(VersionKey(nil, 0, index, []byte("k"), 1), pebble.NoSync)) // as garbage collection does
	s.PaceBy(contendedGovernor(t))
	discarded := false
	discard := func() error { discarded = true; return nil }
	impatient, cancel := context.WithTimeout(t.Context(), discardRest/2)
	defer cancel()
	if err := s.PaceDiscard(impatient, 0, index, discard); err == nil || discarded {
		t.Errorf("before the flush, the discard has run (%t) or succeeded (%v)", discarded, err)
	}
	check(s.Flush())
	if s.hasUnflushed(IndexSpan(0, index)) {
		t.Error("the flush went unnoticed")
	}
	if err := s.PaceDiscard(t.Context(), 0, index, discard); err != nil || !discarded {
		t.Errorf("after the flush, the discard has not run: %v", err)
	}
}
