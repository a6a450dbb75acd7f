package ddl

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/value/expr"
)

// This file has the statements about extensions. Until the cluster can record extensions, they change nothing.

func (c *Context) recordsExtensions() bool { return c.Env.Version >= wire.V7 }

func (c *Context) ownDatabase() (*catalog.Table, error) {
	return plan.FindDatabase(c.Schema(), c.Options.Path.DatabaseName())
}

func errNoExtension(name string) error {
	return pgerr.New(pgerr.UndefinedObject, "extension %q does not exist", name)
}

// commentOnExtension accepts one because a dump sets it.
func (c *Context) commentOnExtension(name string) error {
	database, err := c.ownDatabase()
	if err != nil {
		return err
	}
	if name != "plpgsql" && !c.Schema().HasExtension(database, name) && (c.recordsExtensions() || !catalog.IsExtension(name)) {
		return errNoExtension(name)
	}
	c.Notice(pgerr.New(pgerr.SuccessfulCompletion, "a comment of %q is not kept", name))
	return nil
}

func (c *Context) createExtension(s *pg.CreateExtensionStmt) error {
	database, err := c.ownDatabase()
	if err != nil {
		return err
	}
	namespace := optionNamed(s.Options, "schema")
	switch {
	case s.Extname == "plpgsql", c.recordsExtensions() && c.Schema().HasExtension(database, s.Extname):
		return c.skipIf(s.IfNotExists, pgerr.DuplicateObject, pgerr.New(pgerr.DuplicateObject, "extension %q already exists", s.Extname))
	case !catalog.IsExtension(s.Extname):
		return pgerr.Unsupported("the extension %q", s.Extname).WithHint("Only those in pg_available_extensions are built in.")
	case namespace != nil && plan.TextOption(namespace) != catalog.PublicName && plan.TextOption(namespace) != "pg_catalog":
		return pgerr.Unsupported("an extension in a schema other than public")
	case !c.recordsExtensions() && !catalog.IsOldExtension(s.Extname):
		return pgerr.Unsupported("the extension %q before every node has been upgraded", s.Extname).WithHint("Finish the upgrade.")
	case !c.recordsExtensions():
		return nil
	}
	if c.User.CheckScope(c.Schema(), database, catalog.Create) != nil {
		return pgerr.New(pgerr.InsufficientPrivilege, "permission denied to create extension %q", s.Extname).
			WithHint("It takes the privilege CREATE on the database.")
	}
	if twins := c.Schema().Twins(database, s.Extname); twins != nil {
		return errTwin(twins[0], s.Extname)
	}
	if err := c.checkTakesNoStoredCall(database, s.Extname); err != nil {
		return err
	}
	installation := catalog.Installation{Owner: c.User.Role(c.Schema()).ID}
	if listed := slices.Collect(c.Schema().Listed(c.Options.Path)); namespace != nil {
		installation.Namespace = plan.TextOption(namespace)
	} else if listed != nil {
		installation.Namespace = listed[0].Name
	}
	installed := c.Schema().ExtensionsOf(database)
	installed[s.Extname] = installation
	c.Edit.SetExtensions(database, installed)
	return nil
}

func errTwin(twin *catalog.Table, extension string) error {
	return pgerr.New(pgerr.DuplicateFunction, "function %q already exists with same argument types", twin.Routine.Name).
		WithDetail("The extension %s has a function like it.", extension)
}

// checkTakesNoStoredCall refuses an extension whose function might fit a stored call better than the routine that the
// call means. The call's casts rule that out, except for a parameter that is polymorphic or variadic.
func (c *Context) checkTakesNoStoredCall(database *catalog.Table, extension string) error {
	if c.Options.ImpliedExtensions {
		return nil // a restore has bound its calls beside the extension's functions, so they keep their meaning only with it
	}
	for _, t := range c.Schema().Objects() {
		for _, id := range t.RoutineUses() {
			callee := c.Schema().ObjectByID(id)
			if callee == nil || callee.Routine == nil || expr.ExtensionFunctions[callee.Routine.Name] != extension {
				continue
			}
			isInPublic := c.Schema().DatabaseOf(callee.Namespace) == database && c.Schema().ScopeName(callee.Namespace) == catalog.PublicName
			if isInPublic && bind.IsLoose(callee.Routine) {
				return pgerr.Unsupported("adding an extension with a namesake of %s, which %s calls,", callee.Label(), t.Label()).
					WithHint("Rename the function first.")
			}
		}
	}
	return nil
}

