package expr

import (
	"fmt"
	"slices"
	"strings"

	"ledgerline/internal/value/datum"
)

// QuantifiedName names the function behind an operator with ANY or ALL that is no comparison, such as LIKE ANY (array).
func QuantifiedName(symbol string, quantifier Op) string { return symbol + "_" + symbols[quantifier] }

// quantifiedOperators gives ANY and ALL to some operators of the tables. Each is immutable, and does not ask for its operands' types.
func quantifiedOperators(tables ...[]builtin) (quantified []builtin) {
	operators := []string{
		"@>(jsonb, jsonb)", "<@(jsonb, jsonb)", "?(jsonb, text)", "@@(tsvector, tsquery)", "^@(text, text)",
		"<<(inet, inet)", "<<=(inet, inet)", ">>(inet, inet)", ">>=(inet, inet)", "&&(inet, inet)",
	}
	for _, b := range slices.Concat(tables...) {
		names, rest, _ := strings.Cut(b.declaration, "(")
		symbol, _, _ := strings.Cut(names, " ")
		operands, _, _ := strings.Cut(rest, ")")
		if !slices.Contains(operators, symbol+"("+operands+")") {
			continue
		}
		for _, quantifier := range []Op{Any, All} {
			quantified = append(quantified, builtin{fmt.Sprintf("%s(%s[]) bool nulls v7", QuantifiedName(symbol, quantifier), operands), quantify(quantifier, b.eval)})
		}
	}
	return quantified
}

// quantify applies an operator to its left operand and to each element of its right one.
func quantify(quantifier Op, operator evalFunc) evalFunc {
	return func(env *Env, a Args) (_ datum.Datum, err error) {
		array := a.At(1)
		if array.IsNull() {
			return datum.Null, nil
		}
		v, mark := newTruthCombiner(quantifier == Any), env.held
		for element := range array.Elements() {
			truth := datum.Null
			a.first[1] = element
			if !element.IsNull() && !a.At(0).IsNull() {
				env.step(nodeWork + a.At(0).Work() + element.Work())
				truth, err = operator(env, a)
			}
			env.ReleaseTo(mark)
			if err != nil || v.add(truth) {
				break
			}
		}
		return v.result, err
	}
}
