package layers

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// A reader who skims a condition must not miss a change of state. So the header of
// an if or a switch may only declare variables, or make a call and test its error.
func TestNoHeaderHidesASideEffect(t *testing.T) {
	files := token.NewFileSet()
	err := filepath.WalkDir("../..", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") {
			return err
		}
		file, err := parser.ParseFile(files, path, nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		for node := range ast.Preorder(file) {
			var init ast.Stmt
			var condition ast.Expr
			switch header := node.(type) {
			case *ast.IfStmt:
				init, condition = header.Init, header.Cond
			case *ast.SwitchStmt:
				init = header.Init
			}
			if init != nil && !isPlainHeader(init, condition) {
				t.Errorf("%s: move this statement to a line of its own", files.Position(init.Pos()))
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

func isPlainHeader(init ast.Stmt, condition ast.Expr) bool {
	assignment, ok := init.(*ast.AssignStmt)
	if !ok {
		return false
	}
	if assignment.Tok == token.DEFINE {
		return true
	}
	comparison, ok := condition.(*ast.BinaryExpr)
	return ok && isNamed("err")(comparison.X) && isNamed("nil")(comparison.Y) &&
		len(assignment.Rhs) == 1 && slices.ContainsFunc(assignment.Lhs, isNamed("err"))
}

func isNamed(name string) func(ast.Expr) bool {
	return func(e ast.Expr) bool {
		ident, ok := e.(*ast.Ident)
		return ok && ident.Name == name
	}
}
