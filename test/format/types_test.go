package format

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"maps"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"unsafe"

	"ledgerline/internal/node"
	"ledgerline/internal/value/expr"
)

// Most messages are unexported, and a list of them would go stale. So these tests
// take the types from the table that the linker leaves for package reflect, and
// check against the sources that none is missing.

//go:linkname typelinks reflect.typelinks
func typelinks() (sections []unsafe.Pointer, offsets [][]int32)

// server makes the linker keep all of a node's types.
var server = node.Run

// serverTypes returns the server's named types, by names such as "shard.command".
var serverTypes = sync.OnceValue(func() map[string]reflect.Type {
	_ = fmt.Sprint(server == nil)
	found := map[string]reflect.Type{}
	sections, offsets := typelinks()
	for _, offset := range offsets[0] {
		var value any // an interface begins with a pointer to its type
		*(*unsafe.Pointer)(unsafe.Pointer(&value)) = unsafe.Add(sections[0], offset)
		pointer := reflect.TypeOf(value)
		if pointer.Kind() != reflect.Pointer {
			continue
		}
		typ := pointer.Elem()
		dir, ours := strings.CutPrefix(typ.PkgPath(), "ledgerline/")
		if ours && !isTool(dir) && !strings.Contains(typ.Name(), "go.shape") {
			found[shortName(typ)] = typ
		}
	}
	return found
})

// isTool reports whether a package is linked only because these tests use it.
func isTool(dir string) bool {
	return slices.Contains([]string{"format", "supervisor", "testcluster", "scrape", "plpgsql"}, filepath.Base(dir)) // the last only reads its parser's output
}

// shortName leaves import paths out of type arguments, so that moving a package changes no name.
func shortName(typ reflect.Type) string { return importPath.ReplaceAllString(typ.String(), "") }

// inspectSources visits the syntax of the server's files, with the name of each one's package.
func inspectSources(visit func(pkg string, n ast.Node)) {
	check(filepath.WalkDir("../../internal", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		file := must(parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution))
		ast.Inspect(file, func(n ast.Node) bool {
			visit(file.Name.Name, n)
			return true
		})
		return nil
	}))
}

// reach adds to seen a type and those of its parts.
func reach(typ reflect.Type, seen map[string]reflect.Type) {
	if seen[shortName(typ)] != nil || typ.PkgPath() != "" && !strings.HasPrefix(typ.PkgPath(), "ledgerline/") {
		return
	}
	seen[shortName(typ)] = typ
	if typ == reflect.TypeFor[expr.Expr]() { // its parts are not encoded field by field
		return
	}
	switch typ.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Array, reflect.Map:
		reach(typ.Elem(), seen)
	case reflect.Struct:
		for field := range typ.Fields() {
			reach(field.Type, seen)
		}
	}
}

// jsonRecords returns the structs that have a JSON tag, those that are listed
// because they have none, and their parts.
func jsonRecords(t *testing.T) map[string]reflect.Type {
	records := map[string]reflect.Type{}
	for _, name := range []string{"control.roleRecord", "backfill.Progress", "change.Duplicate"} {
		if serverTypes()[name] == nil {
			t.Fatalf("there is no type %s: if it was renamed, rename it here", name)
		}
		reach(serverTypes()[name], records)
	}
	for _, typ := range serverTypes() {
		if typ.Kind() != reflect.Struct {
			continue
		}
		for field := range typ.Fields() {
			if field.Tag.Get("json") != "" {
				reach(typ, records)
			}
		}
	}
	return records
}

// The names of a JSON record's fields are its format. To rename such a field in
// Go, give it a tag with the old name.
func TestJSONRecords(t *testing.T) {
	records := jsonRecords(t)
	var lines []string
	for _, name := range slices.Sorted(maps.Keys(records)) {
		if records[name].Kind() != reflect.Struct {
			continue
		}
		var fields []string
		for field := range records[name].Fields() {
			key, options, _ := strings.Cut(field.Tag.Get("json"), ",")
			if key == "" {
				key = field.Name
			}
			if field.IsExported() && key != "-" {
				fields = append(fields, strings.TrimSpace(fmt.Sprint(key, " ", field.Type.Kind(), " ", options)))
			}
		}
		if len(fields) > 0 && records[name] != reflect.TypeFor[expr.Expr]() {
			lines = append(lines, name+": "+strings.Join(fields, "; "))
		}
	}
	golden(t, "json-records", lines)
}

// The order of an enumeration is part of the format of whatever holds it. So are
// the letters that tell the kinds of the store's records apart.
func TestEnumerations(t *testing.T) {
	encoded := jsonRecords(t)
	for _, typ := range messageTypes(t) {
		reach(typ, encoded)
	}
	// These are written to frames and expressions directly.
	for _, name := range []string{"transport.kind", "transport.handshakeResult", "expr.Op"} {
		encoded[name] = serverTypes()[name]
	}
	var lines []string
	inspectSources(func(pkg string, n ast.Node) {
		block, ok := n.(*ast.GenDecl)
		if !ok || block.Tok != token.CONST || len(block.Specs) == 0 {
			return
		}
		first := block.Specs[0].(*ast.ValueSpec)
		line := pkg + ":"
		switch {
		case len(first.Values) == 0 || pkg == "pgerr": // PostgreSQL fixes the error codes
			return
		case first.Type != nil && encoded[pkg+"."+types.ExprString(first.Type)] != nil:
			line = pkg + "." + types.ExprString(first.Type) + ":"
		case !strings.HasSuffix(first.Names[0].Name, "Kind") || !strings.HasPrefix(types.ExprString(first.Values[0]), "'"):
			return
		}
		for _, spec := range block.Specs {
			constant := spec.(*ast.ValueSpec)
			line += " " + constant.Names[0].Name
			if len(constant.Values) > 0 {
				line += "=(" + types.ExprString(constant.Values[0]) + ")"
			}
		}
		lines = append(lines, line)
	})
	slices.Sort(lines)
	golden(t, "enumerations", lines)
}

func TestMethodNumbers(t *testing.T) {
	var lines []string
	inspectSources(func(_ string, n ast.Node) {
		call, ok := n.(*ast.CallExpr)
		if !ok || len(call.Args) != 2 || !endpointDeclaration.MatchString(types.ExprString(call.Fun)) {
			return
		}
		lines = append(lines, fmt.Sprintf("%3s %s %s", types.ExprString(call.Args[0]), types.ExprString(call.Args[1]), types.ExprString(call.Fun)))
	})
	slices.Sort(lines)
	golden(t, "methods", lines)
}

var (
	importPath          = regexp.MustCompile(`ledgerline/(\w+/)*`)
	endpointDeclaration = regexp.MustCompile(`^(\w+\.New(Method|OneWay|Stream)|NewStream)\b`)
)
