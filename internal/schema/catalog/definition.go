package catalog

import (
	"fmt"
	"strings"

	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

var serialNames = map[datum.Kind]string{datum.Int2: "smallserial", datum.Int4: "serial", datum.Int8: "bigserial"}

// Definition returns the CREATE TABLE that makes t again, with its valid constraints but not its other indexes.
func (t *Table) Definition() string {
	var parts []string
	for _, column := range t.Columns {
		if !column.Hidden {
			parts = append(parts, column.definition())
		}
	}
	for _, ix := range t.Indexes {
		if ix.Constraint && ix.State.Reads() {
			parts = append(parts, ix.constraintDefinition(t))
		}
	}
	for _, check := range t.Checks {
		if check.State == Valid {
			parts = append(parts, "CONSTRAINT "+expr.QuoteIdentifier(check.Name)+" "+check.Definition(t))
		}
	}
	return fmt.Sprintf("CREATE TABLE public.%s (\n    %s\n)", expr.QuoteIdentifier(t.Name), strings.Join(parts, ",\n    "))
}

func (column Column) definition() string {
	name := expr.QuoteIdentifier(column.Name)
	text := name + " " + column.typeName()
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
	case column.Default != nil && column.Default.Op == expr.Cast && column.Default.Type.Mod != 0 && !column.Default.Explicit:
		text += " DEFAULT (" + column.Default.Args[0].SQL(nil) + ")" // spelled out, the cast would cut a string that it now refuses
	case column.Default != nil:
		text += " DEFAULT (" + column.Default.SQL(nil) + ")"
	}
	if column.NotNull {
		text += " NOT NULL"
	}
	return text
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
	case t.IsSystem() && t.Array && !t.ZeroBased(): // an earlier release's CREATE TABLE AS allowed these
		return "text[]"
	case t.IsSystem(), t.Is(datum.Void):
		return "text"
	default:
		return t.String()
	}
}

func (ix *Index) constraintDefinition(t *Table) string {
	kind := "UNIQUE"
	if ix.Primary {
		kind = "PRIMARY KEY"
	}
	return "CONSTRAINT " + expr.QuoteIdentifier(ix.Name) + " " + kind + " " + ix.keysDefinition(t)
}

// Keyword returns what statements call an object of t's kind.
func (t *Table) Keyword() string {
	switch {
	case t.Materialized != nil:
		return "MATERIALIZED VIEW"
	case t.View != nil:
		return "VIEW"
	case t.Enum != nil:
		return "TYPE"
	case t.Sequence != nil:
		return "SEQUENCE"
	}
	return "TABLE"
}

// Comments returns the COMMENT statements for an object and its parts.
func (s *Schema) Comments(t *Table) (statements []string) {
	name := "public." + expr.QuoteIdentifier(t.Name)
	add := func(object, comment string) {
		if comment != "" {
			statements = append(statements, "COMMENT ON "+object+" IS '"+strings.ReplaceAll(comment, "'", "''")+"'")
		}
	}
	add(t.Keyword()+" "+name, t.Comment)
	for found := range s.sequencesOf(t) {
		add("SEQUENCE public."+expr.QuoteIdentifier(found.Name), found.Comment)
	}
	for _, column := range t.Columns {
		if !column.Hidden {
			add("COLUMN "+name+"."+expr.QuoteIdentifier(column.Name), column.Comment)
		}
	}
	for _, ix := range t.Indexes {
		if ix.State.Reads() && (ix.Constraint || !ix.Primary) {
			add("INDEX public."+expr.QuoteIdentifier(ix.Name), ix.Comment)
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
	sequence, plain := t.sequenceAt(slot, never), Sequence{Start: 1, Increment: 1, Kind: column.Type.Kind}
	return column.NotNull && column.Type.IsInteger() && sequence.Type() == column.Type &&
		sequence.Name == chooseName(t.Name+"_"+column.Name, "seq", never) && sequence.Options() == plain.Options()
}
