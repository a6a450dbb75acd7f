package expr

import (
	"encoding/base64"
	"slices"

	"ledgerline/internal/base/invariant"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/value/datum"
)

// maxEncodedDepth keeps malformed input from exhausting the stack. It is well
// above what the binder's limit on nesting allows.
const maxEncodedDepth = 50_000

// maxStoredSize is far beyond the Size of any expression that fits a record of the catalog. It is checked
// before encoding, which copies a shared constant for each of its uses.
const maxStoredSize = 8 << 20

// Wire implements wire.Message. A function is named by its signature, so that
// an expression in the catalog keeps its meaning as functions are added.
func (e *Expr) Wire(c *wire.Codec) { e.wire(c, 0) }

func (e *Expr) wire(c *wire.Codec, depth int) {
	wire.Uint(c, &e.Op)
	if depth > maxEncodedDepth && c.Decoding() {
		c.Fail()
		return
	}
	e.Type.Wire(c)
	switch e.Op {
	case Const:
		e.Value.Wire(c)
		return
	case Column, Param, AggregateRef:
		wire.Int(c, &e.Index)
		return
	case Any, All, RowCompare:
		wire.Uint(c, &e.Compare)
	case Cast:
		c.Bool(&e.Explicit)
		e.wireZone(c)
	case Call:
		wireFunc(c, &e.Func)
		e.wireZone(c)
	}
	wireList(c, &e.Args, depth+1)
	e.wireFormer(c)
	if e.Op == Cast || e.Op == Call { // only these read or print the values of an enum
		e.Type.WireLabels(c)
		for _, arg := range e.Args {
			arg.Type.WireLabels(c)
		}
	}
	if !c.Decoding() {
		return
	}
	if !e.wellFormed() {
		c.Fail()
		return
	}
	e.MarkCompared()
	if e.Op == In {
		e.sorted = allConstant(e.Args[1:]) && slices.IsSortedFunc(e.Args[1:], compareConstants)
	}
}

func wireList(c *wire.Codec, list *[]*Expr, depth int) {
	wire.Slice(c, list, func(c *wire.Codec, e **Expr) {
		if c.Decoding() {
			*e = new(Expr)
		}
		(*e).wire(c, depth)
	})
}

func wireFunc(c *wire.Codec, f **Func) {
	var signature string
	if !c.Decoding() {
		signature = (*f).signature
		if invariant.Enabled && signature == "" {
			invariant.Violated("%s needs a session, and is being sent to a shard or stored", (*f).Name)
		}
	}
	c.String(&signature)
	if c.Decoding() {
		*f = builtins.bySignature[signature]
	}
}

func (e *Expr) wireZone(c *wire.Codec) {
	name := e.zoneName()
	c.String(&name)
	if !c.Decoding() || name == "" {
		return
	}
	zone, err := datum.LoadZone(name)
	e.zone = zone
	if err != nil {
		c.Fail()
	}
}

// wellFormed reports whether e has the operands that its operator takes.
func (e *Expr) wellFormed() bool {
	switch n := len(e.Args); e.Op {
	case Not, IsNull, Cast:
		return n == 1
	case Any, All:
		return n == 2 && e.Compare.IsComparison()
	case RowCompare:
		return n >= 2 && n%2 == 0 && e.Compare.IsComparison()
	case And, Or, In:
		return n >= 2
	case Case:
		return n%2 == 1
	case Switch:
		return n >= 2 && n%2 == 0
	case Coalesce, Array:
		return true
	case Call:
		return e.Func != nil && e.Func.Takes(n)
	default:
		return n == 2 && (e.Op == Distinct || e.Op.IsComparison())
	}
}

// MarshalText implements encoding.TextMarshaler, for records kept as JSON.
func (e *Expr) MarshalText() ([]byte, error) {
	if e.Size() > maxStoredSize {
		return nil, pgerr.New(pgerr.ProgramLimitExceeded, "an expression is too large to be stored")
	}
	return base64.StdEncoding.AppendEncode(nil, wire.Marshal(e)), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (e *Expr) UnmarshalText(text []byte) error {
	data, err := base64.StdEncoding.AppendDecode(nil, text)
	if err != nil {
		return err
	}
	return wire.Unmarshal(data, e)
}
