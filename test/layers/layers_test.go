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

// serverLayers are the directories of internal, bottom first. A package may import
// from its own layer and from those before it.
var serverLayers = []string{"base", "resource", "value", "net", "storage", "cluster", "kv", "schema", "table", "jobs", "sql", "node"}

// importable returns the layers that a layer may import, or nil if it is unknown.
func importable(layer string) []string {
	if layer == "tools" {
		// The tools know the database only as a user does, over SQL and HTTP. They
		// share its error codes, and the benchmark's client shares its timer settings.
		return []string{"base", "resource", "tools"}
	}
	return serverLayers[:slices.Index(serverLayers, layer)+1]
}

func TestImportsPointDownward(t *testing.T) {
	internal := os.DirFS("../../internal")
	err := fs.WalkDir(internal, ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		layer, _, _ := strings.Cut(path, "/")
		allowed := importable(layer)
		if len(allowed) == 0 {
			t.Errorf("internal/%s has no place among the layers: give it one in this test", layer)
			return fs.SkipDir
		}
		file, err := parser.ParseFile(token.NewFileSet(), "../../internal/"+path, nil, parser.ImportsOnly)
		if err != nil {
			return err
		}
		for _, spec := range file.Imports {
			imported, ours := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), "ledgerline/internal/")
			top, _, _ := strings.Cut(imported, "/")
			if ours && !slices.Contains(allowed, top) {
				t.Errorf("internal/%s imports %s, which is not below it", path, imported)
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}
