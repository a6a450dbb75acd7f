package ddl

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/pgnames"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/bind"
)

// This file has the statements about a routine that exists, and what depends on one.

func isRoutine(kind pg.ObjectType) bool {
	return kind == pg.ObjectType_OBJECT_FUNCTION || kind == pg.ObjectType_OBJECT_PROCEDURE || kind == pg.ObjectType_OBJECT_ROUTINE
}

func isOfKind(t *catalog.Table, kind pg.ObjectType) bool {
	return kind == pg.ObjectType_OBJECT_ROUTINE || t.Keyword() == kindOf(kind)
}

// GrantsRoutines reports whether a statement is a GRANT or a REVOKE on routines. That changes them, and no role.
func GrantsRoutines(tree *pg.Node) bool { return isRoutine(tree.GetGrantStmt().GetObjtype()) }

// dispatchRoutine runs a statement about a routine or a trigger. For any other it returns no command.
func (c *Context) dispatchRoutine(tree *pg.Node) (command string, err error) {
	drop, rename, owner, comment := tree.GetDropStmt(), tree.GetRenameStmt(), tree.GetAlterOwnerStmt(), tree.GetCommentStmt()
	switch create, alter, move := tree.GetCreateFunctionStmt(), tree.GetAlterFunctionStmt(), tree.GetAlterObjectSchemaStmt(); {
	case create.GetIsProcedure():
		return "CREATE PROCEDURE", c.createRoutine(create)
	case create != nil:
		return "CREATE FUNCTION", c.createRoutine(create)
	case alter != nil:
		return "ALTER " + kindOf(alter.Objtype), c.alterRoutine(alter)
	case isRoutine(drop.GetRemoveType()):
		return "DROP " + kindOf(drop.RemoveType), c.dropRoutines(drop)
	case isRoutine(rename.GetRenameType()):
		return "ALTER " + kindOf(rename.RenameType), c.renameRoutine(rename)
	case isRoutine(owner.GetObjectType()):
		return "ALTER " + kindOf(owner.ObjectType), c.changeRoutine(owner.Object, owner.ObjectType, func(t *catalog.Table) error {
			heir, err := c.owner(owner.Newowner)
			if err != nil {
				return err
			}
			return c.transfer(t, heir)
		})
	case isRoutine(comment.GetObjtype()):
		return "COMMENT", c.changeRoutine(comment.Object, comment.Objtype, func(t *catalog.Table) error {
			t.Comment = comment.Comment
			return nil
		})
	case isRoutine(move.GetObjectType()):
		return "ALTER " + kindOf(move.ObjectType), c.moveRoutine(move)
	case GrantsRoutines(tree):
		return map[bool]string{true: "GRANT", false: "REVOKE"}[tree.GetGrantStmt().IsGrant], c.grantExecute(tree.GetGrantStmt())
	}
	return c.dispatchTrigger(tree)
}

var errBuiltInRoutine = pgerr.Unsupported("naming a built-in function in this statement")

// isBuiltIn reports whether PostgreSQL would find a function of its own, or of the database's extensions.
func (c *Context) isBuiltIn(n *pg.ObjectWithArgs, params []catalog.Param) bool {
	return slices.ContainsFunc(pgnames.Function.Named(bind.BuiltinName(n.Objname)), func(f pgnames.Entry) bool {
		exists := f.Extension == "" || c.Schema().HasExtension(c.Schema().Database(c.Options.Path.Database), f.Extension)
		return exists && (n.ArgsUnspecified || catalog.SameParams(params, f))
	})
}

