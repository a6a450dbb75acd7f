package ddl

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/plan"
)

// This file has the statements about extensions that dumps and migration tools send.

// commentOnExtension accepts one because a dump sets it. There is no record to keep it in.
func (c *Context) commentOnExtension(name string) error {
	if !catalog.IsExtension(name) {
		return pgerr.New(pgerr.UndefinedObject, "extension %q does not exist", name)
	}
	c.Notice(pgerr.New(pgerr.SuccessfulCompletion, "a comment of %q is not kept", name))
	return nil
}

// createExtension has nothing to install. It also lets pass the line that begins every Rails schema, since PostgreSQL always has plpgsql.
func (c *Context) createExtension(s *pg.CreateExtensionStmt) error {
	switch {
	case s.Extname == "plpgsql" && s.IfNotExists:
		c.Notice(pgerr.New(pgerr.SuccessfulCompletion, `extension "plpgsql" already exists, skipping`))
	case !catalog.IsExtension(s.Extname):
		return pgerr.Unsupported("the extension %q", s.Extname).WithHint("Only those in pg_available_extensions are built in.")
	}
	if option := optionNamed(s.Options, "schema"); option != nil && plan.TextOption(option) != catalog.PublicName && plan.TextOption(option) != "pg_catalog" {
		return pgerr.Unsupported("an extension in a schema other than public")
	}
	return nil
}

// dropExtensions removes nothing, but refuses what PostgreSQL would not do without dropping an index.
func (c *Context) dropExtensions(s *pg.DropStmt) error {
	for _, object := range s.Objects {
		name := object.GetString_().GetSval()
		if !catalog.IsExtension(name) {
			if err := c.skipIf(s.MissingOk, pgerr.UndefinedObject, pgerr.New(pgerr.UndefinedObject, "extension %q does not exist", name)); err != nil {
				return err
			}
		} else if index := c.Schema().IndexNeeding(name); index != nil {
			return pgerr.New(pgerr.DependentObjectsStillExist, "cannot drop extension %s because index %s depends on it", name, index.Name).WithHint("Drop the index first.")
		} else if c.Schema().Only(c.Schema().Database(c.Options.Path.Database)).DependsOn(name) {
			return pgerr.New(pgerr.DependentObjectsStillExist, "cannot drop extension %s because other objects depend on it", name)
		}
	}
	return nil
}
