package change

import (
	"fmt"
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
	"ledgerline/internal/tools/tier"
)

const besideSchema = `
	DROP TABLE IF EXISTS t, renamed, parent, parent2, other, made CASCADE; DROP TYPE IF EXISTS plan, plan2 CASCADE; DROP SEQUENCE IF EXISTS s, s2, t_n_seq CASCADE;
	CREATE TYPE plan AS ENUM ('basic', 'pro'); CREATE SEQUENCE s;
	CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE other (id serial PRIMARY KEY);
	CREATE TABLE t (id int PRIMARY KEY, e plan, label text, p int); CREATE INDEX by_p ON t (p);
	INSERT INTO parent VALUES (1); INSERT INTO t VALUES (1, 'basic', 'basic', 1), (2, 'pro', 'pro', 1), (3, 'pro', 'basic', NULL)`

// ddlBesideJobs has each kind of DDL, on the job's table and on each thing that a job can name.
var ddlBesideJobs = []string{
	"ALTER TYPE plan RENAME VALUE 'basic' TO 'free'; ALTER TYPE plan RENAME VALUE 'pro' TO 'basic'",
	"ALTER TYPE plan ADD VALUE 'trial' BEFORE 'basic'",
	"ALTER TYPE plan RENAME TO plan2; CREATE TYPE plan AS ENUM ('pro', 'basic')",
	"DROP TYPE plan CASCADE",
	"ALTER SEQUENCE s RENAME TO s2; CREATE SEQUENCE s",
	"ALTER SEQUENCE s RESTART",
	"ALTER SEQUENCE s MAXVALUE 4 CYCLE",
	"ALTER SEQUENCE s OWNED BY parent.id",
	"DROP SEQUENCE s CASCADE",
	"DROP SEQUENCE s; CREATE SEQUENCE s",
	"ALTER SEQUENCE other_id_seq RENAME TO s2",
	"ALTER TABLE other DROP id CASCADE",
	"TRUNCATE other RESTART IDENTITY",
	"DROP TABLE other CASCADE",
	"CREATE SEQUENCE t_n_seq",
	"CREATE TABLE made (a int); CREATE INDEX new_index ON made (a)",
	"ALTER TABLE parent RENAME TO parent2; CREATE TABLE parent (id int PRIMARY KEY)",
	"ALTER TABLE parent RENAME id TO key",
	"ALTER TABLE parent ALTER id TYPE text",
	"ALTER TABLE parent DROP CONSTRAINT parent_pkey CASCADE",
	"TRUNCATE parent",
	"DROP TABLE parent CASCADE",
	"ALTER TABLE t RENAME TO renamed",
	"ALTER TABLE t RENAME label TO name",
	"ALTER TABLE t DROP p",
	"ALTER TABLE t ALTER p TYPE bigint",
	"ALTER TABLE t ALTER p SET DEFAULT 1",
	"ALTER INDEX by_p RENAME TO by_parent",
	"DROP INDEX by_p",
	"TRUNCATE t",
	"DROP TABLE t",
	"CREATE VIEW v AS SELECT id, e, label FROM t",
	"CREATE TABLE made (id int REFERENCES t)",
	"CREATE TABLE made (LIKE t INCLUDING ALL)",
	"COMMENT ON TYPE plan IS 'plans'; COMMENT ON SEQUENCE s IS 'numbers'",
}

// DDL that runs while a job does must be refused, or leave what it would have left before that job or after it.
func TestEveryKindOfDDLBesideEveryKindOfJob(t *testing.T) {
	tier.Long(t)
	for _, job := range []struct{ name, point, statement string }{
		{"enum to text", "change.built", "ALTER TABLE t ALTER e TYPE text"},
		{"text to enum", "change.built", "ALTER TABLE t ALTER label TYPE plan USING label::plan"},
		{"through an enum", "change.built", "ALTER TABLE t DROP e, ALTER label TYPE bool USING label::plan > 'basic'"},
		{"check", "change.built", "ALTER TABLE t ADD CHECK (e::text <> 'free')"},
		{"default", "change.filling", "ALTER TABLE t ADD n int DEFAULT nextval('s')"},
		{"another's serial", "change.built", "ALTER TABLE t ADD n int UNIQUE DEFAULT nextval('other_id_seq')"},
		{"new default", "change.built", "ALTER TABLE t ALTER p SET DEFAULT nextval('s'), ADD CHECK (id > 0)"},
		{"serial", "change.filling", "ALTER TABLE t ADD n serial"},
		{"foreign key", "change.keys-scanned", "ALTER TABLE t ADD FOREIGN KEY (p) REFERENCES parent"},
		{"primary key", "change.built", "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (e, id)"},
		{"index", "change.built", "CREATE UNIQUE INDEX new_index ON t (e, id) WHERE e = 'basic'"},
		{"reindex", "change.built", "REINDEX INDEX by_p"},
	} {
		for _, how := range []string{"alone", "detached", "in a block"} {
			if job.name == "reindex" && how != "alone" {
				continue
			}
			t.Run(job.name+" "+how, func(t *testing.T) { testDDLBesideJob(t, job.point, job.statement, how) })
		}
	}
}

