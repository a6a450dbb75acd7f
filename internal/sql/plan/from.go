package plan

import (
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/catalog"
	"ledgerline/internal/datum"
	"ledgerline/internal/expr"
	"ledgerline/internal/pgerr"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/sql/syntax"
)

// Database is the name of the one database.
const Database = "ledgerline"

// A result is a node, and the columns that its rows begin with.
type result struct {
	node    Node
	columns []Column
}

// A source is what FROM names: a table, whose Scan is made once the demand on it
// is known, or else a node.
type source struct {
	scope bind.Scope
	table *catalog.Table
	node  Node
}

func (p *planner) from(items []*pg.Node) (source, error) {
	if len(items) == 0 {
		return source{node: &Values{Rows: [][]*expr.Expr{nil}}}, nil
	}
	if len(items) > 1 || items[0].GetJoinExpr() != nil {
		return source{}, pgerr.Unsupported("JOIN")
	}
	switch item := items[0].Node.(type) {
	case *pg.Node_RangeVar:
		if view := p.view(item.RangeVar); view != nil {
			return derived(result{&Call{Source: view}, view.Columns}, item.RangeVar.Relname, item.RangeVar.Alias)
		}
		return p.tableSource(item.RangeVar)
	case *pg.Node_RangeSubselect:
		inner, err := p.query(item.RangeSubselect.Subquery.GetSelectStmt(), nil)
		if err != nil {
			return source{}, err
		}
		return derived(inner, "", item.RangeSubselect.Alias)
	case *pg.Node_RangeFunction:
		return p.functionSource(item.RangeFunction)
	}
	return source{}, pgerr.Unsupported("TABLESAMPLE, XMLTABLE or JSON_TABLE")
}

// systemName is the key of a System's maps.
func systemName(parts ...string) string {
	parts = slices.DeleteFunc(parts, func(part string) bool { return part == "" || part == "pg_catalog" })
	return strings.Join(parts, ".")
}

func (p *planner) view(name *pg.RangeVar) *Source {
	return p.System.Views[systemName(name.Schemaname, name.Relname)]
}

// Public reports whether a name refers to the schema that holds the tables.
func (o Options) Public(name *pg.RangeVar) bool {
	return (name.Schemaname == "public" || name.Schemaname == "" && !o.NoPublic) &&
		(name.Catalogname == "" || name.Catalogname == Database)
}

// Table looks a table up.
func (o Options) Table(schema *catalog.Schema, name *pg.RangeVar) (*catalog.Table, error) {
	if o.Public(name) {
		if t := schema.Table(name.Relname); t != nil {
			return t, nil
		}
		if _, index := schema.Index(name.Relname); index != nil {
			return nil, bind.At(pgerr.New(pgerr.WrongObjectType, "%q is an index", name.Relname), name.Location)
		}
	}
	full := strings.TrimLeft(name.Catalogname+"."+name.Schemaname+"."+name.Relname, ".")
	return nil, bind.At(pgerr.New(pgerr.UndefinedTable, "relation %q does not exist", full), name.Location)
}

// TableRelation returns the columns of t as expressions may name them.
func TableRelation(t *catalog.Table) bind.Relation {
	relation := bind.Relation{Name: t.Name}
	for slot, column := range t.Columns {
		if !column.Hidden {
			relation.Columns = append(relation.Columns, bind.Column{Name: column.Name, Type: column.Type, Slot: slot})
		}
	}
	return relation
}

func (p *planner) tableSource(name *pg.RangeVar) (source, error) {
	if p.view(name) != nil {
		return source{}, bind.At(pgerr.New(pgerr.WrongObjectType, "%q is not a table", name.Relname), name.Location)
	}
	t, err := p.Table(p.Schema, name)
	if err != nil {
		return source{}, err
	}
	p.plan.UsesTables, p.plan.Offline = true, p.plan.Offline || t.Offline
	scope, err := aliased(TableRelation(t), name.Alias)
	return source{scope: scope, table: t}, err
}

func derived(inner result, name string, alias *pg.Alias) (source, error) {
	relation := bind.Relation{Name: name}
	for slot, column := range inner.columns {
		relation.Columns = append(relation.Columns, bind.Column{Name: column.Name, Type: column.Type, Slot: slot})
	}
	scope, err := aliased(relation, alias)
	return source{scope: scope, node: inner.node}, err
}

