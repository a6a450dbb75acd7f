package bind

import (
	"cmp"
	"slices"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// resolve returns the overloads that best fit the types of some arguments: none
// if none does, and several if the call is ambiguous.
func resolve(overloads []*expr.Func, args []datum.Type) []*expr.Func {
	if f := exactMatch(overloads, args); f != nil {
		return []*expr.Func{f}
	}
	best := accepting(overloads, args)
	best = bestScoring(best, args, func(declared, arg datum.Type) bool { return declared == arg.Base() })
	best = bestScoring(best, args, func(declared, arg datum.Type) bool {
		wanted, _ := categoryOf(arg)
		c, preferred := categoryOf(declared)
		return declared == arg.Base() || c == wanted && preferred
	})
	if len(best) > 1 {
		best = guessUnknowns(best, args)
	}
	return best
}

func declaredAt(f *expr.Func, i int) datum.Type { return f.Args[min(i, len(f.Args)-1)] }

func isPseudo(t datum.Type) bool {
	return t == expr.AnyElement || t == expr.AnyArray || t == expr.AnyType || t == expr.AnyEnum
}

// exactMatch takes an unknown side of an operator to have the other's type.
func exactMatch(overloads []*expr.Func, args []datum.Type) *expr.Func {
	if len(args) == 2 && len(overloads) > 0 && expr.IsOperator(overloads[0].Name) {
		args = []datum.Type{cmp.Or(args[0], args[1]), cmp.Or(args[1], args[0])}
	}
	for _, f := range overloads {
		if slices.EqualFunc(f.Args, args, func(declared, arg datum.Type) bool { return declared == arg.Base() && !isPseudo(declared) }) {
			return f
		}
	}
	return nil
}

// accepting returns the overloads to which args convert implicitly.
func accepting(overloads []*expr.Func, args []datum.Type) []*expr.Func {
	return slices.DeleteFunc(slices.Clone(overloads), func(f *expr.Func) bool {
		if !f.Takes(len(args)) {
			return true
		}
		element, ok := elementType(f, args)
		for i, arg := range args {
			declared := declaredAt(f, i)
			ok = ok && implicit(arg, instantiate(declared, element, arg)) && (declared != expr.AnyEnum || element.Is(datum.Enum))
		}
		return !ok
	})
}

// elementType finds what AnyElement stands for in a call of f.
func elementType(f *expr.Func, args []datum.Type) (element datum.Type, ok bool) {
	var elements []datum.Type
	for i, arg := range args {
		if declared := declaredAt(f, i); isPseudo(declared) && declared != expr.AnyType {
			elements = append(elements, arg.Elem())
		}
	}
	element, _, ok = commonType(elements)
	return element, ok
}

// instantiate replaces a pseudo-type, given the element type and the argument.
func instantiate(declared, element, arg datum.Type) datum.Type {
	switch declared {
	case expr.AnyElement, expr.AnyEnum:
		return element.Base()
	case expr.AnyArray:
		return element.ArrayOf()
	case expr.AnyType:
		return cmp.Or(arg, textType)
	}
	return declared
}

// bestScoring keeps the overloads for which the most known arguments score.
func bestScoring(overloads []*expr.Func, args []datum.Type, scores func(declared, arg datum.Type) bool) (best []*expr.Func) {
	top := 0
	for _, f := range overloads {
		score := 0
		for i, arg := range args {
			if !arg.Is(datum.Unknown) && scores(declaredAt(f, i), arg) {
				score++
			}
		}
		if score > top {
			top, best = score, nil
		}
		if score == top {
			best = append(best, f)
		}
	}
	return best
}

// guessUnknowns narrows the overloads by what each unknown argument most likely
// is. Failing that, it tries the type that all the known arguments share.
func guessUnknowns(overloads []*expr.Func, args []datum.Type) []*expr.Func {
	narrowed := slices.Clone(overloads)
	for i, arg := range args {
		if arg.Is(datum.Unknown) {
			likely := likelyAt(overloads, i)
			narrowed = slices.DeleteFunc(narrowed, func(f *expr.Func) bool { return !slices.Contains(likely, f) })
		}
	}
	if len(narrowed) > 0 {
		overloads = narrowed
	}
	known := slices.Compact(slices.DeleteFunc(slices.Clone(args), func(t datum.Type) bool { return t.Is(datum.Unknown) }))
	if len(overloads) > 1 && len(known) == 1 {
		if fitting := accepting(overloads, slices.Repeat(known, len(args))); len(fitting) == 1 {
			return fitting
		}
	}
	return overloads
}

// likelyAt keeps the overloads that take a string at position i or, if all take
// one category there, that. Of those it favours the ones with the preferred type.
func likelyAt(overloads []*expr.Func, i int) []*expr.Func {
	all, preferring := map[category][]*expr.Func{}, map[category][]*expr.Func{}
	var chosen category
	for _, f := range overloads {
		c, preferred := categoryOf(declaredAt(f, i))
		all[c], chosen = append(all[c], f), c
		if preferred {
			preferring[c] = append(preferring[c], f)
		}
	}
	if all[stringCategory] != nil {
		chosen = stringCategory
	} else if len(all) > 1 {
		return nil
	}
	if preferring[chosen] != nil {
		return preferring[chosen]
	}
	return all[chosen]
}

// Apply calls the overload that fits args, which it converts in place.
func (b *Binder) Apply(name string, overloads []*expr.Func, args []*expr.Expr) (*expr.Expr, error) {
	for i := range args {
		args[i] = b.refresh(args[i])
	}
	types := typesOf(args)
	if name == "substring" && len(types) == 3 && !slices.ContainsFunc(types, func(t datum.Type) bool { return !t.IsString() && !t.Is(datum.Unknown) }) {
		return b.substringSimilar(args)
	}
	best := resolve(overloads, types)
	if len(best) != 1 || b.cannotUse(best[0].Extension()) { // the common call looks at no other overload's extension
		best = resolve(b.usable(overloads), types)
	}
	if len(best) != 1 {
		return nil, b.unresolved(name, b.sqlTypes(args), len(best) > 1)
	}
	if !slices.Contains(takesRecords, name) && !slices.Contains(countsElements, name) || slices.ContainsFunc(types, func(t datum.Type) bool { return t.Array && name == "||" }) {
		if err := b.RefuseRecords(name, args...); err != nil {
			return nil, err
		}
	}
	f := best[0]
	if b.Version != 0 {
		f = f.In(min(cmp.Or(b.Revision, b.Version), b.Version))
	}
	if i := slices.Index(f.Args, expr.AnyArray); i >= 0 && types[i].Is(datum.Unknown) && !slices.ContainsFunc(f.Args[1:], isPseudo) {
		return nil, pgerr.New(pgerr.DatatypeMismatch, "could not determine polymorphic type because input has type unknown")
	}
	element, _ := elementType(f, types)
	for i := range args {
		var err error
		if args[i], err = b.operand(args[i], instantiate(declaredAt(f, i), element, types[i])); err != nil {
			return nil, err
		}
		if printsArgument(f, i) {
			args[i] = b.styled(args[i])
		}
	}
	e := expr.NewCall(f, args...)
	e.Type = instantiate(f.Result, element, datum.Type{})
	var err error
	e.Type, err = b.typeWithBounds(e, types)
	return e, cmp.Or(err, b.checkVersion(e.Type, f))
}

// substringSimilar binds the form of three strings, which PostgreSQL prefers. An earlier release took a
// pattern and an escape without types for a position and a length, so those that could be such are refused.
func (b *Binder) substringSimilar(args []*expr.Expr) (*expr.Expr, error) {
	isText := func(e *expr.Expr) bool {
		return !e.Type.Is(datum.Unknown) || e.Op == expr.Const && !e.Value.IsNull() && !IsPosition(e.Value.Text())
	}
	if !slices.ContainsFunc(args[1:], isText) {
		return nil, pgerr.Unsupported("substring with arguments that may be a SIMILAR pattern or a position").
			WithHint("For a position and a length, cast them to integer. For a pattern, cast it to text.")
	}
	pattern, err := b.Apply("similar_to_escape", expr.Builtins("similar_to_escape"), args[1:])
	if err != nil {
		return nil, err
	}
	return b.Apply("substring", expr.Builtins("substring"), []*expr.Expr{args[0], pattern})
}

// IsPosition reports whether a literal can be read as an integer.
func IsPosition(literal string) bool {
	_, err := datum.ParseText(datum.Int4.Type(), literal, nil)
	return err == nil
}
