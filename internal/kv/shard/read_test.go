package shard

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/storage/store"
)

// A slowFilter passes no entry. It leaves the cores idle, so they give its scan no reason to yield.
type slowFilter struct{ everything }

func (slowFilter) Add(shardapi.Entry, func(shardapi.Entry)) error {
	time.Sleep(time.Millisecond)
	return nil
}

func TestASlowScanEndsItsTurnWhenAnotherReaderWaits(t *testing.T) {
	const memory, rows = 64 << 20, 20_000
	s, err := store.OpenOn(vfs.NewMem(), "", memory)
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	for n := range uint32(rows) {
		if err := s.Set(store.VersionKey(nil, 1, 2, binary.BigEndian.AppendUint32(nil, n), 5), []byte{1}, pebble.NoSync); err != nil {
			t.Fatal(err)
		}
	}
	s.NoteValue(make([]byte, memory/8)) // one scan then takes all of the readers' memory
	reader, err := s.AwaitReader(t.Context(), 1, store.BlocksPerScan)
	if err != nil {
		t.Fatal(err)
	}
	other := make(chan error)
	go func() {
		reader, err := s.AwaitReader(t.Context(), 1, store.BlocksPerGet)
		if err == nil {
			err = reader.Close()
		}
		other <- err
	}()
	page := pageWriter{answer: new(shardapi.Answer[shardapi.Page]), scan: new(shardapi.Scan), reducer: slowFilter{}, scanReader: &scanReader{reader: reader}}
	if done, err := page.fill(t.Context(), reader.Scan(2, nil, nil, store.Newest, false)); done || err != nil {
		t.Errorf("the scan kept its turn for %d of %d rows: %v", page.keys, rows, err)
	}
	page.closeReader()
	if err := <-other; err != nil {
		t.Error(err)
	}
}
