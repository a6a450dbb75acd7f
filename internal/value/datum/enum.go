package datum

import (
	"slices"
	"strconv"
	"strings"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
)

// An EnumType is one version of an enum's definition. It is immutable, and all the Types in one
// version of the catalog share it, so they can be compared with ==.
//
// A Type is stored and sent with the ID alone. That is enough to compare and store values, and the
// catalog supplies the rest again when it loads a definition.
type EnumType struct {
	ID     uint32      // its OID; that of its array type is the next
	Name   string      // quoted, if SQL needs that
	Values []EnumValue // in their order
}

// An EnumValue is a label, and the bytes that stand for it in rows and keys, which never change.
//
// Those bytes are a rank, a zero byte, and the label that the value had at first. There is always a
// rank between two others, so a new value moves no index entry. And a node whose catalog is one version
// behind can sort and print a value that it has not heard of, so adding one takes a single version.
type EnumValue struct {
	Label   string
	Stored  []byte
	Renames int `json:",omitzero"` // how often its label has changed
}

// Type returns the type that e defines.
func (e *EnumType) Type() Type { return Type{Kind: Enum, Enum: e} }

// NewEnumValue returns the value to insert at a position among others.
func NewEnumValue(label string, others []EnumValue, position int) EnumValue {
	var below, above string
	if position > 0 {
		below, _, _ = strings.Cut(string(others[position-1].Stored), "\x00")
	}
	if position < len(others) {
		above, _, _ = strings.Cut(string(others[position].Stored), "\x00")
	}
	return EnumValue{Label: label, Stored: append(append(rankBetween(below, above), 0), label...)}
}

// rankBetween takes "" for a missing neighbour. A rank is a fraction whose digits are bytes. The digit 1
// stands for zero, and is never the last.
func rankBetween(below, above string) (rank []byte) {
	for i, bounded := 0, above != ""; ; i++ {
		low, high := 1, 256
		if i < len(below) {
			low = int(below[i])
		}
		if bounded {
			high = int(above[i])
		}
		switch {
		case high-low > 1 && above == "": // most values are added at the end, so those take small steps
			return append(rank, byte(low+1))
		case high-low > 1:
			return append(rank, byte((low+high)/2))
		}
		rank, bounded = append(rank, byte(low)), bounded && low == high
	}
}

func (e *EnumType) parse(label string) (Datum, error) {
	for i := range e.Values {
		if e.Values[i].Label == label {
			return TakeBytes(e.Values[i].Stored), nil
		}
	}
	return Null, pgerr.New(pgerr.InvalidTextRepresentation, `invalid input value for enum %s: "%s"`, e.Name, label)
}

func (e *EnumType) label(d Datum) string {
	i, found := slices.BinarySearchFunc(e.Values, d.s, func(v EnumValue, stored string) int { return strings.Compare(asString(v.Stored), stored) })
	if found {
		return e.Values[i].Label
	}
	_, first, _ := strings.Cut(d.s, "\x00")
	return first
}

// MarshalText implements encoding.TextMarshaler.
func (e *EnumType) MarshalText() ([]byte, error) {
	return strconv.AppendUint(nil, uint64(e.ID), 10), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (e *EnumType) UnmarshalText(text []byte) error {
	id, err := strconv.ParseUint(string(text), 10, 32)
	e.ID = uint32(id)
	return err
}

// WireLabels visits what Wire has left out of an enum type, for a receiver that has to read or print its values.
func (t *Type) WireLabels(c *wire.Codec) {
	if t.Kind != Enum {
		return
	}
	c.String(&t.Enum.Name)
	wire.Slice(c, &t.Enum.Values, func(c *wire.Codec, v *EnumValue) {
		c.String(&v.Label)
		c.Bytes(&v.Stored)
		if c.Decoding() {
			v.Stored = slices.Clone(v.Stored)
		}
	})
}
