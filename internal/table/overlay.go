package table

import (
	"context"
	"slices"

	"ledgerline/internal/kv/txn"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/table/writeset"
)

// An overlaySource lays a transaction's rows over an index's stored entries.
type overlaySource struct {
	statement *Statement
	table     *writeset.Table
	index     *codec.Index
	reverse   bool

	stored  source
	pending []txn.Entry // from stored
	own     []txn.Entry // in the order of the scan
	out     []txn.Entry
	bytes   int64 // of own, if the transaction counts it
}

// entryBytes is the size of a txn.Entry, with room for a slice of them to grow.
const entryBytes = 72

// charge counts the source's list of the transaction's rows. The charge for those rows covers a few such lists, but not one for each of many cursors.
func (o *overlaySource) charge() error {
	t, size := o.statement.txn, int64(entryBytes*len(o.own))
	if !o.index.Primary {
		size += int64(valueBytes(o.own))
	}
	if size <= minRoundBytes {
		return nil
	}
	if err := t.buffer.ChargeAtLeast(size + t.scans.overlayBytes()); err != nil {
		return err
	}
	o.bytes, t.scans.overlays = size, append(t.scans.overlays, o)
	return nil
}

// release is called when the scan ends or is closed.
func (o *overlaySource) release() {
	if t := o.statement.txn; o.bytes > 0 {
		o.bytes, t.scans.overlays = 0, slices.DeleteFunc(t.scans.overlays, func(other *overlaySource) bool { return other == o })
	}
}

func (s *Statement) newOverlaySource(stored source, t *writeset.Table, index *codec.Index, spans []span, reverse bool) (_ *overlaySource, err error) {
	var own []txn.Entry
	for _, span := range spans {
		if own, err = s.txn.buffer.AppendEntries(s.env(), own, t, index, span.start, span.end, s.start); err != nil {
			return nil, err
		}
	}
	s.readOwnRow = s.readOwnRow || len(own) > 0
	if reverse {
		slices.Reverse(own)
	}
	o := &overlaySource{statement: s, table: t, index: index, reverse: reverse, stored: stored, own: own}
	return o, o.charge()
}

func (o *overlaySource) next(ctx context.Context, limit int) (_ []txn.Entry, err error) {
	o.out = o.out[:0]
	for len(o.out) == 0 {
		if len(o.pending) == 0 {
			if o.pending, err = o.stored.next(ctx, limit); err != nil {
				return nil, err
			}
			if len(o.pending) == 0 {
				if len(o.own) == 0 {
					o.release()
				}
				return take(&o.own, limit), nil
			}
		}
		if err := o.merge(limit); err != nil {
			return nil, err
		}
	}
	return o.out, nil
}

// merge moves entries to out until it is full or nothing is pending. It drops
// the stored entries of every row that the transaction has written.
func (o *overlaySource) merge(limit int) error {
	for len(o.pending) > 0 && len(o.out) < limit {
		stored := o.pending[0]
		if len(o.own) > 0 && precedes(o.own[0].Key, stored.Key, o.reverse) {
			o.out, o.own = append(o.out, o.own[0]), o.own[1:]
			continue
		}
		o.pending = o.pending[1:]
		_, primaryKey, _, err := o.index.Split(stored.Key)
		if err != nil {
			return err
		}
		if o.statement.ownWrite(o.table, primaryKey) == nil {
			o.out = append(o.out, stored)
		}
	}
	return nil
}

// ownWrite returns the version of a row that the statement sees in the
// buffer, or nil if it is to see the stored one.
func (s *Statement) ownWrite(t *writeset.Table, key []byte) *writeset.Write {
	b := &s.txn.buffer
	if position := b.Lookup(t, key, s.start); position != writeset.None {
		s.readOwnRow = true
		return b.At(position)
	}
	return nil
}