func aliased(relation bind.Relation, alias *pg.Alias) (bind.Scope, error) {
	if alias == nil {
		return bind.Scope{relation}, nil
	}
	if len(alias.Colnames) > len(relation.Columns) {
		return nil, pgerr.New(pgerr.InvalidColumnReference, "table %q has %d columns available but %d columns specified",
			alias.Aliasname, len(relation.Columns), len(alias.Colnames))
	}
	relation.Name = alias.Aliasname
	for i, name := range syntax.Names(alias.Colnames) {
		relation.Columns[i].Name = name
	}
	return bind.Scope{relation}, nil
}

func (p *planner) functionSource(item *pg.RangeFunction) (source, error) {
	call := item.Functions[0].GetList().Items[0]
	if item.Ordinality || item.IsRowsfrom || len(item.Coldeflist) > 0 {
		return source{}, pgerr.Unsupported("WITH ORDINALITY, ROWS FROM or a column definition list")
	}
	rows, err := p.function(call)
	if err != nil {
		return source{}, err
	}
	if len(rows.columns) == 1 && item.Alias != nil {
		rows.columns = []Column{{item.Alias.Aliasname, rows.columns[0].Type}}
	}
	return derived(rows, bind.ColumnName(call), item.Alias)
}

func functionName(call *pg.Node) string {
	return systemName(syntax.Names(call.GetFuncCall().GetFuncname())...)
}

// returnsSet reports whether n calls a function that returns rows.
func (p *planner) returnsSet(n *pg.Node) bool {
	name := functionName(n)
	return name == "generate_series" || p.System.Sets[name] != nil
}

var inFunction = bind.Clause{Name: "functions in FROM"}

// function plans a call as a source of rows. An ordinary function gives one.
func (p *planner) function(n *pg.Node) (result, error) {
	if !p.returnsSet(n) {
		value, err := p.binder.Expr(n, nil, inFunction)
		if err != nil {
			return result{}, err
		}
		return result{&Values{Rows: [][]*expr.Expr{{value}}}, []Column{{bind.ColumnName(n), value.Type}}}, nil
	}
	call, set := n.GetFuncCall(), p.System.Sets[functionName(n)]
	if set == nil {
		return p.series(call)
	}
	if len(call.Args) != len(set.Args) {
		return result{}, noSuchFunction(call)
	}
	args := make([]*expr.Expr, len(call.Args))
	for i, arg := range call.Args {
		var err error
		if args[i], err = p.binder.Typed(arg, nil, inFunction, set.Args[i]); err != nil {
			return result{}, err
		}
	}
	return result{&Call{set, args}, set.Columns}, nil
}

func noSuchFunction(call *pg.FuncCall) error {
	name := strings.Join(syntax.Names(call.Funcname), ".")
	return bind.At(pgerr.New(pgerr.UndefinedFunction, "function %s does not exist for these arguments", name), call.Location)
}

// seriesKinds are the types of generate_series, each wider than the one before.
var seriesKinds = []datum.Kind{datum.Int4, datum.Int8, datum.Numeric, datum.Timestamp, datum.TimestampTZ}

func (p *planner) series(call *pg.FuncCall) (result, error) {
	widest := 0
	for _, arg := range call.Args {
		e, err := p.binder.Untyped(arg, nil, inFunction)
		if err != nil {
			return result{}, err
		}
		kind := e.Type.Kind
		if kind == datum.Date {
			kind = datum.TimestampTZ
		}
		widest = max(widest, slices.Index(seriesKinds, kind))
	}
	item := seriesKinds[widest].Type()
	args, types := call.Args, []datum.Type{item, item, item}
	if item.Is(datum.Timestamp) || item.Is(datum.TimestampTZ) {
		types[2] = datum.Interval.Type()
	} else if len(args) == 2 {
		args = append(slices.Clip(args), pg.MakeAConstIntNode(1, -1))
	}
	if len(args) != len(types) {
		return result{}, noSuchFunction(call)
	}
	series := &Series{}
	for i, into := range []**expr.Expr{&series.Start, &series.Stop, &series.Step} {
		var err error
		if *into, err = p.binder.Typed(args[i], nil, inFunction, types[i]); err != nil {
			return result{}, err
		}
	}
	operands := bind.Scope{{Columns: []bind.Column{{Name: "item", Type: item}, {Name: "step", Type: types[2], Slot: 1}}}}
	sum := pg.MakeAExprNode(pg.A_Expr_Kind_AEXPR_OP, []*pg.Node{pg.MakeStrNode("+")}, columnRef("item"), columnRef("step"), -1)
	var err error
	series.Advance, err = p.binder.Expr(sum, operands, inFunction)
	return result{series, []Column{{"generate_series", item}}}, err
}

