package change

import (
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

// startEmpty is start for a test that needs only one node, and no table orders.
func startEmpty(t *testing.T) *fixture {
	t.Parallel()
	f := &fixture{T: t, Cluster: testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2, Faults: withoutElections})}
	f.owner, f.bystander, f.admin = f.Node(1), f.Node(1), f.Node(1).Connect()
	return f
}

func (f *fixture) wantSound(indexes ...string) {
	f.Helper()
	for _, index := range indexes {
		f.wantRows("SELECT missing, extra FROM ledgerline.check_index('"+index+"')", "0|0")
	}
}

// alterHeldAt runs an ALTER TABLE, does something when it first reaches a point, and returns its outcome.
func (f *fixture) alterHeldAt(point, statement string, meanwhile func()) error {
	held := f.holdAnywhere(point)
	altered := f.owner.Connect().Go(statement)
	held.AwaitHeld()
	meanwhile()
	held.Release()
	return <-altered
}

func TestAColumnWithoutItsModifierIsReadFromItsIndexes(t *testing.T) {
	f := startEmpty(t)
	f.admin.Do("CREATE TABLE t (id numeric(4) PRIMARY KEY, owner int, amount numeric(10, 2), code char(3))")
	f.admin.Do("CREATE INDEX by_owner ON t (owner); CREATE INDEX by_amount ON t (amount); CREATE INDEX by_code ON t (code)")
	f.admin.Do("INSERT INTO t VALUES (1, 7, 2.5, 'a'), (2, 7, 4, 'bc')")
	f.admin.Do("SET enable_seqscan = off")
	const kept = "SELECT 't_pkey'::regclass::oid, 'by_owner'::regclass::oid"
	before := f.admin.Rows(kept)[0]
	f.admin.Do("ALTER TABLE t ALTER amount TYPE numeric, ALTER code TYPE bpchar")
	f.wantRows(kept, before)
	f.wantRows("SELECT sum(amount) FROM t WHERE amount > 0", "6.50")
	f.wantRows("SELECT octet_length(code) FROM t WHERE code = 'a'", "3")
	f.admin.Do("ALTER TABLE t ALTER id TYPE numeric")
	f.wantRows("SELECT max(id) FROM t WHERE owner = 7", "2")
	f.wantSound("by_owner", "by_amount", "by_code")
}

// The check reads the row's word as the time of whoever judges it. It holds for the job, and not for a transaction that began
// before the row's time, as a check on the clock would hold when a row is copied and not when it is deleted.
func TestADeletedRowLosesItsEntryWhateverANewCheckSaysOfIt(t *testing.T) {
	f := startEmpty(t)
	for _, command := range []string{"ALTER code TYPE text", "ADD UNIQUE (code)"} {
		deleter := f.owner.Connect()
		f.admin.Do("DROP TABLE IF EXISTS t; CREATE TABLE t (id int PRIMARY KEY, code int, at timestamptz, word text)")
		deleter.Do("BEGIN; SELECT now()")
		f.admin.Do("INSERT INTO t VALUES (1, 1, now(), 'now')")
		f.must(f.alterHeldAt("change.publishing", "ALTER TABLE t "+command+", ADD CHECK (at <= word::timestamptz)", func() {
			deleter.Do("DELETE FROM t; COMMIT")
		}))
		f.wantRows("SELECT id FROM t", "")
		f.admin.Do("INSERT INTO t VALUES (2, '1')")
	}
}

func TestAConversionReadsNowAsItsTransactionsTime(t *testing.T) {
	f := startEmpty(t)
	f.admin.Do("CREATE TABLE t (id int PRIMARY KEY, at text); CREATE INDEX by_time ON t (at); INSERT INTO t VALUES (1, 'now'), (2, 'now')")
	open := f.owner.Connect()
	open.Do("BEGIN; INSERT INTO t VALUES (3, 'now')")
	f.must(f.alterHeldAt("change.publishing", "ALTER TABLE t ALTER at TYPE timestamptz USING at::timestamptz", func() {
		f.admin.Do("DELETE FROM t WHERE id = 2; INSERT INTO t VALUES (4, 'now')")
	}))
	open.Do("COMMIT")
	f.wantRows("SELECT count(*), count(DISTINCT at) FROM t", "3|1")
	f.wantSound("by_time")
}

func TestAnUnlikeMachineConvertsNoIndexedColumn(t *testing.T) {
	f := startEmpty(t)
	f.admin.Do("CREATE TABLE t (id int PRIMARY KEY, x float8, y float8); CREATE INDEX by_x ON t (x); INSERT INTO t VALUES (1, 0, 0), (2, 0, 0), (3, 0, 0)")
	deleteElsewhere := func() {
		f.owner.SetFault("expr.other-machine", true)
		f.admin.Do("DELETE FROM t WHERE id = (SELECT max(id) FROM t)")
		f.owner.SetFault("expr.other-machine", false)
	}
	err := f.alterHeldAt("change.publishing", "ALTER TABLE t ALTER x TYPE float8 USING exp(x)", deleteElsewhere)
	f.want("with an index", testcluster.Code(err), pgerr.NotInPrerequisiteState)
	f.must(f.alterHeldAt("change.publishing", "ALTER TABLE t ALTER y TYPE float8 USING exp(y)", deleteElsewhere))
	f.admin.Do("ALTER TABLE t ALTER x TYPE float8 USING exp(x)")
	f.wantRows("SELECT * FROM t", "1|1|1")
	f.wantSound("by_x")
}

func TestACheckOnNowIsAddedBesideInserts(t *testing.T) {
	f := startEmpty(t)
	f.admin.Do("CREATE TABLE t (created timestamptz DEFAULT now()); INSERT INTO t DEFAULT VALUES")
	const add = "ALTER TABLE t ADD CONSTRAINT past CHECK (created <= now())"
	// The backfill, the side log's replay and the writer itself judge these rows.
	for _, point := range []string{"change.logging", "change.built", "change.publishing"} {
		f.must(f.alterHeldAt(point, add, func() { f.admin.Do("INSERT INTO t DEFAULT VALUES") }))
		f.admin.Do("ALTER TABLE t DROP CONSTRAINT past")
		err := f.alterHeldAt(point, add, func() { f.admin.Do("INSERT INTO t VALUES (now() + interval '1 day')") })
		f.want("with an unfit row at "+point, testcluster.Code(err), pgerr.CheckViolation)
		f.admin.Do("DELETE FROM t WHERE created > now()")
	}
}

func TestAnOpenBlockIsHeldOnlyToTheChecksThatItHasMissed(t *testing.T) {
	f := startEmpty(t)
	const fresh = "CONSTRAINT fresh CHECK (at >= statement_timestamp())"
	f.admin.Do("CREATE TABLE t (began timestamptz DEFAULT now(), at timestamptz DEFAULT statement_timestamp(), " + fresh + ")")
	block := f.owner.Connect()
	block.Do("BEGIN; INSERT INTO t DEFAULT VALUES")
	f.admin.Do("ALTER TABLE t ADD CHECK (began >= now()) NOT VALID")
	f.want("its own rows", block.Int("SELECT count(*) FROM t"), int64(1))
	block.Do("COMMIT")

	block.Do("BEGIN; INSERT INTO t DEFAULT VALUES")
	f.admin.Do("ALTER TABLE t DROP CONSTRAINT fresh")
	block.Do("INSERT INTO t (at) VALUES ('2001-01-01')")
	f.admin.Do("ALTER TABLE t ADD " + fresh + " NOT VALID")
	block.Fails(pgerr.CheckViolation, "COMMIT")
}
