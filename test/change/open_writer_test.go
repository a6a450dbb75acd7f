package change

import (
	"fmt"
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

// A rename by itself waits for no writer. If one committed afterwards, its rows could miss a copy of the table.
func TestAWriterDoesNotCommitIntoARenamedTable(t *testing.T) {
	f := startEmpty(t)
	writer := f.owner.Connect()
	const insert = "INSERT INTO @.log VALUES (1, 1)"
	for i, c := range []struct {
		before, ddl, after string
		commits            bool
	}{
		{insert, "ALTER TABLE @.log RENAME TO old", "", false},
		{insert, "ALTER SCHEMA @ RENAME TO old_@", "", false},
		{insert, "ALTER SCHEMA @ RENAME TO old_@; CREATE SCHEMA @; CREATE TABLE @.log (id int)", "", false},
		{insert, "CREATE SCHEMA old_@ | ALTER TABLE @.log SET SCHEMA old_@", "", false},
		{insert, "ALTER TABLE @.log RENAME TO old | ALTER TABLE @.old ALTER v TYPE text", "TABLE @.old", false},
		{insert, "ALTER TABLE @.other RENAME TO old", "", true},
		{"INSERT INTO @.other VALUES (1)", "ALTER TABLE @.log RENAME TO old", "INSERT INTO @.old VALUES (1)", true},
		{"SAVEPOINT s; " + insert + "; ROLLBACK TO s", "ALTER SCHEMA @ RENAME TO old_@", "INSERT INTO old_@.log VALUES (1)", true},
		{insert + "; ALTER TABLE @.log RENAME TO old; ALTER SCHEMA @ RENAME TO old_@", "", "", true},
		{"SAVEPOINT s; ALTER TABLE @.log RENAME TO old; INSERT INTO @.old VALUES (1); ROLLBACK TO s", "", insert, true},
	} {
		in := strings.NewReplacer("@", fmt.Sprint("s", i)).Replace
		f.admin.Do(in("CREATE SCHEMA @; CREATE TABLE @.log (id int PRIMARY KEY, v int); CREATE TABLE @.other (id int); CREATE VIEW @ AS SELECT id FROM @.log; INSERT INTO @.log VALUES (0)"))
		writer.Do(in("BEGIN; " + c.before))
		for transaction := range strings.SplitSeq(c.ddl, "|") {
			f.admin.Do(in(transaction))
		}
		err := writer.Try(in(c.after + "; COMMIT"))
		stored := f.admin.Int(in("SELECT max(id) FROM @")) == 1
		if stored != c.commits || c.commits && err != nil || !c.commits && testcluster.Code(err) != pgerr.SerializationFailure {
			t.Errorf("%q, open across %q: the commit gave %v, and stored is %t", c.before, c.ddl, err, stored)
		}
	}
}

func TestAUniqueValueStaysLockedAcrossAReindex(t *testing.T) {
	f := startEmpty(t)
	f.admin.Do("CREATE TABLE hits (id serial PRIMARY KEY, page text CONSTRAINT by_page UNIQUE, n int DEFAULT 1); INSERT INTO hits (page) VALUES ('other')")
	const insert, orUpdate = "INSERT INTO hits (page) VALUES ('home')", " ON CONFLICT (page) DO UPDATE SET n = hits.n + 1"
	writer, rival := f.owner.Connect(), f.owner.Connect()
	for _, c := range []struct {
		reindex, rival string
		code           pgerr.Code
		n              string
	}{
		{"REINDEX INDEX by_page", insert + orUpdate, "", "2"},
		{"REINDEX TABLE hits", insert, pgerr.UniqueViolation, "1"},
		{"BEGIN; REINDEX INDEX by_page; COMMIT", "BEGIN; " + insert + orUpdate + "; COMMIT", "", "2"},
	} {
		writer.Do("BEGIN; " + insert + orUpdate)
		f.admin.Do(c.reindex)
		f.admin.Do(c.reindex)
		done := rival.Go(c.rival)
		f.eventually("the rival to wait or end", func() bool {
			return len(done) > 0 || f.admin.Int("SELECT count(*) FROM pg_locks WHERE NOT granted AND index_name = 'by_page'") > 0
		})
		writer.Do("COMMIT")
		if err := <-done; testcluster.Code(err) != c.code {
			t.Errorf("after %q, %q gave %v", c.reindex, c.rival, err)
		}
		f.wantRows("DELETE FROM hits WHERE page = 'home' RETURNING n", c.n)
	}
}
