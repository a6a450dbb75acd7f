package layers

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	looksLikeSQL = regexp.MustCompile(`\b(SELECT|WHERE|AND|FROM) `)
	call         = regexp.MustCompile(`([.\w%]*[a-z_])\(`)
	// The grammar has these, so no function of a user can stand in for them.
	syntaxLikeCalls = []string{"array", "coalesce", "greatest", "least"}
)

// These tools run as a superuser. A call without its schema would run a user's overload if that fitted the arguments better.
func TestTheToolsThatCopyDataCallNoUsersFunction(t *testing.T) {
	files, _ := filepath.Glob("../../internal/tools/*/*.go")
	checked := 0
	for _, name := range files {
		if !slices.Contains([]string{"backup", "pgimport", "replay"}, filepath.Base(filepath.Dir(name))) || strings.HasSuffix(name, "_test.go") {
			continue
		}
		file, err := parser.ParseFile(token.NewFileSet(), name, nil, 0)
		if err != nil {
			t.Fatal(err)
		}
		for node := range ast.Preorder(file) {
			if literal, ok := node.(*ast.BasicLit); ok && looksLikeSQL.MatchString(literal.Value) {
				checked++
				for _, found := range call.FindAllStringSubmatch(literal.Value, -1) {
					if !strings.Contains(found[1], ".") && !slices.Contains(syntaxLikeCalls, found[1]) {
						t.Errorf("%s calls %s without pg_catalog in %s", name, found[1], literal.Value)
					}
				}
			}
		}
	}
	if checked < 50 {
		t.Errorf("only %d statements have been found", checked)
	}
}
