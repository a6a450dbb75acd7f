package torture

import (
	"os"
	"testing"

	"ledgerline/internal/testcluster"
	"ledgerline/internal/torture"
)

// run does a run, and keeps its history and logs if the test fails.
func run(t *testing.T, config torture.Config) *torture.Report {
	t.Helper()
	dir, err := os.MkdirTemp("", "ledgerline-torture-")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Log("the history and the logs are in", dir)
		} else if err := os.RemoveAll(dir); err != nil {
			t.Error(err)
		}
	})
	config.Dir, config.Binary = dir, testcluster.Binary(t)
	report, err := torture.Run(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	t.Log(report)
	return report
}
