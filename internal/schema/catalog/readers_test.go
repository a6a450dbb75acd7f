package catalog

import "testing"

func TestReadersTrustNothingFromBeforeAMissedVersion(t *testing.T) {
	const table = 7
	role := &Role{ID: 1, Name: "guest", Grants: map[TableID]Privileges{table: Select}}
	public := &Table{ID: PublicRecord, Scope: &Scope{ACL: ACL{Everyone: Usage}}}
	version := func(n uint64) *Schema {
		return &Schema{Version: n, roles: map[string]*Role{role.Name: role}, tables: map[TableID]*Table{table: {ID: table}, PublicRecord: public}}
	}
	var readers *Readers
	readers, _ = readers.Next(version(1), 100)
	readers, gained := readers.Next(version(2), 200)
	if since := readers.Since(role, table, Select); since != 100 || gained {
		t.Errorf("after the next version: since %d, gained %t", since, gained)
	}
	readers, _ = readers.Next(version(4), 400)
	if since := readers.Since(role, table, Select); since != 400 {
		t.Errorf("after a missed version: since %d", since)
	}
}
