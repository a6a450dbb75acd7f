package ddl

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/plan"
)

// databaseOptions has the values, in lower case, that say what is so already.
var databaseOptions = map[string][]string{
	"template": {"template0", "template1"}, "encoding": {"utf8", "utf-8", "unicode"}, "locale_provider": {"libc"},
	"lc_collate": {"c", "posix", "c.utf-8", "c.utf8"}, "lc_ctype": {"c.utf-8", "c.utf8"}, "locale": {"c.utf-8", "c.utf8"},
	"tablespace": {"pg_default"}, "connection_limit": {"-1"}, "allow_connections": {"true"}, "is_template": {"false"}, "strategy": {"wal_log", "file_copy"},
}

func (c *Context) createDatabase(s *pg.CreatedbStmt) (err error) {
	if role := c.User.Role(c.Schema()); !role.Superuser && !role.CreateDB {
		return pgerr.New(pgerr.InsufficientPrivilege, "permission denied to create database")
	}
	t := catalog.NewDatabase(s.Dbname)
	t.Owner = c.newObject(t.FullName()).Owner
	if c.recordsExtensions() {
		t.Scope.Extensions = map[string]catalog.Installation{}
	}
	for _, item := range s.Options {
		switch option := item.GetDefElem(); {
		case option.Arg == nil: // DEFAULT
		case option.Defname == "owner":
			t.Owner, err = c.owner(&pg.RoleSpec{Roletype: pg.RoleSpecType_ROLESPEC_CSTRING, Rolename: plan.TextOption(option)})
		case !slices.Contains(databaseOptions[option.Defname], strings.ToLower(plan.TextOption(option))):
			err = pgerr.Unsupported("a database with %s %s", strings.ToUpper(option.Defname), plan.TextOption(option))
		}
		if err != nil {
			return err
		}
	}
	if err := cmp.Or(c.checkScopeName(t.FullName()), c.addObject(t)); err != nil {
		return err
	}
	return c.addObject(catalog.NewPublic(t.ID))
}

// checkNotNeeded refuses to drop or rename the main database, and the session's or its temporary namespace.
func (c *Context) checkNotNeeded(t *catalog.Table) error {
	switch {
	case t == c.Schema().Database(c.Options.Path.Database):
		return pgerr.New(pgerr.ObjectInUse, "cannot drop or rename the currently open database")
	case t.Scope.Node != 0:
		return pgerr.Unsupported("renaming a temporary schema")
	case t.ID == catalog.MainDatabase:
		return pgerr.New(pgerr.ObjectInUse, "cannot drop or rename database %q, which the cluster's own tools use", t.Name)
	}
	return nil
}

// dropDatabase looks for no dependents, since nothing outside a database can refer to it.
func (c *Context) dropDatabase(name string) error {
	t, err := c.ownScope(pg.ObjectType_OBJECT_DATABASE, name)
	if err == nil {
		err = c.checkNotNeeded(t)
	}
	if err == nil {
		c.removeScope(t)
	}
	return err
}

func (c *Context) removeScope(t *catalog.Table) {
	if t.Scope != nil {
		for _, member := range c.Schema().Members(t.Inside()) {
			c.removeScope(member)
		}
	}
	c.Edit.Remove(t.ID)
}
