package backup

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"ledgerline/internal/tools/backup/place"
)

// Whoever can write to a backup's directory must not be able to aim the command at other files.
func TestABackupWritesNothingOutsideItsDirectory(t *testing.T) {
	dir, victim := t.TempDir(), filepath.Join(t.TempDir(), "victim")
	if err := writeManifest(t.Context(), place.Dir(dir), planFile, &manifest{Format: format, Parts: []part{{File: "../victim"}}}); err != nil {
		t.Fatal(err)
	}
	if _, err := readPlan(t.Context(), place.Dir(dir), false); err == nil {
		t.Error("a plan with a file outside the directory is resumed")
	}

	if err := os.Symlink(victim, filepath.Join(dir, "0.zst.partial")); err != nil {
		t.Fatal(err)
	}
	if err := place.Dir(dir).Write(t.Context(), "0.zst", func(io.Writer) error { return nil }); err != nil {
		t.Fatal(err)
	}
	if _, err := os.Stat(victim); err == nil {
		t.Error("a link has been followed")
	}
}