func columnRef(name string) *pg.Node {
	return pg.MakeColumnRefNode([]*pg.Node{pg.MakeStrNode(name)}, -1)
}

// setInTargets moves a call that returns rows from the select list of a query
// without FROM, as in SELECT generate_series(1, 3), to where it belongs.
func (p *planner) setInTargets(targets []*pg.Node, at int) (source, []*pg.Node, error) {
	const hidden = "?set?"
	target := targets[at].GetResTarget()
	rows, err := p.function(target.Val)
	if err != nil {
		return source{}, nil, err
	}
	if len(rows.columns) > 1 {
		rows = asRecords(rows)
	}
	name := target.Name
	if name == "" {
		name = bind.ColumnName(target.Val)
	}
	targets = slices.Clone(targets)
	targets[at] = pg.MakeResTargetNodeWithNameAndVal(name, columnRef(hidden), target.Location)
	scope := bind.Scope{{Columns: []bind.Column{{Name: hidden, Type: rows.columns[0].Type, Hidden: true}}}}
	return source{scope: scope, node: rows.node}, targets, nil
}

// asRecords prints each row as PostgreSQL prints a record.
func asRecords(rows result) result {
	record := &expr.Func{Name: "row", Result: datum.Text.Type(), Volatility: expr.Volatile, TakesNulls: true}
	record.Eval = func(env *expr.Env, args expr.Args) (datum.Datum, error) {
		fields := make([]string, args.Len())
		for i := range fields {
			if args.At(i).IsNull() {
				continue
			}
			fields[i] = string(datum.AppendText(nil, rows.columns[i].Type, args.At(i), env.Zone))
			if fields[i] == "" || strings.ContainsAny(fields[i], "\"\\(), \t\r\n") {
				fields[i] = `"` + strings.NewReplacer(`"`, `""`, `\`, `\\`).Replace(fields[i]) + `"`
			}
		}
		return datum.NewText("(" + strings.Join(fields, ",") + ")"), nil
	}
	var fields []*expr.Expr
	for slot, column := range rows.columns {
		record.Args = append(record.Args, column.Type)
		fields = append(fields, expr.NewColumn(slot, column.Type))
	}
	return result{&Project{rows.node, []*expr.Expr{expr.NewCall(record, fields...)}}, []Column{{Type: record.Result}}}
}

// valuesSource plans VALUES (...), (...). Each column takes the type that its items have in common.
func (p *planner) valuesSource(lists []*pg.Node) (source, error) {
	width, err := valuesWidth(lists)
	if err != nil {
		return source{}, err
	}
	values := &Values{Rows: make([][]*expr.Expr, len(lists))}
	columns := make([]Column, width)
	for i := range columns {
		items := make([]*pg.Node, len(lists))
		for row, list := range lists {
			items[row] = list.GetList().Items[i]
		}
		column, err := p.binder.Common(items, nil, bind.Clause{Name: "VALUES"})
		if err != nil {
			return source{}, err
		}
		for row, item := range column {
			values.Rows[row] = append(values.Rows[row], item)
		}
		columns[i] = Column{"column" + strconv.Itoa(i+1), column[0].Type.Base()}
	}
	return derived(result{values, columns}, "*VALUES*", nil)
}

func valuesWidth(lists []*pg.Node) (int, error) {
	width := len(lists[0].GetList().Items)
	if !every(lists, func(list *pg.Node) bool { return len(list.GetList().Items) == width }) {
		return 0, pgerr.New(pgerr.SyntaxError, "VALUES lists must all be the same length")
	}
	return width, nil
}
