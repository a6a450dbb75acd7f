package ddl

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

func errColumnExists(t *catalog.Table, name string) error {
	return pgerr.New(pgerr.DuplicateColumn, "column %q of relation %q already exists", name, t.Name)
}

func nullOf(t datum.Type) *expr.Expr { return expr.NewConst(datum.Null, t) }

// addNewColumn runs ADD COLUMN. A default that is not volatile is evaluated once, and stored in no row.
func (a *alterer) addNewColumn(def *pg.ColumnDef, ifNotExists bool) error {
	t := a.table
	if _, taken := t.Column(def.Colname); taken {
		return a.skipIf(ifNotExists, pgerr.DuplicateColumn, errColumnExists(t, def.Colname))
	}
	if err := a.addColumn(def); err != nil {
		return bind.At(err, def.Location)
	}
	column := &t.Columns[len(t.Columns)-1]
	if column.Default.Contains((*expr.Expr).IsStoredCall) { // the job that would fill it has no session
		return pgerr.Unsupported("adding a column whose default calls a user-defined function").WithHint("Add the column, then SET DEFAULT, and then UPDATE its rows.")
	}
	column.Missing, column.Filled = nullOf(column.Type), column.Sequence != nil || column.Default.Volatility() == expr.Volatile
	if column.Default != nil && !column.Filled {
		value, err := column.Default.Eval(a.Env, nil)
		if err != nil {
			return err
		}
		column.Missing = expr.NewConst(value.Clone(), column.Type)
	}
	if err := a.addDeferred(); err != nil {
		return err
	}
	return a.generateForRows(len(t.Columns) - 1)
}

// dropColumn also drops the table's own indexes and constraints on the column.
func (a *alterer) dropColumn(slot int, command *pg.AlterTableCmd) error {
	if err := a.dropGeneratedFrom(slot, command); err != nil {
		return err
	}
	if err := releaseColumn(a.table, slot, cascades(command.Behavior), pgerr.DependentObjectsStillExist); err != nil {
		return err
	}
	t, cascade := a.table, cascades(command.Behavior)
	if err := a.beforeDropColumn(t, slot, cascade); err != nil {
		return err
	}
	for _, ix := range slices.Clone(t.Indexes) {
		if slices.Contains(ix.Columns(), slot) && !(ix.Primary && a.keyless) {
			if err := a.dropIndexOfTable(ix, cascade); err != nil {
				return err
			}
		}
	}
	t.Checks = slices.DeleteFunc(t.Checks, func(check catalog.Check) bool { return slices.Contains(check.Expr.Columns(), slot) })
	a.oldChecks = len(t.Checks) // drops come first
	t.DropColumn(slot)
	return nil
}

func (a *alterer) changeDefault(slot int, command *pg.AlterTableCmd) error {
	column := &a.table.Columns[slot]
	if column.Identity != catalog.NoIdentity {
		return a.errOfColumn(slot, pgerr.SyntaxError, "is an identity column")
	} else if column.Generated != nil {
		return a.errOfColumn(slot, pgerr.SyntaxError, "is a generated column")
	}
	if column.Filled && slot >= len(a.old.Columns) {
		return pgerr.Unsupported("changing a volatile default in the statement that adds its column")
	}
	if column.Sequence != nil && column.Sequence.ID != 0 { // a serial column goes on owning its sequence
		kept := a.table.DetachSequence(slot)
		kept.ID = catalog.TableID(a.Edit.NewID())
		stripped := a.Schema().TableByID(a.table.ID).Clone() // the name must be free, for the new default to find
		stripped.DetachSequence(slot)
		a.Edit.Put(stripped)
		a.Edit.Put(kept)
	}
	column.Default, column.Written, column.Sequence = nil, nil, nil
	column.LaterDefault = column.Filled
	if command.Def == nil {
		return nil
	}
	return a.setDefault(column, &pg.Constraint{Contype: pg.ConstrType_CONSTR_DEFAULT, RawExpr: command.Def})
}

func (a *alterer) errOfColumn(slot int, code pgerr.Code, problem string) error {
	return pgerr.New(code, "column %q of relation %q %s", a.table.ColumnName(slot), a.table.Name, problem)
}

func (a *alterer) changeNotNull(slot int, command *pg.AlterTableCmd) error {
	column := &a.table.Columns[slot]
	column.HadNulls = column.HadNulls || !column.NotNull
	column.NotNull = command.Subtype == pg.AlterTableType_AT_SetNotNull
	switch {
	case column.NotNull:
	case column.Identity != catalog.NoIdentity:
		return a.errOfColumn(slot, pgerr.SyntaxError, "is an identity column")
	case !a.keyless && slices.Contains(a.table.Primary().Columns(), slot):
		return pgerr.New(pgerr.InvalidTableDefinition, "column %q is in a primary key", column.Name)
	}
	return nil
}

func (a *alterer) addIdentity(slot int, command *pg.AlterTableCmd) error {
	switch column := &a.table.Columns[slot]; {
	case !column.NotNull:
		return a.errOfColumn(slot, pgerr.NotInPrerequisiteState, "must be declared NOT NULL before identity can be added")
	case column.Identity != catalog.NoIdentity:
		return a.errOfColumn(slot, pgerr.NotInPrerequisiteState, "is already an identity column")
	case column.Default != nil || column.Sequence != nil || column.Generated != nil:
		return a.errOfColumn(slot, pgerr.NotInPrerequisiteState, "already has a default value")
	default:
		return a.setDefault(column, command.Def.GetConstraint())
	}
}

func (a *alterer) setIdentity(slot int, command *pg.AlterTableCmd) error {
	column := &a.table.Columns[slot]
	if column.Identity == catalog.NoIdentity {
		return a.errOfColumn(slot, pgerr.NotInPrerequisiteState, "is not an identity column")
	}
	options := command.Def.GetList().Items
	if option := optionNamed(options, "generated"); option != nil {
		column.Identity = catalog.IdentityByDefault
		if option.Arg.GetInteger().GetIval() == 'a' {
			column.Identity = catalog.IdentityAlways
		}
	}
	var err error
	if column.Sequence.ID != 0 {
		column.Sequence, err = a.alteredSequence(column.Sequence, options)
	} else { // this statement has added it
		err = a.setSequenceOptions(column.Sequence, options)
	}
	return err
}

func (a *alterer) dropIdentity(slot int, command *pg.AlterTableCmd) error {
	column := &a.table.Columns[slot]
	if column.Identity == catalog.NoIdentity {
		return a.skipIf(command.MissingOk, pgerr.NotInPrerequisiteState, a.errOfColumn(slot, pgerr.NotInPrerequisiteState, "is not an identity column"))
	}
	column.Identity, column.Sequence = catalog.NoIdentity, nil
	return nil
}
