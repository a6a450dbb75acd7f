package ddl

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

func (c *Context) createSequence(s *pg.CreateSeqStmt) error {
	name, err := c.place(s.Sequence)
	if err := cmp.Or(err, c.Schema().CheckFree(name)); err != nil {
		return c.skipIf(s.IfNotExists, pgerr.DuplicateTable, err)
	}
	sequence := &catalog.Sequence{ID: catalog.SequenceID(c.Edit.NewID()), Kind: datum.Int8, Granted: c.newSequenceACL(name.Namespace)}
	if err := c.setSequenceOptions(sequence, s.Options); err != nil {
		return err
	}
	t := c.newObject(name)
	t.Sequence = sequence
	if err := c.addObject(t); err != nil {
		return err
	}
	return cmp.Or(c.finishCreating(t.ID, s.Sequence, pg.OnCommitAction_ONCOMMIT_NOOP), c.setOwner(name, s.Options))
}

// identitySequence returns the sequence of a new identity column.
func (c *Context) identitySequence(namespace catalog.TableID, t datum.Type, options []*pg.Node) (*catalog.Sequence, error) {
	sequence := &catalog.Sequence{Kind: t.Kind, Granted: c.newSequenceACL(namespace)}
	if option := optionNamed(options, "sequence_name"); option != nil {
		sequence.Name = bind.RelationName(option.Arg.GetList().Items).Relname
	}
	if err := c.setSequenceOptions(sequence, options); err != nil {
		return nil, err
	}
	return sequence, nil
}

func optionNamed(options []*pg.Node, name string) *pg.DefElem {
	if i := slices.IndexFunc(options, func(n *pg.Node) bool { return n.GetDefElem().Defname == name }); i >= 0 {
		return options[i].GetDefElem()
	}
	return nil
}

// sequenceNumbers returns the options that take a number. NO MINVALUE, and RESTART alone, give nil.
func sequenceNumbers(options []*pg.Node) (map[string]*int64, error) {
	numbers := map[string]*int64{}
	for _, item := range options {
		option := item.GetDefElem()
		switch name := option.Defname; {
		case optionNamed(options, name) != option:
			return nil, pgerr.New(pgerr.SyntaxError, "conflicting or redundant options")
		case slices.Contains([]string{"as", "cycle", "owned_by", "sequence_name", "generated"}, name):
		case !slices.Contains([]string{"start", "restart", "increment", "minvalue", "maxvalue", "cache"}, name):
			return nil, pgerr.Unsupported("the sequence option %s", name)
		case option.Arg == nil:
			numbers[name] = nil
		default:
			n, err := datum.ParseText(datum.Int8.Type(), plan.TextOption(option), nil)
			if err != nil {
				return nil, err
			}
			numbers[name] = new(n.Int())
		}
	}
	return numbers, nil
}

// setSequenceOptions sets all but the owner. A sequence is new if it has no increment yet.
func (c *Context) setSequenceOptions(s *catalog.Sequence, options []*pg.Node) error {
	numbers, err := sequenceNumbers(options)
	if err != nil {
		return err
	}
	isNew := s.Increment == 0
	if option := optionNamed(options, "as"); option != nil {
		t, err := c.newBinder().TypeName(option.Arg.GetTypeName())
		if err != nil || !t.IsInteger() {
			return cmp.Or(err, invalidSequence("sequence type must be smallint, integer, or bigint"))
		}
		changeKind(s, t.Kind)
	}
	if option := optionNamed(options, "cycle"); option != nil {
		s.Cycle = option.Arg.GetBoolean().GetBoolval()
	}
	if increment := numbers["increment"]; increment != nil && !isNew && *increment > 0 != (s.Increment > 0) {
		least, greatest := s.Limits() // the defaults depend on the direction
		s.Min, s.Max = &least, &greatest
	}
	s.Increment, s.Cache = *cmp.Or(numbers["increment"], new(cmp.Or(s.Increment, 1))), *cmp.Or(numbers["cache"], new(cmp.Or(s.Cache, 1)))
	if limit, given := numbers["minvalue"]; given {
		s.Min = limit
	}
	if limit, given := numbers["maxvalue"]; given {
		s.Max = limit
	}
	if isNew {
		s.Start = defaultStart(s)
	}
	// An identity column, which has no id yet, may start beyond its default limits. A backup of version 2 can have such a one.
	if s.ID == 0 {
		s.Start = *cmp.Or(numbers["start"], &s.Start)
	}
	least, greatest := s.Limits()
	if start := numbers["start"]; start != nil {
		if !isNew && s.Restart == nil {
			s.Restart = new(s.Start) // only a later RESTART goes to the new start
		}
		s.Start = *start
	}
	if value, given := numbers["restart"]; given {
		c.Edit.Restart(s, value)
	}
	return checkSequence(s, least, greatest, numbers["restart"])
}

