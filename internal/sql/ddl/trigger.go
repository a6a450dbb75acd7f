package ddl

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// dispatchTrigger runs a statement about a trigger. For any other it returns no command.
func (c *Context) dispatchTrigger(tree *pg.Node) (command string, err error) {
	const kind = pg.ObjectType_OBJECT_TRIGGER
	switch drop, rename, comment := tree.GetDropStmt(), tree.GetRenameStmt(), tree.GetCommentStmt(); {
	case tree.GetCreateTrigStmt() != nil:
		return "CREATE TRIGGER", c.createTrigger(tree.GetCreateTrigStmt())
	case drop.GetRemoveType() == kind:
		table, name := triggerName(drop.Objects[0])
		err := c.changeTrigger(table, name, func(t *catalog.Table, at int) error {
			t.Triggers = slices.Delete(t.Triggers, at, at+1)
			return nil
		})
		return "DROP TRIGGER", c.skipIf(drop.MissingOk, pgerr.UndefinedTable, c.skipIf(drop.MissingOk, pgerr.UndefinedObject, err))
	case rename.GetRenameType() == kind:
		return "ALTER TRIGGER", c.changeTrigger(rename.Relation, rename.Subname, func(t *catalog.Table, at int) error {
			renamed := t.Triggers[at]
			renamed.Name, t.Triggers = rename.Newname, slices.Delete(t.Triggers, at, at+1)
			return addTrigger(t, renamed, false)
		})
	case comment.GetObjtype() == kind:
		table, name := triggerName(comment.Object)
		return "COMMENT", c.changeTrigger(table, name, func(t *catalog.Table, at int) error {
			t.Triggers[at].Comment = comment.Comment
			return nil
		})
	}
	return "", nil
}

// triggerName splits a list that has the name of a table, and then that of its trigger.
func triggerName(list *pg.Node) (table *pg.RangeVar, name string) {
	parts := list.GetList().Items
	return bind.RelationName(parts[:len(parts)-1]), parts[len(parts)-1].GetString_().GetSval()
}

func findTrigger(t *catalog.Table, name string) (at int, err error) {
	at, found := slices.BinarySearchFunc(t.Triggers, name, func(trigger catalog.Trigger, name string) int { return strings.Compare(trigger.Name, name) })
	if !found {
		err = pgerr.New(pgerr.UndefinedObject, "trigger %q for relation %q does not exist", name, t.Name)
	}
	return at, err
}

func (c *Context) changeTrigger(table *pg.RangeVar, name string, change func(t *catalog.Table, at int) error) error {
	return c.changeRelation(table, func(t *catalog.Table) error {
		at, err := findTrigger(t, name)
		if err != nil {
			return err
		}
		return change(t, at)
	})
}

func addTrigger(t *catalog.Table, trigger catalog.Trigger, replace bool) error {
	switch at, missing := findTrigger(t, trigger.Name); {
	case missing != nil:
		t.Triggers = slices.Insert(t.Triggers, at, trigger)
	case replace:
		trigger.Comment = t.Triggers[at].Comment
		t.Triggers[at] = trigger
	default:
		return pgerr.New(pgerr.DuplicateObject, "trigger %q for relation %q already exists", trigger.Name, t.Name)
	}
	return nil
}

func (c *Context) createTrigger(s *pg.CreateTrigStmt) error {
	const before, insteadOf = 2, 64
	switch {
	case s.Isconstraint:
		return pgerr.Unsupported("a constraint trigger")
	case s.Timing == insteadOf:
		return pgerr.Unsupported("an INSTEAD OF trigger")
	case len(s.TransitionRels) > 0:
		return pgerr.Unsupported("a trigger with transition tables")
	case s.Row && catalog.Events(s.Events)&catalog.OnTruncate != 0:
		return pgerr.Unsupported("a TRUNCATE trigger FOR EACH ROW")
	}
	return c.changeRelation(s.Relation, func(t *catalog.Table) error {
		if t.Query() != nil {
			return pgerr.Unsupported("a trigger on a view")
		}
		trigger := catalog.Trigger{
			ID: c.Edit.NewID(), Name: s.Trigname, Events: catalog.Events(s.Events), Before: s.Timing == before, EachRow: s.Row,
			Args: syntax.Names(s.Args),
		}
		if err := c.setFunction(t, &trigger, s.Funcname); err != nil {
			return err
		}
		for _, name := range syntax.Names(s.Columns) {
			slot, found := t.Column(name)
			if !found {
				return pgerr.New(pgerr.UndefinedColumn, "column %q of relation %q does not exist", name, t.Name)
			}
			trigger.Columns = append(trigger.Columns, slot)
		}
		if s.WhenClause != nil {
			if err := c.setCondition(t, &trigger, s.WhenClause); err != nil {
				return err
			}
		}
		return addTrigger(t, trigger, s.Replace)
	})
}

