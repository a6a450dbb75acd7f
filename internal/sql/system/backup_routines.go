package system

import (
	"fmt"
	"slices"
	"strings"

	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/logical"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/value/expr"
)

// A routineOrder adds each routine to the definitions as soon as what its signature needs has been made.
// So it comes before the tables and the views that call it.
type routineOrder struct {
	waiting []*catalog.Table
	unbound []*catalog.Table // those with a RETURN body, which is a string until all that it uses is there
	made    map[catalog.TableID]bool
}

// addRoutinesAfter is called when the types, the sequences and some more objects have been added.
func (d *definitions) addRoutinesAfter(objects ...*catalog.Table) {
	if d.made == nil {
		d.routineOrder = routineOrder{d.schema.Routines(), slices.DeleteFunc(d.schema.Routines(), func(t *catalog.Table) bool { return !t.Routine.Bound }), map[catalog.TableID]bool{}}
	}
	for _, t := range objects {
		d.made[t.ID] = true
	}
	isMissing := func(id catalog.TableID) bool {
		t := d.schema.ObjectByID(id)
		return !d.made[id] && t != nil && t.Keyword() != "TYPE" && t.Sequence == nil
	}
	for left := -1; left != len(d.waiting); {
		left = len(d.waiting)
		d.waiting = slices.DeleteFunc(d.waiting, func(t *catalog.Table) bool {
			d.made[t.ID] = !slices.ContainsFunc(t.Routine.Uses(), isMissing)
			if d.made[t.ID] {
				d.add("routine", t.Sibling(t.Routine.Name), "%s%s", d.withoutOverloads(t.Routine.Uses()), d.schema.RoutineDefinition(t, d.schema.FullNamer))
			}
			return d.made[t.ID]
		})
	}
	d.unbound = slices.DeleteFunc(d.unbound, func(t *catalog.Table) bool {
		isDue := d.made[t.ID] && !slices.ContainsFunc(t.Routine.BodyUses, isMissing)
		if isDue {
			d.add("routine", t.Sibling(t.Routine.Name), "%s%s", d.withoutOverloads(t.RoutineUses(), t.Routine.Body), d.schema.BoundDefinition(t, d.schema.FullNamer))
		}
		return isDue
	})
}

// addCircularRoutines comes after all other objects. The routines that still wait do so for each other, by their parameters' defaults.
// So they are first made with NULL for those.
func (d *definitions) addCircularRoutines() {
	for _, t := range d.waiting {
		stub, routine := *t, *t.Routine
		stub.Routine, routine.Params = &routine, slices.Clone(routine.Params)
		for i, p := range routine.Params {
			if p.Default != nil {
				routine.Params[i].Default = &catalog.Source{Text: "NULL"}
			}
		}
		d.add("routine", t.Sibling(routine.Name), "%s", d.schema.RoutineDefinition(&stub, d.schema.FullNamer))
	}
	d.addRoutinesAfter(d.waiting...)
}

// routinesAmong returns each routine once.
func (d *definitions) routinesAmong(uses []catalog.TableID) (routines []*catalog.Table) {
	for _, id := range uses {
		if t := d.schema.ObjectByID(id); t != nil && t.Routine != nil && !slices.Contains(routines, t) {
			routines = append(routines, t)
		}
	}
	return routines
}

// withoutOverloads begins a statement so that its calls mean the routines that it uses, and no namesake in any schema.
// Its casts do that for most calls, but there is none to a polymorphic or variadic parameter.
// Nor does a stored text tell an extension's function from a routine in public, so the names of those in texts count too.
func (d *definitions) withoutOverloads(uses []catalog.TableID, texts ...string) string {
	var names, marks []string
	for _, t := range d.routinesAmong(uses) {
		names = append(names, t.Routine.Name)
	}
	for name := range expr.ExtensionFunctions {
		if d.hasRivals && slices.ContainsFunc(texts, func(text string) bool { return strings.Contains(text, "public."+name+"(") }) {
			names = append(names, name)
		}
	}
	for _, name := range names {
		for _, other := range d.schema.Overloads(name) {
			if !slices.Contains(uses, other.ID) {
				marks = append(marks, d.schema.Mark(other))
			}
		}
	}
	slices.Sort(marks)
	if marks == nil {
		return ""
	}
	return "SET LOCAL ledgerline.unseen_routines = " + literal(strings.Join(slices.Compact(marks), "")) + "; "
}

// forCopies is withoutOverloads for a check or an index, which has copies of its routines' bodies. A body that is a
// string was copied under its maker's search_path. That is not kept, so the routines' own schemas stand in for it.
func (d *definitions) forCopies(uses []catalog.TableID) string {
	var path []string
	needed := false
	for _, t := range d.routinesAmong(uses) {
		needed = needed || !t.Routine.Bound && t.Routine.Inline != ""
		if name := expr.QuoteIdentifier(d.schema.ScopeName(t.Namespace)); name != catalog.PublicName && !slices.Contains(path, name) {
			path = append(path, name)
		}
	}
	if path == nil || !needed {
		return d.withoutOverloads(uses)
	}
	return "SET LOCAL search_path = public, " + strings.Join(path, ", ") + "; " + d.withoutOverloads(uses)
}

