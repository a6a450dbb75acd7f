package pgcatalog

import (
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/sql/settings"
)

// This file has the tables that describe the database as a whole.

func (s *snapshot) fillDatabase(w *writer) { w.columns("oid datname")(databaseOID, plan.Database) }

func (s *snapshot) fillNamespaces(w *writer) {
	add := w.columns("oid nspname nspowner nspacl")
	add(catalogNamespace, namespaces[catalogNamespace], AdministratorOID, nil)
	// These are PostgreSQL's initial owner and privileges. A dump would impose any others on the database that it is restored into.
	acl := append(s.defaultACL("n", databaseOwnerOID), aclItem("", "U", s.roleName(databaseOwnerOID)))
	add(publicNamespace, namespaces[publicNamespace], databaseOwnerOID, acl)
	add(informationNamespace, namespaces[informationNamespace], AdministratorOID, nil)
}

func (s *snapshot) fillTablespaces(w *writer) { w.columns("oid spcname")(1663, "pg_default") }

func (s *snapshot) fillAccessMethods(w *writer) {
	add := w.columns("oid amname amhandler amtype")
	add(heapMethod, "heap", regproc("heap_tableam_handler"), "t")
	add(btreeMethod, "btree", regproc("bthandler"), "i")
}

func (s *snapshot) fillLanguages(w *writer) { w.columns("oid lanname")(12, "internal") }

func (s *snapshot) fillCollations(w *writer) {
	add := w.columns("oid collname collprovider collcollate collctype")
	add(defaultCollation, "default", "d", nil, nil)
	add(cCollation, "C", "c", "C", "C")
	add(cCollation+1, "POSIX", "c", "POSIX", "POSIX")
}

func (s *snapshot) fillRoles(w *writer) {
	add := w.columns("oid rolname rolsuper rolcanlogin rolpassword")
	for _, role := range s.roles {
		add(roleOID(role), role.Name, role.Superuser, role.Login, "********")
	}
	if s.user.Role(s.schema).Superuser {
		add(databaseOwnerOID, s.roleName(databaseOwnerOID), false, false, "********")
	}
}

// fillAuthID shows the verifiers of passwords, which a backup needs.
func (s *snapshot) fillAuthID(w *writer) {
	add := w.columns("oid rolname rolsuper rolcanlogin rolpassword")
	for _, role := range s.roles {
		if s.user.Role(s.schema).Superuser {
			add(roleOID(role), role.Name, role.Superuser, role.Login, orNull(role.Verifier))
		}
	}
}

// fillTableStatistics leaves the counters NULL, since nothing counts them.
func (s *snapshot) fillTableStatistics(w *writer) {
	add := w.columns("relid schemaname relname")
	for _, r := range s.relations {
		if r.kind == tableKind && r.table != nil || r.kind == materializedKind {
			add(r.oid, namespaces[r.namespace], r.name)
		}
	}
}

// fillIndexStatistics gives the reads of ledgerline.indexes as idx_scan, which is where tools look for unused indexes.
func (c *Catalog) fillIndexStatistics(w *writer) error {
	indexes := slices.DeleteFunc(slices.Clone(c.snapshot(w.env).relations), func(r *relation) bool { return r.index == nil })
	ids := make([]base.IndexID, len(indexes))
	for i, r := range indexes {
		ids[i] = r.index.ID
	}
	reads, err := c.storage.IndexReads(w.env, ids)
	if err != nil {
		return err
	}
	add := w.columns("relid indexrelid schemaname relname indexrelname idx_scan")
	for i, r := range indexes {
		add(uint32(r.table.ID), r.oid, namespaces[r.namespace], r.table.Name, r.name, reads[i])
	}
	return nil
}

func (*Catalog) fillSettings(w *writer) error {
	add := w.columns("name setting unit context vartype source boot_val reset_val pending_restart")
	for _, name := range settings.Names() {
		value, err := w.env.Session.(Session).Setting(name)
		if err != nil {
			return err
		}
		d := settings.Describe(name, value)
		add(name, d.Value, orNull(d.Unit), choose(d.Fixed, "internal", "user"), d.Type, choose(d.Value == d.Default, "default", "session"), d.Default, d.Default, false)
	}
	return nil
}
