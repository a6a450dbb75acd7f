package catalog

import (
	"fmt"
	"strings"

	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

var serialNames = map[datum.Kind]string{datum.Int2: "smallserial", datum.Int4: "serial", datum.Int8: "bigserial"}

// Definition returns the CREATE TABLE that makes t again, with its valid constraints but not its other indexes.
func (t *Table) Definition(s *Schema) string {
	var parts []string
	for _, column := range t.Columns {
		if !column.Hidden {
			column.Default = s.WithNames(column.Default, s.Spelled)
			parts = append(parts, column.definition(t))
		}
	}
	for _, ix := range t.Indexes {
		if ix.Constraint && ix.State.Reads() {
			parts = append(parts, "CONSTRAINT "+expr.QuoteIdentifier(ix.Name)+" "+ix.ConstraintDefinition(t, ix.routingClause(t), t.print))
		}
	}
	for _, check := range t.Checks {
		if check.State == Valid {
			parts = append(parts, "CONSTRAINT "+expr.QuoteIdentifier(check.Name)+" "+check.Definition(t))
		}
	}
	return fmt.Sprintf("CREATE %sTABLE %s (\n    %s\n)", t.Persistence(), s.Qualified(t.FullName()), strings.Join(parts, ",\n    "))
}

func (column Column) definition(t *Table) string {
	name := expr.QuoteIdentifier(column.Name)
	text := name + " " + column.typeName()
	if column.Collation != "" {
		text += " COLLATE " + expr.QuoteIdentifier(column.Collation)
	}
	switch {
	case column.Identity != NoIdentity:
		when := map[Identity]string{IdentityByDefault: "BY DEFAULT", IdentityAlways: "ALWAYS"}[column.Identity]
		options := column.Sequence.ofColumn(column.Type).identityOptions(column.Type)
		if column.Sequence.Name != "" {
			options = "SEQUENCE NAME " + expr.QuoteIdentifier(column.Sequence.Name) + " " + options
		}
		return fmt.Sprintf("%s GENERATED %s AS IDENTITY (%s)", text, when, options)
	case column.Sequence != nil:
		return name + " " + serialNames[column.Type.Kind]
	case column.Generated != nil:
		text += " GENERATED ALWAYS AS (" + unfitted(column.Generated).SQL(t.ColumnName) + ") STORED"
	case column.Default != nil:
		text += " DEFAULT (" + unfitted(column.Default).SQL(nil) + ")"
	}
	if column.NotNull {
		text += " NOT NULL"
	}
	return text
}

// unfitted leaves out the cast to a column's length. Spelled out, that would cut a string which it now refuses.
func unfitted(value *expr.Expr) *expr.Expr {
	if value.Op == expr.Cast && value.Type.Mod != 0 && !value.Explicit {
		return value.Args[0]
	}
	return value
}

// identityOptions names the sequence's type if that is not its column's. An earlier release could narrow the type until the
// start or a limit no longer fitted it. Such a sequence is widened again, since no statement could make it.
func (s *Sequence) identityOptions(column datum.Type) string {
	fitted := *s
	least, greatest := s.Limits()
	fitted.Min, fitted.Max = new(min(least, s.Start)), new(max(greatest, s.Start))
	if lowest, highest := s.Type().Kind.IntRange(); *fitted.Min < lowest || *fitted.Max > highest {
		fitted.Kind = datum.Int8
	}
	if fitted.Type() == column {
		return fitted.Options()
	}
	return "AS " + fitted.Type().String() + " " + fitted.Options()
}

// typeName names the type in a way that CREATE TABLE takes.
func (column Column) typeName() string {
	switch t := column.Type; {
	case t.Kind == datum.Char && t.Mod == 0: // a bare "character" would mean character(1)
		return strings.Replace(t.String(), "character", "bpchar", 1)
	case t.Kind == datum.Bit && t.Mod == 0: // likewise
		return strings.Replace(t.String(), "bit", `"bit"`, 1)
	case t.IsSystem() && t.Array && !t.ZeroBased(): // an earlier release's CREATE TABLE AS allowed these
		return "text[]"
	case t.IsSystem(), t.Is(datum.Void):
		return "text"
	default:
		return t.String()
	}
}

// ConstraintDefinition returns the index as a constraint, given its options.
func (ix *Index) ConstraintDefinition(t *Table, options string, print func(*expr.Expr) string) string {
	columns := ix.ColumnsDefinition(t, print) + options
	if ix.Primary {
		return "PRIMARY KEY " + columns
	}
	text := "UNIQUE" + ix.nullsClause() + " " + columns
	if ix.Exclusion {
		text = ix.exclusion(t, options, print)
	}
	if ix.Deferrable {
		text += " DEFERRABLE"
	}
	if ix.InitiallyDeferred {
		text += " INITIALLY DEFERRED"
	}
	return text
}

func (ix *Index) exclusion(t *Table, options string, print func(*expr.Expr) string) string {
	var keys []string
	for _, key := range ix.Keys {
		keys = append(keys, key.definition("", print)+" WITH =")
	}
	text := "EXCLUDE USING btree (" + strings.Join(keys, ", ") + ")"
	if len(ix.Include) > 0 {
		text += " INCLUDE (" + t.quotedColumns(ix.Include) + ")"
	}
	if ix.Predicate != nil {
		options += " WHERE (" + print(ix.Predicate) + ")"
	}
	return text + options
}

// Keyword returns what statements call an object of t's kind.
func (t *Table) Keyword() string {
	switch {
	case t.IsDatabase():
		return "DATABASE"
	case t.Scope != nil:
		return "SCHEMA"
	case t.Materialized != nil:
		return "MATERIALIZED VIEW"
	case t.View != nil:
		return "VIEW"
	case t.Enum != nil, t.Composite:
		return "TYPE"
	case t.Sequence != nil:
		return "SEQUENCE"
	case t.Routine != nil && t.Routine.Procedure:
		return "PROCEDURE"
	case t.Routine != nil:
		return "FUNCTION"
	}
	return "TABLE"
}

// Persistence returns what goes between CREATE and the Keyword.
func (t *Table) Persistence() string { return map[bool]string{true: "UNLOGGED "}[t.Unlogged] }

// Written returns what follows the Keyword in a statement about t.
func (s *Schema) Written(t *Table) string {
	if t.Scope != nil {
		return expr.QuoteIdentifier(t.Name)
	}
	return s.Qualified(t.FullName())
}

// Comments returns the COMMENT statements for an object and its parts.
func (s *Schema) Comments(t *Table) (statements []string) {
	name := s.Written(t)
	add := func(object, comment string) {
		if comment != "" {
			statements = append(statements, "COMMENT ON "+object+" IS '"+strings.ReplaceAll(comment, "'", "''")+"'")
		}
	}
	add(t.Keyword()+" "+name, t.Comment)
	for found := range s.sequencesOf(t) {
		add("SEQUENCE "+s.Qualified(found.FullName()), found.Comment)
	}
	for _, column := range t.Columns {
		if !column.Hidden {
			add("COLUMN "+name+"."+expr.QuoteIdentifier(column.Name), column.Comment)
		}
	}
	for _, ix := range t.Indexes {
		if ix.State.Reads() && (ix.Constraint || !ix.Primary) {
			add("INDEX "+s.Qualified(t.Sibling(ix.Name)), ix.Comment)
			add("CONSTRAINT "+expr.QuoteIdentifier(ix.Name)+" ON "+name, ix.ConstraintComment)
		}
	}
	for _, c := range t.constraints() {
		if c.State.Public() {
			add("CONSTRAINT "+expr.QuoteIdentifier(*c.Name)+" ON "+name, *c.Comment)
		}
	}
	return statements
}

// IsSerial reports whether the word serial says all that there is to say about a column's sequence.
func (t *Table) IsSerial(slot int) bool {
	column, never := t.Columns[slot], func(string) bool { return false }
	sequence, plain := t.sequenceAt(slot), Sequence{Start: 1, Increment: 1, Kind: column.Type.Kind}
	return column.NotNull && column.Type.IsInteger() && sequence.Type() == column.Type &&
		sequence.Name == chooseName(t.Name, column.Name, "seq", never) && sequence.Options() == plain.Options()
}
