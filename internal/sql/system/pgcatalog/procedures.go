package pgcatalog

import (
	"maps"
	"slices"
	"strings"
	"sync"

	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// A procedure is a row of pg_proc that is built in.
type procedure struct {
	oid          uint32
	name, kind   string
	args, result []datum.Type // result has one type, if it is known
	function     *expr.Func   // nil for one that only the catalogs refer to
}

// A procedureSet finds procedures. A name stands for its first overload.
type procedureSet struct {
	byOID  map[uint32]*procedure
	byName map[string]*procedure
}

const arraySubscript = "array_subscript_handler"

// procedures has the functions and aggregates of package expr, and those that the other catalogs name.
// Drivers tell an array type by its input function.
var procedures = sync.OnceValue(func() procedureSet {
	set := procedureSet{map[uint32]*procedure{}, map[string]*procedure{}}
	add := func(p procedure) {
		const first = 7000
		p.oid = choose(p.oid != 0, p.oid, first+uint32(len(set.byOID)))
		set.byOID[p.oid] = &p
		if set.byName[p.name] == nil {
			set.byName[p.name] = &p
		}
	}
	for name, oid := range map[string]uint32{"ginhandler": 333, "array_in": 750, "array_out": 751, "array_recv": 2400, "array_send": 2401} {
		add(procedure{oid: oid, name: name, kind: "f"})
	}
	names := []string{arraySubscript, "bthandler", "heap_tableam_handler"}
	for _, t := range append(slices.Clone(builtInTypes()), &sqlType{functions: "enum_"}, &sqlType{functions: "record_"}) {
		names = append(names, t.functions+"in", t.functions+"out", t.functions+"recv", t.functions+"send")
	}
	for _, name := range names {
		if set.byName[name] == nil {
			add(procedure{name: name, kind: "f"})
		}
	}
	for _, f := range expr.Library() {
		add(procedure{name: f.Name, kind: choose(expr.AggregateSignatures(f.Name) != nil, "a", "f"), args: f.Args, result: []datum.Type{f.Result}, function: f})
	}
	return set
})

func regproc(name string) datum.Datum { return datum.NewReg(procedures().byName[name].oid, name) }

// pseudoTypes are what only a function can take or return.
var pseudoTypes = map[datum.Type]struct {
	name string
	oid  uint32
}{expr.AnyElement: {"anyelement", 2283}, expr.AnyArray: {"anyarray", anyArrayOID}, expr.AnyType: {`"any"`, 2276}}

func typeOIDs(types []datum.Type) []uint32 {
	oids := make([]uint32, len(types))
	for i, t := range types {
		oids[i] = choose(pseudoTypes[t].oid != 0, pseudoTypes[t].oid, t.OID())
	}
	return oids
}

func (s *snapshot) fillProcedures(w *writer) {
	add := w.columns("oid proname prosrc prokind pronargs proargtypes prorettype proisstrict provolatile")
	for _, oid := range slices.Sorted(maps.Keys(procedures().byOID)) {
		p := procedures().byOID[oid]
		if !s.has(expr.ExtensionFunctions[p.name]) {
			continue
		}
		f := choose(p.function != nil, p.function, &expr.Func{Result: datum.Void.Type()})
		add(oid, p.name, p.name, p.kind, len(p.args), typeOIDs(p.args), typeOIDs([]datum.Type{f.Result})[0], !f.TakesNulls, volatilities[f.Volatility])
	}
	s.fillRoutines(w)
}

// ofProcedure returns a function that prints some of a procedure's types.
func ofProcedure(types func(*procedure) []datum.Type) func(call) (any, error) {
	return func(c call) (any, error) {
		p := procedures().byOID[c.oid(0)]
		if p == nil {
			return nil, nil
		}
		var names []string
		for _, t := range types(p) {
			names = append(names, choose(pseudoTypes[t].oid != 0, pseudoTypes[t].name, t.String()))
		}
		return strings.Join(names, ", "), nil
	}
}
