package ddl

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/sql/logical"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/value/expr"
)

// This file has the rules for generated columns. Package catalog says why they hold.

// setGenerated comes once the table has all its columns.
func (b *tableBuilder) setGenerated(c constraint) error {
	slot, _ := b.table.Column(c.column)
	column := &b.table.Columns[slot]
	switch {
	case b.Env.Version != 0 && b.Env.Version < wire.V7:
		return pgerr.Unsupported("a generated column before every node has been upgraded").WithHint("Finish the upgrade.")
	case column.Default != nil || column.Sequence != nil || column.Generated != nil:
		return pgerr.New(pgerr.SyntaxError, "column %q of table %q can have only one default, identity or generation expression", column.Name, b.table.Name)
	}
	written, err := b.binder.Untyped(c.RawExpr, bind.Scope{logical.TableRelation(b.table)}, bind.Clause{Name: "column generation expressions"})
	if err == nil {
		column.Generated, err = b.binder.AssignExpr(written, column.Name, column.Type)
	}
	switch {
	case err != nil:
		return err
	case written.Volatility() != expr.Immutable:
		return pgerr.New(pgerr.InvalidObjectDefinition, "generation expression is not immutable")
	case column.Generated.Volatility() != expr.Immutable:
		return pgerr.Unsupported("a generated column whose cast from %s depends on the session", written.Type)
	case catalog.CallsOf(written) != nil:
		return pgerr.Unsupported("a user-defined function in a generated column").WithHint("Write its body in place of the call.")
	}
	for other := range b.table.Columns {
		if b.table.Columns[other].Generated != nil && b.table.GeneratedFrom(other) != nil {
			return pgerr.New(pgerr.InvalidObjectDefinition, "cannot use generated column %q in column generation expression", b.table.ColumnName(other))
		}
	}
	return nil
}

// checkNotGenerated is for a primary key, which may be nil. The change feed would lack it.
func checkNotGenerated(t *catalog.Table, key *catalog.Index) error {
	if key != nil && slices.ContainsFunc(key.Columns(), func(slot int) bool { return t.Columns[slot].Generated != nil }) {
		return pgerr.Unsupported("a generated column in a primary key").WithHint("Make it UNIQUE and NOT NULL.")
	}
	return nil
}

// generateForRows has ADD COLUMN compute the new column for the stored rows, if it is generated.
func (a *alterer) generateForRows(slot int) error {
	value := a.table.Columns[slot].Generated
	if value == nil {
		return nil
	}
	if slices.ContainsFunc(value.Columns(), (&catalog.Alteration{Conversions: a.conversions}).Converts) { // it would read the former values
		return pgerr.Unsupported("adding a generated column in the statement that converts one of its inputs").WithHint("Use two statements.")
	}
	a.conversions = append(a.conversions, catalog.Conversion{Slot: slot, Value: value})
	return nil
}

// dropGeneratedFrom comes before a column is dropped.
func (a *alterer) dropGeneratedFrom(input int, command *pg.AlterTableCmd) error {
	for _, slot := range a.table.GeneratedFrom(input) {
		dependent := "column " + a.table.ColumnName(slot) + " of table " + a.table.Name
		if !cascades(command.Behavior) {
			return errDependent("column "+a.table.ColumnName(input)+" of table "+a.table.Name, &catalog.Table{Name: dependent})
		}
		a.Notice(pgerr.New(pgerr.SuccessfulCompletion, "drop cascades to %s", dependent))
		if err := a.dropColumn(slot, command); err != nil {
			return err
		}
	}
	return nil
}

func checkRetypable(t *catalog.Table, slot int) error {
	if dependents := t.GeneratedFrom(slot); dependents != nil {
		return pgerr.New(pgerr.FeatureNotSupported, "cannot alter type of a column used by a generated column").AsInPostgres().
			WithDetail("Column %q is used by generated column %q.", t.ColumnName(slot), t.ColumnName(dependents[0]))
	} else if t.Columns[slot].Generated != nil {
		return pgerr.Unsupported("changing the type of a generated column").WithHint("Drop the column, and add it again.")
	}
	return nil
}

// checkActionsOn refuses a foreign key that would assign to a generated column.
func checkActionsOn(child *catalog.Table, fk *catalog.ForeignKey) error {
	sets := func(action catalog.Action) bool { return action == catalog.SetNull || action == catalog.SetDefault }
	isGenerated := func(slot int) bool { return child.Columns[slot].Generated != nil }
	if (sets(fk.OnDelete) || sets(fk.OnUpdate) || fk.OnUpdate == catalog.Cascade) && slices.ContainsFunc(fk.Columns, isGenerated) {
		return pgerr.New(pgerr.SyntaxError, "invalid action for foreign key constraint containing generated column")
	}
	return nil
}

// checkComputedYet is for a name in the condition of a BEFORE trigger.
func checkComputedYet(t *catalog.Table, ref *pg.ColumnRef) error {
	names := append(syntax.Names(ref.Fields), "")
	if names[0] == "new" && slices.ContainsFunc(t.Columns, func(c catalog.Column) bool { return c.Generated != nil && (names[1] == "" || names[1] == c.Name) }) {
		return pgerr.New(pgerr.InvalidObjectDefinition, "BEFORE trigger's WHEN condition cannot reference NEW generated columns")
	}
	return nil
}
