package codec

import (
	"slices"

	"ledgerline/internal/base/wire"
	"ledgerline/internal/value/datum"
)

// Covers reports whether the index's entries give back all the given columns.
func (x *Index) Covers(slots []int) bool {
	for _, slot := range slots {
		if _, found := slices.BinarySearch(x.covered, slot); !found {
			return false
		}
	}
	return true
}

// Read fills in the columns of row that the index covers, from one entry.
func (x *Index) Read(key, value []byte, row []datum.Datum) error {
	return x.reader.Read(key, value, row)
}

// A Reader reads chosen columns from an index's entries. It needs no catalog,
// so it can be sent to a shard whose node is on another schema version.
type Reader struct {
	key   []keyField // up to the last that is wanted
	value datum.Layout
	// trimmed says that a shard may have left out the columns that a statement has no use for. It is not sent, since shards read whole entries.
	trimmed bool
}

type keyField struct {
	slot  int // or unwanted
	typ   datum.Type
	order datum.Order
}

const unwanted = -1

// Reader returns a Reader of the given columns, which the index must cover.
func (x *Index) Reader(slots []int) *Reader {
	var inKey, inValue []int
	for _, slot := range slots {
		if _, found := slices.BinarySearch(x.stored, slot); found {
			inValue = append(inValue, slot)
		} else {
			inKey = append(inKey, slot)
		}
	}
	r := &Reader{value: x.table.LayoutOf(inValue), trimmed: x.Primary}
	for i := 0; i < len(r.value) && !x.Primary; i++ {
		r.value[i].Missing = nil // only a row can be older than its column
	}
	for _, field := range x.Fields {
		if len(inKey) == 0 {
			break
		}
		slot, plain := field.Column()
		if !plain || !slices.Contains(inKey, slot) {
			slot = unwanted
		}
		inKey = slices.DeleteFunc(inKey, func(s int) bool { return s == slot })
		r.key = append(r.key, keyField{slot, field.Expr.Type, field.Order})
	}
	return r
}

// Read fills in the Reader's columns of row, and fails if the entry lacks one. The datums alias the entry.
func (r *Reader) Read(key, value []byte, row []datum.Datum) (err error) {
	for _, field := range r.key {
		if field.slot == unwanted {
			key, err = datum.SkipKey(key, field.order)
		} else {
			row[field.slot], key, err = datum.DecodeKey(key, field.typ, field.order)
		}
		if err != nil {
			return err
		}
	}
	if len(r.value) == 0 {
		return nil
	}
	if r.trimmed {
		return r.value.Decode(value, row)
	}
	return r.value.DecodeAll(value, row)
}

// Wire implements wire.Message.
func (r *Reader) Wire(c *wire.Codec) {
	wire.Slice(c, &r.key, func(c *wire.Codec, field *keyField) {
		wire.Int(c, &field.slot)
		field.typ.Wire(c)
		field.order.Wire(c)
	})
	wire.Messages(c, (*[]datum.Field)(&r.value))
}
