package bind

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// An array of a composite type holds records, each in the form that its type prints. Unlike a record it has a type
// of its own (datum.Type.IsRowArray), so it is never taken for an array of text. It comes only from a cast, ARRAY[...],
// or a routine's parameter or variable, and no stored text may have one. RefuseRecords refuses it with the records, so it
// can only be counted, printed, subscripted, unnested, and given to a routine.

// countsElements lists the functions that take an array, and look at no element.
var countsElements = []string{"cardinality", "array_length", "array_lower", "array_upper", "array_ndims", "array_dims", "generate_subscripts", "unnest"}

// RowArrayType returns the type that n names, if that is an array of a composite type.
func (b *Binder) RowArrayType(n *pg.TypeName) (_ datum.Type, ok bool) {
	if t := b.Routines.RowType(n); t != nil && t.Composite && len(n.ArrayBounds) > 0 && (b.Version == 0 || b.Version >= wire.V7) {
		return datum.RowType(uint32(t.ID)).ArrayOf(), true
	}
	return datum.Type{}, false
}

// isTransient reports whether the text is a statement's, which is bound anew for each schema and stored nowhere.
func (b *Binder) isTransient() bool {
	return b.Functions != nil && b.OnLiteral == nil && !b.Pins.isStored
}

// ElementFields returns those of the rows in an array.
func (b *Binder) ElementFields(array datum.Type) ([]expr.Field, error) {
	return RowFields(b.Routines.Schema, catalog.TableID(array.RowsOf()))
}

// rowArray binds ARRAY[...] that is cast to an array of rows.
func (s clauseBinder) rowArray(a *pg.A_ArrayExpr, t datum.Type) (_ *expr.Expr, err error) {
	array := &expr.Expr{Op: expr.Array, Type: t, Args: make([]*expr.Expr, len(a.Elements))}
	for i := 0; i < len(a.Elements) && err == nil; i++ {
		array.Args[i], err = s.castToRow(a.Elements[i], catalog.TableID(t.RowsOf()))
	}
	return array, err
}

// arrayOfRecords returns nil unless all the elements are rows of one composite type.
func (b *Binder) arrayOfRecords(elements []*expr.Expr) *expr.Expr {
	t := b.typeOf(elements[0])
	if t.RowsOf() == 0 || !b.isTransient() || slices.ContainsFunc(elements, func(e *expr.Expr) bool { return b.typeOf(e) != t }) {
		return nil
	}
	if of := b.Routines.Schema.ObjectByID(catalog.TableID(t.RowsOf())); of == nil || !of.Composite {
		return nil
	}
	return &expr.Expr{Op: expr.Array, Type: t.ArrayOf(), Args: elements}
}

// toRowArray is coerce for an array of rows. It reads each field as its type, and prints it again. A client is told
// that a parameter is text, so it may also declare one so.
func (b *Binder) toRowArray(e *expr.Expr, t datum.Type, place expr.Coercion) (*expr.Expr, error) {
	switch {
	case e.Type == t:
		return e, nil
	case !b.isTransient():
		return nil, pgerr.Unsupported("an array of a composite type in this place")
	case b.FieldsOf(e) != nil, expr.CoercionOf(e.Type, t) > place:
		return nil, pgerr.New(pgerr.CannotCoerce, "cannot cast type %s to an array of a composite type", b.nameOf(e))
	}
	fields, err := b.ElementFields(t)
	if err != nil {
		return nil, err
	}
	if e.Op == expr.Param && !e.Type.Array {
		if e, err = b.coerce(e, textType, expr.Explicit); err != nil {
			return nil, err
		}
	}
	texts, err := b.coerce(e, textType.ArrayOf(), expr.Explicit)
	if err != nil {
		return nil, err
	}
	if e.Op == expr.Const && e.Type.Is(datum.Unknown) && !e.Value.IsNull() { // it keeps its meaning, however the plan is run
		texts = b.spellRows(texts, fields)
	}
	element, err := b.readRow(expr.NewColumn(0, textType), ColumnsOf(fields), expr.Explicit)
	f := &expr.Func{Name: "rows", Args: []datum.Type{texts.Type}, Result: t, Volatility: expr.Stable}
	f.Eval = func(env *expr.Env, args expr.Args) (datum.Datum, error) {
		return expr.MapElements(env, args.At(0), element)
	}
	return expr.NewCall(f, texts), err
}

// FieldReaders returns for each field of a record the expression that makes its value from expr.ParseRecord's result.
func (b *Binder) FieldReaders(fields []expr.Field) (readers []*expr.Expr, _ error) {
	columns := ColumnsOf(fields)
	if err := b.readFields(columns); err != nil {
		return nil, err
	}
	for _, column := range columns {
		readers = append(readers, column.Merged)
	}
	return readers, nil
}

// fieldOfRelation binds (t).name, where t is a relation. For any other node it returns nil.
func (s clauseBinder) fieldOfRelation(n *pg.A_Indirection) *expr.Expr {
	ref, name := n.Arg.GetColumnRef(), n.Indirection[0].GetString_()
	if ref == nil || name == nil || len(n.Indirection) > 1 || !s.isTransient() {
		return nil
	}
	if _, isVariable := s.Variables.find([]string{ref.Fields[0].GetString_().GetSval()}); isVariable {
		return nil
	}
	relation := s.wholeRow(ref)
	if relation.Row != nil { // an alias has renamed its columns
		return nil
	}
	found, _ := Scope{relation}.lookUp(name.Sval, true, nil)
	return found
}

// FieldsOfNull returns the fields of NULL::type, which tells a function what rows to return.
func (b *Binder) FieldsOfNull(function string, n *pg.Node) (fields []expr.Field, _ error) {
	cast := n.GetTypeCast()
	if !cast.GetArg().GetAConst().GetIsnull() || len(cast.TypeName.ArrayBounds) > 0 || !b.isTransient() {
		return nil, pgerr.Unsupported("%s in a stored definition, or with any first argument but NULL::type,", function)
	}
	t := b.Routines.RowType(cast.TypeName)
	if t == nil {
		_, err := b.TypeName(cast.TypeName)
		return nil, cmp.Or(err, error(pgerr.Unsupported("%s for this type", function)))
	}
	for _, field := range FieldsOfTable(t) {
		if field.Type.Kind.IsReg() || field.Collation != "" {
			return nil, pgerr.Unsupported("the column %q in %s", field.Name, function)
		}
		fields = append(fields, expr.Field{Name: field.Name, Type: field.Type})
	}
	if fields == nil {
		return nil, pgerr.Unsupported("%s for a type without columns", function)
	}
	return fields, nil
}
