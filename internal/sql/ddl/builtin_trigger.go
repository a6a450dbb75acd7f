package ddl

import (
	"fmt"
	"slices"
	"strings"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// PostgreSQL has these trigger functions in C. Here each trigger gets a body in PL/pgSQL that is written for its arguments.
const (
	suppressUpdates      = "suppress_redundant_updates_trigger"
	updateVector         = "tsvector_update_trigger"
	updateVectorByColumn = "tsvector_update_trigger_column"
)

var builtInTriggers = []string{suppressUpdates, updateVector, updateVectorByColumn}

func builtInBody(name string, t *catalog.Table, trigger *catalog.Trigger) (string, error) {
	events, args := catalog.OnInsert|catalog.OnUpdate, trigger.Args
	if name == suppressUpdates {
		events = catalog.OnUpdate
	}
	switch {
	case !trigger.Before || !trigger.EachRow || trigger.Events&^events != 0:
		return "", pgerr.New(pgerr.InvalidObjectDefinition, "%s must be fired BEFORE %s, FOR EACH ROW", name, strings.Join(events.Names(), " or "))
	case name == suppressUpdates:
		return "BEGIN IF NEW::text = OLD::text THEN RETURN NULL; END IF; RETURN NEW; END", nil
	case len(args) < 3:
		return "", pgerr.New(pgerr.InvalidObjectDefinition, "%s takes a tsvector column, a configuration, and columns of text", name)
	}
	if slot, found := t.Column(args[0]); found && !t.Columns[slot].Type.Is(datum.TSVector) {
		return "", pgerr.New(pgerr.DatatypeMismatch, "column %q is not of tsvector type", args[0])
	}
	var values []string
	for _, arg := range args {
		values = append(values, "NEW."+expr.QuoteIdentifier(arg))
	}
	if name == updateVector {
		values[1] = expr.QuoteLiteral(args[1])
	}
	// The control character keeps the start of a tag in one column from meeting its end in the next.
	return fmt.Sprintf(`BEGIN %s := pg_catalog.to_tsvector(%s::regconfig, pg_catalog.concat_ws(E' \x01 ', %s)); RETURN NEW; END`,
		values[0], values[1], strings.Join(values[2:], ", ")), nil
}

// IsIdle reports whether a trigger keeps a tsvector, and an update assigns none of its sources.
func IsIdle(trigger *catalog.Trigger, t *catalog.Table, assigned []int) bool {
	return trigger.BuiltIn != nil && trigger.BuiltIn.Name != suppressUpdates && len(assigned) > 0 &&
		!slices.ContainsFunc(assigned, func(slot int) bool { return slices.Contains(trigger.Args[2:], t.ColumnName(slot)) })
}
