package backup

import (
	"slices"
	"testing"

	"ledgerline/internal/tools/backup"
	"ledgerline/internal/tools/testcluster"
)

// Neither the rows of a backup nor its changes have a generated column, so the columns after one must not shift.
func TestGeneratedColumnsAreComputedAgain(t *testing.T) {
	t.Parallel()
	small := testcluster.Options{Nodes: 1, Shards: 2, Flags: []string{"--retention", "1h"}}
	source := testcluster.Start(t, small)
	from, incremental := source.Node(1).Connect(), options(source, t.TempDir())
	incremental.Incremental = true
	from.Do(`CREATE TABLE keyed ("Twice" varchar(3) GENERATED ALWAYS AS (s || s) STORED UNIQUE, id int PRIMARY KEY, s text DEFAULT ') STORED');
		CREATE TABLE keyless (a int, b int GENERATED ALWAYS AS (a + c) STORED NOT NULL, c int); CREATE TABLE constant (a int GENERATED ALWAYS AS (1) STORED)`)
	for _, change := range []string{
		"INSERT INTO keyed (id, s) VALUES (1, 'a'), (2, 'b'); INSERT INTO keyless (a, c) VALUES (1, 2), (1, 2), (3, 4); INSERT INTO constant DEFAULT VALUES",
		"ALTER TABLE keyed ADD next int GENERATED ALWAYS AS (id + 1) STORED",
		`UPDATE keyed SET s = 'c', id = 5 WHERE id = 1; DELETE FROM keyed WHERE id = 2; INSERT INTO keyed (id, s) VALUES (3, 'a');
			UPDATE keyless SET c = 9 WHERE a = 1; DELETE FROM keyless WHERE b = 7; INSERT INTO constant DEFAULT VALUES`,
	} {
		from.Do(change)
		must(backup.Backup(t.Context(), incremental))
	}
	target := testcluster.Start(t, small)
	if summary := must(backup.Restore(t.Context(), options(target, incremental.Dir))); summary.Changes == 0 {
		t.Error("the restore has replayed no change")
	}
	to := target.Node(1).Connect()
	for _, query := range []string{"TABLE keyed ORDER BY id", "TABLE keyless", "TABLE constant", "SELECT statement FROM ledgerline.definitions ORDER BY 1"} {
		if got, want := to.Rows(query), from.Rows(query); !slices.Equal(got, want) {
			t.Errorf("%s: got %q, want %q", query, got, want)
		}
	}
}
