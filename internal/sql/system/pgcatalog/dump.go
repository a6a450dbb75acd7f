package pgcatalog

import (
	"fmt"
	"slices"

	"ledgerline/internal/schema/catalog"
)

// pg_dump writes its script from the catalogs, and believes that they are complete and have only what PostgreSQL
// knows. This file has what its session sees differently, so that a dump is whole and loads anywhere, or fails.

// isDumping recognises pg_dump by a setting that it always turns off, and that means nothing here. Unlike its
// application_name, no option or connection string can change that.
func isDumping(session Session) bool {
	value, _ := session.Setting("synchronize_seqscans")
	return value == "off"
}

// standInName shows in pg_dump's error, and may be given to its --exclude-table.
const standInName = "objects hidden from this user"

// addStandIns gives each schema that has a table, a view, a routine or a sequence which the user may not see a table that
// does not exist. pg_dump locks every table that it is asked for, and so fails where it would have left something out.
func (s *snapshot) addStandIns() {
	var namespaces []catalog.TableID
	objects := slices.Concat(s.local.Tables(), s.local.Views(), s.local.Routines())
	for _, found := range s.local.Sequences() {
		if found.Owner == nil {
			objects = append(objects, found.Record)
		}
	}
	for _, t := range objects {
		if oid := uint32(t.ID); s.byOID[oid] == nil && s.routine(oid) == nil && !slices.Contains(namespaces, t.Namespace) {
			namespaces = append(namespaces, t.Namespace)
			oid = s.deriveOID(fmt.Sprint("stand-in ", t.Namespace))
			s.addOwned(&catalog.Table{ID: catalog.TableID(oid), Name: standInName, Namespace: t.Namespace}, relation{oid: oid, name: standInName, kind: tableKind})
		}
	}
}

// columnOptions returns attoptions, which pg_dump copies as they are into an ALTER COLUMN ... SET. They carry a
// table's expiry, whose own options PostgreSQL would refuse together with the table.
func (s *snapshot) columnOptions(r *relation, slot int) []string {
	if !s.dumping || r.kind != tableKind || r.table == nil || r.table.Expiry == nil || r.table.Expiry.Slot != slot {
		return nil
	}
	return []string{"n_distinct=0 " + r.table.Expiry.AsComment()} // which is PostgreSQL's default
}
