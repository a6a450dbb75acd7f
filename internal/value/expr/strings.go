package expr

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/unichar"
)

var stringFunctions = []builtin{
	{"||(text, text) text copies=0", metered2(concatenate)},
	{"length char_length character_length(text) int4", total1(characters)},
	{"length char_length character_length(bpchar) int4", total1(func(s string) int64 { return characters(strings.TrimRight(s, " ")) })},
	{"octet_length(text) int4", total1(octets)},
	{"octet_length(bpchar) int4", total1(octets)},
	{"bit_length(text) int4", total1(func(s string) int64 { return 8 * octets(s) })},
	{"lower(text) text", total1(unichar.Lower)},
	{"upper(text) text", total1(unichar.Upper)},
	{"initcap(text) text words", initcap},
	{"btrim(text, ?text) text copies=0", trimming(strings.TrimFunc)},
	{"ltrim(text, ?text) text copies=0", trimming(strings.TrimLeftFunc)},
	{"rtrim(text, ?text) text copies=0", trimming(strings.TrimRightFunc)},
	{"lpad(text, int4, ?text) text copies=0", padding(func(env *Env, s, fill string) (string, error) { return concatenate(env, fill, s) })},
	{"rpad(text, int4, ?text) text copies=0", padding(concatenate)},
	{"left(text, int4) text copies=0", total2(func(s string, n int64) string {
		if n < 0 {
			n += characters(s)
		}
		return s[:skipCharacters(s, n)]
	})},
	{"right(text, int4) text copies=0", total2(func(s string, n int64) string {
		if n < 0 {
			n += characters(s)
		}
		return s[skipCharacters(s, characters(s)-n):]
	})},
	{"substr substring(text, int4, ?int4) text copies=0", substring(skipCharacters)},
	{"overlay(text, text, int4, ?int4) text copies=1", overlay(characters, skipCharacters)},
	{"strpos position(text, text) int4", total2(func(s, part string) int64 {
		if i := strings.Index(s, part); i >= 0 {
			return characters(s[:i]) + 1
		}
		return 0
	})},
	{"^@ starts_with(text, text) bool", total2(strings.HasPrefix)},
	{"replace(text, text, text) text copies=0", metered3(replace)},
	{"translate(text, text, text) text copies=4", metered3(translate)},
	{"split_part(text, text, int4) text copies=0", partial3(splitPart)},
	{"repeat(text, int4) text copies=0", metered2(repeat)},
	{"reverse(text) text copies=1", total1(reverse)},
	{"ascii(text) int4", total1(func(s string) int64 {
		first, size := utf8.DecodeRuneInString(s)
		return int64(first) * int64(min(size, 1))
	})},
	{"chr(int4) text", partial1(chr)},
	{"to_hex(int4) text", total1(func(n int64) string { return strconv.FormatUint(uint64(uint32(n)), 16) })},
	{"to_hex(int8) text", total1(func(n int64) string { return strconv.FormatUint(uint64(n), 16) })},
	{"quote_ident(text) text copies=4", total1(QuoteIdentifier)},
	{"quote_literal(text) text copies=4", total1(quoteLiteral)},
	{"quote_literal(anyelement) text stable copies=0", func(env *Env, a Args) (datum.Datum, error) {
		env.reserve(5 * datum.MaxTextBytes(a.Type(0), a.At(0)))
		return datum.NewText(quoteLiteral(asText(a.At(0), a.Type(0), env.Zone))), nil
	}},
	{"quote_nullable(any) text stable nulls copies=0", func(env *Env, a Args) (datum.Datum, error) {
		return result(formatArgument(env, 'L', a.Type(0), a.At(0)))
	}},
	{"concat(any...) text stable nulls copies=0", func(env *Env, a Args) (datum.Datum, error) { return join(env, &a, 0, "") }},
	{"concat_ws(text, any...) text stable nulls copies=0", func(env *Env, a Args) (datum.Datum, error) {
		if a.At(0).IsNull() {
			return datum.Null, nil
		}
		return join(env, &a, 1, a.At(0).Text())
	}},
	{"format(text) text stable nulls copies=0", format},
	{"format(text, any...) text stable nulls copies=0", format},
}

func characters(s string) int64 { return int64(utf8.RuneCountInString(s)) }
func octets(s string) int64     { return int64(len(s)) }

