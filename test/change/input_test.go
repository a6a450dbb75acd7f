package change

import (
	"math/rand/v2"
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
	"ledgerline/internal/tools/testcluster/traffic"
)

// longText is too long for a key, even compressed.
func longText() string {
	text := make([]byte, 20_000)
	for i := range text {
		text[i] = byte('a' + rand.N(26))
	}
	return string(text)
}

func TestBadInput(t *testing.T) {
	f := start(t, testcluster.Options{})
	load := f.strictTraffic()
	f.admin.Do("INSERT INTO orders VALUES ($1, 0, $1, $2)", free, longText())
	for statement, code := range map[string]pgerr.Code{
		"CREATE INDEX bad ON orders (seller)":                             pgerr.UndefinedColumn,
		"CREATE INDEX bad ON nothing (buyer)":                             pgerr.UndefinedTable,
		"CREATE INDEX orders ON orders (buyer)":                           pgerr.DuplicateTable,
		"CREATE INDEX orders_pkey ON orders (buyer)":                      pgerr.DuplicateTable,
		"CREATE INDEX bad ON orders (note)":                               pgerr.ProgramLimitExceeded,
		"CREATE INDEX bad ON orders ((100 / buyer))":                      pgerr.DivisionByZero,
		"CREATE INDEX bad ON orders (code) WHERE 100 / buyer > 1":         pgerr.DivisionByZero,
		"CREATE INDEX bad ON orders (random())":                           pgerr.InvalidObjectDefinition,
		"CREATE UNIQUE INDEX bad ON orders (code) WITH (route_by = 'id')": pgerr.InvalidParameterValue,
		"DROP INDEX bad":         pgerr.UndefinedObject,
		"DROP INDEX orders":      pgerr.WrongObjectType,
		"DROP INDEX orders_pkey": pgerr.DependentObjectsStillExist,
		"DROP TABLE orders_pkey": pgerr.WrongObjectType,
	} {
		f.admin.Fails(code, statement)
	}
	f.victim.SetFault("backfill.small-disk", true)
	f.admin.Fails(pgerr.DiskFull, "CREATE INDEX bad ON orders (buyer)")
	f.victim.SetFault("backfill.small-disk", false)
	f.wantNoTrace("bad")
	f.wantNoLeak()
	load.Stop(f.admin)
}

// The trap: a half-built index fails a user's write. It must fail the job instead.
func TestTrapUnderivableEntryFailsTheJobAndNotTheWrite(t *testing.T) {
	f := start(t, testcluster.Options{})
	load, writer := f.strictTraffic(), f.victim.Connect()
	for _, c := range []struct {
		key, note string
		code      pgerr.Code
	}{
		{"(100 / length(note))", "", pgerr.DivisionByZero},
		{"note", longText(), pgerr.ProgramLimitExceeded},
	} {
		create := "CREATE INDEX fragile ON orders (" + c.key + ")"
		for _, point := range []string{"fenced", "built", "publishing"} {
			p := f.holdAnywhere("change." + point)
			id := f.detach(f.bystander, create)
			p.AwaitHeld()
			writer.Do("INSERT INTO orders VALUES ($1, 0, $1, $2)", free, c.note)
			p.Release()
			f.admin.Fails(c.code, "SELECT ledgerline.wait_job($1)", id)
			f.wantNoTrace("fragile")
			f.want("rows deleted", writer.Do("DELETE FROM orders WHERE id = $1", free).RowsAffected(), int64(1))
		}
		f.admin.Do(create)
		writer.Fails(c.code, "INSERT INTO orders VALUES ($1, 0, $1, $2)", free, c.note)
		f.admin.Do("DROP INDEX fragile")
	}
	load.Stop(f.admin)
}

func TestOtherChangesDuringABuild(t *testing.T) {
	f := start(t, testcluster.Options{})
	load := f.strictTraffic()
	pinned := f.holdAnywhere("change.pinned")
	id := f.detach(f.victim, createBuyer)
	pinned.AwaitHeld()
	for _, statement := range []string{"DROP TABLE orders", "TRUNCATE orders", "DROP INDEX by_buyer", "ALTER INDEX by_buyer SET (visible = false)"} {
		f.admin.Fails(pgerr.ObjectInUse, statement)
	}
	f.admin.Fails(pgerr.DuplicateTable, "CREATE TABLE by_buyer (a int)")
	pinned.Release()
	f.awaitEnd(id, "done")

	f.admin.Do("ALTER INDEX by_buyer SET (visible = false)")
	reader := f.victim.Connect()
	reader.Do("SET enable_seqscan = off")
	if plan := strings.Join(reader.Rows("EXPLAIN "+traffic.ByBuyer), "\n"); strings.Contains(plan, "by_buyer") {
		t.Errorf("an invisible index was chosen:\n%s", plan)
	}
	load.AwaitWrites(50)
	f.admin.Do("ALTER INDEX by_buyer SET (visible = true)")
	traffic.CheckIndex(t, reader, "by_buyer", traffic.ByBuyer)
	load.Stop(f.admin)
}