// setApart takes from a table each default and check that must not see an overload which another part of the table
// uses. addLateDefaults adds them, each by a statement of its own.
func (d *definitions) setApart(t *catalog.Table, uses []catalog.TableID) {
	seesRival := func(e *expr.Expr) bool {
		own := catalog.CallsOf(e)
		return slices.ContainsFunc(d.routinesAmong(own), func(called *catalog.Table) bool {
			return slices.ContainsFunc(d.schema.Overloads(called.Routine.Name), func(other *catalog.Table) bool {
				return slices.Contains(uses, other.ID) && !slices.Contains(own, other.ID)
			})
		})
	}
	add := func(kind string, name catalog.Name, e *expr.Expr, command string) {
		d.later = append(d.later, func() {
			d.add(kind, name, "%sALTER TABLE %s %s", d.forCopies(catalog.CallsOf(e)), d.schema.Qualified(t.FullName()), command)
		})
	}
	for slot, column := range t.Columns {
		if !column.Hidden && seesRival(column.Default) {
			add("option", t.FullName(), column.Default, fmt.Sprintf("ALTER %s SET DEFAULT (%s)", expr.QuoteIdentifier(column.Name), d.schema.WithNames(column.Default, d.schema.Spelled).SQL(nil)))
			t.Columns[slot].Default = nil
		}
	}
	for _, check := range t.Checks {
		if check.State == catalog.Valid && seesRival(check.Expr) {
			add("constraint", t.Sibling(check.Name), check.Expr, "ADD CONSTRAINT "+expr.QuoteIdentifier(check.Name)+" "+check.Definition(t))
		}
	}
	t.Checks = slices.DeleteFunc(t.Checks, func(check catalog.Check) bool { return check.State == catalog.Valid && seesRival(check.Expr) })
}

// hasRivals reports whether some routine has the name of a built-in function.
func hasRivals(schema *catalog.Schema, system *plan.System) bool {
	return slices.ContainsFunc(schema.Routines(), func(t *catalog.Table) bool {
		name := t.Routine.Name
		return expr.Builtins(name) != nil || system.Functions[name] != nil || expr.AggregateSignatures(name) != nil || logical.IsBuiltinSet(name)
	})
}

// pastRivals returns an expression for printing, in which a built-in function is qualified if a routine has its name.
func (d *definitions) pastRivals(e *expr.Expr) *expr.Expr {
	if e == nil || !d.hasRivals {
		return e
	}
	return e.Rewrite(func(part *expr.Expr) *expr.Expr {
		if _, draws := part.Sequence(); draws || part.Op != expr.Call || d.schema.Overloads(part.Func.Name) == nil {
			return nil
		}
		call, f := *part, *part.Func
		call.Func, call.Args, f.Name = &f, nil, "pg_catalog."+expr.QuoteIdentifier(f.Name)
		for _, arg := range part.Args {
			call.Args = append(call.Args, d.pastRivals(arg))
		}
		return &call
	})
}

func (d *definitions) indexPastRivals(index *catalog.Index) *catalog.Index {
	printed := *index
	printed.Keys, printed.Predicate = slices.Clone(index.Keys), d.pastRivals(index.Predicate)
	for i, key := range index.Keys {
		printed.Keys[i].Expr = d.pastRivals(key.Expr)
	}
	return &printed
}

// addTriggers comes after the rows, which must not fire them again.
func (d *definitions) addTriggers(schema *catalog.Schema) {
	for _, t := range schema.Tables() {
		for _, trigger := range t.Triggers {
			text, name, table := schema.TriggerDefinition(t, &trigger, schema.FullNamer), expr.QuoteIdentifier(trigger.Name), schema.FullNamer(t, t.Name)
			if trigger.Disabled {
				text += fmt.Sprintf(";\nALTER TABLE %s DISABLE TRIGGER %s", table, name)
			}
			if trigger.Comment != "" {
				text += fmt.Sprintf(";\nCOMMENT ON TRIGGER %s ON %s IS %s", name, table, expr.QuoteLiteral(trigger.Comment))
			}
			d.add("trigger", t.Sibling(trigger.Name), "%s%s", d.withoutOverloads(trigger.Uses(), text), text)
		}
	}
}

// addRoutineOptions comes after the roles.
func (d *definitions) addRoutineOptions(schema *catalog.Schema) {
	for _, t := range schema.Routines() {
		name := t.Keyword() + " " + schema.Signature(t, schema.FullNamer)
		statements := []string{"ALTER " + name + " OWNER TO " + expr.QuoteIdentifier(schema.ListedOwner(t).Name)}
		if t.Comment != "" {
			statements = append(statements, "COMMENT ON "+name+" IS "+expr.QuoteLiteral(t.Comment))
		}
		if t.Routine.Private {
			statements = append(statements, "REVOKE EXECUTE ON "+name+" FROM PUBLIC")
		}
		for _, role := range usersOf(schema) {
			if slices.Contains(t.Routine.Executors, role.ID) {
				statements = append(statements, "GRANT EXECUTE ON "+name+" TO "+expr.QuoteIdentifier(role.Name))
			}
		}
		d.add("option", t.Sibling(t.Routine.Name), "%s", strings.Join(statements, ";\n"))
	}
}