// skipCharacters returns the offset in s after its first n characters.
func skipCharacters(s string, n int64) int {
	for offset := range s {
		if n <= 0 {
			return offset
		}
		n--
	}
	return len(s)
}

func concatenate(env *Env, a, b string) (string, error) {
	if err := env.reserveValue(len(a) + len(b)); err != nil {
		return "", err
	}
	return a + b, nil
}

func repeat(env *Env, s string, count int64) (string, error) {
	if err := env.reserveValue(len(s) * int(max(count, 0))); err != nil {
		return "", err
	}
	return strings.Repeat(s, int(max(count, 0))), nil
}

func reverse(s string) string {
	var out strings.Builder
	for out.Grow(len(s)); s != ""; {
		last, size := utf8.DecodeLastRuneInString(s)
		out.WriteRune(last)
		s = s[:len(s)-size]
	}
	return out.String()
}

func initcap(env *Env, a Args) (datum.Datum, error) {
	inWord, isAlnum := false, unichar.IsAlnum
	if env.precedes(wire.V6) {
		isAlnum = func(r rune) bool { return unicode.IsLetter(r) || unicode.IsDigit(r) }
	}
	return datum.NewText(strings.Map(func(r rune) rune {
		first := !inWord
		inWord = isAlnum(r)
		if first {
			return unichar.ToUpper(r)
		}
		return unichar.ToLower(r)
	}, a.At(0).Text())), nil
}

var space = datum.NewText(" ")

func trimming(trim func(string, func(rune) bool) string) evalFunc {
	return func(env *Env, a Args) (datum.Datum, error) {
		set := a.or(1, space).Text()
		return datum.NewText(trim(a.At(0).Text(), func(r rune) bool {
			env.step(nodeWork + len(set))
			return strings.ContainsRune(set, r)
		})), nil
	}
}

func padding(attach func(env *Env, s, fill string) (string, error)) evalFunc {
	return func(env *Env, a Args) (datum.Datum, error) {
		s, width, unit := a.At(0).Text(), a.At(1).Int(), a.or(2, space).Text()
		missing := width - characters(s)
		if missing <= 0 || unit == "" {
			return datum.NewText(s[:skipCharacters(s, width)]), nil
		}
		fill, err := repeat(env, unit, missing/characters(unit)+1)
		if err != nil {
			return datum.Null, err
		}
		return result(attach(env, s, fill[:skipCharacters(fill, missing)]))
	}
}

var errNegativeLength = pgerr.New(pgerr.SubstringError, "negative substring length not allowed")

// substring counts from 1, in the units that skip does. The part asked for may
// begin before the string, and so be shorter.
func substring(skip func(s string, n int64) int) evalFunc {
	return func(_ *Env, a Args) (datum.Datum, error) {
		s, before, length := a.At(0).Text(), a.At(1).Int()-1, a.or(2, datum.NewInt(math.MaxInt64/2)).Int()
		if length < 0 {
			return datum.Null, errNegativeLength
		}
		return datum.NewText(s[skip(s, before):skip(s, before+length)]), nil
	}
}

func overlay(count func(string) int64, skip func(string, int64) int) evalFunc {
	return func(env *Env, a Args) (datum.Datum, error) {
		s, patch, before := a.At(0).Text(), a.At(1).Text(), a.At(2).Int()-1
		if before < 0 {
			return datum.Null, errNegativeLength
		}
		length := a.or(3, datum.NewInt(count(patch))).Int()
		return result(concatenate(env, s[:skip(s, before)]+patch, s[skip(s, before+length):]))
	}
}

func replace(env *Env, s, from, to string) (string, error) {
	if from == "" {
		return s, nil
	}
	if err := env.reserveValue(len(s) + strings.Count(s, from)*(len(to)-len(from))); err != nil {
		return "", err
	}
	return strings.ReplaceAll(s, from, to), nil
}

func translate(env *Env, s, from, to string) (string, error) {
	const entryBytes = 32
	mapping := map[rune]rune{}
	for _, r := range from {
		env.step(nodeWork)
		target, size := utf8.DecodeRuneInString(to)
		to = to[size:]
		if size == 0 {
			target = -1
		}
		if mapping[r] == 0 {
			env.reserve(entryBytes)
			mapping[r] = target
		}
	}
	return strings.Map(func(r rune) rune {
		env.step(nodeWork)
		return cmp.Or(mapping[r], r)
	}, s), nil
}

