package table

import (
	"bytes"
	"context"

	"ledgerline/internal/store"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/txn"
)

// A claim is a statement's wish for a primary key or a unique value.
type claim struct {
	table *codec.Table
	index *codec.Index
	lock  txn.Lock
}

func (db *DB) newClaim(table *codec.Table, index *codec.Index, value []byte) (claim, error) {
	key, err := db.locate(index, value)
	return claim{table, index, txn.Lock{Key: key, Prefix: !index.Primary}}, err
}

// A probe names a key or a unique value in a map.
type probe struct {
	index store.IndexID
	key   string
}

func (c claim) probe() probe { return probe{c.lock.Index, string(c.lock.Bytes)} }

// maxClaims bounds the claims that are locked by one request, and those whose
// results a statement remembers.
const maxClaims = 8192

// checkUnique locks the keys and unique values that the statement has written,
// and fails if one is taken. The commit checks again. This is so that the error
// comes from the statement, and so that rivals wait their turn.
func (s *Statement) checkUnique(ctx context.Context) error {
	b := &s.txn.buffer
	var (
		claims   []claim
		buffered *bufferedTable
		table    *codec.Table
		err      error
	)
	for i := s.start; i < b.writes.len; i++ {
		w := b.writes.at(i)
		if w.row == nil || w.superseded {
			continue
		}
		if w.table != buffered {
			buffered, table = w.table, s.txn.db.compile(s.schema.TableByID(w.table.ID))
		}
		if claims, err = s.appendClaims(claims, table, w); err != nil {
			return err
		}
		if len(claims) >= maxClaims {
			if err := s.requireFree(ctx, claims); err != nil {
				return err
			}
			claims = claims[:0]
		}
	}
	return s.requireFree(ctx, claims)
}

// appendClaims appends what a write needs that its row did not have before the
// statement. It fails if another of the transaction's rows has it, or if a
// published index cannot hold the row.
func (s *Statement) appendClaims(claims []claim, table *codec.Table, w *write) ([]claim, error) {
	b, before := &s.txn.buffer, w.base
	if earlier := s.ownWrite(w.table, w.key); earlier != nil {
		before = earlier.row
	} else if before == nil {
		c, err := s.txn.db.newClaim(table, table.Primary, w.key)
		if err != nil {
			return nil, err
		}
		claims = append(claims, c)
	}
	for _, index := range table.Secondary {
		if !index.Published || !index.State.Inserts() {
			continue
		}
		value, err := b.newUniqueValue(w, index, before)
		if err != nil {
			return nil, err
		}
		if value == nil {
			continue
		}
		if holders, err := b.holders(w.table, index, value); err != nil {
			return nil, err
		} else if len(holders) > 1 {
			return nil, index.Duplicate(value)
		}
		c, err := s.txn.db.newClaim(table, index, value)
		if err != nil {
			return nil, err
		}
		claims = append(claims, c)
	}
	return claims, nil
}

// newUniqueValue returns the value that a write takes in an index, or nil if it
// takes none or had it before.
func (b *buffer) newUniqueValue(w *write, index *codec.Index, before []byte) ([]byte, error) {
	deriver := w.table.overlay(index).deriver
	e, ok, err := deriver.Derive(w.key, w.row)
	if !ok || e.UniqueLen == 0 {
		return nil, err
	}
	value := bytes.Clone(e.Key[:e.UniqueLen])
	if before != nil {
		if old, ok, _ := deriver.Derive(w.key, before); ok && bytes.HasPrefix(old.Key, value) {
			return nil, nil
		}
	}
	return value, nil
}

// holders returns the entries of the transaction's rows that have a value now.
func (b *buffer) holders(t *bufferedTable, index *codec.Index, value []byte) ([]txn.Entry, error) {
	return b.appendEntries(nil, t, index, value, successor(value), b.writes.len)
}

// requireFree locks claims, and fails if a committed row has one of them.
func (s *Statement) requireFree(ctx context.Context, claims []claim) error {
	found, err := s.lockClaims(ctx, claims)
	if err != nil {
		return err
	}
	for i, c := range claims {
		taken := !absent(found[i])
		if taken && !c.index.Primary {
			if taken, err = s.outlivesBuffer(c, found[i]); err != nil {
				return err
			}
		}
		if taken {
			return c.index.Duplicate(c.lock.Bytes)
		}
	}
	return nil
}

// outlivesBuffer reports whether a committed entry's row is one that the
// transaction has left alone. If it is not, the buffer has the last word.
func (s *Statement) outlivesBuffer(c claim, e txn.Entry) (bool, error) {
	_, primaryKey, _, err := c.index.Split(e.Key)
	b := &s.txn.buffer
	return b.last(b.find(c.table), primaryKey) == none, err
}

// lockClaims returns the committed entry that holds each claim, which may be
// absent. It locks those that the statement does not remember locking.
func (s *Statement) lockClaims(ctx context.Context, claims []claim) (_ []txn.Entry, err error) {
	locks := make([]txn.Lock, 0, len(claims))
	for _, c := range claims {
		if _, known := s.probes[c.probe()]; !known {
			locks = append(locks, c.lock)
		}
	}
	var locked []txn.Locked
	if len(locks) > 0 {
		if locked, err = s.lock(ctx, locks, txn.Block); err != nil {
			return nil, err
		}
	}
	found := make([]txn.Entry, len(claims))
	for i, c := range claims {
		var known bool
		if found[i], known = s.probes[c.probe()]; !known {
			found[i] = take(&locked, 1)[0].Entry
		}
	}
	return found, nil
}
