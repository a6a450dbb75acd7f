package logical

import "ledgerline/internal/schema/catalog"

// StoredID returns that of a table or a view of the catalog, and otherwise 0.
func (r *Relation) StoredID() catalog.TableID {
	switch {
	case r.Table != nil:
		return r.Table.ID
	case r.View != nil:
		return r.View.ID
	}
	return 0
}
