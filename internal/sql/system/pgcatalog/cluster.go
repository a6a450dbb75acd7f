package pgcatalog

import (
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/settings"
)

// This file has the tables that describe the database as a whole.

func (s *snapshot) fillTablespaces(w *writer) { w.columns("oid spcname")(1663, "pg_default") }

func (s *snapshot) fillAccessMethods(w *writer) {
	add := w.columns("oid amname amhandler amtype")
	add(heapMethod, "heap", regproc("heap_tableam_handler"), "t")
	add(btreeMethod, "btree", regproc("bthandler"), "i")
	add(ginMethod, "gin", regproc("ginhandler"), "i")
}

func (s *snapshot) fillCollations(w *writer) {
	add := w.columns("oid collname collprovider collcollate collctype")
	add(defaultCollation, "default", "d", nil, nil)
	add(cCollation, "C", "c", "C", "C")
	add(cCollation+1, "POSIX", "c", "POSIX", "POSIX")
}

// fillRoles has only the names of other users, and only of those who own what the user can see. pg_dump needs those.
func (s *snapshot) fillRoles(w *writer) {
	add := w.columns("oid rolname rolsuper rolcanlogin rolcreatedb rolreplication rolpassword rolconfig")
	for _, role := range s.schema.Roles() {
		if slices.Contains(s.roles, role) {
			add(roleOID(role), role.Name, role.Superuser, role.Login, role.CreateDB, role.Replication, "********", configOf(role, 0))
		} else if role.Name == catalog.Administrator || s.owners[role.ID] == role {
			add(roleOID(role), role.Name, nil, nil, nil, nil, "********", nil)
		}
	}
	add(databaseOwnerOID, s.roleName(databaseOwnerOID), false, false, false, false, "********", nil)
	if dropped := s.owners[catalog.DroppedRole.ID]; dropped != nil {
		add(dropped.ID, dropped.Name, false, false, false, false, "********", nil)
	}
}

// fillAuthID shows the verifiers of passwords, which a backup needs.
func (s *snapshot) fillAuthID(w *writer) {
	add := w.columns("oid rolname rolsuper rolcanlogin rolcreatedb rolreplication rolpassword")
	for _, role := range s.roles {
		if s.user.Role(s.schema).Superuser {
			add(roleOID(role), role.Name, role.Superuser, role.Login, role.CreateDB, role.Replication, orNull(role.Verifier))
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
		add(uint32(r.table.ID), r.oid, c.snapshot(w.env).namespaceName(r.namespace), r.table.Name, r.name, reads[i])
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
