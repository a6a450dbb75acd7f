package catalog

import (
	"bytes"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/value/datum"
)

// A KeptKey says that a converted column is on one side of a foreign key, so that each of its values must stay equal to what it was.
type KeptKey struct {
	Constraint string
	Type       datum.Type // the column's, before
}

// Wire implements wire.Message.
func (k *KeptKey) Wire(c *wire.Codec) {
	c.String(&k.Constraint)
	k.Type.Wire(c)
}

func (k *KeptKey) check(old, converted datum.Datum, to datum.Type) error {
	keyOf := func(value datum.Datum, own, other datum.Type) []byte {
		return datum.AppendKey(nil, Comparable(value, own, other), datum.Order{})
	}
	if bytes.Equal(keyOf(old, k.Type, to), keyOf(converted, to, k.Type)) {
		return nil
	}
	return pgerr.Unsupported("a change of type that changes a value of foreign key %q", k.Constraint).
		WithDetail("A row's value would no longer be equal to what it was.").WithHint("Drop the constraint first, and add it again afterwards.")
}

// Comparable returns a value of one side of a foreign key in a form that has the same encoding in an index as an equal value of the other side.
// Only an integer that is compared with a numeric has to change for that.
func Comparable(value datum.Datum, own, other datum.Type) datum.Datum {
	if own.IsInteger() && other.Is(datum.Numeric) && !value.IsNull() {
		return datum.NumericFromInt(value.Int())
	}
	return value
}
