package writeset

import (
	"bytes"
	"slices"

	"github.com/RaduBerinde/btreemap"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/value/expr"
)

// Uncommitted is the timestamp of an entry that comes from the buffer.
const Uncommitted base.Timestamp = -1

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
func (t *Table) overlay(index *codec.Index) *overlay {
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
func (b *Buffer) catchUp(env *expr.Env, t *Table, o *overlay) error {
	kept, _ := slices.BinarySearch(o.unfit, o.seen) // the others have been undone or rewritten
	o.unfit = o.unfit[:kept]
	for ; o.seen < b.writes.len; o.seen++ {
		w := b.writes.at(o.seen)
		if w.Table != t {
			continue
		}
		e, ok, err := o.entry(env, w)
		if expr.Interrupted(err) {
			return err
		} else if err != nil {
			o.unfit = append(o.unfit, o.seen)
		}
		if !ok || o.keys.Has(e.Key) {
			continue
		}
		if err := b.Charge(len(e.Key) + overlayKeyOverhead); err != nil {
			return err
		}
		o.keys.ReplaceOrInsert(b.arena.Copy(e.Key), struct{}{})
	}
	return nil
}

// entry returns a write's entry in the overlay's index, if it has one. It is
// valid until the next call.
func (o *overlay) entry(env *expr.Env, w *Write) (codec.Entry, bool, error) {
	if w.Row == nil || o.index.Primary {
		return codec.Entry{Key: w.Key, Value: w.Row}, w.Row != nil, nil
	}
	if o.index.Inverted() { // no scan reads its overlay, which only tells whether it can hold the rows
		_, err := o.deriver.Entries(env, w.Key, w.Row)
		return codec.Entry{}, false, err
	}
	return o.deriver.Derive(env, w.Key, w.Row)
}

// AppendEntries appends, in order, the entries that the first n writes have
// left between two keys.
func (b *Buffer) AppendEntries(env *expr.Env, dst []txn.Entry, t *Table, index *codec.Index, start, end []byte, n int) ([]txn.Entry, error) {
	o := t.overlay(index)
	if err := b.catchUp(env, t, o); err != nil {
		return nil, err
	}
	// A row that has no key here would be missed, so it fails each reader that sees that version of it.
	for _, position := range o.unfit {
		if w := b.writes.at(position); b.Lookup(t, w.Key, n) == position {
			if _, _, err := o.entry(env, w); err != nil {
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
		position := b.Lookup(t, primaryKey, n)
		if position == None {
			continue
		}
		e, ok, err := o.entry(env, b.writes.at(position))
		if err != nil {
			return nil, err
		}
		if ok && bytes.Equal(e.Key, key) {
			if !o.index.Primary {
				e.Value = bytes.Clone(e.Value)
			}
			dst = append(dst, txn.Entry{Key: key, Value: e.Value, Time: Uncommitted})
		}
	}
	return dst, nil
}

// NewUniqueValue returns the value that a write takes in an index, or nil if it
// takes none or had it before.
func (w *Write) NewUniqueValue(env *expr.Env, index *codec.Index, before []byte) ([]byte, error) {
	deriver := w.Table.overlay(index).deriver
	e, ok, err := deriver.Derive(env, w.Key, w.Row)
	if !ok || e.UniqueLen == 0 {
		return nil, err
	}
	value := bytes.Clone(e.Key[:e.UniqueLen])
	if before != nil {
		old, ok, err := deriver.Derive(env, w.Key, before)
		if expr.Interrupted(err) {
			return nil, err
		}
		if ok && bytes.HasPrefix(old.Key, value) {
			return nil, nil
		}
	}
	return value, nil
}

// Entry returns the write as a read would: with no timestamp if it is absent.
func (w *Write) Entry() txn.Entry {
	if w.Row == nil {
		return txn.Entry{Key: w.Key}
	}
	return txn.Entry{Key: w.Key, Value: w.Row, Time: Uncommitted}
}
