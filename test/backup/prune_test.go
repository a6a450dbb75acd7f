package backup

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"ledgerline/internal/tools/backup"
)

func TestAChainOutlivesItsOldestFiles(t *testing.T) {
	t.Parallel()
	_, conn, chain := startChain(t, "CREATE TABLE t (n int PRIMARY KEY)")
	path := func(name string) string { return filepath.Join(chain.Dir, name) }
	var moments []int64 // the one with n rows is at n-1
	extend := func(fullEvery time.Duration) backup.Summary {
		conn.Do(fmt.Sprintf("INSERT INTO t VALUES (%d)", len(moments)))
		moments, chain.FullEvery = append(moments, conn.Int("SELECT ledgerline.snapshot()")), fullEvery
		return must(backup.Backup(t.Context(), chain))
	}
	covers := func(periods int) {
		t.Helper()
		if got := must(backup.Verify(t.Context(), chain.Dir)).Covers; len(got) != periods {
			t.Fatalf("the chain covers %q, and should have %d full backups", got, periods)
		}
	}
	prune := func(since time.Time) (int, error) {
		removed, _, err := backup.Prune(t.Context(), chain.Dir, since)
		return removed, err
	}
	extend(time.Hour)                // link 1
	extend(time.Nanosecond)          // 2, and the full 3
	third := extend(time.Nanosecond) // 4, and the full 5
	extend(0)                        // 6
	covers(3)
	if removed := must(prune(time.Now().Add(-time.Hour))); removed != 0 {
		t.Errorf("%d files are gone that a restore within the hour needs", removed)
	}

	// A bucket's expiry takes the first full backup, and leaves its increments.
	for _, name := range append(must(filepath.Glob(path("0-*.zst"))), path("manifest.json")) {
		must(0, os.Remove(name))
	}
	covers(2)
	must(0, os.WriteFile(path("000001.notes"), nil, 0o600))
	must(prune(third.TakenAt.Add(-time.Nanosecond)))
	covers(2)
	if left := must(filepath.Glob(path("00000[12].*"))); len(left) != 1 || left[0] != path("000001.notes") {
		t.Errorf("of the first increments, these are left: %q", left)
	}

	// Neither the next run nor a restore of the latest moment reads an older manifest.
	intact := must(os.ReadFile(path("000004.manifest.json")))
	must(0, os.Truncate(path("000004.manifest.json"), 5))
	if s := extend(time.Hour); s.Changes != 2 { // 7
		t.Errorf("the increments since the last full backup have %d changes", s.Changes)
	}
	must(0, os.WriteFile(path("000004.manifest.json"), intact, 0o600))

	// A full backup that has lost a file takes the place of no other, and is not built upon.
	must(0, os.Remove(must(filepath.Glob(path("000005.0-*.zst")))[0]))
	if _, err := prune(time.Now()); err == nil {
		t.Error("the last good backup was pruned")
	}
	extend(0) // the full 8
	extend(0) // 9
	expect(t, conn, "SELECT count(*) FROM pg_replication_slots", "1")
	conn.Do("DROP TABLE t")
	chain.At = fmt.Sprint(moments[2])
	restoreWhole(t, chain)
	expect(t, conn, "SELECT count(*) FROM t", "3")

	must(prune(time.Now().Add(time.Hour)))
	covers(1)
	refused(t, "does not cover")(backup.Restore(t.Context(), chain))
	conn.Do("DROP TABLE t")
	chain.At = ""
	restoreWhole(t, chain)
	expect(t, conn, "SELECT count(*) FROM t", "7")
}
