package pgnames

import (
	"slices"
	"strings"
)

// A type is spelled as in pg_type, and an array as its element followed by "[]". These stand for the other types.
const (
	Unknown    = "unknown" // of a literal or a parameter
	EnumPrefix = "enum "   // followed by whatever tells two enums apart
)

// HasCast reports whether pg_cast converts one type to another, in any context.
func HasCast(from, to string) bool { return castContext(from, to) != "" }

// PassesFor reports whether PostgreSQL takes a value of one type for one of another, with no conversion.
func PassesFor(from, to string) bool {
	return slices.ContainsFunc(Cast.Named(from), func(cast Entry) bool { return slices.Equal(cast.Words, []string{to, "i", "b"}) })
}

// castContext returns pg_cast.castcontext, or "". Arrays convert as their elements do.
func castContext(from, to string) string {
	if isArray(from) && strings.HasSuffix(to, "[]") {
		from, to = elementOf(from), elementOf(to)
	}
	for _, cast := range Cast.Named(from) {
		if cast.Words[0] == to {
			return cast.Words[1]
		}
	}
	return ""
}

func convertsImplicitly(from, to string) bool {
	return from == to || from == Unknown || castContext(from, to) == "i"
}

func isArray(t string) bool { return elementOf(t) != t }

func elementOf(t string) string {
	if t == "int2vector" || t == "oidvector" {
		return strings.TrimSuffix(t, "vector")
	}
	return strings.TrimSuffix(t, "[]")
}

// Accepts reports whether PostgreSQL could pass arguments of some types to a function or an operator.
// No argument is a range, since Ledgerline has none.
func (e Entry) Accepts(args []string) bool {
	last := len(e.Words) - 1
	if len(args) <= last && !strings.HasSuffix(e.Words[len(args)], "?") ||
		len(args) > len(e.Words) && (last < 0 || !strings.Contains(e.Words[last], "...")) {
		return false
	}
	var same, compatible []string // what anyelement and anycompatible stand for
	for i, arg := range args {
		declared := strings.TrimRight(e.Words[min(i, last)], ".?")
		shape, isCompatible := strings.CutPrefix(declared, "anycompatible")
		shape = strings.TrimPrefix(shape, "any")
		switch {
		case arg == Unknown && !strings.HasSuffix(declared, "range") || declared == "any":
		case !strings.HasPrefix(declared, "any") || strings.HasSuffix(shape, "range"):
			// An unknown argument is a range only if the parameter's type says which.
			if !convertsImplicitly(arg, declared) || strings.HasPrefix(declared, "any") {
				return false
			}
		case shape == "array" && !isArray(arg), shape == "nonarray" && isArray(arg),
			shape == "enum" && (isArray(arg) || !strings.HasPrefix(arg, EnumPrefix)):
			return false
		default:
			if shape == "array" {
				arg = elementOf(arg)
			}
			if isCompatible {
				compatible = append(compatible, arg)
			} else {
				same = append(same, arg)
			}
		}
	}
	if same == nil && slices.Contains(e.Words, "anyenum") {
		return false
	}
	return len(slices.Compact(same)) <= 1 && (compatible == nil || slices.ContainsFunc(compatible, func(common string) bool {
		return !slices.ContainsFunc(compatible, func(t string) bool { return !convertsImplicitly(t, common) })
	}))
}
