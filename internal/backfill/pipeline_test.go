package backfill

import (
	"fmt"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"ledgerline/internal/catalog"
	"ledgerline/internal/datum"
	"ledgerline/internal/disk"
	"ledgerline/internal/expr"
	"ledgerline/internal/extsort"
	"ledgerline/internal/pace"
	"ledgerline/internal/spool"
	"ledgerline/internal/store"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/transport"
)

const (
	ordersID, buyerIndexID = 1, 2
	loadedAt, snapshotAt   = 100, 200
)

// oneShard places everything on shard 0.
type oneShard struct{}

func (oneShard) Shards() int                               { return 1 }
func (oneShard) ShardOf(uint64) store.ShardID              { return 0 }
func (oneShard) Replicas(store.ShardID) []transport.NodeID { return []transport.NodeID{1} }

func must(t testing.TB, err error) {
	if err != nil {
		t.Helper()
		t.Fatal(err)
	}
}

// newOrders returns a worker for an index on the buyers of a stored table,
// whose rows are about as wide as the benchmark's.
func newOrders(t testing.TB, rows int) *worker {
	s, err := store.OpenOn(disk.FS, t.TempDir(), 64<<20)
	must(t, err)
	t.Cleanup(func() { must(t, s.Close()) })
	integer, text := datum.Int8.Type(), datum.Text.Type()
	indexOn := func(id store.IndexID, slot int) *catalog.Index {
		return &catalog.Index{ID: id, Primary: id == ordersID, Routing: []int{0}, Keys: []catalog.Key{{Expr: expr.NewColumn(slot, integer)}}}
	}
	table := codec.NewTable(&catalog.Table{
		Columns: []catalog.Column{{Type: integer}, {Type: integer}, {Type: integer}, {Type: text}},
		Indexes: []*catalog.Index{indexOn(ordersID, 0), indexOn(buyerIndexID, 1)},
	})

	path := filePath(t.TempDir(), 0)
	file, err := s.NewTableWriter(path)
	must(t, err)
	random := rand.New(rand.NewPCG(1, 2))
	var key, stored, value []byte
	for id := range int64(rows) {
		note := fmt.Sprintf("order %x of %x, to be left with the neighbour at number %d unless it rains that day", random.Uint64(), random.Uint64(), id%100)
		row := []datum.Datum{datum.NewInt(id), datum.NewInt(1 + random.Int64N(int64(rows/10))), datum.NewInt(random.Int64()), datum.NewText(note)}
		key = datum.AppendKey(key[:0], row[0], datum.Order{})
		stored = store.VersionKey(stored[:0], 0, ordersID, key, loadedAt)
		value, err = table.AppendRow(value[:0], row)
		must(t, err)
		must(t, file.Set(stored, value))
	}
	must(t, file.Close())
	must(t, s.Ingest(t.Context(), []string{path}))

	j := &job{ctx: t.Context(), id: jobID{Index: buyerIndexID, Snapshot: snapshotAt}, primary: ordersID, index: table.Index(buyerIndexID)}
	j.fullPace.Store(true)
	j.service = &Service{governor: pace.NewGovernor(t.Context())}
	w := &worker{Config: &Config{Store: s, Placement: oneShard{}}, ctx: t.Context(), job: j, pace: j.service.governor.NewWorker()}
	must(t, w.occupy(newSlots(4)))
	return w
}

// runPipeline does one shard's work without the network and the log, and calls
// lap after each stage. Every block is delivered the given number of times.
func runPipeline(t testing.TB, w *worker, memory int64, deliveries int, lap func(stage string)) (derived, stored digest) {
	read := func(index store.IndexID, visit visitor) digest {
		w.found = findings{}
		sweep := w.Store.NewSweep(0, index, snapshotAt)
		defer sweep.Close()
		for sweep.More() {
			must(t, sweep.Open())
			must(t, sweep.Read(visit, w.yield))
		}
		return w.found.digest
	}
	dir := t.TempDir()
	defer os.RemoveAll(dir)
	space := spool.NewSpace(dir, memory)
	entries := newPartition(space, 1)
	defer entries.close()
	filer := entries.newFiler(leastTaskMemory)
	derived = read(ordersID, w.deriveInto(filer))
	must(t, filer.finish(w.yield))
	lap("scan")

	sorter := extsort.New(extsort.Config{Memory: leastTaskMemory, Space: space, Yield: w.yield})
	defer sorter.Close()
	pages := make(chan *page, deliveries*len(entries.blocks[0]))
	for _, b := range entries.blocks[0] {
		data, err := entries.spool.Get(b, new([]byte))
		must(t, err)
		for range deliveries {
			pages <- &page{Blocks: []block{{Data: data}}}
		}
	}
	close(pages)
	must(t, w.withSorter(sorter, func(w *worker, own *extsort.Sorter) error { return w.sortPages(pages, own) }))
	lap("sort")

	files, err := w.writeFiles(dir, sorter)
	must(t, err)
	must(t, w.Store.Ingest(t.Context(), files))
	lap("write")

	stored = read(w.job.id.Index, w.digestEntry)
	lap("verify")
	return derived, stored
}

func TestEntriesDeliveredTwiceAreStoredOnce(t *testing.T) {
	const rows = 300_000 // enough for several runs and ranges
	derived, stored := runPipeline(t, newOrders(t, rows), 0, 2, func(string) {})
	if derived.Count != rows || stored != derived {
		t.Errorf("derived %+v from %d rows, and stored %+v", derived, rows, stored)
	}
}

func TestSampleSpansTheShard(t *testing.T) {
	for _, rows := range []int{100, 5 * maxCounted} {
		w := newOrders(t, rows)
		var r result
		must(t, w.sample(&r))
		if r.Rows < int64(rows)*9/10 || r.Rows > int64(rows)*11/10 {
			t.Errorf("%d rows were estimated as %d", rows, r.Rows)
		}
		if want := min(rows, leastProbes*probeRows) / 2; len(r.Sample.Hashes) < want {
			t.Errorf("%d of %d rows were sampled", len(r.Sample.Hashes), rows)
		}
	}
}

// BenchmarkPipeline reports what each stage costs for one row. Run it with -cpu 1, or the
// sort and the writing will have helpers.
func BenchmarkPipeline(b *testing.B) {
	const rows = 2_000_000
	w := newOrders(b, rows)
	spent := make(map[string]time.Duration)
	for b.Loop() {
		w.job.id.Index++
		began := time.Now()
		runPipeline(b, w, 1<<30, 1, func(stage string) {
			spent[stage] += time.Since(began)
			began = time.Now()
		})
	}
	for stage, d := range spent {
		b.ReportMetric(float64(d)/float64(b.N)/rows, stage+"-ns/row")
	}
}
