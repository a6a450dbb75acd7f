//go:build clients

package clients

import (
	"os"
	"path/filepath"
	"testing"
)

// TestPrisma compares what Prisma's client gets from Ledgerline and from PostgreSQL. The client has no
// native engine. "prisma migrate" needs one, which npm does not carry, so the script applies the migrations itself.
func TestPrisma(t *testing.T) {
	t.Parallel()
	_, ours := startLedgerline(t, 1)
	postgres := startPostgres(t)
	project := t.TempDir()
	must(t, os.CopyFS(project, os.DirFS("testdata/prisma")))
	must(t, os.Symlink(installed("node/node_modules"), filepath.Join(project, "node_modules")))
	ours.env = []string{"CHECKPOINT_DISABLE=1"} // no check for updates
	generate := ours.command("node_modules/.bin/prisma", "generate", "--schema", "schema.prisma")
	generate.Dir = project
	ours.output(generate)
	script := filepath.Join(project, "use.js")
	wantSame(t, "the output", ours.run("node", script), postgres.run("node", script))
}
