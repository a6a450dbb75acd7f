package ddl

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/access"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/sql/syntax"
)

// This file has the statements about SQL's schemas, and what those share with databases.

// find returns what a name stands for.
func (c *Context) find(name *pg.RangeVar) catalog.Name { return c.Options.Find(c.Schema(), name) }

// objects returns those of the session's database. No other can depend on them.
func (c *Context) objects() []*catalog.Table {
	own := c.Schema().Database(c.Options.Path.Database)
	return slices.DeleteFunc(c.Schema().Objects(), func(t *catalog.Table) bool {
		return c.Schema().DatabaseOf(t.Namespace) != own
	})
}

// place returns the name that a new object gets, if the user may make one there.
func (c *Context) place(name *pg.RangeVar) (catalog.Name, error) {
	if c.isTemporary(name) {
		return c.placeTemporary(name)
	}
	if first := c.Options.First(c.Schema(), name); first.Namespace != catalog.Nowhere {
		return first, c.User.CheckScope(c.Schema(), c.Schema().Scope(first.Namespace), catalog.Create)
	}
	switch {
	case name.Catalogname != "" && name.Catalogname != c.Options.Path.DatabaseName():
		return catalog.Name{}, pgerr.Unsupported("a reference to another database")
	case name.Schemaname == "":
		return catalog.Name{}, pgerr.New(pgerr.InvalidSchemaName, "no schema has been selected to create in")
	case slices.Contains(builtInSchemas, name.Schemaname):
		return catalog.Name{}, pgerr.New(pgerr.InsufficientPrivilege, "permission denied to create %q", name.Schemaname+"."+name.Relname)
	}
	_, err := c.Options.Namespace(c.Schema(), name.Schemaname)
	return catalog.Name{}, err
}

var builtInSchemas = []string{"pg_catalog", "information_schema", "ledgerline"}

// newObject returns an empty record. What a superuser makes belongs to the administrator, and so is not kept through a demotion.
func (c *Context) newObject(name catalog.Name) *catalog.Table {
	t := &catalog.Table{Namespace: name.Namespace, Name: name.Local}
	if role := c.User.Role(c.Schema()); !role.Superuser {
		t.Owner = role.ID
	}
	return t
}

// checkScopeName refuses the name of a new namespace or database.
func (c *Context) checkScopeName(name catalog.Name) error {
	switch taken := c.Schema().Has(name); {
	case name.Namespace == catalog.Cluster && (taken || catalog.IsReservedDatabase(name.Local)):
		return pgerr.New(pgerr.DuplicateDatabase, "database %q already exists", name)
	case name.Namespace == catalog.Cluster:
	case strings.HasPrefix(name.Local, "pg_"), name.Local == "ledgerline":
		return pgerr.New(pgerr.ReservedName, "unacceptable schema name %q", name).WithDetail(`The name "ledgerline" and the prefix "pg_" are reserved for system schemas.`)
	case taken, slices.Contains(builtInSchemas, name.Local):
		return pgerr.New(pgerr.DuplicateSchema, "schema %q already exists", name)
	}
	return nil
}

func (c *Context) createSchema(s *pg.CreateSchemaStmt) error {
	database, err := plan.FindDatabase(c.Schema(), c.Options.Path.DatabaseName())
	if err != nil {
		return err
	}
	t := c.newObject(catalog.Name{Namespace: database.ID, Local: s.Schemaname})
	t.Scope = new(catalog.Scope)
	if s.Authrole != nil {
		t.Name = cmp.Or(t.Name, access.RoleName(s.Authrole, c.User))
		t.Owner, err = c.owner(s.Authrole)
	}
	if len(s.SchemaElts) > 0 {
		return pgerr.Unsupported("CREATE SCHEMA with its objects").WithHint("Create each in a statement of its own.")
	}
	if err := cmp.Or(err, c.User.CheckScope(c.Schema(), database, catalog.Create), c.checkScopeName(t.FullName())); err != nil {
		return c.skipIf(s.IfNotExists, pgerr.DuplicateSchema, err)
	}
	return c.addObject(t)
}

// ownScope finds a namespace or a database, which the user must own.
func (c *Context) ownScope(kind pg.ObjectType, name string) (t *catalog.Table, err error) {
	if kind == pg.ObjectType_OBJECT_DATABASE {
		t, err = plan.FindDatabase(c.Schema(), name)
	} else {
		t, err = c.Options.Namespace(c.Schema(), name)
	}
	if err != nil {
		return nil, err
	}
	return t, c.User.CheckOwns(c.Schema(), t)
}

// describeScope sets a comment or an owner.
func (c *Context) describeScope(kind pg.ObjectType, name *pg.Node, change func(*catalog.Table)) error {
	t, err := c.ownScope(kind, name.GetString_().GetSval())
	if err != nil {
		return err
	}
	t = t.ChangeScope(func(*catalog.Scope) {})
	change(t)
	c.Edit.Put(t)
	return nil
}

