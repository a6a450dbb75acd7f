package expr

import (
	"ledgerline/internal/base/wire"
	"ledgerline/internal/value/datum"
)

// Before wire.V6, ::1.2.3.4 was printed as ::102:304, and the cidr '224' had 8 bits. Indexes hold the results
// of such casts. So a cast has a former version too, which is chosen and replaced as a Former function is.

// hasFormerCast reports whether e is a cast that had other values before wire.V6.
func (e *Expr) hasFormerCast() bool {
	if e.Op != Cast || len(e.Args) != 1 {
		return false
	}
	from, to := e.Args[0].Type.Elem(), e.Type.Elem()
	return (from.Is(datum.Inet) || from.Is(datum.Cidr)) && to.IsString() || from.IsString() && to.Is(datum.Cidr)
}

// CastIn returns the cast that a new one means in a revision, which is the newest if it is 0.
func (e *Expr) CastIn(revision wire.Version) *Expr {
	if revision == 0 || revision >= wire.V6 || !e.hasFormerCast() {
		return e
	}
	e = e.withArgs(e.Args)
	e.former = true
	return e
}

// IsFormerCast reports whether e is a cast with the values from before wire.V6.
func (e *Expr) IsFormerCast() bool { return e.former }

// isFormerIn reports whether e is a cast that a revision has corrected.
func (e *Expr) isFormerIn(revision wire.Version) bool { return e.former && revision >= wire.V6 }

// wireFormer comes after the cast's operand.
func (e *Expr) wireFormer(c *wire.Codec) {
	if !e.hasFormerCast() {
		return
	}
	corrected := !c.Decoding() && !e.former
	if c.Since(wire.V6, corrected) {
		c.Bool(&corrected)
	}
	if c.Decoding() {
		e.former = !corrected
	}
}

// convertFormerly is convert for such a cast.
func convertFormerly(d datum.Datum, from, to datum.Type) (datum.Datum, error) {
	if from.IsString() {
		return datum.ParseFormerCidr(d.Text())
	}
	text := func(d datum.Datum) datum.Datum {
		if p := d.Network(); from.Array && from.Kind == datum.Inet && p.IsSingleIP() {
			return datum.NewText(p.Addr().String())
		}
		return datum.NewText(d.Network().String())
	}
	if !from.Array {
		return convert(text(d), datum.Text.Type(), to, nil)
	}
	var texts []datum.Datum
	for element := range d.Elements() {
		if !element.IsNull() {
			element = text(element)
		}
		texts = append(texts, element)
	}
	return convert(datum.NewArray(texts), datum.Text.ArrayType(), to, nil)
}
