package change

import (
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

func TestAWriteFailsTheNewColumnWhoseDefaultItCannotCompute(t *testing.T) {
	f := startEmpty(t)
	f.admin.Do("CREATE TABLE parent (id int PRIMARY KEY); INSERT INTO parent VALUES (1), (2), (3), (4)")
	const (
		reset  = "DROP TABLE IF EXISTS t; DROP SEQUENCE IF EXISTS s; CREATE SEQUENCE s MAXVALUE 2; CREATE TABLE t (id int PRIMARY KEY, a int); INSERT INTO t VALUES (1)"
		add    = "ALTER TABLE t ADD n int DEFAULT nextval('s')"
		insert = "INSERT INTO t VALUES (2), (3), (4)"
	)
	for _, statement := range []string{add, add + " UNIQUE", add + ", ADD FOREIGN KEY (id) REFERENCES parent"} {
		f.admin.Do(reset)
		err := f.alterHeldAt("change.filled", statement, func() { f.admin.Do(insert) })
		f.want(statement, testcluster.Code(err), pgerr.Code("2200H"))
		f.wantRows("SELECT * FROM t ORDER BY id", "1|NULL 2|NULL 3|NULL 4|NULL")
	}
	block := f.owner.Connect()
	for _, statements := range []string{add, add + "; ALTER TABLE t ALTER a TYPE text"} {
		f.admin.Do(reset)
		block.Do("BEGIN; " + statements)
		f.admin.Do(insert)
		block.Fails("2200H", "COMMIT")
		f.wantRows("SELECT * FROM t ORDER BY id", "1|NULL 2|NULL 3|NULL 4|NULL")
	}

	// Once the column is certain to come, no row may go without it.
	f.admin.Do(reset)
	f.must(f.alterHeldAt("change.validated", add, func() { f.admin.Fails("2200H", insert) }))
	f.wantRows("SELECT id, n IS NULL FROM t", "1|f")
}
