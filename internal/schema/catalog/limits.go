package catalog

import (
	"cmp"
	"encoding/json"
	"strings"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/cluster/control/etcdclient"
)

// Every node holds the whole catalog in memory, and each version copies its maps.
const (
	maxTables       = 10_000
	maxIndexes      = 30_000 // primary ones included
	maxCatalogBytes = 32 << 20

	// maxTableBytes bounds the stored definition of a table with its indexes. It
	// is half of what etcd takes, because later versions add states and timestamps
	// to a definition, and none of them may be refused.
	maxTableBytes = etcdclient.MaxValueBytes / 2
)

// CheckLimits returns an error if the catalog would be over a limit after add, which
// adds a table or an index and returns the table's id. It leaves s as it is.
// Only additions are checked, so a drop or a rollback is never refused.
func (s *Schema) CheckLimits(add func(*Edit) TableID) error {
	edit := s.Edit()
	id := add(edit)
	return cmp.Or(edit.next.tables[id].checkSize(), edit.next.checkTotals())
}

func (t *Table) checkSize() error {
	value, err := json.Marshal(t)
	if err != nil && !pgerr.Is(err, pgerr.ProgramLimitExceeded) {
		return pgerr.New(pgerr.FeatureNotSupported, "the definition of table %q cannot be stored", t.Name).WithDetail("%v", err)
	}
	if err != nil || len(value) > maxTableBytes {
		return pgerr.New(pgerr.ProgramLimitExceeded, "the definition of table %q with its indexes would exceed %d bytes", t.Name, maxTableBytes)
	}
	return nil
}

// A restore keeps its progress in two small tables, which must fit beside those of a cluster that was full.
const (
	restorePrefix                    = "ledgerline_restore_"
	restoreTables, restoreTableBytes = 2, 4 << 10
)

func (s *Schema) checkTotals() error {
	if s.checkTotalsWithout(0) == nil {
		return nil
	}
	exempt := 0
	for _, t := range s.tables {
		if strings.HasPrefix(t.Name, restorePrefix) {
			exempt++
		}
	}
	return s.checkTotalsWithout(min(exempt, restoreTables))
}

// checkTotalsWithout leaves out some of a restore's tables.
func (s *Schema) checkTotalsWithout(exempt int) error {
	total := -exempt * restoreTableBytes
	for _, size := range s.sizes {
		total += size
	}
	switch {
	case len(s.tables)-exempt > maxTables+builtInScopes:
		return pgerr.New(pgerr.ProgramLimitExceeded, "a cluster can have at most %d tables", maxTables)
	case len(s.byIndex)-exempt > maxIndexes:
		return pgerr.New(pgerr.ProgramLimitExceeded, "a cluster can have at most %d indexes, counting one for each table's rows", maxIndexes)
	case total > maxCatalogBytes:
		return pgerr.New(pgerr.ProgramLimitExceeded, "the definitions of all tables and indexes would exceed %d bytes", maxCatalogBytes)
	}
	return nil
}

// StoredBytes returns the size of a table's definition in etcd.
func (s *Schema) StoredBytes(id TableID) int { return s.sizes[id] }

// encodedSize is 0 for a definition that has no encoding, which CheckLimits refuses.
func (t *Table) encodedSize() int {
	value, _ := json.Marshal(t)
	return len(value)
}
