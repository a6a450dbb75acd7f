package table

import (
	"cmp"
	"slices"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
)

// In PostgreSQL a relation keeps its meaning until every transaction that has used it has ended. Here DDL waits for nobody.
// So a transaction gets 40001 where it would carry something across a change of meaning: a snapshot, what it has read, or its rows.

// meanings has those of the published relations that a transaction has used. ROLLBACK TO leaves them, since the client does not forget.
type meanings struct {
	list  []catalog.Meaning
	since uint64             // the schema version of the first
	first [4]catalog.Meaning // storage for that, which saves most transactions an allocation
}

// check fails if a schema has lost the meaning of a relation that matters.
func (ms *meanings) check(published *catalog.Schema, matters func(catalog.Meaning) bool) error {
	if published.Version == ms.since {
		return nil
	}
	for _, m := range ms.list {
		if matters(m) && m.IsLostIn(published, ms.list...) {
			return errLostMeaning(m.Relation)
		}
	}
	return nil
}

func (ms *meanings) add(published *catalog.Schema, now catalog.Meaning) {
	if ms.list == nil {
		ms.list, ms.since = ms.first[:0], published.Version
	}
	if !slices.ContainsFunc(ms.list, func(m catalog.Meaning) bool { return m.Covers(now) }) {
		ms.list = append(ms.list, now)
	}
}

func errLostMeaning(relation *catalog.Table) error {
	return pgerr.New(pgerr.SerializationFailure, "could not serialize access: relation %q, or one of its columns, has been replaced since the transaction used it", relation.Name).
		WithHint("The transaction might succeed if retried.")
}

// Use comes before a statement runs, for each table and view in it. byName is false for one under a view. writes says whether the statement writes or locks any row.
func (s *Statement) Use(id catalog.TableID, byName, writes bool) error {
	t, published := s.txn, s.schema.Published()
	if t.autocommit && !writes {
		return nil
	}
	if err := s.checkNotSpilling(id); err != nil {
		return err
	}
	now := published.MeaningOf(id, byName)
	if now.Relation == nil {
		return nil
	}
	// A query with a snapshot of its own carries nothing over. To it the change is like any other commit.
	oldSnapshot := t.KeepsSnapshot() || s.seesAs != nil && s.seesAs.schema != s.schema
	err := t.used.meanings.check(published, func(m catalog.Meaning) bool {
		return m.Overlaps(now) && (oldSnapshot || writes || t.HasWritten(m.Relation.ID))
	})
	if err == nil && oldSnapshot && now.Relation.HasOtherValues(t.firstRead(id)) {
		err = errLostMeaning(now.Relation)
	}
	if err != nil && t.imported && now.Relation.IsTable() {
		return cmp.Or(s.checkHistory(now.Relation), err)
	} else if err != nil {
		return err
	}
	t.used.meanings.add(published, now)
	return s.checkFindsOwnRows(id)
}

// firstRead returns a table's published definition as of the transaction's first read of it, or nil.
func (t *Txn) firstRead(id catalog.TableID) *catalog.Table {
	if at := slices.IndexFunc(t.used.tablesRead, func(read tableRead) bool { return read.ID == id }); at >= 0 {
		return t.used.tablesRead[at].Table
	}
	return nil
}

// checkFindsOwnRows fails if another has given a table a primary index to which the transaction's rows cannot follow.
func (s *Statement) checkFindsOwnRows(id catalog.TableID) error {
	for _, buffered := range s.txn.buffer.Tables() {
		if buffered.ID != id || buffered.Rows() == 0 || s.txn.replacedByItself(buffered.Primary.ID) {
			continue
		}
		if table := s.schema.TableByID(id); table != nil && table.Primary().ID != buffered.Primary.ID {
			return pgerr.New(pgerr.SerializationFailure, "relation %q was truncated or rewritten while the transaction was writing to it", table.Name)
		}
	}
	return nil
}

// checkReadMeanings fails a write, to whichever table, that may have been computed from a relation which has lost its meaning.
func (s *Statement) checkReadMeanings() error {
	t := s.txn
	return t.used.meanings.check(t.hold.Schema, func(m catalog.Meaning) bool { return m.Relation.View != nil || t.firstRead(m.Relation.ID) != nil })
}

// checkMeanings fails a commit whose rows have missed the copy that now goes by their name. It also fails
// a serializable one for what it has read, since the shards would look for conflicts where nobody writes any more.
func (c *commit) checkMeanings() error {
	validatesReads := c.isolation == txn.Serializable && (c.buffer.Len() > 0 || c.closes())
	return c.used.meanings.check(c.hold.Schema, func(m catalog.Meaning) bool {
		return validatesReads || c.HasWritten(m.Relation.ID) && c.hold.Schema.TableByID(m.Relation.ID) != nil // a drop has its own error
	})
}
