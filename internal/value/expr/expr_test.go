package expr

import (
	"encoding/json"
	"regexp"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/value/datum"
)

// What expressions compute is checked against PostgreSQL in package bind, where
// they can be written as SQL. These tests cover what a planner does with them.

var (
	name     = NewColumn(0, datum.Text.Type())
	quantity = NewColumn(1, datum.Int8.Type())
	row      = []datum.Datum{datum.NewText("widget"), datum.NewInt(7)}
)

func bigint(n int64) *Expr { return NewConst(datum.NewInt(n), datum.Int8.Type()) }
func text(s string) *Expr  { return NewConst(datum.NewText(s), datum.Text.Type()) }

func call(signature string, args ...*Expr) *Expr {
	return NewCall(builtins.bySignature[signature], args...).Revised(wire.Newest)
}

// predicate is lower(name) LIKE 'wid%' AND quantity * 2 > 10.
var predicate = NewAnd(
	call("~~(text,text)", call("lower(text)", name), text("wid%")),
	NewCompare(Greater, call("*(int8,int8)", quantity, bigint(2)), bigint(10)))

// PostgreSQL has this function only from version 18, so the published check value stands in.
func TestChecksum(t *testing.T) {
	if sum, err := call("crc32c(text)", text("123456789")).Eval(nil, nil); err != nil || sum.Int() != 0xE3069283 {
		t.Errorf("got %x, %v", sum.Int(), err)
	}
}

func TestFoldLeavesWhatAPlannerCanUse(t *testing.T) {
	list := datum.NewArray([]datum.Datum{datum.NewInt(9), datum.Null, datum.NewInt(7)})
	env := &Env{Params: []datum.Datum{datum.NewInt(2), list}}
	first, second := NewParam(0, datum.Int8.Type()), NewParam(1, datum.Int8.ArrayType())
	for want, e := range map[string]*Expr{
		"(column1 = '4'::bigint)":                               NewCompare(Equal, quantity, call("+(int8,int8)", first, first)),
		"(column1 IN ('7'::bigint, '9'::bigint, NULL::bigint))": {Op: Any, Compare: Equal, Args: []*Expr{quantity, second}},
		"(column0 IS NULL)":                                     NewOr(NewIsNull(first), NewIsNull(name)),
		"(random() IS NULL)":                                    NewIsNull(call("random()")),
	} {
		before := e.String()
		if folded, err := e.Fold(env); err != nil || folded.String() != want {
			t.Errorf("%s was folded to %s, %v; want %s", before, folded, err, want)
		}
		if e.String() != before {
			t.Errorf("folding changed %s to %s", before, e)
		}
	}
}

func TestOnlyImmutablePartsFoldWithoutAnEnvironment(t *testing.T) {
	for _, e := range []*Expr{call("now()"), NewParam(0, boolType), predicate} {
		if folded, err := e.Fold(nil); err != nil || !folded.Equal(e) {
			t.Errorf("%s was folded to %s, %v", e, folded, err)
		}
	}
}

func TestVolatility(t *testing.T) {
	cast := func(from, to datum.Kind) *Expr {
		return &Expr{Op: Cast, Type: to.Type(), Args: []*Expr{NewColumn(0, from.Type())}}
	}
	session := NewIsNull(NewCall(&Func{Name: "current_user", Volatility: Stable}))
	for e, want := range map[*Expr]Volatility{
		predicate: Immutable, cast(datum.Timestamp, datum.Date): Immutable, cast(datum.TimestampTZ, datum.Date): Stable,
		session: Stable, NewIsNull(call("gen_random_uuid()")): Volatile,
	} {
		if e.Volatility() != want {
			t.Errorf("%s has volatility %d, want %d", e, e.Volatility(), want)
		}
	}
}

func TestRewriteLeavesTheOriginal(t *testing.T) {
	moved := predicate.Rewrite(func(e *Expr) *Expr {
		if e.Op == Column {
			return NewColumn(5-e.Index, e.Type)
		}
		return nil
	})
	if !slices.Equal(moved.Columns(), []int{4, 5}) || !slices.Equal(predicate.Columns(), []int{0, 1}) || moved.Equal(predicate) {
		t.Errorf("%s was moved to %s", predicate, moved)
	}
}

