package layers

import (
	"strings"
	"testing"
)

func TestStatementsStreamsAndJobsContainThePanicsOfTheirGroups(t *testing.T) {
	for name, source := range readFiles(t, ".go") {
		layer, _, _ := strings.Cut(strings.TrimPrefix(name, "internal/"), "/")
		isPrivateWork := strings.HasPrefix(name, "internal/") && (layer == "sql" || layer == "table" || layer == "jobs")
		if isPrivateWork && !strings.HasSuffix(name, "_test.go") && strings.Contains(source, `"golang.org/x/sync/errgroup"`) {
			t.Errorf("%s uses errgroup, in which a panic stops the node: use contain.Group", name)
		}
	}
}
