package catalog

import (
	"slices"
	"strings"
	"sync"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// A ConstraintState says what is known of a constraint that has no index. Writes enforce it in
// every state, so all but Valid are F1's write-only.
type ConstraintState uint8

// The states. They are stored, so their values are fixed.
const (
	Valid    ConstraintState = iota // every row meets it
	NotValid                        // older rows may not
	Dropping                        // it is kept until no node relies on it
)

// Public reports whether clients are shown a constraint in that state.
func (s ConstraintState) Public() bool { return s <= NotValid }

// A Check is a CHECK constraint.
type Check struct {
	Name    string
	Expr    *expr.Expr
	State   ConstraintState `json:",omitzero"`
	Comment string          `json:",omitzero"`
	// NotNull says that it stands for the NOT NULL of its one column, while that is added or dropped.
	NotNull bool `json:",omitzero"`
}

// NotNullCheck returns the check that a column is not NULL.
func (t *Table) NotNullCheck(slot int) Check {
	return Check{Expr: expr.NewNot(expr.NewIsNull(expr.NewColumn(slot, t.Columns[slot].Type))), NotNull: true}
}

// Definition returns the constraint as ADD CONSTRAINT takes it, after its name.
func (check *Check) Definition(t *Table) string {
	text := "CHECK (" + check.Expr.SQL(t.ColumnName) + ")"
	if check.State == NotValid {
		text += " NOT VALID"
	}
	return text
}

// A Constraint points at what all the kinds of constraint without an index have in common.
type Constraint struct {
	Name    *string
	State   *ConstraintState
	Comment *string
	// Reference is the id of a foreign key, and 0 for a check.
	Reference base.IndexID

	stem, label string // what follows the table's name in the one that it gets by default
	remove      func()
}

// Remove removes the constraint from its table. All other Constraints of that table are then stale.
func (c Constraint) Remove() { c.remove() }

// constraints lists t's constraints that have no index. They may be changed only if t is a Clone.
func (t *Table) constraints() (all []Constraint) {
	for i := range t.Checks {
		check, stem := &t.Checks[i], ""
		if columns := check.Expr.Columns(); len(columns) == 1 {
			stem = t.ColumnName(columns[0])
		}
		all = append(all, Constraint{
			Name: &check.Name, State: &check.State, Comment: &check.Comment, stem: stem, label: "check",
			remove: func() { t.Checks = slices.Delete(t.Checks, i, i+1) },
		})
	}
	for i := range t.ForeignKeys {
		fk := &t.ForeignKeys[i]
		var columns []string
		for _, slot := range fk.Columns {
			columns = append(columns, t.ColumnName(slot))
		}
		all = append(all, Constraint{
			Name: &fk.Name, State: &fk.State, Comment: &fk.Comment, Reference: fk.ID, stem: strings.Join(columns, "_"), label: "fkey",
			remove: func() { t.RemoveForeignKey(fk.ID) },
		})
	}
	return all
}

// Constraint finds a constraint that has no index, by name.
func (t *Table) Constraint(name string) (Constraint, bool) {
	for _, c := range t.constraints() {
		if *c.Name == name && *c.State != Dropping {
			return c, true
		}
	}
	return Constraint{}, false
}

// ConstraintsIn returns the names of the constraints in a state.
func (t *Table) ConstraintsIn(state ConstraintState) (names []string) {
	for _, c := range t.constraints() {
		if *c.State == state {
			names = append(names, *c.Name)
		}
	}
	return names
}

// UnprovenReferences returns the foreign keys that t has as valid, and an earlier definition does not.
func (t *Table) UnprovenReferences(old *Table) (keys []base.IndexID) {
	for _, fk := range t.ForeignKeys {
		if was := old.ForeignKey(fk.ID); fk.State == Valid && (was == nil || was.State != Valid || was.Losses < fk.Losses) && !fk.holdsForNulls(t, old) {
			keys = append(keys, fk.ID)
		}
	}
	return keys
}

// CheckConstraintNames refuses a name that is used twice.
func (t *Table) CheckConstraintNames() error {
	_, err := t.takenConstraintNames()
	return err
}

func (t *Table) takenConstraintNames() (map[string]bool, error) {
	taken := map[string]bool{}
	for _, ix := range t.Indexes {
		taken[ix.Name] = taken[ix.Name] || ix.Constraint
	}
	for _, c := range t.constraints() {
		if *c.Name != "" && taken[*c.Name] {
			return nil, pgerr.New(pgerr.DuplicateObject, "constraint %q for relation %q already exists", *c.Name, t.Name)
		}
		taken[*c.Name] = true
	}
	return taken, nil
}

// NameConstraints is CheckConstraintNames, and then names those of t's constraints without an index that have no name.
func (s *Schema) NameConstraints(t *Table) error {
	taken, err := t.takenConstraintNames()
	if err != nil {
		return err
	}
	elsewhere := sync.OnceValue(func() map[string]bool { return s.constraintNames(t) })
	for _, c := range t.constraints() {
		if *c.Name == "" && *c.State != Dropping {
			*c.Name = chooseName(t.Name, c.stem, c.label, func(name string) bool { return taken[name] || elsewhere()[name] })
			taken[*c.Name] = true
		}
	}
	return nil
}

// CheckRow enforces NOT NULL and CHECK on a new row. old is the row that it replaces, or nil. That
// may have a NULL from a node whose later version has dropped the column, and the new row may keep it.
// A check goes by the functions of a Schema.Revision, whichever it was made with.
func (t *Table) CheckRow(env *expr.Env, revision wire.Version, row, old []datum.Datum) error {
	for slot := range t.Columns {
		if t.Columns[slot].NotNull && row[slot].IsNull() && (old == nil || !old[slot].IsNull()) {
			return t.nullViolation(row, slot)
		}
	}
	for _, check := range t.Checks {
		check.Expr = check.Expr.Revised(revision)
		if err := t.Enforce(env, []Check{check}, row); err != nil {
			return err
		}
	}
	return nil
}

// CheckUpdate is CheckRow for a row that replaces a committed one, or else nil. A check is not held against values that the update
// leaves as they are, if every committed row has had to meet it. Such values come from a node whose later version has dropped it.
func (t *Table) CheckUpdate(env *expr.Env, revision wire.Version, row, committed []datum.Datum) error {
	err := t.CheckRow(env, revision, row, committed)
	if err == nil || committed == nil {
		return err
	}
	changed := func(slot int) bool { return row[slot] != committed[slot] }
	relaxed := t.Clone()
	relaxed.Checks = slices.DeleteFunc(relaxed.Checks, func(check Check) bool {
		isProven := check.State != NotValid && check.Expr.Volatility() == expr.Immutable && !check.Expr.DiffersIn(revision) && len(CallsOf(check.Expr)) == 0
		return isProven && !slices.ContainsFunc(check.Expr.Columns(), changed)
	})
	if len(relaxed.Checks) == len(t.Checks) {
		return err
	}
	return relaxed.CheckRow(env, revision, row, committed)
}

// Enforce returns the error for a write of a row that violates one of the checks, if it does.
func (t *Table) Enforce(env *expr.Env, checks []Check, row []datum.Datum) error {
	for i := range checks {
		check := &checks[i]
		switch result, err := check.Expr.Eval(env, row); {
		case err != nil:
			return err
		case result.IsNull() || result.Bool():
		case check.NotNull:
			return t.nullViolation(row, check.Expr.Columns()[0])
		default:
			err := t.violation(row, pgerr.CheckViolation, "new row for relation %q violates check constraint %q", t.Name, check.Name)
			err.Constraint = check.Name
			return err
		}
	}
	return nil
}

// OfExistingRow rewords an error of Enforce, for a row that was there before the constraint.
func OfExistingRow(err *pgerr.Error) *pgerr.Error {
	var message *pgerr.Error
	switch err.Code {
	case pgerr.NotNullViolation:
		message = pgerr.New(err.Code, "column %q of relation %q contains null values", err.Column, err.Table)
	case pgerr.CheckViolation:
		message = pgerr.New(err.Code, "check constraint %q of relation %q is violated by some row", err.Constraint, err.Table)
	default:
		return err
	}
	reworded := *err
	reworded.Message = message.Message
	return &reworded
}

func (t *Table) nullViolation(row []datum.Datum, slot int) error {
	err := t.violation(row, pgerr.NotNullViolation, "null value in column %q of relation %q violates not-null constraint", t.ColumnName(slot), t.Name)
	err.Column = t.ColumnName(slot)
	return err
}

func (t *Table) violation(row []datum.Datum, code pgerr.Code, format string, args ...any) *pgerr.Error {
	var shown []string
	for slot, column := range t.Columns {
		if !column.Hidden {
			shown = append(shown, abbreviate(column.Type, row[slot]))
		}
	}
	err := pgerr.New(code, format, args...).WithDetail("Failing row contains (%s).", strings.Join(shown, ", "))
	err.Table = t.Name
	return err
}

// abbreviate returns the first characters of a value's text, without printing all of a long one.
func abbreviate(t datum.Type, d datum.Datum) string {
	const maxShown, maxPrinted = 64, 64 << 10
	switch {
	case datum.MaxTextBytes(t, d) <= maxPrinted:
	case t.IsString() || t.Is(datum.Bytea):
		d = datum.NewText(d.Text()[:maxPrinted/4])
	default:
		return "..."
	}
	text, count := datum.Format(t, d), 0
	for offset := range text {
		if count == maxShown {
			return text[:offset] + "..."
		}
		count++
	}
	return text
}
