package expr

import (
	"fmt"
	"hash/fnv"
	"slices"
	"sync"

	"ledgerline/internal/base/fault"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/datum/datetime"
)

// Machine returns a fingerprint, never 0, of how this node computes what CheckReproducible refuses.
func Machine() uint64 {
	if fault.On("expr.other-machine") {
		return fingerprint() ^ 2
	}
	return fingerprint()
}

// NeedsMachine returns a fingerprint of as much of this node as a folded tree's values depend on, or 0 if that is nothing.
func (e *Expr) NeedsMachine() uint64 {
	switch {
	case e.IsApproximate():
		return Machine()
	case e.CheckReproducible() != nil || e.Contains(func(part *Expr) bool { return part.zone != nil && datetime.UsesZoneDatabase(part.zoneName()) }):
		return zoneFingerprint()
	}
	return 0
}

// IsApproximate reports whether the last digit of a value in e can depend on the processor.
func (e *Expr) IsApproximate() bool {
	return e.Contains(func(part *Expr) bool { return part.Op == Call && part.Func.approximate })
}

// IsMachine reports whether this node computes as the one did on which NeedsMachine gave a fingerprint.
func IsMachine(needed uint64) bool { return needed == zoneFingerprint() || needed == Machine() }

var zoneFingerprint = sync.OnceValue(func() uint64 { return uint64(datetime.ZoneChecksum()) + 1 })

// probes is how many values of each function the fingerprint has. Two ways to compute one differ in several of a hundred.
const probes = 2000

var fingerprint = sync.OnceValue(func() uint64 {
	hash, isOther := fnv.New64a(), func(t datum.Type) bool { return !t.Is(datum.Float8) }
	fmt.Fprint(hash, datetime.ZoneChecksum())
	for _, f := range Library() {
		if !f.approximate || slices.ContainsFunc(f.Args, isOther) {
			continue
		}
		for i := range probes {
			x := NewConst(datum.NewFloat(float64(i+1)/701), f.Result)
			value, _ := NewCall(f, slices.Repeat([]*Expr{x}, len(f.Args))...).Eval(new(Env), nil) // NULL outside its domain
			hash.Write(datum.AppendValues(nil, []datum.Datum{value}))
		}
	}
	return hash.Sum64() | 1
})