// While a table is offline, statements and other changes wait. None of them
// sees the old rows afterwards, and none is lost with them.
func TestTruncateMakesOthersWait(t *testing.T) {
	f := start(t, testcluster.Options{})
	f.admin.Do(createCode)
	before, offline := version(f.victim), f.hold("change.table")
	truncated := f.owner.Connect().Go("TRUNCATE orders")
	offline.AwaitHeld()
	f.awaitVersion(f.victim, before+1)
	written, built := f.victim.Connect().Go(insert, 1, 1), f.detach(f.victim, createBuyer)
	f.eventually("the build to wait", func() bool { return strings.Contains(f.job(built, "waiting_for"), "table orders") })
	f.want("statements that have not waited", len(written), 0)
	offline.Release()
	f.must(<-written)
	f.must(<-truncated)
	f.awaitEnd(built, "done")
	f.want("rows", f.admin.Text("SELECT id, note FROM orders"), "1|test")
	traffic.CheckIndex(t, f.admin, "by_code", traffic.ByCode)
	traffic.CheckIndex(t, f.admin, "by_buyer", traffic.ByBuyer)
}

func TestAWaitForAnOfflineTableSeesLockTimeout(t *testing.T) {
	f := start(t, testcluster.Options{})
	before, offline := version(f.victim), f.hold("change.table")
	truncated := f.owner.Connect().Go("TRUNCATE orders")
	offline.AwaitHeld()
	f.awaitVersion(f.victim, before+1)
	conn := f.victim.Connect()
	conn.Do("SET lock_timeout = '50ms'")
	conn.Fails(pgerr.LockNotAvailable, "SELECT * FROM orders")
	offline.Release()
	f.must(<-truncated)
}

// Any two changes may race. Either may be refused, but with a reason, and what
// is left must be whole.
func TestEveryPairOfChanges(t *testing.T) {
	f := start(t, testcluster.Options{})
	changes := []string{
		"CREATE UNIQUE INDEX new ON t (b)", "DROP INDEX old", "ALTER INDEX old SET (visible = false)",
		"TRUNCATE t", "DROP TABLE t", "CREATE TABLE new (a int)",
	}
	reasons := map[pgerr.Code]bool{pgerr.DuplicateTable: true, pgerr.UndefinedTable: true, pgerr.UndefinedObject: true, pgerr.ObjectInUse: true}
	left, right := f.victim.Connect(), f.owner.Connect()
	for i, first := range changes {
		for _, second := range changes[i:] {
			f.admin.Do("CREATE TABLE t (a serial PRIMARY KEY, b int)")
			f.admin.Do("INSERT INTO t (b) VALUES (1), (2), (3)")
			f.admin.Do("CREATE INDEX old ON t (b)")
			for _, result := range []<-chan error{left.Go(first), right.Go(second)} {
				if err := <-result; err != nil && !reasons[testcluster.Code(err)] {
					t.Errorf("%s, against %s: %v", first, second, err)
				}
			}
			for _, index := range f.admin.Rows("SELECT name FROM ledgerline.indexes WHERE name IN ('old', 'new')") {
				f.want(index+" after "+first+" against "+second, f.admin.Text("SELECT missing, extra FROM ledgerline.check_index($1)", index), "0|0")
			}
			f.admin.Do("DROP TABLE IF EXISTS t")
			f.admin.Do("DROP TABLE IF EXISTS new")
		}
	}
}

