package sql

import (
	"slices"
	"sync"
	"sync/atomic"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/resource/quota"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table"
)

// Each version of the catalog, and each private schema, has its own maps of all the objects. So a session
// keeps none between its transactions, and a transaction is charged for those that it keeps.

// smallSchemaBytes is the size up to which a schema is part of its connection's memory.
const smallSchemaBytes = 16 << 10

// noPrivileges takes the place of Session.restrictedBy between transactions. It restricts no less.
var noPrivileges = catalog.Empty()

// schemaMemory has a node's quotas for the schemas that its transactions keep. A published one is charged once, however
// many keep it. Private ones have their own, so that open DDL does not keep other transactions from starting.
type schemaMemory struct {
	published, private *quota.Quota

	newest atomic.Pointer[keptSchema] // which the node keeps itself, so that most statements need no mutex
	mu     sync.Mutex
	kept   map[*catalog.Schema]*keptSchema
}

type keptSchema struct {
	schema  *catalog.Schema
	keepers atomic.Int64 // stays 0 once it has fallen to that
}

func (k *keptSchema) join() bool {
	for keepers := k.keepers.Load(); keepers > 0; keepers = k.keepers.Load() {
		if k.keepers.CompareAndSwap(keepers, keepers+1) {
			return true
		}
	}
	return false
}

func newSchemaMemory(bytes int64) *schemaMemory {
	return &schemaMemory{published: quota.New(bytes), private: quota.New(bytes / 2), kept: map[*catalog.Schema]*keptSchema{}}
}

// keep returns nil if there is no room for a published schema. Otherwise drop must follow.
func (m *schemaMemory) keep(schema *catalog.Schema) *keptSchema {
	newest := m.newest.Load()
	if newest != nil && newest.schema == schema && newest.join() {
		return newest
	}
	if newest != nil && newest.schema.Version <= schema.Version && m.newest.CompareAndSwap(newest, nil) {
		m.drop(newest)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	k := m.kept[schema]
	if k == nil || !k.join() {
		if !m.published.TryAcquire(int64(schema.MapBytes())) {
			return nil
		}
		k = &keptSchema{schema: schema}
		k.keepers.Store(1)
		m.kept[schema] = k
	}
	if m.newest.Load() == nil {
		k.keepers.Add(1)
		m.newest.Store(k)
	}
	return k
}

func (m *schemaMemory) drop(k *keptSchema) {
	if k.keepers.Add(-1) > 0 {
		return
	}
	m.published.Release(int64(k.schema.MapBytes()))
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.kept[k.schema] == k {
		delete(m.kept, k.schema)
	}
}

// isShort reports whether what is left is for statements that end their transactions. Open blocks must not stop those.
func isShort(q *quota.Quota) bool { return q.Free() < q.Limit()/5 }

func (m *schemaMemory) exhausted() error {
	return pgerr.New(pgerr.OutOfMemory, "out of memory for a transaction's copy of the catalog").
		WithDetail("The transactions of this node may keep %d MB of its versions, and %d MB with their own DDL.", m.published.Limit()>>20, m.private.Limit()>>20).
		WithHint("End some transactions, or start the node with a larger --memory.")
}

// A schemaCharge is one transaction's part of the schemaMemory.
type schemaCharge struct {
	published    []*keptSchema
	grown        bool // published has gained one since a statement last left the transaction open
	privateBytes int64
	openBytes    int64 // privateBytes as of then
}

// change makes it the charge for some distinct schemas.
func (c *schemaCharge) change(m *schemaMemory, schemas []*catalog.Schema) error {
	c.published = slices.DeleteFunc(c.published, func(old *keptSchema) bool {
		gone := !slices.Contains(schemas, old.schema)
		if gone {
			m.drop(old)
		}
		return gone
	})
	c.grown = c.grown && len(c.published) > 0
	var maps, drafts int // its private schemas share their drafts
	for _, schema := range schemas {
		if schema.IsPrivate() {
			maps, drafts = maps+schema.MapBytes(), max(drafts, schema.DraftBytes())
		} else if !slices.ContainsFunc(c.published, func(k *keptSchema) bool { return k.schema == schema }) {
			k := m.keep(schema)
			if k == nil {
				return m.exhausted()
			}
			c.published, c.grown = append(c.published, k), true
		}
	}
	more := int64(maps+drafts) - c.privateBytes
	if more < 0 {
		m.private.Release(-more)
	} else if more > 0 && !m.private.TryAcquire(more) {
		return m.exhausted()
	}
	c.privateBytes += more
	c.openBytes = min(c.openBytes, c.privateBytes)
	return nil
}

// chargeSchemas charges the block for the schemas that it keeps now, or fails with 53200.
func (s *Session) chargeSchemas() error {
	b, kept := &s.block, make([]*catalog.Schema, 0, 8)
	var last *catalog.Schema // as a rule they are all the same
	add := func(schema *catalog.Schema) {
		if schema == nil || schema == last {
			return
		}
		last = schema
		for _, one := range [...]*catalog.Schema{schema, schema.Published()} {
			if !slices.Contains(kept, one) && one.MapBytes()+one.DraftBytes() > smallSchemaBytes {
				kept = append(kept, one)
			}
		}
	}
	if b.txn != nil {
		b.txn.EachSchema(add)
		add(b.catalogs)
		add(b.firstSchema)
		add(s.restrictedBy)
		for _, p := range s.portals.named {
			if p.run.Statement != nil {
				add(p.run.Statement.Schema())
			}
		}
	}
	return b.schemas.change(s.engine.schemaMemory, kept)
}

// chargeStatement is chargeSchemas for a statement that starts. A superuser's that uses no table always
// runs, since it may be the one that finds and ends the sessions that have the memory.
func (s *Session) chargeStatement(usesTables bool) error {
	if err := s.chargeSchemas(); usesTables || s.restrictedBy != nil {
		return err
	}
	return nil
}

// chargeOpenBlock is chargeSchemas after a statement that leaves its transaction open.
func (s *Session) chargeOpenBlock() error {
	if err := s.chargeSchemas(); err != nil {
		return err
	}
	m, c := s.engine.schemaMemory, &s.block.schemas
	if c.grown && isShort(m.published) || c.privateBytes > c.openBytes && isShort(m.private) {
		return m.exhausted()
	}
	c.grown, c.openBytes = false, c.privateBytes
	return nil
}

// dropEnded lets go of a transaction that has ended, with its rows and schemas. No statement may be running.
func (s *Session) dropEnded() {
	b := &s.block
	if b.txn != nil {
		return
	}
	// In either case the transaction's portals have closed.
	if b.keepsFirst && (!b.usedFirst || b.failed) {
		b.firstTxn, b.keepsFirst, b.statement = table.Txn{}, false, nil
	}
	if s.restrictedBy != nil {
		s.restrictedBy = noPrivileges
	}
	s.tally.Schema = nil
	s.calls.used.forget()
	_ = b.schemas.change(s.engine.schemaMemory, nil) // which only releases
}
