package backfill

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/jobs/backfill/bulk"
	"ledgerline/internal/kv/hashspace"
	"ledgerline/internal/resource/pace"
	"ledgerline/internal/resource/quota"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/storage/disk"
	"ledgerline/internal/storage/spool"
	"ledgerline/internal/storage/store"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

const (
	ordersID, buyerIndexID = 1, 2
	loadedAt, snapshotAt   = 100, 200
)

// oneShard places everything on shard 0.
type oneShard struct{}

func (oneShard) Layout() *hashspace.Layout           { return hashspace.Even(1) }
func (oneShard) Replicas(base.ShardID) []base.NodeID { return []base.NodeID{1} }

func must(t testing.TB, err error) {
	if err != nil {
		t.Helper()
		t.Fatal(err)
	}
}

// newOrders returns a worker for an index on the buyers of a stored table,
// whose rows are about as wide as the benchmark's.
func newOrders(t testing.TB, rows int, spoolMemory int64) *worker {
	s, err := store.OpenOn(disk.FS, t.TempDir(), 64<<20)
	must(t, err)
	t.Cleanup(func() { must(t, s.Close()) })
	integer, text := datum.Int8.Type(), datum.Text.Type()
	indexOn := func(id base.IndexID, slot int) *catalog.Index {
		return &catalog.Index{ID: id, Primary: id == ordersID, Routing: []int{0}, Keys: []catalog.Key{{Expr: expr.NewColumn(slot, integer)}}}
	}
	definition := &catalog.Table{
		Columns: []catalog.Column{{Type: integer}, {Type: integer}, {Type: integer}, {Type: text}},
		Indexes: []*catalog.Index{indexOn(ordersID, 0), indexOn(buyerIndexID, 1)},
	}
	table := codec.NewTable(definition)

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

	local := &localWork{ctx: t.Context(), id: jobID{Index: buyerIndexID, Snapshot: snapshotAt}, primary: ordersID, layout: hashspace.Even(1)}
	local.target = bulk.Target{Table: definition, Index: buyerIndexID, Snapshot: snapshotAt, Hashing: bulk.Hashing{ByWords: true}}
	local.service = newService(t, Config{Store: s, Placement: oneShard{}}, spoolMemory)
	w := newWorker(t, local, 0)
	must(t, w.acquireSlot(newSlots(4)))
	return w
}

// newService returns a Service that does its bulk work on goroutines.
func newService(t testing.TB, config Config, spoolMemory int64) *Service {
	s := &Service{config: config, governor: pace.NewGovernor(t.Context()), space: spool.NewSpace(t.TempDir(), spoolMemory), taskMemory: minTaskMemory}
	s.config.Dir, s.dirty = t.TempDir(), quota.New(spoolMemory)
	limits := bulk.Limits{Dir: t.TempDir(), Memory: minTaskMemory, SpoolMemory: spoolMemory}
	s.workers = bulk.NewWorkers(t.Context(), bulk.Config{Limits: limits, Governor: s.governor})
	t.Cleanup(s.workers.Wait)
	return s
}

// newWorker returns a worker at full pace.
func newWorker(t testing.TB, local *localWork, shard base.ShardID) *worker {
	local.fullPace.Store(true)
	s := local.service
	return &worker{Config: &s.config, ctx: t.Context(), local: local, shard: shard, pace: s.governor.NewWorker(), task: new(task)}
}

// runPipeline does one shard's work without the network and the log, and calls
// stageDone after each stage. Every block is delivered the given number of times.
func runPipeline(t testing.TB, w *worker, deliveries int, stageDone func(stage string)) (derived, stored bulk.Digest) {
	read := func(index base.IndexID, process func(*bulk.Session, *store.Segment) error) bulk.Digest {
		scan, err := w.Store.NewSSTScan(0, index, store.Period{First: snapshotAt, Last: snapshotAt}, func(describe func() error) error { return describe() })
		must(t, err)
		totals, err := w.readInParallel(&source{scan: scan}, process, (*bulk.Session).FinishBlocks)
		must(t, err)
		return totals[0].Digest
	}
	entries := newPartition(w.local.service, 1)
	defer entries.close()
	w.partitions = []*partition{entries}
	derived = read(ordersID, w.derive)
	w.partitions = nil
	stageDone("scan")

	pages := make(chan *page, deliveries*len(entries.blocks[0]))
	for next := new(pagePosition); next != nil; {
		p, err := w.local.findPage([]*partition{entries}, 0, next.Blocks, extentPageBytes)
		must(t, err)
		for range deliveries {
			pages <- &p
		}
		next = p.Next
	}
	close(pages)
	must(t, w.openSession())
	must(t, w.session.BeginSort())
	must(t, w.withForks(func(w *worker) error { return w.sortPages(pages) }))
	stageDone("sort")

	files, err := w.writeFiles(t.TempDir())
	must(t, err)
	w.closeSession()
	must(t, w.Store.Ingest(t.Context(), files))
	stageDone("write")

	stored = read(w.local.id.Index, (*bulk.Session).Digest)
	stageDone("verify")
	return derived, stored
}

func TestEntriesDeliveredTwiceAreStoredOnce(t *testing.T) {
	const rows = 300_000 // enough for several runs and ranges
	derived, stored := runPipeline(t, newOrders(t, rows, 0), 2, func(string) {})
	if derived.Count != rows || stored != derived {
		t.Errorf("derived %+v from %d rows, and stored %+v", derived, rows, stored)
	}
}

func TestSampleSpansTheShard(t *testing.T) {
	for _, rows := range []int{100, 5 * maxCounted} {
		w := newOrders(t, rows, 0)
		var r result
		must(t, w.sample(&r))
		if r.Rows < int64(rows)*9/10 || r.Rows > int64(rows)*11/10 {
			t.Errorf("%d rows were estimated as %d", rows, r.Rows)
		}
		if want := min(rows, minSampleSites*rowsPerSite) / 2; len(r.Sample.Hashes) < want {
			t.Errorf("%d of %d rows were sampled", len(r.Sample.Hashes), rows)
		}
	}
}

// BenchmarkPipeline reports what each stage costs for one row. Run it with -cpu 1, or the
// sort and the writing will have helpers.
func BenchmarkPipeline(b *testing.B) {
	const rows = 2_000_000
	w := newOrders(b, rows, 1<<30)
	spent := make(map[string]time.Duration)
	for b.Loop() {
		must(b, w.Store.Discard(b.Context(), 0, buyerIndexID))
		began := time.Now()
		runPipeline(b, w, 1, func(stage string) {
			spent[stage] += time.Since(began)
			began = time.Now()
		})
	}
	for stage, d := range spent {
		b.ReportMetric(float64(d)/float64(b.N)/rows, stage+"-ns/row")
	}
}