func defaultStart(s *catalog.Sequence) int64 {
	if s.Increment < 0 {
		return *cmp.Or(s.Max, new(int64(-1)))
	}
	return *cmp.Or(s.Min, new(int64(1)))
}

// changeKind lets a limit that was the old type's follow the new type.
func changeKind(s *catalog.Sequence, kind datum.Kind) {
	least, greatest := s.Type().Kind.IntRange()
	if s.Min != nil && *s.Min == least && s.Increment < 0 {
		s.Min = nil
	}
	if s.Max != nil && *s.Max == greatest && s.Increment > 0 {
		s.Max = nil
	}
	s.Kind = kind
}

func invalidSequence(format string, args ...any) error {
	return pgerr.New(pgerr.InvalidParameterValue, format, args...)
}

func checkSequence(s *catalog.Sequence, least, greatest int64, restart *int64) error {
	lowest, highest := s.Type().Kind.IntRange()
	switch {
	case s.Increment == 0:
		return invalidSequence("INCREMENT must not be zero")
	case s.Cache < 1:
		return invalidSequence("CACHE (%d) must be greater than zero", s.Cache)
	case least < lowest || greatest > highest:
		return invalidSequence("MINVALUE (%d) or MAXVALUE (%d) is out of range for sequence data type %s", least, greatest, s.Type())
	case least >= greatest:
		return invalidSequence("MINVALUE (%d) must be less than MAXVALUE (%d)", least, greatest)
	case s.Start < least || s.Start > greatest:
		return invalidSequence("START value (%d) must be between MINVALUE (%d) and MAXVALUE (%d)", s.Start, least, greatest)
	case restart != nil && (*restart < least || *restart > greatest):
		return invalidSequence("RESTART value (%d) must be between MINVALUE (%d) and MAXVALUE (%d)", *restart, least, greatest)
	}
	return nil
}

func (c *Context) sequence(name *pg.RangeVar) (catalog.NamedSequence, error) {
	return plan.SequenceNamed(c.Schema(), c.find(name))
}

func (c *Context) alterSequence(s *pg.AlterSeqStmt) error {
	found, err := c.sequence(s.Sequence)
	if err != nil {
		return c.skipIf(s.MissingOk, pgerr.UndefinedTable, err)
	}
	if len(s.Options) > 1 || optionNamed(s.Options, "owned_by") == nil {
		altered, err := c.alteredSequence(found.Sequence, s.Options)
		if err != nil {
			return err
		}
		c.Edit.SetSequence(found, func(sequence *catalog.Sequence) { *sequence = *altered })
	}
	return c.setOwner(found.FullName(), s.Options)
}

// alteredSequence returns a copy of a sequence with other options.
func (c *Context) alteredSequence(old *catalog.Sequence, options []*pg.Node) (*catalog.Sequence, error) {
	sequence := *old
	if err := c.setSequenceOptions(&sequence, options); err != nil || sequence.ID != old.ID {
		return &sequence, err
	}
	last, err := c.Sequences.Release(c.Env.Context, old)
	if least, greatest := sequence.Limits(); err == nil && (last < least || last > greatest) {
		err = invalidSequence("the sequence's last value (%d) must be between MINVALUE (%d) and MAXVALUE (%d)", last, least, greatest)
	}
	return &sequence, err
}

// setOwner runs OWNED BY, if that is among the options.
func (c *Context) setOwner(name catalog.Name, options []*pg.Node) error {
	option := optionNamed(options, "owned_by")
	if option == nil {
		return nil
	}
	owner, err := c.columnRef(option.Arg.GetList().Items)
	found, _ := c.Schema().Sequence(name)
	switch {
	case err != nil:
		return err
	case owner != nil && c.Schema().TableByID(owner.Table).Namespace != name.Namespace:
		return pgerr.New(pgerr.NotInPrerequisiteState, "sequence must be in same schema as table it is linked to")
	case found.InColumn() && found.Owner.Columns[found.Slot].Identity != catalog.NoIdentity:
		return pgerr.New(pgerr.FeatureNotSupported, "cannot change ownership of identity sequence").AsInPostgres()
	case found.InColumn() && owner != nil && *owner == catalog.ColumnRef{Table: found.Owner.ID, Slot: found.Slot}:
		return nil
	}
	c.Edit.SetSequence(c.detached(found), func(sequence *catalog.Sequence) { sequence.OwnedBy = owner })
	return nil
}