func (c *Context) dropExtensions(s *pg.DropStmt) error {
	for _, name := range slices.Compact(slices.Sorted(slices.Values(syntax.Names(s.Objects)))) {
		if err := c.skipIf(s.MissingOk, pgerr.UndefinedObject, c.dropExtension(name, cascades(s.Behavior))); err != nil {
			return err
		}
	}
	return nil
}

func (c *Context) dropExtension(name string, cascade bool) error {
	database, err := c.ownDatabase()
	if err != nil {
		return err
	}
	installed, role := c.Schema().ExtensionsOf(database), c.User.Role(c.Schema())
	installation, exists := installed[name]
	if !exists {
		return errNoExtension(name)
	}
	if !c.Schema().Owns(role, database) && !c.Schema().IsMember(role, installation.Owner) {
		return pgerr.New(pgerr.InsufficientPrivilege, "must be owner of extension %s", name)
	}
	switch dependent := bind.DependentOn(c.Schema(), database, name); {
	case dependent != nil && cascade:
		return pgerr.Unsupported("dropping an extension together with what depends on it").WithDetail("%s depends on it.", dependent.Label())
	case dependent != nil && dependent.IndexNeeding(name) != nil:
		return pgerr.New(pgerr.DependentObjectsStillExist, "cannot drop extension %s because index %s depends on it", name, dependent.IndexNeeding(name).Name).
			WithHint("Drop the index first.")
	case dependent != nil:
		return pgerr.From(errDependent("extension "+name, dependent)).WithHint("Drop that first.")
	case c.recordsExtensions():
		delete(installed, name)
		c.Edit.SetExtensions(database, installed)
	}
	return nil
}

// dropExtensionsOf drops the extensions that were created in a namespace which has just been dropped. One that is still needed stays.
func (c *Context) dropExtensionsOf(namespace *catalog.Table) {
	for _, e := range catalog.Extensions {
		database := c.Schema().Scope(namespace.Namespace)
		installed := c.Schema().ExtensionsOf(database)
		installation, exists := installed[e.Name]
		isInside := cmp.Or(installation.Namespace, catalog.PublicName) == namespace.Name
		if exists && isInside && c.recordsExtensions() && bind.DependentOn(c.Schema(), database, e.Name) == nil {
			delete(installed, e.Name)
			c.Edit.SetExtensions(database, installed)
		}
	}
}

// guardExtensions is called before a statement, and returns what must be called after it. That refuses a new twin of
// a function of the database's extensions. Any other new twin conflicts with a CREATE EXTENSION that has yet to commit.
func (c *Context) guardExtensions(tree *pg.Node) (check func() error) {
	database := c.Schema().Database(c.Options.Path.Database)
	namesRoutine := tree.GetCreateFunctionStmt() != nil || tree.GetRenameStmt() != nil || tree.GetAlterObjectSchemaStmt() != nil
	if !namesRoutine || database == nil || !c.recordsExtensions() {
		return func() error { return nil }
	}
	installed, before := c.Schema().ExtensionsOf(database), map[catalog.TableID]string{}
	for _, e := range catalog.Extensions {
		for _, twin := range c.Schema().Twins(database, e.Name) {
			before[twin.ID] = e.Name
		}
	}
	return func() error {
		for _, e := range catalog.Extensions {
			_, exists := installed[e.Name]
			for _, twin := range c.Schema().Twins(database, e.Name) {
				if before[twin.ID] != e.Name && exists {
					return errTwin(twin, e.Name)
				} else if before[twin.ID] != e.Name {
					c.Edit.SetExtensions(c.Schema().Scope(database.ID), installed)
				}
			}
		}
		return nil
	}
}