// routine finds one by its name and, unless that is enough, the types of its arguments.
func (c *Context) routine(n *pg.ObjectWithArgs, kind pg.ObjectType) (*catalog.Table, error) {
	var wanted []catalog.Param
	var names []string
	for _, arg := range n.Objargs {
		t, err := c.signatureType(arg.GetTypeName())
		if err != nil {
			return nil, err
		}
		wanted, names = append(wanted, catalog.Param{Type: t}), append(names, c.Schema().TypeName(t, catalog.BareNamer))
	}
	name, word := bind.RelationName(n.Objname), strings.ToLower(kindOf(kind))
	found := slices.DeleteFunc(c.Options.Routines(c.Schema()).Find(name), func(t *catalog.Table) bool {
		if n.ArgsUnspecified {
			return !isOfKind(t, kind)
		}
		return !slices.EqualFunc(t.Routine.Inputs(), wanted, func(a, b catalog.Param) bool { return a.Type.OID() == b.Type.OID() })
	})
	switch {
	case len(found) == 0 && c.isBuiltIn(n, wanted):
		return nil, errBuiltInRoutine
	case len(found) == 0:
		return nil, pgerr.New(pgerr.UndefinedFunction, "%s %s(%s) does not exist", word, name.Relname, strings.Join(names, ", "))
	case len(found) > 1:
		return nil, pgerr.New(pgerr.AmbiguousFunction, "%s name %q is not unique", word, name.Relname).WithHint("Specify the argument list.")
	case !isOfKind(found[0], kind):
		return nil, pgerr.New(pgerr.WrongObjectType, "%s is not a %s", name.Relname, word)
	}
	return found[0], nil
}

// ownRoutine is routine, for one that the user must own.
func (c *Context) ownRoutine(n *pg.ObjectWithArgs, kind pg.ObjectType) (*catalog.Table, error) {
	t, err := c.routine(n, kind)
	if err != nil {
		return nil, err
	}
	return t, c.User.CheckOwns(c.Schema(), t)
}

func (c *Context) changeRoutine(name *pg.Node, kind pg.ObjectType, change func(*catalog.Table) error) error {
	t, err := c.ownRoutine(name.GetObjectWithArgs(), kind)
	if err != nil {
		return err
	}
	t = t.Clone()
	if err = change(t); err != nil {
		return err
	}
	c.Edit.Put(t)
	return nil
}

func (c *Context) moveRoutine(s *pg.AlterObjectSchemaStmt) error {
	var moved *catalog.Table
	err := c.changeRoutine(s.Object, s.ObjectType, func(t *catalog.Table) error {
		to, err := c.place(&pg.RangeVar{Schemaname: s.Newschema, Relname: t.Name})
		if err == nil && to != t.FullName() && c.Schema().Has(to) {
			err = errDuplicateRoutine(t.Routine)
		}
		t.Namespace, moved = to.Namespace, t
		return err
	})
	if err != nil {
		return err
	}
	return c.checkTakesNoCall(moved)
}

func (c *Context) alterRoutine(s *pg.AlterFunctionStmt) error {
	t, err := c.ownRoutine(s.Func, s.Objtype)
	if err != nil {
		return err
	}
	r := *t.Routine
	if err := c.setOptions(&r, s.Actions); err != nil {
		return err
	}
	if err := c.setBody(&r, nil); err != nil {
		return err
	}
	return c.replaceRoutine(t, &r)
}

func (c *Context) renameRoutine(s *pg.RenameStmt) error {
	t, err := c.ownRoutine(s.Object.GetObjectWithArgs(), s.RenameType)
	if err != nil {
		return err
	}
	r := *t.Routine
	r.Name = s.Newname
	if c.Schema().Has(t.Sibling(r.Key())) {
		return errDuplicateRoutine(&r)
	}
	if err := c.replaceRoutine(t, &r); err != nil {
		return err
	}
	return c.checkTakesNoCall(c.Schema().ObjectByID(t.ID))
}

func (c *Context) dropRoutines(s *pg.DropStmt) error {
	for _, item := range s.Objects {
		t, err := c.ownRoutine(item.GetObjectWithArgs(), s.RemoveType)
		if err == nil {
			c.Edit.Remove(t.ID)
		} else if s.MissingOk && err == errBuiltInRoutine { // a script that makes a stand-in for a missing function begins so
			err = pgerr.New(pgerr.UndefinedFunction, "function %s does not exist", bind.BuiltinName(item.GetObjectWithArgs().Objname))
		}
		if err := c.skipIf(s.MissingOk, pgerr.UndefinedFunction, c.skipIf(s.MissingOk, pgerr.UndefinedObject, err)); err != nil {
			return err
		}
	}
	return nil
}