// columnRef returns nil for NONE.
func (c *Context) columnRef(names []*pg.Node) (*catalog.ColumnRef, error) {
	column := names[len(names)-1].GetString_().Sval
	if len(names) == 1 && column == "none" {
		return nil, nil
	}
	if len(names) == 1 {
		return nil, pgerr.New(pgerr.SyntaxError, "invalid OWNED BY option").WithHint("Specify OWNED BY table.column or OWNED BY NONE.")
	}
	t, err := c.ordinaryTable(bind.RelationName(names[:len(names)-1]))
	if err != nil {
		return nil, err
	}
	slot, ok := t.Column(column)
	if !ok {
		return nil, pgerr.New(pgerr.UndefinedColumn, "column %q of relation %q does not exist", column, t.Name)
	}
	c.Edit.Touch(t.ID)
	return &catalog.ColumnRef{Table: t.ID, Slot: slot}, c.User.CheckOwns(c.Schema(), t)
}

// detached makes a serial column's sequence an object of its own, unless it is one.
func (c *Context) detached(found catalog.NamedSequence) catalog.NamedSequence {
	if !found.InColumn() {
		return found
	}
	t := found.Owner.Clone()
	object := t.DetachSequence(found.Slot)
	object.ID = catalog.TableID(c.Edit.NewID())
	c.Edit.Put(t)
	c.Edit.Put(object)
	found, _ = c.Schema().Sequence(found.FullName())
	return found
}

func (c *Context) dropSequences(s *pg.DropStmt) error {
	for _, item := range c.distinctObjects(s) {
		found, err := c.sequence(RelationName(item))
		switch {
		case err != nil:
			err = c.skipIf(s.MissingOk, pgerr.UndefinedTable, err)
		case found.InColumn() && found.Owner.Columns[found.Slot].Identity != catalog.NoIdentity:
			err = pgerr.New(pgerr.DependentObjectsStillExist, "cannot drop sequence %s because column %s of table %s requires it", found.Name, found.Owner.ColumnName(found.Slot), found.Owner.Name)
		default:
			c.Edit.Remove(c.detached(found).Record.ID)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *Context) renameSequence(found catalog.NamedSequence, to string) error {
	if err := c.Schema().CheckFree(found.Record.Sibling(to)); err != nil {
		return err
	}
	if found.InColumn() {
		c.Edit.SetSequence(found, func(sequence *catalog.Sequence) { sequence.Name = to })
	} else {
		t := found.Record.Clone()
		t.Name = to
		c.Edit.Put(t)
	}
	c.renameInDefaults(found.FullName(), found.Record.Sibling(to))
	return nil
}

// renameInDefaults rewrites those that draw from a sequence, since they hold its name.
func (c *Context) renameInDefaults(from, to catalog.Name) {
	for _, t := range c.Schema().Tables() {
		for slot, column := range t.Columns {
			renamed := column.Default.Rewrite(func(e *expr.Expr) *expr.Expr {
				if name, ok := catalog.DrawsFrom(e); ok && name == from {
					return catalog.NextValue(to)
				}
				return nil
			})
			if renamed != column.Default {
				t = t.Clone()
				t.Columns[slot].Default = renamed
				c.Edit.Put(t)
			}
		}
	}
}

// withSequences checks the sequences that a default draws from, and gives their names one spelling.
func (c *Context) withSequences(value *expr.Expr) (_ *expr.Expr, err error) {
	value = value.Rewrite(func(e *expr.Expr) *expr.Expr {
		name, ok := e.Sequence()
		// A job that fills a column has no session, by which to resolve such a name or to refuse it.
		if computed := !ok && e.Op == expr.Call && e.Func.Name == "nextval"; computed && !(c.Options.Path.InMain() && c.User.Role(c.Schema()).Superuser) {
			err = pgerr.Unsupported("a stored expression that computes the name of its sequence")
		}
		if !ok || err != nil {
			return nil
		}
		var found catalog.NamedSequence
		if found, err = plan.FindSequence(c.Schema(), c.Options.Path, name); err != nil {
			return nil
		}
		c.Edit.Touch(found.Record.ID)
		err = c.User.CheckSequence(c.Schema(), found, catalog.Usage|catalog.Update)
		return catalog.NextValue(found.FullName())
	})
	return value, err
}
