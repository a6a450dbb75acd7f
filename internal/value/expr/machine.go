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
