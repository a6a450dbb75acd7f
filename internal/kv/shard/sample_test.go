package shard

import (
	"crypto/sha256"
	"fmt"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"ledgerline/internal/storage/store"
	"ledgerline/internal/value/datum"
)

// However the keys are spread, the weights must add up to the entries, and the newest tenth must have a tenth of the weight.
func TestASampleOfALargeShardHasNoBias(t *testing.T) {
	const entries = 3 * maxCountedKeys
	integer := func(key []byte, n int) []byte { return datum.AppendKey(key, datum.NewInt(int64(n)), datum.Order{}) }
	for name, keyOf := range map[string]func(n int) []byte{
		"serial":    func(n int) []byte { return integer(nil, 17*n) },
		"random":    func(n int) []byte { return new(sha256.Sum256(integer(nil, n)))[:16] },
		"text":      func(n int) []byte { return fmt.Append(nil, "customer-", n) },
		"composite": func(n int) []byte { return integer(integer(nil, int(math.Sqrt(float64(n)))), n) },
	} {
		s, err := store.OpenOn(vfs.NewMem(), "", 64<<20)
		if err != nil {
			t.Fatal(err)
		}
		batch := s.NewBatch()
		for n := range entries {
			if err := batch.Set(store.VersionKey(nil, 1, 2, keyOf(n), 5), []byte{byte(n * 10 / entries)}, nil); err != nil {
				t.Fatal(err)
			}
		}
		if err := batch.Commit(pebble.NoSync); err != nil {
			t.Fatal(err)
		}
		sample, err := newSampler(t.Context(), s, &SampleRequest{Shard: 1, Index: 2, Entries: 512, Bytes: maxSampledBytes}).draw()
		var total, newest, inNewest float64
		for _, e := range sample.Entries {
			total += float64(e.Weight)
			if e.Value[0] == 9 {
				newest, inNewest = newest+float64(e.Weight), inNewest+1
			}
		}
		if count := inNewest / float64(len(sample.Entries)); err != nil || math.Abs(total/entries-1) > 0.1 || math.Abs(newest/total-0.1) > 0.04 || count < 0.05 {
			t.Errorf("%s: %.0f entries of %d; the newest tenth has %.2f of the weight and %.2f of the sample; %v", name, total, entries, newest/total, count, err)
		}
		t.Logf("%s: %d entries stand for %.0f", name, len(sample.Entries), total)
		if err := s.Close(); err != nil {
			t.Fatal(err)
		}
	}
}

// Wide rows must cost a sample no more bytes than narrow ones do, and their number must still come out about right.
func TestASampleOfWideRowsIsBoundedInBytes(t *testing.T) {
	const rows, width, wanted = 400, 100_000, 128
	s, err := store.OpenOn(vfs.NewMem(), "", 64<<20)
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	for n := range rows {
		key := datum.AppendKey(nil, datum.NewInt(int64(1000+n)), datum.Order{})
		if err := s.Set(store.VersionKey(nil, 1, 2, key, 5), make([]byte, width), pebble.NoSync); err != nil {
			t.Fatal(err)
		}
	}
	sampler := newSampler(t.Context(), s, &SampleRequest{Shard: 1, Index: 2, Entries: wanted, Bytes: maxSampledBytes})
	sample, err := sampler.draw()
	sent := 0
	for _, e := range sample.Entries {
		sent += len(e.Value)
	}
	if sent < width || sent > 2*maxSampledBytes {
		t.Errorf("it sent %d bytes", sent)
	}
	if got := sample.Weight(); err != nil || sampler.bytesRead > 3*wanted*readPerEntry || got < rows/2 || got > 2*rows {
		t.Errorf("read %d MB, and estimated %d rows of %d; %v", sampler.bytesRead>>20, got, rows, err)
	}
}
