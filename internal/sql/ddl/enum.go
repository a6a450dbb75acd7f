package ddl

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/value/datum"
)

const (
	maxLabelBytes = 63 // as in PostgreSQL
	maxLabels     = 4096
)

func (c *Context) createEnum(s *pg.CreateEnumStmt) error {
	name, err := c.place(bind.RelationName(s.TypeName))
	if err := cmp.Or(err, c.checkTypeName(name)); err != nil {
		return err
	}
	t := c.newObject(name)
	t.Enum = new(catalog.Enum)
	for i, label := range syntax.Names(s.Vals) {
		if t.Enum.Position(label) >= 0 { // PostgreSQL finds this out from an index of its catalog
			return pgerr.New(pgerr.UniqueViolation, "enum label %q is given twice", label)
		}
		if err := addLabel(t.Enum, label, i); err != nil {
			return err
		}
	}
	// Its array type has the next id. Two in a row are not consecutive if another session draws between them.
	id, next := c.Edit.NewID(), c.Edit.NewID()
	for next != id+1 && next != 0 {
		time.Sleep(rand.N(time.Millisecond)) // waiters draw in strict turns, so two of them would go on for ever
		id, next = c.Edit.NewID(), c.Edit.NewID()
	}
	t.ID = catalog.TableID(id)
	c.Edit.Put(t)
	return nil
}

func (c *Context) checkTypeName(name catalog.Name) error {
	if c.Schema().Has(name) {
		return pgerr.New(pgerr.DuplicateObject, "type %q already exists", name)
	}
	return nil
}

func checkLabel(enum *catalog.Enum, label string) error {
	switch {
	case len(label) > maxLabelBytes:
		return pgerr.New(pgerr.InvalidName, "invalid enum label %q", label).WithDetail("Labels must be %d bytes or less.", maxLabelBytes)
	case enum.Position(label) >= 0:
		return pgerr.New(pgerr.DuplicateObject, "enum label %q already exists", label)
	}
	return nil
}

func addLabel(enum *catalog.Enum, label string, position int) error {
	if len(enum.Values) == maxLabels {
		return pgerr.New(pgerr.ProgramLimitExceeded, "an enum can have at most %d values", maxLabels)
	}
	if err := checkLabel(enum, label); err != nil {
		return err
	}
	enum.Values = slices.Insert(enum.Values, position, datum.NewEnumValue(label, enum.Values, position))
	return nil
}

// enum finds one by name, which the user must own.
func (c *Context) enum(names []*pg.Node) (*catalog.Table, error) {
	name := bind.RelationName(names)
	if enum := c.Options.Enums(c.Schema())(name); enum != nil {
		t := c.Schema().ObjectByID(catalog.TableID(enum.ID))
		return t, c.User.CheckOwns(c.Schema(), t)
	}
	if _, err := NewBinder(c.Env, c.Options, c.Schema()).TypeName(&pg.TypeName{Names: names}); !pgerr.Is(err, pgerr.UndefinedObject) {
		return nil, pgerr.WrongKind("%s is not an enum", name.Relname)
	}
	return nil, pgerr.New(pgerr.UndefinedObject, "type %q does not exist", name.Relname)
}

// alterEnum runs ADD VALUE and RENAME VALUE. Neither touches a row or an index, and neither needs a state in between: see datum.EnumValue.
func (c *Context) alterEnum(s *pg.AlterEnumStmt) error {
	t, err := c.enum(s.TypeName)
	if err != nil {
		return err
	}
	t = t.Clone()
	t.Enum = &catalog.Enum{Values: slices.Clone(t.Enum.Values)}
	position := len(t.Enum.Values)
	existing := s.OldVal + s.NewValNeighbor // at most one is given
	given := existing != ""
	if existing == syntax.EmptyLabel {
		existing = ""
	}
	if given {
		position = t.Enum.Position(existing)
	}
	switch {
	case s.OldVal == "" && t.Enum.Position(s.NewVal) >= 0:
		return c.skipIf(s.SkipIfNewValExists, pgerr.DuplicateObject, checkLabel(t.Enum, s.NewVal))
	case position < 0:
		return pgerr.New(pgerr.InvalidParameterValue, "%q is not an existing enum label", existing)
	case s.OldVal != "":
		err = c.renameLabel(t, position, s.NewVal)
	case given && s.NewValIsAfter:
		err = addLabel(t.Enum, s.NewVal, position+1)
	default:
		err = addLabel(t.Enum, s.NewVal, position)
	}
	c.Edit.Put(t)
	return err
}

func (c *Context) renameLabel(t *catalog.Table, position int, label string) error {
	value := &t.Enum.Values[position]
	if err := checkLabel(t.Enum, label); err != nil {
		return err
	}
	value.Label = label
	value.Renames++
	return nil
}

func (c *Context) renameEnum(s *pg.RenameStmt) error {
	t, err := c.enum(s.Object.GetList().Items)
	if err != nil {
		return err
	}
	if err := c.checkTypeName(t.Sibling(s.Newname)); err != nil {
		return err
	}
	t = t.Clone()
	t.Name = s.Newname
	c.Edit.Put(t)
	return nil
}

func (c *Context) dropEnums(s *pg.DropStmt) error {
	for _, item := range s.Objects {
		t, err := c.userType(item.GetTypeName().Names)
		if err == nil {
			err = c.dropEnum(t, cascades(s.Behavior))
		}
		if err := c.skipIf(s.MissingOk, pgerr.UndefinedObject, err); err != nil {
			return err
		}
	}
	return nil
}

func (c *Context) dropEnum(enum *catalog.Table, cascade bool) error {
	for _, user := range c.Schema().Objects() {
		switch {
		case !slices.Contains(user.Enums(), enum.ID):
		case user.Alteration != nil:
			return c.Schema().CheckIdle(user)
		case !cascade:
			return errDependent("type "+enum.Name, user)
		case user.Composite:
			return pgerr.Unsupported("CASCADE from an enum to a field").WithHint("Drop the type %s first.", user.Name)
		case user.Query() != nil:
			c.Edit.Remove(user.ID)
		default:
			if err := c.dropColumnsOf(enum, c.Schema().ObjectByID(user.ID)); err != nil {
				return err
			}
		}
	}
	c.Edit.Remove(enum.ID)
	return nil
}

func (c *Context) dropColumnsOf(enum, t *catalog.Table) error {
	a := c.newAlterer(t)
	for slot, column := range t.Columns {
		if used := column.Type.Enum; used != nil && used.ID == uint32(enum.ID) && !column.Dropped {
			if err := a.dropColumn(slot, &pg.AlterTableCmd{Behavior: pg.DropBehavior_DROP_CASCADE}); err != nil {
				return err
			}
		}
	}
	if a.keyless || slices.Contains(a.table.Enums(), enum.ID) {
		return pgerr.Unsupported("CASCADE from a type to a primary key, or to an expression on other columns,").WithHint("Alter the table %s first.", t.Name)
	}
	return a.finish()
}