func (c *Context) grantExecute(s *pg.GrantStmt) error {
	for _, item := range s.Privileges {
		if name := item.GetAccessPriv().PrivName; name != "execute" {
			return pgerr.New(pgerr.InvalidGrantOperation, "invalid privilege type %s for function", strings.ToUpper(name))
		}
	}
	if s.GrantOption {
		return pgerr.Unsupported("GRANT OPTION")
	}
	grantees, err := c.User.FindRoles(c.Schema(), s.Grantees)
	if err != nil {
		return err
	}
	routines, err := c.grantedRoutines(s)
	if err != nil {
		return err
	}
	for _, t := range routines {
		if err := c.checkNotFromOwner(s, grantees, t, t.Routine.Name); err != nil {
			return err
		}
		r := *t.Routine
		for _, role := range grantees {
			r.Executors = slices.DeleteFunc(slices.Clone(r.Executors), func(id uint32) bool { return id == role.ID })
			if role.Name == catalog.Everyone {
				r.Private = !s.IsGrant
			} else if s.IsGrant && role.ID != 0 {
				r.Executors = append(r.Executors, role.ID)
			}
		}
		if err := c.replaceRoutine(t, &r); err != nil {
			return err
		}
	}
	return nil
}

func (c *Context) grantedRoutines(s *pg.GrantStmt) (routines []*catalog.Table, _ error) {
	for _, item := range s.Objects {
		if s.Targtype == pg.GrantTargetType_ACL_TARGET_OBJECT {
			t, err := c.ownRoutine(item.GetObjectWithArgs(), s.Objtype)
			if err != nil {
				return nil, err
			}
			routines = append(routines, t)
			continue
		}
		namespace, err := c.Options.Namespace(c.Schema(), item.GetString_().GetSval())
		if err != nil {
			return nil, err
		}
		for _, t := range c.Schema().Members(namespace.Inside()) {
			if t.Routine != nil && isOfKind(t, s.Objtype) {
				if err := c.User.CheckOwns(c.Schema(), t); err != nil {
					return nil, err
				}
				routines = append(routines, t)
			}
		}
	}
	return routines, nil
}

// dropBrokenUses deals with what an object has lost, of those that catalog.Table.RoutineUses lists. It reports whether the object itself has to go.
func (c *Context) dropBrokenUses(t *catalog.Table, cascade bool) (dropped bool, _ error) {
	isLost := func(id catalog.TableID) bool {
		return c.Schema().ObjectByID(id) == nil && c.before.ObjectByID(id) != nil
	}
	anyLost := func(ids []catalog.TableID) bool { return slices.ContainsFunc(ids, isLost) }
	uses := t.RoutineUses()
	switch {
	case !anyLost(uses):
		return false, nil
	case !cascade:
		return false, errDependent(c.before.ObjectByID(uses[slices.IndexFunc(uses, isLost)]).Label(), t)
	case t.Routine != nil, t.Query() != nil && anyLost(t.Query().Routines):
		c.Notice(pgerr.New(pgerr.SuccessfulCompletion, "drop cascades to %s", t.Label()))
		return true, nil
	}
	t = t.Clone()
	t.Triggers = slices.DeleteFunc(t.Triggers, func(trigger catalog.Trigger) bool { return anyLost(trigger.Uses()) })
	t.Checks = slices.DeleteFunc(t.Checks, func(check catalog.Check) bool { return anyLost(catalog.CallsOf(check.Expr)) })
	t.Indexes = slices.DeleteFunc(t.Indexes, func(ix *catalog.Index) bool { return anyLost(ix.Calls()) })
	for slot := range t.Columns {
		if anyLost(catalog.CallsOf(t.Columns[slot].Default)) {
			t.Columns[slot].Default = nil
		}
	}
	c.Edit.Put(t)
	return false, nil
}

// checkStoredCalls refuses to rename a function that a default, an index or a check calls, since the call has its name.
func (c *Context) checkStoredCalls() error {
	for _, t := range c.objects() {
		for _, id := range t.RoutineUses() {
			was, now := c.before.ObjectByID(id), c.Schema().ObjectByID(id)
			if was != nil && now != nil && now.Routine != nil && now.Routine.Result.Pseudo != catalog.TriggerType &&
				c.before.FullNamer(was, was.Name) != c.Schema().FullNamer(now, now.Name) {
				return pgerr.Unsupported("renaming %s, which the definition of %s names,", was.Label(), t.Label())
			}
		}
	}
	return nil
}
