package catalog

import (
	"fmt"
	"slices"
	"strings"

	"ledgerline/internal/value/expr"
)

// Events is a set of kinds of write, by their bits in pg_trigger.tgtype.
type Events uint8

// The events.
const (
	OnInsert Events = 4 << iota
	OnDelete
	OnUpdate
	OnTruncate
)

// Names returns the events as SQL writes them.
func (e Events) Names() (names []string) {
	for i, name := range []string{"INSERT", "DELETE", "UPDATE", "TRUNCATE"} {
		if e&(OnInsert<<i) != 0 {
			names = append(names, name)
		}
	}
	return names
}

// A Trigger has the gateway of a statement that writes a table call a function. Triggers exist since wire.V6.
type Trigger struct {
	ID       uint32
	Name     string
	Events   Events
	Columns  []int `json:",omitempty"` // of UPDATE OF
	Before   bool  `json:",omitzero"`
	EachRow  bool  `json:",omitzero"`
	Function TableID
	BuiltIn  *Routine `json:",omitempty"` // in place of Function
	Args     []string `json:",omitempty"`
	Disabled bool     `json:",omitzero"`
	Comment  string   `json:",omitzero"`

	When  *Source `json:",omitempty"`
	Reads []int   `json:",omitempty"` // the columns that When names
	// EnabledAt is the Revision of its table since which it has fired.
	EnabledAt uint64 `json:",omitzero"`
}

// Uses returns the ids of the objects that the trigger needs, besides its table.
func (t *Trigger) Uses() (ids []TableID) {
	if t.BuiltIn == nil {
		ids = append(ids, t.Function)
	}
	if t.When != nil {
		ids = append(ids, t.When.Uses...)
	}
	return ids
}

// Timing returns BEFORE or AFTER.
func (t *Trigger) Timing() string {
	if t.Before {
		return "BEFORE"
	}
	return "AFTER"
}

// Level returns ROW or STATEMENT.
func (t *Trigger) Level() string {
	if t.EachRow {
		return "ROW"
	}
	return "STATEMENT"
}

// FiresOn reports whether a write concerns the trigger. assigned has the columns that an update sets.
func (t *Trigger) FiresOn(event Events, assigned []int) bool {
	return !t.Disabled && t.Events&event != 0 &&
		(event != OnUpdate || len(t.Columns) == 0 || slices.ContainsFunc(t.Columns, func(slot int) bool { return slices.Contains(assigned, slot) }))
}

// RunsRoutines reports whether a write to t may call a routine: for a trigger, or for a default.
func (t *Table) RunsRoutines() bool {
	return slices.ContainsFunc(t.Triggers, func(trigger Trigger) bool { return !trigger.Disabled }) ||
		slices.ContainsFunc(t.Columns, func(c Column) bool { return c.Default.Contains((*expr.Expr).IsStoredCall) })
}

// GainsTriggers reports whether t fires a trigger that an earlier definition of it does not. Either may be nil.
func (t *Table) GainsTriggers(earlier *Table) bool {
	return t != nil && earlier != nil && slices.ContainsFunc(t.Triggers, func(trigger Trigger) bool {
		return !trigger.Disabled && !slices.ContainsFunc(earlier.Triggers, func(old Trigger) bool { return old.ID == trigger.ID && !old.Disabled })
	})
}

// TriggerDefinition returns the CREATE TRIGGER that makes a trigger of t again.
func (s *Schema) TriggerDefinition(t *Table, trigger *Trigger, name Namer) string {
	events := trigger.Events.Names()
	var columns []string
	for _, slot := range trigger.Columns {
		columns = append(columns, expr.QuoteIdentifier(t.ColumnName(slot)))
	}
	if columns != nil {
		events[slices.Index(events, "UPDATE")] += " OF " + strings.Join(columns, ", ")
	}
	text := fmt.Sprintf("CREATE TRIGGER %s %s %s ON %s FOR EACH %s ",
		expr.QuoteIdentifier(trigger.Name), trigger.Timing(), strings.Join(events, " OR "), name(t, t.Name), trigger.Level())
	if trigger.When != nil {
		text += "WHEN (" + trigger.When.Text + ") "
	}
	return text + s.TriggerAction(trigger, name)
}

// TriggerAction returns the end of that statement, from EXECUTE on.
func (s *Schema) TriggerAction(trigger *Trigger, name Namer) string {
	function := "???" // a large change is installed over several versions
	if t := s.tables[trigger.Function]; t != nil {
		function = name(t, t.Routine.Name)
	} else if trigger.BuiltIn != nil {
		function = trigger.BuiltIn.Name
	}
	var args []string
	for _, arg := range trigger.Args {
		args = append(args, expr.QuoteLiteral(arg))
	}
	return "EXECUTE FUNCTION " + function + "(" + strings.Join(args, ", ") + ")"
}
