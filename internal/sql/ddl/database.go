package ddl

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/sql/plan"
)

// This file has the statements about the database as a whole that dumps and migration tools send.

// ignoreOnBuiltIn accepts a comment or an owner for the one database or the schema public, because a dump may set them.
// Neither has a record to keep it in, and neither would change what anybody may do.
func (c *Context) ignoreOnBuiltIn(kind pg.ObjectType, object *pg.Node, what string) error {
	switch name := object.GetString_().GetSval(); {
	case kind == pg.ObjectType_OBJECT_SCHEMA && name != "public":
		return pgerr.New(pgerr.InvalidSchemaName, "schema %q does not exist", name)
	case kind == pg.ObjectType_OBJECT_DATABASE && name != plan.Database:
		return pgerr.New(pgerr.InvalidCatalogName, "database %q does not exist", name)
	default:
		c.Notice(pgerr.New(pgerr.SuccessfulCompletion, "%s of %q is not kept", what, name))
		return nil
	}
}

// createSchema accepts only what changes nothing.
func (c *Context) createSchema(s *pg.CreateSchemaStmt) error {
	if s.Schemaname != "public" {
		return pgerr.Unsupported("CREATE SCHEMA").WithHint(`All tables are in the schema "public".`)
	}
	return c.skipIf(s.IfNotExists, pgerr.DuplicateSchema, pgerr.New(pgerr.DuplicateSchema, `schema "public" already exists`))
}

// createExtension lets pass the line that begins every Rails schema. It installs nothing in PostgreSQL either, which always has plpgsql.
func (c *Context) createExtension(s *pg.CreateExtensionStmt) error {
	if s.Extname != "plpgsql" || !s.IfNotExists {
		return pgerr.Unsupported("CREATE EXTENSION")
	}
	c.Notice(pgerr.New(pgerr.SuccessfulCompletion, `extension "plpgsql" is skipped: there are no stored functions`))
	return nil
}
