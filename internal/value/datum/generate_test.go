package datum

import (
	"fmt"
	"math"
	"net/netip"
	"slices"
	"strings"

	"pgregory.net/rapid"

	"ledgerline/internal/value/datum/datetime"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// testEnum's values were added at both ends and in the middle.
var testEnum = func() *EnumType {
	e := &EnumType{ID: 20000, Name: "e"}
	for i := range 60 {
		position := []int{0, i / 2, i}[i%3]
		e.Values = slices.Insert(e.Values, position, NewEnumValue(fmt.Sprint("label ", i), e.Values, position))
	}
	return e
}()

func drawJSON(t *rapid.T, depth int) string {
	scalars := []string{"null", "true", "false", "0", "-1.50", "-1.5", "1e3", `""`, `"a"`, `"\u0001\"]"`}
	shape := rapid.IntRange(0, 2).Draw(t, "shape")
	if shape == 0 || depth == 0 {
		return rapid.SampledFrom(scalars).Draw(t, "scalar")
	}
	members := make([]string, rapid.IntRange(0, 2).Draw(t, "members"))
	for i := range members {
		if shape == 2 {
			members[i] = rapid.SampledFrom([]string{`"":`, `"b":`, `"aa":`}).Draw(t, "key")
		}
		members[i] += drawJSON(t, depth-1)
	}
	return "[{"[shape-1:shape] + strings.Join(members, ",") + "]}"[shape-1:shape]
}

// testTypes has every kind that holds data, and the modifiers that affect keys.
var testTypes = func() []Type {
	types := []Type{
		must(Numeric.Type().WithModifier(40, 3)), must(Numeric.Type().WithModifier(40, -2)), must(Char.Type().WithModifier(6)),
		Int4.ArrayType(), Text.ArrayType(), Numeric.ArrayType(),
		JSONB.Type(), JSONB.ArrayType(), Inet.Type(), Cidr.Type(), testEnum.Type(), testEnum.Type().ArrayOf(),
	}
	for k := Bool; k < Void; k++ {
		types = append(types, k.Type())
	}
	return types
}()

// drawValue favours values that are nearly equal, and bytes that a key escapes.
func drawValue(t *rapid.T, typ Type) Datum {
	if rapid.IntRange(0, 9).Draw(t, "null") == 5 {
		return Null
	}
	if typ.Array {
		element := rapid.Custom(func(t *rapid.T) Datum { return drawValue(t, typ.Elem()) })
		return NewArray(rapid.SliceOfN(element, 0, 3).Draw(t, "elements"))
	}
	between := func(least, greatest int64) int64 { return rapid.Int64Range(least, greatest).Draw(t, "n") }
	switch typ.Kind {
	case Bool:
		return NewInt(between(0, 1))
	case Int2, Int4, Int8, OID:
		return NewInt(between(typ.Kind.IntRange()))
	case Date:
		return NewInt(between(-2451545, 2145031948))
	case Time:
		return NewInt(between(0, datetime.Day))
	case Timestamp, TimestampTZ:
		return NewInt(between(-2451544*datetime.Day, 106751982*datetime.Day))
	case Interval:
		months, days := between(math.MinInt32, math.MaxInt32), between(math.MinInt32, math.MaxInt32)
		return NewInterval(must(datetime.MakeInterval(months, days, between(-1e6, 1e6)*datetime.Hour+between(-1, 1))))
	case Float4, Float8:
		special := rapid.SampledFrom([]float64{0, math.Copysign(0, -1), math.NaN(), math.Inf(1), math.Inf(-1)})
		f := rapid.OneOf(special, rapid.Float64()).Draw(t, "f")
		if typ.Kind == Float4 {
			f = float64(float32(f))
		}
		return NewFloat(f)
	case Numeric:
		pattern := `-?[019]{1,22}(\.[019]{0,22})?(e-?[0-9])?|NaN`
		if typ.Mod == 0 {
			pattern += `|-?inf|-?1e-?[0-9]{3}`
		}
		return must(ParseText(typ, rapid.StringMatching(pattern).Draw(t, "numeric"), nil))
	case JSONB:
		return must(ParseText(typ, drawJSON(t, 3), nil))
	case Inet, Cidr:
		address := netip.MustParseAddr(rapid.SampledFrom([]string{"0.0.0.0", "10.0.0.1", "10.128.0.0", "::1", "ff00::"}).Draw(t, "address"))
		p := netip.PrefixFrom(address, int(between(0, int64(address.BitLen()))))
		if typ.Kind == Cidr {
			p = p.Masked()
		}
		return NewNetwork(p)
	case Enum:
		return TakeBytes(rapid.SampledFrom(testEnum.Values).Draw(t, "label").Stored)
	case Bytea:
		return NewBytes(rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 2, 'a', 0xFE, 0xFF}), 0, 4).Draw(t, "bytes"))
	case UUID:
		return NewBytes(rapid.SliceOfN(rapid.Byte(), 16, 16).Draw(t, "uuid"))
	}
	pieces := rapid.SampledFrom([]string{" ", "a", "\x01", "é", `"`, `\`, ",", "{"})
	return must(ParseText(typ, strings.Join(rapid.SliceOfN(pieces, 0, 4).Draw(t, "text"), ""), nil))
}

// identical is ==, except that all NaNs are one.
func identical(typ Type, a, b Datum) bool {
	return a == b || a.form == formFloat && b.form == formFloat && Format(typ, a) == "NaN" && Format(typ, b) == "NaN"
}

func describe(typ Type, d Datum) string { return fmt.Sprintf("%s %q", typ, Format(typ, d)) }
