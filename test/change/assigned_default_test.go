package change

import (
	"testing"

	"ledgerline/internal/base/pgerr"
)

func TestAnOpenUpdateDoesNotCommitAReplacedDefault(t *testing.T) {
	const (
		setup = `CREATE TABLE parent (id int PRIMARY KEY); INSERT INTO parent VALUES (1), (2), (5);
			CREATE TABLE t (id int PRIMARY KEY, d int DEFAULT 1, bare int, at timestamp DEFAULT now(), p int DEFAULT 1 REFERENCES parent ON DELETE SET DEFAULT);
			INSERT INTO t VALUES (1, 5, 5, NULL, 5), (2, 1, NULL, NULL, NULL)`
		update, replace = "BEGIN; UPDATE t SET d = DEFAULT WHERE id = 1", "ALTER TABLE t ALTER d SET DEFAULT 2"
		retry           = pgerr.SerializationFailure
	)
	runAcross(t, setup, []acrossCase{
		{update, replace, "COMMIT", retry},
		{update, replace + "| ALTER TABLE t ALTER d SET DEFAULT 1", "COMMIT", retry},
		{update, "ALTER TABLE t ALTER d TYPE text |" + replace, "TABLE t; COMMIT", retry},
		{update + "; SAVEPOINT s; UPDATE t SET d = DEFAULT; ROLLBACK TO s", replace, "COMMIT", retry},
		{"BEGIN; UPDATE t SET (d, bare) = (3, DEFAULT)", "ALTER TABLE t ALTER bare SET DEFAULT 2", "COMMIT", retry},
		{"BEGIN; UPDATE t SET at = DEFAULT FROM parent WHERE p = parent.id", "ALTER TABLE t ALTER at SET DEFAULT now() + '1 day'", "COMMIT", retry},
		{"BEGIN; INSERT INTO t (id, d) VALUES (1, 7) ON CONFLICT (id) DO UPDATE SET d = DEFAULT", replace, "COMMIT", retry},
		{"BEGIN; DELETE FROM parent WHERE id = 5", "ALTER TABLE t ALTER p SET DEFAULT 2", "COMMIT", retry},

		{"BEGIN; UPDATE t SET d = 1, bare = DEFAULT", replace, "UPDATE t SET d = DEFAULT WHERE id = 1; COMMIT", ""},
		{update, replace, "UPDATE t SET d = DEFAULT WHERE id = 1; COMMIT", ""},
		{update, "ALTER TABLE t ALTER d TYPE numeric | ALTER TABLE t ALTER d DROP DEFAULT", "COMMIT", ""},
		{update, "ALTER TABLE t DROP d", "COMMIT", ""},
		{"BEGIN; UPDATE t SET bare = 0; SAVEPOINT s; UPDATE t SET d = DEFAULT; ROLLBACK TO s", replace, "COMMIT", ""},
		{update + ";" + replace + "; ALTER TABLE t ADD w int DEFAULT 3; UPDATE t SET w = DEFAULT WHERE id = 1", "SELECT 1", "COMMIT", ""},
	})
}

func TestAnUpsertOrAReinsertDoesNotCommitAReplacedDefault(t *testing.T) {
	const (
		setup = `CREATE TABLE t (id int PRIMARY KEY, d text DEFAULT 'old', bare int, at timestamp DEFAULT now());
			INSERT INTO t VALUES (1, 'other', 5, NULL), (2, 'old', NULL, NULL)`
		orSet    = " ON CONFLICT (id) DO UPDATE SET "
		upsert   = "BEGIN; INSERT INTO t (id) VALUES (1)" + orSet
		reinsert = "DELETE FROM t WHERE id = 1; INSERT INTO t (id) VALUES (1)"
		replace  = "ALTER TABLE t ALTER d SET DEFAULT 'new'"
		first    = "ALTER TABLE t ALTER bare SET DEFAULT 2"
		later    = "ALTER TABLE t ALTER at SET DEFAULT now() + '1 day'"
		all      = replace + "|" + first + "|" + later
		retry    = pgerr.SerializationFailure
	)
	runAcross(t, setup, []acrossCase{
		{upsert + "d = excluded.d", replace, "COMMIT", retry},
		{upsert + "bare = excluded.bare", first, "COMMIT", retry},
		{upsert + "at = coalesce(t.at, excluded.at)", later, "COMMIT", retry},
		{upsert + "(d, bare) = (SELECT excluded.d, 1)", replace, "COMMIT", retry},
		{"BEGIN; INSERT INTO t (d, id) VALUES ('given', 2), (DEFAULT, 1)" + orSet + "d = excluded.d", replace, "COMMIT", retry},
		{"BEGIN; " + reinsert, replace, "COMMIT", retry},
		{"BEGIN; " + reinsert + "; UPDATE t SET d = 'given' WHERE id = 1", first, "COMMIT", retry},
		{"BEGIN; DELETE FROM t WHERE id = 1; INSERT INTO t (id) VALUES (3); UPDATE t SET id = 1 WHERE id = 3", replace, "COMMIT", retry},

		{"BEGIN; INSERT INTO t VALUES (1, 'old', NULL, now())" + orSet + "d = excluded.d, bare = excluded.bare, at = excluded.at", all, "COMMIT", ""},
		{upsert + "d = 'old', at = now()", all, "COMMIT", ""},
		{upsert + "d = excluded.d WHERE t.bare = 0", all, "COMMIT", ""},
		{"BEGIN; INSERT INTO t (id) VALUES (1), (2)" + orSet + "d = coalesce(t.d, excluded.d), bare = coalesce(excluded.bare, t.bare)", all, "COMMIT", ""},
		{"BEGIN; DELETE FROM t WHERE id = 1; INSERT INTO t VALUES (1, 'given', 1)", replace + "|" + first, "COMMIT", ""},
		{"BEGIN; DELETE FROM t WHERE id = 1; UPDATE t SET id = 1", all, "COMMIT", ""},
		{"BEGIN; UPDATE t SET id = id; SAVEPOINT s; " + reinsert + "; ROLLBACK TO s", all, "COMMIT", ""},
		{"BEGIN; " + reinsert, "ALTER TABLE t ADD w int DEFAULT 3, ADD made timestamp DEFAULT now()", "COMMIT", ""},
	})
}
