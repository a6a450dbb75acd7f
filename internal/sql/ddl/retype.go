package ddl

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/sql/logical"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/datum/datetime"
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
	if err := checkRetypable(a.table, slot); err != nil {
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
	if !a.keepsValues(value, slot) || column.Type.KeyIsExact() != to.KeyIsExact() && a.isInUniqueKey(slot) {
		a.conversions = append(a.conversions, catalog.Conversion{Slot: slot, Value: value})
		column.Missing, column.Filled = nil, false
	}
	if !a.keepsValues(value, slot) && a.Env.Version < wire.V7 {
		a.table.Converted++
	}
	column.Type, column.Collation = to, collation
	return nil
}

// isInUniqueKey reports whether an index that may guard a value, or serve a foreign key, has a column. If its entries
// change, the table is rewritten although the rows stay the same, so that no two nodes judge writes by different indexes.
func (a *alterer) isInUniqueKey(slot int) bool {
	return slices.ContainsFunc(a.table.Indexes, func(ix *catalog.Index) bool { return ix.Unique && slices.Contains(ix.Columns(), slot) })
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
		if err := a.Schema().CheckCalls(a.User.Role(a.Schema()), catalog.CallsOf(value)); err != nil {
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

// keepWritten notes the constant that a column's new default was written as, for a later change of type to start from.
func (b *tableBuilder) keepWritten(column *catalog.Column, text *pg.Node) error {
	column.Written = nil
	if column.Default.Op != expr.Const {
		return nil
	}
	written, err := b.binder.Untyped(text, nil, bind.Clause{Name: bind.InDefault})
	if err == nil && written.Type.Is(datum.Unknown) {
		written, err = b.binder.Coerce(written, column.Type.Base())
	}
	if err == nil {
		b.noteWritten(column, written)
	}
	return err
}

func (b *tableBuilder) noteWritten(column *catalog.Column, written *expr.Expr) {
	if written.Op == expr.Const && column.Default.Op == expr.Const && written.Value != column.Default.Value {
		column.Written = written
	}
}

func (a *alterer) retypeDefault(column *catalog.Column, to datum.Type) (err error) {
	value, written := column.Default, column.Written
	if value != nil && written != nil && expr.CoercionOf(written.Type, to) <= expr.Assignment {
		value = written
	}
	column.Written = nil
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
		if column.Default, err = a.binder.AssignExpr(value, column.Name, to); err == nil {
			a.noteWritten(column, value)
		}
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
		if !widens(value.Args[0].Type, value.Type, datetime.ZoneName(a.Env.Zone) == "UTC") {
			return false
		}
	}
	return value.Op == expr.Column && value.Index == slot
}

func isText(t datum.Type) bool { return t.Is(datum.Text) || t.Is(datum.Varchar) }

// widens reports whether each value of one type is stored just as it would be after a cast to another.
func widens(from, to datum.Type, utc bool) bool {
	if from == to || from.Array != to.Array {
		return from == to
	}
	from, to = from.Elem(), to.Elem()
	roomier := to.Mod == 0 || from.Mod != 0 && to.Mod >= from.Mod
	isTimestamp := func(t datum.Type) bool { return t.Is(datum.Timestamp) || t.Is(datum.TimestampTZ) }
	switch {
	case from.IsInteger() && to.IsInteger():
		return from.Kind <= to.Kind
	case isText(from) && isText(to), from.Is(datum.Time) && to.Is(datum.Time):
		return roomier
	case isTimestamp(from) && isTimestamp(to):
		return roomier && (utc || from.Kind == to.Kind)
	case from.Is(datum.Numeric) && to.Is(datum.Numeric):
		return from.Mod != 0 && to.Mod >= from.Mod && uint16(from.Mod) == uint16(to.Mod) // the scale must stay
	}
	return false
}