func (c *Context) setFunction(t *catalog.Table, trigger *catalog.Trigger, name []*pg.Node) error {
	if local := strings.TrimPrefix(strings.Join(syntax.Names(name), "."), "pg_catalog."); slices.Contains(builtInTriggers, local) {
		body, err := builtInBody(local, t, trigger)
		trigger.BuiltIn = &catalog.Routine{Name: local, Language: catalog.PLpgSQL, Volatility: expr.Volatile, Result: catalog.RoutineType{Pseudo: catalog.TriggerType}, Body: body}
		return err
	}
	function, err := c.routine(&pg.ObjectWithArgs{Objname: name}, pg.ObjectType_OBJECT_FUNCTION)
	switch {
	case err != nil:
		return err
	case function.Routine.Result.Pseudo != catalog.TriggerType:
		return pgerr.New(pgerr.InvalidObjectDefinition, "function %s must return type trigger", function.Routine.Name)
	case !c.Schema().MayExecute(c.User.Role(c.Schema()), function):
		return pgerr.New(pgerr.InsufficientPrivilege, "permission denied for function %s", function.Routine.Name)
	}
	trigger.Function = function.ID
	return nil
}

func (c *Context) setCondition(t *catalog.Table, trigger *catalog.Trigger, condition *pg.Node) (err error) {
	// As in PostgreSQL, ROW(NEW.*) has the columns that the table has now.
	condition, spreader := proto.CloneOf(condition), &bind.Binder{Variables: triggerVariables(t)}
	spreader.Params = spreader.Variables.Types()
	syntax.Each(condition, func(row *pg.RowExpr) { row.Args = spreader.Spread(row.Args, nil) })
	absent := map[string]catalog.Events{"old": catalog.OnInsert, "new": catalog.OnDelete}
	syntax.Each(condition, func(ref *pg.ColumnRef) {
		names := syntax.Names(ref.Fields)
		if slot, found := t.Column(names[len(names)-1]); found {
			trigger.Reads = append(trigger.Reads, slot)
		}
		if trigger.Before {
			err = cmp.Or(err, checkComputedYet(t, ref))
		}
		if events := absent[names[0]]; events != 0 && (!trigger.EachRow || trigger.Events&events != 0) {
			err = pgerr.New(pgerr.InvalidObjectDefinition, "this trigger's WHEN condition cannot reference %s values", strings.ToUpper(names[0]))
		}
	})
	if err != nil {
		return err
	}
	trigger.When, err = c.source(condition, func(b *bind.Binder, n *pg.Node) error { return bindCondition(b, t, n) })
	return err
}

func triggerVariables(t *catalog.Table) *bind.Variables {
	fields := bind.FieldsOfTable(t)
	return &bind.Variables{List: []bind.Variable{{Name: "new", IsRow: true, Fields: fields}, {Name: "old", IsRow: true, Fields: fields}}}
}

func bindCondition(b *bind.Binder, t *catalog.Table, condition *pg.Node) error {
	b.Variables = triggerVariables(t)
	b.Params = b.Variables.Types()
	e, err := b.Expr(condition, nil, bind.Clause{Name: "trigger WHEN conditions"})
	if err == nil && !e.Type.Is(datum.Bool) {
		err = pgerr.New(pgerr.DatatypeMismatch, "argument of WHEN must be type boolean, not type %s", e.Type)
	}
	return err
}

// enableTriggers runs ENABLE TRIGGER or DISABLE TRIGGER on a Clone. Without a name it is for all.
func enableTriggers(t *catalog.Table, name string, enable bool) error {
	if _, err := findTrigger(t, name); name != "" && err != nil {
		return err
	}
	for i := range t.Triggers {
		if name == "" || t.Triggers[i].Name == name {
			t.Triggers[i].Disabled = !enable
		}
	}
	return nil
}

// releaseColumn comes before a column of a Clone is dropped, or gets another type. It deals with the triggers that name it.
func releaseColumn(t *catalog.Table, slot int, cascade bool, code pgerr.Code) error {
	names := func(trigger catalog.Trigger) bool {
		return slices.Contains(trigger.Columns, slot) || slices.Contains(trigger.Reads, slot)
	}
	if at := slices.IndexFunc(t.Triggers, names); at >= 0 && !cascade {
		return pgerr.New(code, "cannot change column %s of table %s because trigger %s depends on it", t.ColumnName(slot), t.Name, t.Triggers[at].Name)
	}
	t.Triggers = slices.DeleteFunc(t.Triggers, names)
	return nil
}

// renameInTriggers has the conditions of triggers follow a column that the statement has renamed.
func (c *Context) renameInTriggers() error {
	for _, t := range c.Schema().Tables() {
		was := c.before.TableByID(t.ID)
		for i, trigger := range t.Triggers {
			if !slices.ContainsFunc(trigger.Reads, func(slot int) bool { return was.ColumnName(slot) != t.ColumnName(slot) }) {
				continue
			}
			condition, err := syntax.ParseStored(trigger.When.Text)
			if err != nil {
				return err
			}
			syntax.Each(condition, func(ref *pg.ColumnRef) {
				if slot, found := was.Column(ref.Fields[len(ref.Fields)-1].GetString_().GetSval()); found && len(ref.Fields) == 2 {
					ref.Fields[1] = pg.MakeStrNode(t.ColumnName(slot))
				}
			})
			t = t.Clone()
			t.Triggers[i].When = &catalog.Source{Uses: trigger.When.Uses}
			if t.Triggers[i].When.Text, err = syntax.DeparseExpr(condition); err != nil {
				return err
			}
			c.Edit.Put(t)
		}
	}
	return nil
}
