package backup

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"ledgerline/internal/tools/backup"
	"ledgerline/internal/tools/testcluster"
)

// restoreAsWritten backs up a table t, and restores it with a part of its definition as an earlier release wrote that.
func restoreAsWritten(t *testing.T, create, now, earlier string) error {
	t.Helper()
	c := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1})
	conn, dir := c.Node(1).Connect(), t.TempDir()
	conn.Do(create)
	must(backup.Backup(t.Context(), options(c, dir)))
	conn.Do("DROP TABLE t")

	path := filepath.Join(dir, "manifest.json")
	var sealed struct{ Manifest json.RawMessage }
	if err := json.Unmarshal(must(os.ReadFile(path)), &sealed); err != nil || !bytes.Contains(sealed.Manifest, []byte(now)) {
		t.Fatalf("the manifest lacks %q: %v", now, err)
	}
	text := bytes.Replace(sealed.Manifest, []byte(now), []byte(earlier), 1)
	if err := os.WriteFile(path, fmt.Appendf(nil, `{"sha256":"%x","manifest":%s}`, sha256.Sum256(text), text), 0o600); err != nil {
		t.Fatal(err)
	}
	_, err := backup.Restore(t.Context(), options(c, dir))
	if err != nil && !strings.Contains(err.Error(), "restoring the") {
		t.Fatal(err)
	}
	return err
}

func TestAnEarlierBackupOfABpcharColumnIsRestored(t *testing.T) {
	t.Parallel()
	if err := restoreAsWritten(t, "CREATE TABLE t AS SELECT 'abc'::bpchar AS a", "a bpchar", "a character"); err != nil {
		t.Error(err)
	}
}

func TestAnEarlierBackupOfARegclassColumnIsRestored(t *testing.T) {
	t.Parallel()
	if err := restoreAsWritten(t, "CREATE TABLE t AS SELECT 'pg_class' AS a", "a text", "a regclass"); err != nil {
		t.Error(err)
	}
}

func TestAnEarlierBackupOfAWiderIdentityIsRestored(t *testing.T) {
	t.Parallel()
	if err := restoreAsWritten(t, "CREATE TABLE t (id int GENERATED ALWAYS AS IDENTITY); ALTER SEQUENCE t_id_seq AS bigint", "AS bigint ", ""); err != nil {
		t.Error(err)
	}
}

func TestAnEarlierBackupOfAnIdentityBeyondItsLimitIsRestored(t *testing.T) {
	t.Parallel()
	const create = "CREATE TABLE t (id smallint GENERATED ALWAYS AS IDENTITY); SELECT setval('t_id_seq', 12345)"
	if err := restoreAsWritten(t, create, ", 12345,", ", 100000,"); err != nil {
		t.Error(err)
	}
}

func TestAMaterializedViewThatNamesAUserIsRestored(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1})
	conn, dir := c.Node(1).Connect(), t.TempDir()
	conn.Do("CREATE USER u; CREATE MATERIALIZED VIEW m AS SELECT has_table_privilege('u', 'pg_class', 'SELECT')")
	must(backup.Backup(t.Context(), options(c, dir)))
	conn.Do("DROP MATERIALIZED VIEW m; DROP USER u")
	if _, err := backup.Restore(t.Context(), options(c, dir)); err != nil {
		t.Fatal(err)
	}
	conn.Do("SELECT * FROM m")
}

func TestAnEarlierBackupOfAnArrayThatStartsAtZeroIsRestored(t *testing.T) {
	t.Parallel()
	if err := restoreAsWritten(t, "CREATE TABLE t AS SELECT '[0:1]={1,2}' AS a", "a text", "a smallint[]"); err != nil {
		t.Error(err)
	}
}

func TestAnEarlierBackupOfAnEnumWithABuiltInNameIsRestored(t *testing.T) {
	t.Parallel()
	old, dir := testcluster.Start(t, testcluster.Options{Release: "32c6bd69", Nodes: 1, Shards: 1}), t.TempDir()
	for _, statement := range []string{
		`CREATE TYPE tsvector AS ENUM ('q', '::tsvector'); CREATE TYPE "bit" AS ENUM ('drill')`,
		`CREATE TABLE t (x tsvector DEFAULT '::tsvector', y "bit"[] CHECK (y[1] = 'drill'))`,
		"INSERT INTO t VALUES ('q', '{drill}')",
	} {
		old.Node(1).Connect().Do(statement)
	}
	must(backup.Backup(t.Context(), options(old, dir)))
	c := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1})
	restoreWhole(t, options(c, dir))
	conn := c.Node(1).Connect()
	conn.Do("INSERT INTO t DEFAULT VALUES")
	expect(t, conn, "SELECT string_agg(concat(x, y), ' ' ORDER BY x) FROM t", "q{drill} ::tsvector")
}
