package change

import (
	"errors"
	"testing"

	"ledgerline/internal/tools/knownbug"
)

// A rename waits for no writer. See journal 2576.
func TestKnownBugAWriterCommitsIntoARenamedTableAfterItsCopy(t *testing.T) {
	f := startEmpty(t)
	f.admin.Do("CREATE TABLE log (id int); CREATE TABLE archive (id int)")
	writer := f.owner.Connect()
	writer.Do("BEGIN; INSERT INTO log VALUES (1)")
	f.admin.Do("ALTER TABLE log RENAME TO old")
	f.admin.Do("INSERT INTO archive SELECT * FROM old")
	committed := writer.Try("COMMIT") == nil
	f.admin.Do("DROP TABLE old")
	var bug error
	if committed && f.admin.Int("SELECT count(*) FROM archive") == 0 {
		bug = errors.New("an acknowledged row has missed the copy of a table that nobody could name any more")
	}
	knownbug.Expect(t, bug)
}

// The lock on a unique value is named by its index, which a REINDEX replaces.
func TestKnownBugAReindexFailsAnOpenUpsert(t *testing.T) {
	f := startEmpty(t)
	f.admin.Do("CREATE TABLE hits (id serial PRIMARY KEY, page text CONSTRAINT by_page UNIQUE); INSERT INTO hits (page) VALUES ('other')")
	const upsert = "INSERT INTO hits (page) VALUES ('home') ON CONFLICT (page) DO NOTHING"
	writer := f.owner.Connect()
	writer.Do("BEGIN; " + upsert)
	f.admin.Do("REINDEX INDEX by_page")
	f.admin.Do(upsert) // which should wait
	knownbug.Expect(t, writer.Try("COMMIT"))
}