func (c *Context) renameScope(s *pg.RenameStmt) error {
	t, err := c.ownScope(s.RenameType, s.Subname)
	if err != nil {
		return err
	}
	if err := cmp.Or(c.checkNotNeeded(t), c.checkScopeName(t.Sibling(s.Newname))); err != nil {
		return err
	}
	t = t.Clone()
	t.Name = s.Newname
	c.Edit.Put(t)
	return nil
}

func (c *Context) dropSchemas(s *pg.DropStmt) error {
	names := syntax.Names(s.Objects)
	for i, name := range names {
		t, err := c.ownScope(s.RemoveType, name)
		switch {
		case slices.Contains(names[:i], name):
			continue
		case err != nil:
			err = c.skipIf(s.MissingOk, pgerr.InvalidSchemaName, err)
		case !cascades(s.Behavior) && len(c.Schema().Members(t.Inside())) > 0:
			err = errDependent("schema "+name, c.Schema().Members(t.Inside())[0])
		default:
			err = c.dropNamespace(t)
			if err == nil && cascades(s.Behavior) {
				c.dropExtensionsOf(t)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// dropNamespace leaves it to dropDependents to find the views and defaults of other namespaces.
func (c *Context) dropNamespace(namespace *catalog.Table) error {
	members := c.Schema().Members(namespace.Inside())
	for _, t := range members {
		if err := c.beforeDropTable(t, members, true); err != nil {
			return err
		}
	}
	for _, t := range members {
		if t.Enum == nil {
			c.Edit.Remove(t.ID)
		}
	}
	for _, t := range members {
		if t.Enum == nil {
			continue
		}
		if err := c.dropEnum(t, true); err != nil {
			return err
		}
	}
	c.Edit.Remove(namespace.ID)
	return nil
}

// setSchema moves an object, with its indexes and the sequences that its columns own.
func (c *Context) setSchema(s *pg.AlterObjectSchemaStmt) error {
	t, err := c.movable(s)
	if err != nil {
		return err
	}
	if c.Schema().IsTemporary(t.Namespace) {
		return pgerr.New(pgerr.FeatureNotSupported, "cannot move objects into or out of temporary schemas").AsInPostgres()
	}
	to, err := c.place(&pg.RangeVar{Schemaname: s.Newschema, Relname: t.Name})
	if err != nil || to.Namespace == t.Namespace {
		return err
	}
	records := []catalog.TableID{t.ID}
	for _, found := range c.Schema().Sequences() {
		if found.Record.ID != t.ID && (found.Owner == nil || found.Owner.ID != t.ID) {
			continue
		}
		if found.Record.ID != t.ID {
			records = append(records, found.Record.ID)
		}
		c.renameInDefaults(found.FullName(), catalog.Name{Namespace: to.Namespace, Local: found.Name})
	}
	for _, id := range records {
		moved := c.Schema().ObjectByID(id).Clone()
		moved.Namespace = to.Namespace
		if len(moved.Indexes) > 0 && !moved.Primary().Constraint && c.Schema().Has(moved.Sibling(moved.Primary().Name)) { // no user has chosen that name
			moved.ChangeIndex(moved.Primary().ID, func(ix *catalog.Index) { ix.Name = "" })
			c.Schema().NameIndexes(moved)
		}
		if err := c.Schema().CheckFree(moved.Names()...); err != nil && moved.Enum != nil {
			return c.checkTypeName(to)
		} else if err != nil {
			return err
		}
		c.Edit.Put(moved)
	}
	return nil
}

func (c *Context) movable(s *pg.AlterObjectSchemaStmt) (*catalog.Table, error) {
	if s.ObjectType == pg.ObjectType_OBJECT_TYPE {
		return c.userType(s.Object.GetList().Items)
	}
	if s.Relation == nil {
		return nil, pgerr.Unsupported("ALTER %s ... SET SCHEMA", kindOf(s.ObjectType))
	}
	name := c.find(s.Relation)
	if found, ok := c.Schema().Sequence(name); ok && found.Owner != nil {
		return nil, pgerr.New(pgerr.FeatureNotSupported, "cannot move an owned sequence into another schema").AsInPostgres()
	}
	switch t := c.Schema().Object(name); {
	case t == nil || t.Enum != nil:
		return c.Options.Table(c.Schema(), s.Relation) // for its error
	case s.ObjectType == pg.ObjectType_OBJECT_TABLE:
		return t, nil
	default:
		return t, checkKind(t, s.ObjectType)
	}
}

// grantOnScopes runs GRANT and REVOKE on namespaces or databases.
func (c *Context) grantOnScopes(s *pg.GrantStmt) error {
	grantees, err := c.User.FindRoles(c.Schema(), s.Grantees)
	if err != nil {
		return err
	}
	for _, name := range syntax.Names(s.Objects) {
		t, err := c.ownScope(s.Objtype, name)
		if err != nil {
			return err
		}
		privileges, err := access.PrivilegesOf(s, t.Grantable())
		if err := cmp.Or(err, c.checkNotFromOwner(s, grantees, t, t.Name)); err != nil {
			return err
		}
		c.Edit.Put(t.ChangeScope(func(scope *catalog.Scope) { scope.ACL = scope.ACL.With(grantees, privileges, s.IsGrant) }))
	}
	return nil
}