// split is strings.Split, except that an empty separator separates nothing.
func split(s, separator string) iter.Seq[string] {
	if separator == "" {
		return slices.Values([]string{s})
	}
	return strings.SplitSeq(s, separator)
}

func splitPart(s, separator string, n int64) (string, error) {
	if n == 0 {
		return "", pgerr.New(pgerr.InvalidParameterValue, "field position must not be zero")
	}
	if n < 0 {
		for range split(s, separator) {
			n++
		}
		n++
	}
	for part := range split(s, separator) {
		n--
		if n == 0 {
			return part, nil
		}
	}
	return "", nil
}

func chr(n int64) (string, error) {
	switch {
	case n < 0:
		return "", pgerr.New(pgerr.InvalidParameterValue, "character number must be positive")
	case n == 0 || !utf8.ValidRune(rune(n)):
		return "", pgerr.New(pgerr.ProgramLimitExceeded, "requested character not valid for encoding: %d", n).AsInPostgres()
	}
	return string(rune(n)), nil
}

var literalEscaper = strings.NewReplacer(`'`, `''`, `\`, `\\`)

func quoteLiteral(s string) string {
	quoted := "'" + literalEscaper.Replace(s) + "'"
	if strings.Contains(s, `\`) {
		return "E" + quoted
	}
	return quoted
}

// A joiner writes values in their text format, with a separator between them.
type joiner struct {
	text      []byte
	separator string
	started   bool
}

// add leaves out a NULL.
func (j *joiner) add(env *Env, t datum.Type, d datum.Datum) (err error) {
	env.step(nodeWork + d.Work())
	if d.IsNull() {
		return nil
	}
	if j.text, err = env.grow(j.text, len(j.separator)+datum.MaxTextBytes(t, d)); err != nil {
		return err
	}
	if j.started {
		j.text = append(j.text, j.separator...)
	}
	j.text, j.started = datum.AppendText(j.text, t, d, env.Zone), true
	return nil
}

func (j *joiner) addText(env *Env, s string) error {
	return j.add(env, datum.Text.Type(), datum.NewText(s))
}

func (j *joiner) result() datum.Datum { return datum.TakeBytes(j.text) }

func join(env *Env, a *Args, first int, separator string) (datum.Datum, error) {
	j := joiner{separator: separator}
	for i := first; i < a.Len(); i++ {
		if err := j.add(env, a.Type(i), a.At(i)); err != nil {
			return datum.Null, err
		}
	}
	return j.result(), nil
}

// format knows %s, %I, %L and %%.
func format(env *Env, a Args) (datum.Datum, error) {
	if a.At(0).IsNull() {
		return datum.Null, nil
	}
	var out joiner
	for rest, next := a.At(0).Text(), 1; ; rest = rest[1:] {
		plain, after, more := strings.Cut(rest, "%")
		escaped := strings.HasPrefix(after, "%")
		if escaped {
			plain = rest[:len(plain)+1]
		}
		if err := out.addText(env, plain); err != nil {
			return datum.Null, err
		}
		rest = after
		switch {
		case !more:
			return out.result(), nil
		case escaped:
			continue
		case strings.IndexAny(rest, "-*0123456789") == 0:
			return datum.Null, pgerr.Unsupported("a position or width in format()")
		case strings.IndexAny(rest, "sIL") != 0:
			return datum.Null, pgerr.New(pgerr.InvalidParameterValue, "unrecognized format() type specifier")
		case next == a.Len():
			return datum.Null, pgerr.New(pgerr.InvalidParameterValue, "too few arguments for format()")
		}
		text, err := formatArgument(env, rest[0], a.Type(next), a.At(next))
		if err == nil {
			err = out.addText(env, text)
		}
		if err != nil {
			return datum.Null, err
		}
		next++
	}
}

func formatArgument(env *Env, verb byte, t datum.Type, d datum.Datum) (string, error) {
	switch {
	case d.IsNull() && verb == 'I':
		return "", pgerr.New(pgerr.NullValueNotAllowed, "null values cannot be formatted as an SQL identifier")
	case d.IsNull() && verb == 'L':
		return "NULL", nil
	case d.IsNull():
		return "", nil
	}
	env.reserve(5 * datum.MaxTextBytes(t, d))
	text := string(datum.AppendText(nil, t, d, env.Zone))
	switch verb {
	case 'I':
		return QuoteIdentifier(text), nil
	case 'L':
		return quoteLiteral(text), nil
	}
	return text, nil
}
