package layers

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"slices"
	"strings"
	"testing"
)

// The directories of internal, bottom first. One may import only from those
// on earlier lines of its own list, from those of shared, and from itself.
var (
	shared = []string{
		"wire fault pulse",
		"pgerr",
	}
	database = []string{
		"disk socket",
		"admission rawtime pace spool datum explore utilization",
		"extsort raftlog transport expr",
		"port control relay",
		"clock tablefile",
		"store",
		"replica catalog",
		"shard placement lease",
		"txn",
		"table",
		"backfill",
		"change",
		"sql",
		"pgwire",
		"node",
	}
	// The tools know the database only as a user does, over SQL and HTTP.
	tools = []string{
		"flood progress scrape supervisor",
		"admin testcluster",
		"workload torture",
		"demo",
	}
)

// below returns what a directory may import, and whether it has a place at all.
func below(dir string) (allowed []string, placed bool) {
	for _, stack := range [][]string{database, tools} {
		allowed = []string{dir}
		for _, line := range slices.Concat(shared, stack) {
			if slices.Contains(strings.Fields(line), dir) {
				return allowed, true
			}
			allowed = append(allowed, strings.Fields(line)...)
		}
	}
	return nil, false
}

func TestImportsPointDownward(t *testing.T) {
	internal := os.DirFS("../../internal")
	err := fs.WalkDir(internal, ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		dir, _, _ := strings.Cut(path, "/")
		allowed, placed := below(dir)
		if !placed {
			t.Errorf("internal/%s has no place among the layers: give it one in this test", dir)
			return fs.SkipDir
		}
		file, err := parser.ParseFile(token.NewFileSet(), "../../internal/"+path, nil, parser.ImportsOnly)
		if err != nil {
			return err
		}
		for _, spec := range file.Imports {
			imported, ours := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), "ledgerline/internal/")
			if top, _, _ := strings.Cut(imported, "/"); ours && !slices.Contains(allowed, top) {
				t.Errorf("internal/%s imports %s, which is not below it", path, imported)
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}
