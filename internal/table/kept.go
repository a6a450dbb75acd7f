package table

import "ledgerline/internal/schema/catalog"

// EachSchema calls visit with the schemas that the transaction keeps in memory. Some may be nil, or come twice.
func (t *Txn) EachSchema(visit func(*catalog.Schema)) {
	for _, schema := range [...]*catalog.Schema{t.hold.Schema, t.first.schema, t.used.firstWrittenUnder, t.upserts.schema, t.past} {
		visit(schema)
	}
	if t.last != nil {
		visit(t.last.schema)
	}
	if t.ddl != nil {
		visit(t.ddl.schema)
	}
}

// MayBeAwaited reports whether another transaction waits, or has waited, for one of its locks.
// Any goroutine may call it, once MayHoldLocks is true.
func (t *Txn) MayBeAwaited() bool { return t.kv.MayBeAwaited() }
