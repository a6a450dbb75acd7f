package system

import (
	"cmp"
	"slices"
	"strings"

	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/value/expr"
)

// This file has the definitions of databases and namespaces, and what roles have in them.

// addScopes makes a database and its namespaces. The main one keeps a public in any case, in which the restore marks its progress.
func (d *definitions) addScopes() {
	if d.database.ID != catalog.MainDatabase {
		d.rows = append(d.rows, definition{kind: "database", name: d.database.Name, statement: "CREATE DATABASE " + d.schema.Written(d.database)})
		if public := (catalog.Name{Namespace: d.database.ID, Local: catalog.PublicName}); !d.schema.Has(public) {
			d.add("schema", public, "DROP SCHEMA IF EXISTS public")
		}
	}
	for _, t := range d.schema.Members(d.database.ID) {
		if t.Name != catalog.PublicName {
			d.add("schema", t.FullName(), "CREATE SCHEMA IF NOT EXISTS %s", d.schema.Written(t))
		}
	}
}

// addScopeOptions adds all in which the database and its namespaces differ from new ones.
func (d *definitions) addScopeOptions() {
	for _, t := range append(d.schema.Members(d.database.ID), d.database) {
		fresh, object := &catalog.Table{Scope: new(catalog.Scope)}, t.Keyword()+" "+d.schema.Written(t)
		if t.IsDatabase() {
			fresh = catalog.NewDatabase(t.Name)
		} else if t.Name == catalog.PublicName {
			fresh = catalog.NewPublic(t.Namespace)
		}
		if t.Comment != fresh.Comment {
			d.add("option", t.FullName(), "COMMENT ON %s IS %s", object, literal(t.Comment))
		}
		if t.Owner != 0 || t.Scope.OfDatabaseOwner != fresh.Scope.OfDatabaseOwner {
			owner := expr.QuoteIdentifier(d.schema.OwnerOf(t).Name)
			if t.Scope.OfDatabaseOwner {
				owner = "pg_database_owner"
			}
			d.add("option", t.FullName(), "ALTER %s OWNER TO %s", object, owner)
		}
		if lost := fresh.Scope.Everyone &^ t.Scope.Everyone; lost != 0 {
			d.add("grant", t.FullName(), "REVOKE %s ON %s FROM PUBLIC", lost, object)
		}
		for role, held := range d.schema.Grantees(catalog.ACL{Everyone: t.Scope.Everyone &^ fresh.Scope.Everyone, Grants: t.Scope.Grants}) {
			d.add("grant", t.FullName(), "GRANT %s ON %s TO %s", held, object, expr.QuoteIdentifier(role.Name))
		}
	}
}

func (d *definitions) addMemberships() {
	for _, role := range d.schema.Roles() {
		for _, group := range d.schema.Groups(role) {
			d.add("grant", nameOfRole(role), "GRANT %s TO %s", expr.QuoteIdentifier(group.Name), expr.QuoteIdentifier(role.Name))
		}
	}
}

// addDefaultPrivileges comes after the tables, which must not get them.
func (d *definitions) addDefaultPrivileges() {
	scopes := append(d.schema.Members(d.database.ID), d.database)
	for _, creator := range slices.DeleteFunc(d.schema.Roles(), func(role *catalog.Role) bool { return len(role.Defaults)+len(role.SequenceDefaults) == 0 }) {
		for _, t := range scopes {
			where := map[bool]string{false: " IN SCHEMA " + d.schema.Written(t)}[t.IsDatabase()]
			add := func(objects string, acl catalog.ACL) {
				for role, held := range d.schema.Grantees(acl) {
					d.add("grant", nameOfRole(role), "ALTER DEFAULT PRIVILEGES FOR ROLE %s%s GRANT %s ON %s TO %s",
						expr.QuoteIdentifier(creator.Name), where, held, objects, expr.QuoteIdentifier(role.Name))
				}
			}
			add("TABLES", creator.Defaults[t.ID])
			add("SEQUENCES", creator.SequenceDefaults[t.ID])
		}
	}
}

// addSettings adds those of all databases.
func (d *definitions) addSettings() {
	for _, role := range d.schema.Roles() {
		for _, setting := range role.Settings {
			who := expr.QuoteIdentifier(role.Name)
			if role.Name == catalog.Everyone {
				who = "ALL"
			}
			if database := d.schema.ObjectByID(setting.Database); database != nil {
				who += " IN DATABASE " + d.schema.Written(database)
			} else if setting.Database != 0 {
				continue
			}
			d.add("option", nameOfRole(role), "ALTER ROLE %s SET %s", who, assignment(setting))
		}
	}
}

func assignment(setting catalog.Setting) string {
	items := []string{setting.Value}
	if setting.Name == "search_path" {
		items, _ = syntax.SplitList(setting.Value) // it was checked when it was stored
	}
	for i := range items {
		items[i] = literal(items[i])
	}
	return expr.QuoteIdentifier(setting.Name) + " = " + cmp.Or(strings.Join(items, ", "), "''")
}

// usualSettings returns what must go before a query, for it to give what it does in a new session of the database.
func (d *definitions) usualSettings() (statements string) {
	everyone := d.schema.Role(catalog.Everyone)
	if everyone == nil {
		return ""
	}
	for _, database := range []catalog.TableID{0, d.database.ID} {
		for _, setting := range everyone.Settings {
			if setting.Database == database && setting.ChangesValues() {
				statements += "SET LOCAL " + assignment(setting) + "; "
			}
		}
	}
	return statements
}
