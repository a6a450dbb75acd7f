package bind

import (
	"slices"
	"strconv"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// There is no type for rows. But applications mostly use a whole row in order to turn it into JSON, so
// as an argument of these functions a row is bound as the object that it would become.
var rowsAsJSON = []string{
	"row_to_json", "to_json", "to_jsonb", "json_agg", "jsonb_agg", "json_object_agg", "jsonb_object_agg",
	"json_build_array", "jsonb_build_array", "json_build_object", "jsonb_build_object",
}

// arguments binds those of a function or an aggregate.
func (s clauseBinder) arguments(function string, nodes []*pg.Node) (args []*expr.Expr, err error) {
	if takesSequence(function) && len(nodes) > 0 {
		return s.sequenceArguments(nodes)
	}
	if !slices.Contains(rowsAsJSON, function) {
		return s.bindAll(nodes)
	}
	args = make([]*expr.Expr, len(nodes))
	for i, n := range nodes {
		args[i], err = s.rowAsJSON(n)
		switch {
		case err != nil:
			return nil, err
		case args[i] != nil:
		case function == "row_to_json" && i > 0:
			if args[i], err = s.bind(n); err != nil {
				return nil, err
			}
		default:
			if args[i], err = s.recordAsJSON(function, n); err != nil {
				return nil, err
			}
		}
	}
	return args, nil
}

// recordAsJSON binds an argument that is not spelled as a row, but may be a record.
func (s clauseBinder) recordAsJSON(function string, n *pg.Node) (*expr.Expr, error) {
	switch e, err := s.bind(n); {
	case err == nil && s.FieldsOf(e) != nil:
		return s.objectOf(e)
	case err == nil && function == "row_to_json":
		return nil, pgerr.New(pgerr.UndefinedFunction, "function row_to_json takes one row")
	default:
		return e, err
	}
}

// objectOf turns a record into JSON.
func (b *Binder) objectOf(record *expr.Expr) (*expr.Expr, error) {
	return b.overRecord(record, "row_to_json", func(fields []Column) (*expr.Expr, error) { return b.object(fields) })
}

// object makes JSON of the fields of a row.
func (b *Binder) object(fields []Column) (_ *expr.Expr, err error) {
	object := expr.NewCall(expr.Builtins(expr.RowToJSON)[0])
	for _, field := range fields {
		value := field.Expr()
		if value.Type.IsRowArray() {
			return nil, b.RefuseRecords("JSON", value)
		}
		if b.FieldsOf(value) != nil {
			if value, err = b.objectOf(value); err != nil {
				return nil, err
			}
		}
		object.Args = append(object.Args, expr.NewConst(datum.NewText(field.Name), textType), b.styled(value))
	}
	return object, nil
}

// rowAsJSON returns nil if n is not a row.
func (s clauseBinder) rowAsJSON(n *pg.Node) (*expr.Expr, error) {
	var fields []Column
	for i, field := range s.Spread(n.GetRowExpr().GetArgs(), s.scope) {
		value, err := s.bindKnown(field)
		if err != nil {
			return nil, err
		}
		fields = append(fields, Column{Name: "f" + strconv.Itoa(i+1), Merged: value})
	}
	if row, ok := s.rowVariable(n.GetColumnRef()); ok {
		object, err := s.object(s.fieldsAt(row))
		if err != nil {
			return nil, err
		}
		return nullIf(s.typedParam(row.param), object), nil
	}
	var isNull *expr.Expr
	if ref := n.GetColumnRef(); ref != nil {
		var err error
		if fields, isNull, err = s.asValue(s.wholeRow(ref)); err != nil {
			return nil, err
		}
	}
	object, err := s.object(fields)
	if err != nil || len(fields) == 0 {
		return nil, err
	}
	if err := s.Meter.Reserve(len(object.Args) * nodeBytes); err != nil || isNull == nil {
		return object, err
	}
	return nullIf(isNull, object), nil
}

// asValue returns the fields of the relation's whole row and, under an outer join, the condition that no row was found.
func (b *Binder) asValue(r Relation) (fields []Column, isNull *expr.Expr, err error) {
	if r.Row != nil {
		r.Columns = r.Row
	}
	fields = slices.DeleteFunc(slices.Clone(r.Columns), func(c Column) bool { return c.System })
	b.noteWholeRow(fields)
	switch {
	case !r.Nullable || len(fields) == 0:
		return fields, nil, nil
	case !slices.ContainsFunc(r.Columns, func(c Column) bool { return c.NotNull }):
		return nil, nil, pgerr.Unsupported("a whole row from an outer join, unless it is of a table with a NOT NULL column,")
	case r.RowID != nil:
		return fields, expr.NewIsNull(r.RowID), nil
	}
	var nulls []*expr.Expr // no one column will do: the snapshot may be older than its NOT NULL
	for _, field := range fields {
		nulls = append(nulls, expr.NewIsNull(field.Expr()))
	}
	return fields, expr.NewAnd(nulls...), nil
}

// noteWholeRow gives the fields of a relation's whole row nodes of their own, by which InWholeRow knows them.
func (b *Binder) noteWholeRow(fields []Column) {
	if b.Level == nil {
		return
	} else if b.inWholeRow == nil {
		b.inWholeRow = map[*expr.Expr]bool{}
	}
	for i, field := range fields {
		if field.Merged == nil {
			fields[i].Merged = field.Expr()
			b.inWholeRow[fields[i].Merged] = true
			column := &b.Columns[field.Slot]
			column.InInnerWholeRow = column.InInnerWholeRow || column.Level != b.Level
		}
	}
}

// InWholeRow reports whether a node reads its column as a part of a relation's whole row.
func (b *Binder) InWholeRow(column *expr.Expr) bool { return b.inWholeRow[column] }

// wholeRow returns the relation that t or t.* stands for, or one without columns.
func (s clauseBinder) wholeRow(ref *pg.ColumnRef) Relation {
	name := ref.Fields[0].GetString_().GetSval()
	if name == "" || len(ref.Fields) > 1 && !(len(ref.Fields) == 2 && isStar(ref)) {
		return Relation{}
	}
	for scope := range s.scopes {
		if !isStar(ref) && scope.HasColumn(name) {
			return Relation{}
		}
	}
	for scope := range s.scopes {
		if i := scope.Find(name); i >= 0 && scope[i].Forbidden == nil && (!scope[i].Scalar || scope[i].Of != 0) {
			s.HasStar = true
			return scope[i]
		} else if i >= 0 {
			break
		}
	}
	return Relation{}
}

// jsonSubscripts binds value['key'][0] as a path.
func (s clauseBinder) jsonSubscripts(value *expr.Expr, subscripts []*pg.Node) (*expr.Expr, error) {
	args := []*expr.Expr{value}
	for _, n := range subscripts {
		indices := n.GetAIndices()
		if indices == nil || indices.IsSlice {
			return nil, pgerr.New(pgerr.DatatypeMismatch, "jsonb subscript does not support slices or fields")
		}
		step, err := s.bindKnown(indices.Uidx)
		if err == nil && !step.Type.IsString() && !step.Type.Is(datum.Int4) && !step.Type.Is(datum.Int2) {
			err = pgerr.New(pgerr.DatatypeMismatch, "subscript type %s is not supported", step.Type)
		}
		if err == nil {
			step, err = s.coerce(step, textType, expr.Assignment)
		}
		if err != nil {
			return nil, err
		}
		args = append(args, step)
	}
	return s.function("jsonb_extract_path", args)
}

// CheckComparable refuses to sort, group or index by json, which has no equality.
func CheckComparable(t datum.Type) error {
	if t.Kind == datum.JSON {
		return pgerr.New(pgerr.UndefinedFunction, "could not identify an equality or ordering operator for type %s", t).WithHint("Cast the value to jsonb.")
	}
	return nil
}
