package table

import (
	"bytes"
	"context"
	"slices"

	"github.com/RaduBerinde/btreemap"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/value/expr"
)

// uncommitted is the timestamp of an entry that comes from the buffer.
const uncommitted base.Timestamp = -1

// An overlay is an index of the buffered rows of a table. It is built when a
// statement first needs it, and caught up each time after that.
//
// It holds every key that any version of a row has had, and nothing is ever
// taken out. A key counts only if the version that a reader sees derives it
// again, so one overlay serves all statements and outlives savepoints.
type overlay struct {
	index   *codec.Index
	deriver *codec.Deriver
	keys    *btreemap.BTreeMap[[]byte, struct{}]
	seen    int   // writes looked at so far
	unfit   []int // the positions of those that the index cannot hold, in order
}

const (
	overlayDegree      = 16
	overlayKeyOverhead = 48 // a slot in a node that is half full
)

// overlay returns an index's overlay, which may lag behind the buffer.
func (t *bufferedTable) overlay(index *codec.Index) *overlay {
	o := t.overlays[index.ID]
	if o == nil {
		o = &overlay{index: index, deriver: index.NewDeriver(), keys: btreemap.New[[]byte, struct{}](overlayDegree, bytes.Compare)}
		if t.overlays == nil {
			t.overlays = map[base.IndexID]*overlay{}
		}
		t.overlays[index.ID] = o
	}
	return o
}

// catchUp adds the keys of the writes that an overlay has not seen.
func (b *buffer) catchUp(t *bufferedTable, o *overlay) error {
	kept, _ := slices.BinarySearch(o.unfit, o.seen) // the others have been undone or rewritten
	o.unfit = o.unfit[:kept]
	for ; o.seen < b.writes.len; o.seen++ {
		w := b.writes.at(o.seen)
		if w.table != t {
			continue
		}
		e, ok, err := o.entry(b.env, w)
		if expr.Interrupted(err) {
			return err
		} else if err != nil {
			o.unfit = append(o.unfit, o.seen)
		}
		if !ok || o.keys.Has(e.Key) {
			continue
		}
		if err := b.charge(len(e.Key) + overlayKeyOverhead); err != nil {
			return err
		}
		o.keys.ReplaceOrInsert(b.arena.copy(e.Key), struct{}{})
	}
	return nil
}

// entry returns a write's entry in the overlay's index, if it has one. It is
// valid until the next call.
func (o *overlay) entry(env *expr.Env, w *write) (codec.Entry, bool, error) {
	if w.row == nil || o.index.Primary {
		return codec.Entry{Key: w.key, Value: w.row}, w.row != nil, nil
	}
	return o.deriver.Derive(env, w.key, w.row)
}

// appendEntries appends, in order, the entries that the first n writes have
// left between two keys.
func (b *buffer) appendEntries(dst []txn.Entry, t *bufferedTable, index *codec.Index, start, end []byte, n int) ([]txn.Entry, error) {
	o := t.overlay(index)
	if err := b.catchUp(t, o); err != nil {
		return nil, err
	}
	// A row that has no key here would be missed, so it fails each reader that sees that version of it.
	for _, position := range o.unfit {
		if w := b.writes.at(position); b.lookup(t, w.key, n) == position {
			if _, _, err := o.entry(b.env, w); err != nil {
				return nil, err
			}
		}
	}
	stop := btreemap.Max[[]byte]()
	if end != nil {
		stop = btreemap.LT(end)
	}
	for key := range o.keys.Ascend(btreemap.GE(start), stop) {
		_, primaryKey, _, err := o.index.Split(key)
		if err != nil {
			return nil, err
		}
		position := b.lookup(t, primaryKey, n)
		if position == none {
			continue
		}
		e, ok, err := o.entry(b.env, b.writes.at(position))
		if err != nil {
			return nil, err
		}
		if ok && bytes.Equal(e.Key, key) {
			if !o.index.Primary {
				e.Value = bytes.Clone(e.Value)
			}
			dst = append(dst, txn.Entry{Key: key, Value: e.Value, Time: uncommitted})
		}
	}
	return dst, nil
}

// An overlaySource lays a transaction's rows over an index's stored entries.
type overlaySource struct {
	statement *Statement
	table     *bufferedTable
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
	total := size
	for _, other := range t.overlayScans {
		total += other.bytes
	}
	if err := t.buffer.chargeAtLeast(total); err != nil {
		return err
	}
	o.bytes, t.overlayScans = size, append(t.overlayScans, o)
	return nil
}

// release is called when the scan ends or is closed.
func (o *overlaySource) release() {
	if t := o.statement.txn; o.bytes > 0 {
		o.bytes, t.overlayScans = 0, slices.DeleteFunc(t.overlayScans, func(other *overlaySource) bool { return other == o })
	}
}

func (s *Statement) newOverlaySource(stored source, t *bufferedTable, index *codec.Index, spans []span, reverse bool) (_ *overlaySource, err error) {
	var own []txn.Entry
	for _, span := range spans {
		if own, err = s.txn.buffer.appendEntries(own, t, index, span.start, span.end, s.start); err != nil {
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
func (s *Statement) ownWrite(t *bufferedTable, key []byte) *write {
	b := &s.txn.buffer
	if position := b.lookup(t, key, s.start); position != none {
		s.readOwnRow = true
		return b.writes.at(position)
	}
	return nil
}

// entry returns the write as a read would: with no timestamp if it is absent.
func (w *write) entry() txn.Entry {
	if w.row == nil {
		return txn.Entry{Key: w.key}
	}
	return txn.Entry{Key: w.key, Value: w.row, Time: uncommitted}
}