// startJob returns the job's outcome. A detached one holds no lock, and one in a block stays hidden until the commit.
func startJob(conn *testcluster.Conn, statement, how string) <-chan error {
	switch how {
	case "in a block":
		return conn.Go("BEGIN; " + statement + "; COMMIT")
	case "detached":
		conn.Do("SET ledgerline.detach = on")
		id := conn.Int(statement)
		conn.Do("RESET ledgerline.detach")
		return conn.Go("SELECT ledgerline.wait_job($1)", id)
	}
	return conn.Go(statement)
}

func testDDLBesideJob(t *testing.T, heldAt, job, how string) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1)
	owner, other, point := n.Connect(), n.Connect(), n.Point(heldAt)
	other.Do("SET lock_timeout = 50")
	const write = "INSERT INTO t (id, e, label) VALUES (4, 'basic', 'basic')"
	var done <-chan error
	for _, ddl := range ddlBesideJobs {
		if done == nil {
			owner.Do(besideSchema)
			point.HoldNext()
			done = startJob(owner, job, how)
			point.AwaitHeld()
		}
		err := other.Try("BEGIN; " + ddl + "; COMMIT")
		if code := testcluster.Code(err); code == pgerr.ObjectInUse || code == pgerr.LockNotAvailable {
			other.Do("ROLLBACK")
			continue
		}
		other.Do("ROLLBACK")
		wrote := other.Try(write) == nil
		point.Release()
		failure := <-done
		owner.Do("ROLLBACK")
		got := outcome(owner, failure, err, wrote)
		done = nil

		var want []string
		orders := []string{"jdw", "dwj", "djw", "wjd"} // of the job, the DDL and the write
		if code := testcluster.Code(failure); how == "in a block" && (code == pgerr.SerializationFailure || code == pgerr.DuplicateTable) {
			orders = []string{"dw"} // the second of two transactions to change one object fails, and must leave nothing
		}
		for _, order := range orders {
			owner.Do(besideSchema)
			errs := map[rune]error{'j': failure}
			for _, step := range order {
				errs[step] = owner.Try(map[rune]string{'j': job, 'd': ddl, 'w': write}[step])
			}
			want = append(want, outcome(owner, errs['j'], errs['d'], errs['w'] == nil))
			if want[len(want)-1] == got {
				want = nil
				break
			}
		}
		if want != nil {
			t.Errorf("%s (%v; the job: %v) left\n%s\nwhich no order of the statements does:\n%s", ddl, err, failure, got, strings.Join(want, "\n\n"))
		}
	}
	point.Release()
	if done != nil {
		if err := <-done; err != nil {
			t.Error(err)
		}
	}
}

// outcome describes the schema and the rows after one more insert. Which row has which number in the column n does not matter.
func outcome(conn *testcluster.Conn, job, ddl error, wrote bool) string {
	lines := []string{fmt.Sprintf("job: %t, DDL: %t, writes: %t, %t", job == nil, ddl == nil, wrote, conn.Try("INSERT INTO t (id, e) VALUES (5, 'basic')") == nil)}
	for _, query := range []string{
		"SELECT statement FROM ledgerline.definitions WHERE statement NOT LIKE 'SELECT setval%' ORDER BY 1",
		"SELECT (to_jsonb(t) - 'n')::text FROM t ORDER BY id",
		"SELECT count(n) - count(DISTINCT n) FROM t",
	} {
		rows, _ := conn.TryRows(query) // the table or the column may not exist
		lines = append(lines, rows...)
	}
	return strings.Join(lines, "\n")
}

// The job does not exist yet when the DDL runs, but does when that commits.
func TestDDLThatIsOlderThanAJobCannotTakeItsNames(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1)
	owner, other, built := n.Connect(), n.Connect(), n.Point("change.built")
	for ddl, job := range map[string]string{
		"ALTER TYPE plan RENAME VALUE 'basic' TO 'free'": "ALTER TABLE t ALTER e TYPE text",
		"ALTER SEQUENCE s RENAME TO s2":                  "ALTER TABLE t ADD n int UNIQUE DEFAULT nextval('s')",
	} {
		owner.Do(besideSchema)
		other.Do("BEGIN; " + ddl)
		built.Hold()
		done := owner.Go(job)
		built.AwaitHeld()
		other.Fails(pgerr.ObjectInUse, "COMMIT")
		built.Release()
		if err := <-done; err != nil {
			t.Error(err)
		}
	}
}
