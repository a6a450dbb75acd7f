package expr

import (
	"strconv"
	"strings"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/value/datum"
)

var bitFunctions = []builtin{
	{"&(bit, bit) bit v6", digitwise("AND", func(a, b byte) byte { return a & b })},
	{"|(bit, bit) bit v6", digitwise("OR", func(a, b byte) byte { return a | b })},
	{"#(bit, bit) bit v6", digitwise("XOR", func(a, b byte) byte { return a ^ b&1 })},
	{"~(bit) bit v6", total1(strings.NewReplacer("0", "1", "1", "0").Replace)},
	{"<<(bit, int4) bit v6", total2(shiftBits)},
	{">>(bit, int4) bit v6", total2(func(digits string, n int64) string { return shiftBits(digits, -n) })},
	{"||(varbit, varbit) varbit copies=0 v6", metered2(concatenate)},
	{"length bit_length(bit) int4 v6", total1(octets)},
	{"octet_length(bit) int4 v6", total1(func(digits string) int64 { return (octets(digits) + 7) / 8 })},
	{"bit_count(bit) int8 v6", total1(func(digits string) int64 { return int64(strings.Count(digits, "1")) })},
	{"substring(bit, int4, ?int4) bit copies=0 v6", substring(func(s string, n int64) int { return int(min(max(n, 0), octets(s))) })},
	{"get_bit(bit, int4) int4 v6", partial2(bitAt)},
	{"set_bit(bit, int4, int4) bit v6", partial3(func(digits string, at, bit int64) (string, error) {
		if _, err := bitAt(digits, at); err != nil {
			return "", err
		} else if bit&^1 != 0 {
			return "", errNotABit
		}
		return digits[:at] + strconv.FormatInt(bit, 2) + digits[at+1:], nil
	})},
}

var errNotABit = pgerr.New(pgerr.InvalidParameterValue, "new bit must be 0 or 1")

func digitwise(name string, combine func(a, b byte) byte) evalFunc {
	return partial2(func(a, b string) (string, error) {
		if len(a) != len(b) {
			return "", pgerr.New(pgerr.StringLengthMismatch, "cannot %s bit strings of different sizes", name)
		}
		digits := []byte(a)
		for i := range digits {
			digits[i] = combine(a[i], b[i])
		}
		return string(digits), nil
	})
}

// shiftBits shifts to the left, or by a negative number to the right.
func shiftBits(digits string, n int64) string {
	zeros := strings.Repeat("0", int(min(max(n, -n), octets(digits))))
	if n < 0 {
		return zeros + digits[:len(digits)-len(zeros)]
	}
	return digits[len(zeros):] + zeros
}

func bitAt(digits string, at int64) (int64, error) {
	if at < 0 || at >= octets(digits) {
		return 0, pgerr.New(pgerr.ArraySubscriptError, "bit index %d out of valid range (0..%d)", at, len(digits)-1)
	}
	return int64(digits[at] & 1), nil
}

// castBits converts between an integer and a bit string, in two's complement.
func castBits(env *Env, d datum.Datum, to datum.Type) (datum.Datum, error) {
	if to.IsBits() {
		env.reserve(2 * int(to.Mod))
		return datum.TakeBytes(datum.AppendBits(nil, d.Int(), int(max(to.Mod, 1)))), nil
	}
	if len(d.Text()) > 8*int(to.Size()) {
		return datum.Null, pgerr.New(pgerr.NumericValueOutOfRange, "%s out of range", to)
	}
	n, _ := strconv.ParseUint("0"+d.Text(), 2, 64)
	if to.Is(datum.Int4) {
		return datum.NewInt(int64(int32(n))), nil
	}
	return datum.NewInt(int64(n)), nil
}
