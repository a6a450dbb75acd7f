package pgimport

import (
	"context"
	"fmt"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// An import leaves out owners and privileges. That closes a table to all users, but would open a routine to them all. And one
// that is SECURITY DEFINER would run as the superuser that imports, whoever owns it in the source.

const describeRoutine = `SELECT NOT pg_catalog.has_function_privilege('public', p.oid, 'EXECUTE'), prosecdef AND NOT rolsuper, rolname::text
	FROM pg_catalog.pg_proc p JOIN pg_catalog.pg_roles r ON r.oid = proowner WHERE p.oid = $1::text::regprocedure`

// closingRoutine returns a CREATE FUNCTION, with a REVOKE in the same transaction if the routine would otherwise give users more than in the source.
func (r *run) closingRoutine(ctx context.Context, text string, create *pg.CreateFunctionStmt) (string, error) {
	signature, err := signatureOf(create)
	if err != nil {
		return "", refuse("%v\n%s", err, text)
	}
	var isClosed, gainsRights bool
	var owner string
	if err := r.source.QueryRow(ctx, describeRoutine, signature).Scan(&isClosed, &gainsRights, &owner); err != nil {
		return "", fmt.Errorf("reading the privileges of %s: %w", signature, err)
	}
	if gainsRights {
		fmt.Fprintf(r.Progress, "%s is SECURITY DEFINER, and will run as a superuser, not as %q. Give it an owner before you grant EXECUTE on it.\n", signature, owner)
	}
	if isClosed || gainsRights {
		text += ";\nREVOKE EXECUTE ON ROUTINE " + signature + " FROM PUBLIC"
	}
	return text, nil
}

// signatureOf returns a routine's name with the types of its inputs.
func signatureOf(create *pg.CreateFunctionStmt) (string, error) {
	routine := &pg.ObjectWithArgs{Objname: create.Funcname}
	for _, item := range create.Parameters {
		if p := item.GetFunctionParameter(); p.Mode != pg.FunctionParameterMode_FUNC_PARAM_OUT && p.Mode != pg.FunctionParameterMode_FUNC_PARAM_TABLE {
			routine.Objargs = append(routine.Objargs, &pg.Node{Node: &pg.Node_TypeName{TypeName: p.ArgType}})
		}
	}
	const drop = "DROP ROUTINE " // only a whole statement can be printed
	tree, err := pg.Parse(drop + "r")
	if err != nil {
		return "", err
	}
	tree.Stmts[0].Stmt.GetDropStmt().Objects[0].Node = &pg.Node_ObjectWithArgs{ObjectWithArgs: routine}
	text, err := pg.Deparse(tree)
	return strings.TrimPrefix(text, drop), err
}