// Expressions are stored in the catalog, so this text must always decode.
func TestStoredExpressionKeepsItsMeaning(t *testing.T) {
	const stored = `"AgQBAAACGAEAAA1+fih0ZXh0LHRleHQpAAIYCQAAC2xvd2VyKHRleHQpAAEBCQAAAAAJAAAGCwR3aWQlCwEAAAIYBAAADCooaW50OCxpbnQ4KQACAQQAAAIABAAAAgIEAAQAAAICFA=="`
	var e *Expr
	if err := json.Unmarshal([]byte(stored), &e); err != nil || !e.Equal(predicate) {
		current, _ := json.Marshal(predicate)
		t.Fatalf("decoding failed (%v) or changed the expression, which is now encoded as %s", err, current)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(wire.Marshal(predicate))
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second Expr
		if wire.Unmarshal(data, &first) != nil {
			return
		}
		if err := wire.Unmarshal(wire.Marshal(&first), &second); err != nil || !first.Equal(&second) {
			t.Fatalf("%x changed on being encoded again: %v", data, err)
		}
	})
}

// An index scan from LikePrefix must miss no row that LIKE matches.
func TestLikeAgreesWithRegexpAndItsPrefix(t *testing.T) {
	toRegexp := strings.NewReplacer(`\%`, "%", `\a`, "a", "%", ".*", "_", ".")
	for range 30 {
		rapid.Check(t, func(t *rapid.T) {
			s := rapid.StringMatching(`[aéè%]{0,5}`).Draw(t, "text")
			pattern := rapid.StringMatching(`([aé%_]|\\[%a]){0,5}`).Draw(t, "pattern")
			want := regexp.MustCompile("^" + toRegexp.Replace(pattern) + "$").MatchString(s)
			if got, err := like(new(Env), s, pattern); err != nil || got != want {
				t.Fatalf("got %t, %v; want %t", got, err, want)
			}
			if _, prefix, _ := call("~~(text,text)", name, text(pattern)).LikePrefix(); want && !strings.HasPrefix(s, prefix) {
				t.Fatalf("the text matches, but lacks the prefix %q", prefix)
			}
		})
	}
	if _, prefix, ok := call("~~(text,text)", name, text(`a\%b_c`)).LikePrefix(); !ok || prefix != "a%b" {
		t.Errorf("got the prefix %q, %t", prefix, ok)
	}
}

func TestOneCallCannotExhaustANode(t *testing.T) {
	long := strings.Repeat("a", 2<<20)
	for _, e := range []*Expr{
		call("repeat(text,int4)", text(long), bigint(1<<20)),
		call("lpad(text,int4)", text(""), bigint(1<<30)),
		call("replace(text,text,text)", text(long), text("a"), text(long)),
		call("regexp_replace(text,text,text,text)", text(long[:100]), text("a"), text(long), text("g")),
	} {
		if _, err := e.Eval(nil, nil); !pgerr.Is(err, pgerr.ProgramLimitExceeded) {
			t.Errorf("%s gave %v", e.Func.Name, err)
		}
	}
}

func TestAccumulatorKeepsNothingOfTheRow(t *testing.T) {
	for _, aggregate := range []string{"max", "string_agg"} {
		data, decoded := datum.AppendValues(nil, row), make([]datum.Datum, len(row))
		s := (&Aggregate{Name: aggregate, Args: []*Expr{name, name}, Type: name.Type}).NewAccumulator()
		_, _ = datum.DecodeValues(data, decoded)
		_ = s.Add(nil, decoded)
		clear(data)
		if got, err := s.Result(); err != nil || got != row[0] {
			t.Errorf("%s gave %q, %v", aggregate, got.Text(), err)
		}
	}
}

func TestFilteringAndSummingAllocateNothing(t *testing.T) {
	sum := (&Aggregate{Name: "sum", Args: []*Expr{quantity}, Filter: predicate, Type: datum.Numeric.Type()}).NewAccumulator()
	allocations := testing.AllocsPerRun(9, func() { _ = sum.Add(nil, row) })
	if total, _ := sum.Result(); allocations != 0 || total != datum.NumericFromInt(70) {
		t.Errorf("%v allocations a row gave %v", allocations, total.Numeric())
	}
}

func BenchmarkEval(b *testing.B) {
	env := new(Env)
	for name, e := range map[string]*Expr{"comparison": NewCompare(Equal, quantity, bigint(7)), "three calls": predicate} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, _ = e.Holds(env, row)
			}
		})
	}
}
