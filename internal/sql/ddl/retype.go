package ddl

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/sql/logical"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// changeType runs ALTER COLUMN TYPE. The rows are rewritten only if a stored value can change.
func (a *alterer) changeType(slot int, command *pg.AlterTableCmd) error {
	def, column := command.Def.GetColumnDef(), &a.table.Columns[slot]
	if slices.Contains(a.retyped, slot) {
		return pgerr.New(pgerr.FeatureNotSupported, "cannot alter type of column %q twice", column.Name)
	}
	if err := releaseColumn(a.table, slot, false, pgerr.FeatureNotSupported); err != nil {
		return err
	}
	a.retyped = append(a.retyped, slot)
	to, collation, err := a.columnType(def, column.Name)
	if err != nil {
		return err
	}
	value, err := a.conversion(slot, def.RawDefault, to)
	if err != nil {
		return err
	}
	if err := a.retypeDefault(column, to); err != nil {
		return err
	}
	converted := !a.keepsValues(value, slot)
	if converted {
		a.conversions = append(a.conversions, catalog.Conversion{Slot: slot, Value: value})
		column.Missing, column.Filled = nil, false
	}
	column.Type, column.Collation = to, collation
	return a.rebindUsers(slot, converted)
}

// conversion returns a column's new value in terms of the old row.
func (a *alterer) conversion(slot int, using *pg.Node, to datum.Type) (value *expr.Expr, err error) {
	column := a.old.Columns[slot]
	value = expr.NewColumn(slot, column.Type)
	if using != nil {
		if value, err = a.binder.Untyped(using, bind.Scope{logical.TableRelation(a.old)}, bind.Clause{Name: bind.InConversion}); err != nil {
			return nil, err
		}
		if value, err = a.withSequences(value); err != nil {
			return nil, err
		}
		if value.Contains((*expr.Expr).IsStoredCall) { // the job has no session, but an empty table needs none
			value = expr.NewRefusedCall(value.Type)
		}
	}
	switch {
	case expr.CoercionOf(value.Type, to) <= expr.Assignment:
	case using != nil:
		return nil, pgerr.New(pgerr.DatatypeMismatch, "result of USING clause for column %q cannot be cast automatically to type %s", column.Name, to.Base()).
			WithHint("You might need to add an explicit cast.")
	default:
		return nil, pgerr.New(pgerr.DatatypeMismatch, "column %q cannot be cast automatically to type %s", column.Name, to.Base()).
			WithHint("You might need to specify \"USING %s::%s\".", expr.QuoteIdentifier(column.Name), to)
	}
	return a.binder.AssignExpr(value, column.Name, to)
}

func (a *alterer) retypeDefault(column *catalog.Column, to datum.Type) (err error) {
	value := column.Default
	switch {
	case column.Identity != catalog.NoIdentity && !to.IsInteger():
		return errIdentityType
	case column.Identity != catalog.NoIdentity:
		old, sequence := column.Sequence, *column.Sequence
		changeKind(&sequence, to.Kind)
		column.Sequence = &sequence
		return a.checkNarrowed(old, &sequence)
	case column.Sequence != nil && expr.CoercionOf(datum.Int8.Type(), to) > expr.Assignment:
	case value == nil:
		return nil
	case value.Op == expr.Const && value.Value.IsNull():
		column.Default = nullOf(to)
		return nil
	case expr.CoercionOf(value.Type, to) <= expr.Assignment:
		if value.Op == expr.Cast && !value.Explicit && expr.CoercionOf(value.Args[0].Type, to) <= expr.Assignment {
			value = value.Args[0] // the cast was to the old type
		}
		column.Default, err = a.binder.AssignExpr(value, column.Name, to)
		return err
	case value.Op == expr.Const && value.Type.IsString() && (to.IsInteger() || to.Is(datum.Numeric) || to.Is(datum.Float8)):
		// PostgreSQL accepts this if the default was written as a number, which the binder has since made a string.
		if number, err := datum.ParseText(to.Base(), value.Value.Text(), nil); err == nil {
			column.Default, err = a.binder.AssignExpr(expr.NewConst(number, to.Base()), column.Name, to)
			return err
		}
	}
	return pgerr.New(pgerr.DatatypeMismatch, "default for column %q cannot be cast automatically to type %s", column.Name, to.Base())
}

// checkNarrowed refuses a narrower type for an identity column if the limits or the state of its sequence do not fit that.
func (a *alterer) checkNarrowed(old, sequence *catalog.Sequence) error {
	if sequence.Kind >= old.Type().Kind || fault.On("ddl.any-column-type") {
		return nil
	}
	last, _, err := a.Sequences.Last(a.Env.Context, old)
	if err != nil {
		return err
	}
	least, greatest := sequence.Limits()
	return checkSequence(sequence, least, greatest, &last)
}

