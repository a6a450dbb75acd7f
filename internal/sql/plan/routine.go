package plan

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/sql/logical"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// Routines returns how a binder finds a schema's routines.
func (o Options) Routines(schema *catalog.Schema) bind.Routines {
	object := func(name *pg.RangeVar) *catalog.Table { return schema.Object(o.Find(schema, name)) }
	has := func(name *pg.RangeVar) bool { return schema.Has(o.Find(schema, name)) }
	return bind.Routines{Schema: schema, Object: object, HasRelation: has, Path: o.Path, ImpliedExtensions: o.ImpliedExtensions, Find: func(name *pg.RangeVar) (found []*catalog.Table) {
		all := schema.Overloads(name.Relname)
		if len(all) == 0 {
			return nil
		}
		for namespace := range o.Searched(schema, name) {
			for _, t := range all {
				isUnseen := o.Path.Unseen != "" && strings.Contains(o.Path.Unseen, schema.Mark(t))
				if t.Namespace == namespace && !isUnseen && !slices.ContainsFunc(found, func(earlier *catalog.Table) bool { return earlier.Name == t.Name }) {
					found = append(found, t)
				}
			}
		}
		return found
	}}
}

func (p *planner) noteRoutine(_ *pg.FuncCall, routine *catalog.Table) {
	if !slices.Contains(p.plan.Routines, routine) {
		p.plan.Routines = append(p.plan.Routines, routine)
	}
}

// call plans CALL as a query that has the procedure in its FROM.
func (p *planner) call(s *pg.CallStmt) (Node, error) {
	if len(p.binder.Overloads(s.Funccall)) == 0 {
		return nil, pgerr.New(pgerr.UndefinedFunction, "procedure %s does not exist", bind.BuiltinName(s.Funccall.Funcname))
	}
	p.binder.Procedure = s.Funccall
	call := pg.MakeListNode([]*pg.Node{{Node: &pg.Node_FuncCall{FuncCall: s.Funccall}}, nil})
	query := syntax.Select(pg.MakeColumnRefNode([]*pg.Node{pg.MakeAStarNode()}, -1))
	query.GetSelectStmt().FromClause = []*pg.Node{pg.MakeSimpleRangeFunctionNode([]*pg.Node{call})}
	root, err := p.statement(query)
	p.plan.Command = "CALL"
	if err == nil && p.plan.Columns[0].Type.Is(datum.Void) {
		p.plan.Columns = nil
	}
	return root, err
}

// Expression returns the one value that a plan computes, if that needs no execution. Otherwise it returns nil.
func (p *Plan) Expression() *expr.Expr {
	var list []*expr.Expr
	root := p.Root
	if project, ok := root.(*Project); ok {
		root, list = project.Input, project.Exprs
	}
	values, ok := root.(*Values)
	if !ok || len(values.Lists) != 1 || len(list)+len(values.Lists[0]) != 1 || len(p.Columns) != 1 || p.Command != "SELECT" {
		return nil
	}
	if len(list) == 0 {
		list = values.Lists[0]
	}
	if list[0].NeedsStatement() {
		return nil
	}
	return list[0]
}

// maxNestedFields bounds the fields of the rows in a result, which rows within rows would multiply without end.
const maxNestedFields = 10_000

// noteRecords gives the result's columns that hold rows their fields.
func (p *planner) noteRecords(result logical.Result) error {
	count := 0
	var describe func([]bind.Column) []Column
	describe = func(fields []bind.Column) (described []Column) {
		count += len(fields)
		for i := 0; i < len(fields) && count <= maxNestedFields; i++ {
			described = append(described, Column{Name: fields[i].Name, Type: fields[i].Type, Collation: fields[i].Collation, Origin: fields[i].Origin,
				Fields: describe(p.binder.FieldsOf(fields[i].Merged))})
		}
		return described
	}
	for i := range p.plan.Columns {
		p.plan.Columns[i].Collation = p.binder.Columns[result.IDs[i]].Collation
		if fields := p.binder.Columns[result.IDs[i]].Fields; fields != nil {
			p.plan.Columns[i].Fields = describe(fields)
		}
	}
	if count > maxNestedFields {
		return pgerr.New(pgerr.ProgramLimitExceeded, "the rows within a result can have at most %d fields", maxNestedFields)
	}
	return nil
}
