package catalog

import "ledgerline/internal/base/wire"

// Wire implements wire.Message.
func (t *Table) Wire(c *wire.Codec) {
	wire.Uint(c, &t.ID)
	c.String(&t.Name)
	wire.Messages(c, &t.Columns)
	wire.Slice(c, &t.Indexes, wire.Optional[Index])
	wire.Messages(c, &t.Checks)
	c.Bool(&t.Offline)
	if c.Since(wire.V3, t.Alteration != nil) {
		wire.Optional(c, &t.Alteration)
	}
}

// Wire implements wire.Message. It has what the entries of the new indexes depend on.
func (a *Alteration) Wire(c *wire.Codec) {
	wire.Optional(c, &a.Target)
	wire.Slice(c, &a.Conversions, func(c *wire.Codec, conversion *Conversion) {
		wire.Int(c, &conversion.Slot)
		wire.Optional(c, &conversion.Value)
		if c.Since(wire.V6, conversion.Keeps != nil || conversion.Now != 0 || conversion.Machine != 0) {
			wire.Optional(c, &conversion.Keeps)
			wire.Int(c, &conversion.Now)
			wire.Uint(c, &conversion.Machine)
		}
	})
}

// Wire implements wire.Message.
func (check *Check) Wire(c *wire.Codec) {
	c.String(&check.Name)
	wire.Optional(c, &check.Expr)
	if c.Since(wire.V3, check.NotNull) {
		c.Bool(&check.NotNull)
	}
}

// Wire implements wire.Message.
func (column *Column) Wire(c *wire.Codec) {
	c.String(&column.Name)
	column.Type.Wire(c)
	c.Bool(&column.NotNull)
	wire.Optional(c, &column.Default)
	wire.Optional(c, &column.Sequence)
	wire.Uint(c, &column.Identity)
	c.Bool(&column.Hidden)
	if c.Since(wire.V3, column.Missing != nil) {
		wire.Optional(c, &column.Missing)
	}
}

// Wire implements wire.Message.
func (s *Sequence) Wire(c *wire.Codec) {
	wire.Uint(c, &s.ID)
	wire.Int(c, &s.Start)
	wire.Int(c, &s.Increment)
}

// Wire implements wire.Message.
func (ix *Index) Wire(c *wire.Codec) {
	wire.Uint(c, &ix.ID)
	c.String(&ix.Name)
	wire.Slice(c, &ix.Keys, func(c *wire.Codec, key *Key) {
		wire.Optional(c, &key.Expr)
		key.Order.Wire(c)
		if c.Since(wire.V6, key.Tokens != 0) {
			wire.Uint(c, &key.Tokens)
		}
	})
	wire.Slice(c, &ix.Include, wire.Int[int])
	wire.Optional(c, &ix.Predicate)
	wire.Slice(c, &ix.Routing, wire.Int[int])
	wire.Slice(c, &ix.Heavy, func(c *wire.Codec, value *HeavyValue) {
		wire.Uint(c, &value.Hash)
		wire.Int(c, &value.Parts)
	})
	for _, flag := range []*bool{&ix.Unique, &ix.Primary, &ix.Constraint, &ix.Local, &ix.Invisible, &ix.Published} {
		c.Bool(flag)
	}
	wire.Uint(c, &ix.State)
	wire.Int(c, &ix.ReadableAt)
	if c.Since(wire.V3, ix.ForTarget) {
		c.Bool(&ix.ForTarget)
		wire.Messages(c, &ix.Asserts)
	}
	if c.Since(wire.V3, ix.Ranged()) {
		wire.Int(c, &ix.BucketWidth)
	}
	if c.Since(wire.V6, ix.Machine != 0 || ix.NullsNotDistinct) {
		wire.Uint(c, &ix.Machine)
		c.Bool(&ix.NullsNotDistinct)
	}
}