// keepsValues reports whether a conversion leaves every value of a column as it is stored, in rows and in keys.
func (a *alterer) keepsValues(value *expr.Expr, slot int) bool {
	for ; value.Op == expr.Cast; value = value.Args[0] {
		if !widens(value.Args[0].Type, value.Type, a.Env.Zone.String() == "UTC") {
			return false
		}
	}
	return value.Op == expr.Column && value.Index == slot
}

// widens reports whether each value of one type is stored just as it would be after a cast to another.
func widens(from, to datum.Type, utc bool) bool {
	if from == to || from.Array != to.Array {
		return from == to
	}
	from, to = from.Elem(), to.Elem()
	roomier := to.Mod == 0 || from.Mod != 0 && to.Mod >= from.Mod
	isText := func(t datum.Type) bool { return t.Is(datum.Text) || t.Is(datum.Varchar) }
	isTimestamp := func(t datum.Type) bool { return t.Is(datum.Timestamp) || t.Is(datum.TimestampTZ) }
	switch {
	case from.IsInteger() && to.IsInteger():
		return from.Kind <= to.Kind
	case isText(from) && isText(to), from.Is(datum.Time) && to.Is(datum.Time):
		return roomier
	case isTimestamp(from) && isTimestamp(to):
		return roomier && (utc || from.Kind == to.Kind)
	case from.Is(datum.Numeric) && to.Is(datum.Numeric):
		// The scale must stay. Without one, an index stores the value beside its key, so it must be built again.
		return from.Mod != 0 && to.Mod >= from.Mod && uint16(from.Mod) == uint16(to.Mod)
	}
	return false
}

// rebindUsers binds the indexes and checks on a column again, for its new type. One whose results
// may differ must be built or validated again.
func (a *alterer) rebindUsers(slot int, converted bool) (err error) {
	t := a.table
	same := true
	rebind := func(e *expr.Expr) *expr.Expr {
		if err != nil || !slices.Contains(e.Columns(), slot) {
			return e
		}
		if a.old.Columns[slot].Collation != "" && t.Columns[slot].Collation == "" && e.Contains(bind.IsASCIICase) { // its text no longer says lower or upper
			err = pgerr.Unsupported("taking the collation from a column whose case an index or a constraint uses")
			return e
		}
		var bound *expr.Expr
		if bound, err = a.rebind(e); err != nil {
			return e
		}
		same = same && sameResults(e, bound)
		return bound
	}
	for i, old := range t.Indexes {
		ix := *old
		same, ix.Keys = true, slices.Clone(ix.Keys)
		for k := range ix.Keys {
			key := &ix.Keys[k]
			key.Expr = rebind(key.Expr)
			if err == nil && key.Class != "" {
				err = logical.CheckOperatorClass(key.Class, key.Expr.Type)
			} else if err == nil && old.Inverted() {
				err = retokenize(key)
				same = same && key.Tokens == old.Keys[k].Tokens
			}
		}
		ix.Predicate = rebind(ix.Predicate)
		if !same {
			ix.ID = 0
		}
		if err == nil {
			err = ix.Validate()
		}
		t.Indexes[i] = &ix
	}
	zoned := a.old.Columns[slot].Type.Elem().Is(datum.TimestampTZ) != t.Columns[slot].Type.Elem().Is(datum.TimestampTZ)
	for i, check := range t.Checks {
		same = !converted || !slices.Contains(check.Expr.Columns(), slot)
		t.Checks[i].Expr = rebind(check.Expr)
		// With the same operators, a value's text can still differ: that of a timestamptz has a time zone.
		if zoned && slices.Contains(check.Expr.Columns(), slot) {
			same = same && check.Expr.Volatility() == expr.Immutable && t.Checks[i].Expr.Volatility() == expr.Immutable
		}
		if !same {
			a.unproven = append(a.unproven, check.Name)
		}
	}
	return err
}

// rebind binds an expression's text in the table as it is now, which is what PostgreSQL does.
func (a *alterer) rebind(e *expr.Expr) (*expr.Expr, error) {
	parts, err := syntax.Split(nil, "SELECT "+a.Schema().WithNames(e, a.Schema().Qualified).SQL(a.table.ColumnName))
	if err != nil {
		return nil, err
	}
	tree, err := syntax.Parse(parts[0].Text)
	if err != nil {
		return nil, err
	}
	bound, err := a.binder.Expr(tree.GetSelectStmt().TargetList[0].GetResTarget().Val, bind.Scope{logical.TableRelation(a.table)}, bind.Clause{Name: "a constraint or an index"})
	if err != nil {
		withoutPosition := *pgerr.From(err) // the position is not in the client's text
		withoutPosition.Position = 0
		return nil, &withoutPosition
	}
	return bound, nil
}

// sameResults reports whether two expressions differ only in their types, and so give the same results from the same values.
func sameResults(a, b *expr.Expr) bool {
	return a.Op == b.Op && a.Func == b.Func && a.Value == b.Value && a.Index == b.Index && slices.EqualFunc(a.Args, b.Args, sameResults)
}
