package expr

import (
	"cmp"
	"slices"
	"strings"

	"ledgerline/internal/base/wire"
	"ledgerline/internal/value/datum"
)

// An Aggregate is one call of an aggregate function.
type Aggregate struct {
	Name     string
	Args     []*Expr // none for count(*)
	Distinct bool
	Filter   *Expr
	OrderBy  []SortKey
	Type     datum.Type // of the result
}

// A SortKey is one term of an aggregate's ORDER BY.
type SortKey struct {
	Expr  *Expr
	Order datum.Order
}

// AggregateSignatures returns the overloads of an aggregate function, for
// resolving a call. They cannot be evaluated; see NewAccumulator.
func AggregateSignatures(name string) []*Func { return aggregates.byName[name] }

var aggregates = func() library {
	var table []builtin
	for _, declaration := range []string{
		"count(?any) int8",
		"sum(int2) int8", "sum(int4) int8", "sum(float4) float4",
		"avg(int2) numeric", "avg(int4) numeric", "avg(float4) float8",
		"sum avg(int8) numeric", "sum avg(numeric) numeric", "sum avg(float8) float8", "sum avg(interval) interval",
		"bool_and bool_or every(bool) bool",
		"string_agg(text, text) text", "string_agg(bytea, bytea) bytea",
		"array_agg(anyelement) anyarray",
		"bit_and bit_or bit_xor(int2) int2", "bit_and bit_or bit_xor(int4) int4", "bit_and bit_or bit_xor(int8) int8",
		"json_agg(any) json", "jsonb_agg(any) jsonb", "json_object_agg(any, any) json", "jsonb_object_agg(any, any) jsonb",
		"percentile_cont(float8, float8) float8 v7", "percentile_cont(float8[], float8) float8[] v7",
		"percentile_cont(float8, interval) interval v7", "percentile_cont(float8[], interval) interval[] v7",
		"percentile_disc(float8, anyelement) anyelement v7", "percentile_disc(float8[], anyelement) anyarray v7", "mode(anyelement) anyelement v7",
		"regr_count(float8, float8) int8 v7",
		"corr covar_pop covar_samp regr_avgx regr_avgy regr_sxx regr_syy regr_sxy regr_slope regr_intercept regr_r2(float8, float8) float8 v7",
	} {
		table = append(table, builtin{declaration: declaration})
	}
	for ordered := range strings.FieldsSeq("int2 int4 int8 oid float4 float8 numeric text bpchar date time timestamp timestamptz interval anyarray inet anyenum") {
		table = append(table, builtin{declaration: "min max(" + ordered + ") " + ordered})
	}
	for _, signature := range []string{"(int2) numeric", "(int4) numeric", "(int8) numeric", "(numeric) numeric", "(float4) float8", "(float8) float8"} {
		table = append(table, builtin{declaration: "variance var_samp var_pop stddev stddev_samp stddev_pop" + signature + " v3"})
	}
	return index(table)
}()

// Mergeable reports whether a's state is small and can be computed in parts,
// each shard's on that shard.
func (a *Aggregate) Mergeable() bool { return !a.Distinct && !a.collects() }

// collects reports whether a needs all its inputs at once.
func (a *Aggregate) collects() bool {
	return len(a.OrderBy) > 0 || a.Name == "string_agg" || a.keepsNulls()
}

// keepsNulls reports whether a lists its inputs, and so has a place for those that are NULL.
func (a *Aggregate) keepsNulls() bool { return a.Name == "array_agg" || a.makesJSON() }

func (a *Aggregate) makesJSON() bool { return a.Type.Is(datum.JSON) || a.Type.Is(datum.JSONB) }

// Map returns a copy of a with f applied to each of its expressions.
func (a *Aggregate) Map(f func(*Expr) (*Expr, error)) (Aggregate, error) {
	mapped := *a
	mapped.Args, mapped.OrderBy = slices.Clone(a.Args), slices.Clone(a.OrderBy)
	var err error
	apply := func(e **Expr) {
		if *e != nil && err == nil {
			*e, err = f(*e)
		}
	}
	for i := range mapped.Args {
		apply(&mapped.Args[i])
	}
	for i := range mapped.OrderBy {
		apply(&mapped.OrderBy[i].Expr)
	}
	apply(&mapped.Filter)
	return mapped, err
}

// Exprs returns a's expressions.
func (a *Aggregate) Exprs() []*Expr {
	exprs := slices.Clone(a.Args)
	for _, key := range a.OrderBy {
		exprs = append(exprs, key.Expr)
	}
	if a.Filter != nil {
		exprs = append(exprs, a.Filter)
	}
	return exprs
}

// Equal reports whether a and other are the same call.
func (a *Aggregate) Equal(other *Aggregate) bool {
	return a.Name == other.Name && a.Distinct == other.Distinct && a.Filter.Equal(other.Filter) &&
		slices.EqualFunc(a.Args, other.Args, (*Expr).Equal) &&
		slices.EqualFunc(a.OrderBy, other.OrderBy, func(x, y SortKey) bool { return x.Order == y.Order && x.Expr.Equal(y.Expr) })
}

// SQL returns the call as EXPLAIN shows it.
func (a *Aggregate) SQL(columnName func(slot int) string) string {
	p := Printer{ColumnName: columnName}
	text, separator := cmp.Or(p.list(a.Args, ", "), "*"), " ORDER BY "
	if IsOrderedSet(a.Name) {
		text, separator = p.list(a.Args[1:], ", "), ") WITHIN GROUP (ORDER BY "
	}
	if a.Distinct {
		text = "DISTINCT " + text
	}
	for _, key := range a.OrderBy {
		text, separator = text+separator+p.expr(key.Expr)+key.Order.String(), ", "
	}
	text = a.Name + "(" + text + ")"
	if a.Filter != nil {
		text += " FILTER (WHERE " + p.expr(a.Filter) + ")"
	}
	return text
}

// Wire implements wire.Message. Only a mergeable aggregate is ever sent.
func (a *Aggregate) Wire(c *wire.Codec) {
	c.String(&a.Name)
	wireList(c, &a.Args, 0)
	wire.Optional(c, &a.Filter)
	a.Type.Wire(c)
	if c.Decoding() && !slices.ContainsFunc(AggregateSignatures(a.Name), func(f *Func) bool { return f.Takes(len(a.Args)) }) {
		c.Fail()
	}
}