// A statement about several objects changes all of them or none.
func TestAChangeToSeveralObjectsDoesNotStopHalfWay(t *testing.T) {
	f := start(t, testcluster.Options{})
	f.admin.Do("CREATE TABLE first (a int); CREATE INDEX by_a ON first (a); INSERT INTO first VALUES (1)")
	pinned := f.hold("change.pinned")
	id := f.detach(f.victim, createBuyer)
	pinned.AwaitHeld()
	for statement, code := range map[string]pgerr.Code{
		"TRUNCATE first, orders":        pgerr.ObjectInUse,
		"DROP TABLE first, orders":      pgerr.ObjectInUse,
		"DROP TABLE first, orders_pkey": pgerr.WrongObjectType,
		"DROP INDEX by_a, orders_pkey":  pgerr.DependentObjectsStillExist,
	} {
		f.admin.Fails(code, statement)
		f.want("rows after "+statement, f.admin.Int("SELECT count(*) FROM first"), int64(1))
		f.want("indexes after "+statement, f.admin.Int("SELECT count(*) FROM pg_indexes WHERE indexname = 'by_a'"), int64(1))
	}
	pinned.Release()
	f.awaitEnd(id, "done")

	f.admin.Do("BEGIN; DROP TABLE orders")
	queued := f.victim.Point("tablelock.wait")
	before := queued.Hits()
	truncated := f.victim.Connect().Go("TRUNCATE first, orders")
	queued.AwaitHits(before + 1)
	f.admin.Do("COMMIT")
	f.want("the code", testcluster.Code(<-truncated), pgerr.UndefinedTable)
	f.want("rows", f.admin.Int("SELECT count(*) FROM first"), int64(1))

	f.admin.Do("CREATE TABLE orders (a int); INSERT INTO orders VALUES (1)")
	offline := f.owner.Point("change.table")
	offline.HoldNext()
	truncated = f.victim.Connect().Go("TRUNCATE first, orders")
	offline.AwaitHeld()
	dropped := f.owner.Connect().Go("DROP TABLE orders")
	offline.Release()
	f.must(<-truncated)
	f.must(<-dropped)
	f.want("rows", f.admin.Int("SELECT count(*) FROM first"), int64(0))
}

// The row's lock must last until the deadlock is found. The switches keep it through a node's stall.
func TestIfNotExistsDoesNotWaitForAJobThatWaitsForItsLocks(t *testing.T) {
	// The job reaches its point on the shard without the locked row.
	f := start(t, testcluster.Options{Shards: 2, Faults: []string{"replica.long-election-timeout", "shard.keep-locks"}})
	block := f.victim.Connect()
	block.Do("SET statement_timeout = '1min'")
	block.Do("BEGIN")
	block.Do("SELECT count(*) FROM (SELECT * FROM orders LIMIT 1 FOR UPDATE) AS locked")
	filling := f.holdAnywhere("change.filling")
	altered := f.owner.Connect().Go("ALTER TABLE orders ADD number serial CONSTRAINT by_number UNIQUE")
	filling.AwaitHeld()
	filling.Release()
	block.Fails(pgerr.DeadlockDetected, "CREATE INDEX IF NOT EXISTS by_number ON orders (code)")
	block.Do("ROLLBACK")
	f.must(<-altered)
}

func TestIfNotExistsWaitsForWhatItFinds(t *testing.T) {
	f := start(t, testcluster.Options{Shards: 2})
	const create = "CREATE UNIQUE INDEX IF NOT EXISTS by_code ON orders (code)"
	impatient := f.bystander.Connect()
	impatient.Do("SET statement_timeout = 300")
	wantWait := func(statement string) {
		t.Helper()
		impatient.Fails(pgerr.QueryCanceled, statement)
	}
	const listed = "SELECT count(*) FROM pg_indexes WHERE indexname = 'by_code'"

	// The first build is cancelled, so the statement that has waited for it builds the index.
	built := f.hold("change.built")
	id := f.detach(f.bystander, create)
	built.AwaitHeld()
	wantWait(create)
	wantWait("SELECT 1; " + create)
	second := f.victim.Connect().Go(create)
	f.admin.Do("SELECT ledgerline.cancel_job($1)", id)
	built.Release()
	f.must(<-second)
	f.want("indexes after a cancelled build", f.admin.Int(listed), int64(1))

	dropping := f.hold("change.down.delete-only")
	f.detach(f.bystander, "DROP INDEX by_code")
	dropping.AwaitHeld()
	wantWait(create)
	dropping.Release()
	f.admin.Do(create)
	f.want("indexes after a drop", f.admin.Int(listed), int64(1))

	// A commit holds the victim's old version, so the table is not yet everywhere.
	stale, before := f.victim.Point("table.commit"), version(f.bystander)
	stale.HoldNext()
	written := f.victim.Connect().Go(insert, free, free)
	stale.AwaitHeld()
	created := f.owner.Connect().Go("CREATE TABLE late ()")
	f.awaitVersion(f.bystander, before+1)
	if err := impatient.Try("CREATE TABLE IF NOT EXISTS late ()"); err != nil {
		f.want("the error", testcluster.Code(err), pgerr.QueryCanceled)
	} else { // the old lease may have run out
		f.want("leases without the table", f.admin.Int("SELECT count(*) FROM ledgerline.nodes WHERE schema_version <= $1", before), int64(0))
	}
	stale.Release()
	f.must(<-written)
	f.must(<-created)
}
