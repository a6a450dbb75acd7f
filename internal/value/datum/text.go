package datum

import (
	"encoding/hex"
	"errors"
	"math"
	"math/bits"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/value/datum/datetime"
	"ledgerline/internal/value/datum/decimal"
	"ledgerline/internal/value/datum/lexeme"
)

const (
	spaces       = " \t\n\r\v\f"
	maxNameBytes = 63
)

// LoadZone finds the time zone that SET TimeZone names.
func LoadZone(name string) (*time.Location, error) { return datetime.LoadZone(name) }

// IsRelative reports whether text, as a value of type t, depends on when it is read. See ParseTextAt.
func IsRelative(t Type, text string) bool {
	return Date <= t.Kind && t.Kind <= TimestampTZ && datetime.IsRelative(text)
}

// ParseText reads a value of type t in PostgreSQL's text format, and fits it to
// t's modifier as an assignment does. A nil zone is UTC.
func ParseText(t Type, text string, zone *time.Location) (Datum, error) {
	return ParseTextAt(t, text, zone, time.Time{})
}

// ParseTextAt is ParseText where a word such as "today" is meant at a given time, and not by the clock.
func ParseTextAt(t Type, text string, zone *time.Location, now time.Time) (Datum, error) {
	if err := checkEncoding(text); err != nil {
		return Null, err
	}
	if t.IsVector() {
		return parseVector(t.Elem(), text)
	}
	if t.Array {
		return parseArray(t.Elem(), text, zone, now)
	}
	if t.Enum != nil {
		return t.Enum.parse(text)
	}
	d, err := parseScalar(t.Kind, text, zone, now)
	if err != nil {
		return Null, err
	}
	return t.Fit(d, false)
}

func parseScalar(k Kind, text string, zone *time.Location, now time.Time) (Datum, error) {
	integer := func(n int64, err error) (Datum, error) { return NewInt(n), err }
	switch k {
	case Bool:
		return parseBool(text)
	case Int2, Int4, Int8, OID:
		return integer(parseInt(k, text))
	case XID, XID8:
		return integer(parseXID(k, text))
	case Float4, Float8:
		return parseFloat(k, text)
	case Numeric:
		d, err := decimal.Parse(text)
		return NewNumeric(d), err
	case Char:
		return NewChar(strings.Clone(text)), nil
	case Name:
		return NewText(strings.Clone(strings.ToValidUTF8(text[:min(len(text), maxNameBytes)], ""))), nil
	case InternalChar:
		return NewText(strings.Clone(strings.ToValidUTF8(text[:min(len(text), 1)], "?"))), nil
	case RegClass, RegType, RegProc, RegProcedure, RegNamespace, RegRole:
		return ParseReg(text), nil
	case Bit, VarBit:
		return parseBits(text)
	case Bytea:
		return parseBytea(text)
	case UUID:
		return parseUUID(text)
	case Date:
		return integer(datetime.ParseDate(text, zone, now))
	case Time:
		return integer(datetime.ParseTime(text, zone, now))
	case Timestamp:
		return integer(datetime.ParseTimestamp(text, zone, now))
	case TimestampTZ:
		return integer(datetime.ParseInstant(text, zone, now))
	case Interval:
		v, err := datetime.ParseInterval(text)
		return NewInterval(v), err
	case JSON, JSONB:
		return parseJSON(k, text)
	case Inet, Cidr:
		return parseNetwork(k, text)
	case TSVector:
		return NewTSVector(lexeme.ParseVector(text))
	case TSQuery:
		return NewTSQuery(lexeme.ParseQuery(text, nil))
	case RegConfig:
		return parseSearchConfig(text)
	}
	return NewText(strings.Clone(text)), nil
}

// checkEncoding refuses what is not UTF-8, and the zero byte, as PostgreSQL does.
func checkEncoding(text string) error {
	if utf8.ValidString(text) && strings.IndexByte(text, 0) < 0 {
		return nil
	}
	for {
		r, size := utf8.DecodeRuneInString(text)
		if r == 0 || r == utf8.RuneError && size == 1 {
			return pgerr.New(pgerr.CharacterNotInRepertoire, `invalid byte sequence for encoding "UTF8": 0x%02x`, text[0])
		}
		text = text[size:]
	}
}

func syntaxError(k Kind, text string) error {
	return pgerr.New(pgerr.InvalidTextRepresentation, `invalid input syntax for type %s: "%s"`, k.Type(), text)
}

func parseBool(text string) (Datum, error) {
	word := strings.ToLower(strings.Trim(text, spaces))
	starts := func(full string) bool { return word != "" && word != "o" && strings.HasPrefix(full, word) }
	switch {
	case starts("true") || starts("yes") || starts("on") || word == "1":
		return NewBool(true), nil
	case starts("false") || starts("no") || starts("off") || word == "0":
		return NewBool(false), nil
	}
	return Null, syntaxError(Bool, text)
}

// IntRange returns the least and the greatest value of an integer kind or OID.
func (k Kind) IntRange() (least, greatest int64) {
	if k == OID {
		return 0, math.MaxUint32
	}
	greatest = math.MaxInt64 >> (64 - 8*kinds[k].size)
	return -greatest - 1, greatest
}

func parseInt(k Kind, text string) (int64, error) {
	n, err := strconv.ParseInt(strings.Trim(text, spaces), 10, 64)
	if err != nil && errors.Is(err, strconv.ErrSyntax) {
		return 0, syntaxError(k, text)
	}
	if k == OID && n < 0 && n >= math.MinInt32 {
		n = int64(uint32(n))
	}
	if least, greatest := k.IntRange(); err != nil || n < least || n > greatest {
		return 0, pgerr.New(pgerr.NumericValueOutOfRange, `value "%s" is out of range for type %s`, text, k.Type())
	}
	return n, nil
}

func parseFloat(k Kind, text string) (Datum, error) {
	trimmed := strings.Trim(text, spaces)
	if strings.EqualFold(trimmed, "-nan") || strings.EqualFold(trimmed, "+nan") { // as C prints it
		trimmed = "nan"
	}
	if strings.ContainsAny(trimmed, "xX") && !strings.ContainsAny(trimmed, "pP") { // C needs no exponent in hexadecimal
		trimmed += "p0"
	}
	f, err := strconv.ParseFloat(trimmed, 8*int(kinds[k].size))
	if errors.Is(err, strconv.ErrSyntax) || strings.Contains(trimmed, "_") {
		return Null, syntaxError(k, text)
	}
	underflow := f == 0 && strings.IndexAny(strings.TrimLeft(trimmed, "+-0."), "123456789") == 0
	if err != nil || underflow {
		return Null, pgerr.New(pgerr.NumericValueOutOfRange, `"%s" is out of range for type %s`, text, k.Type())
	}
	return NewFloat(f), nil
}

func parseBytea(text string) (Datum, error) {
	if digits, isHex := strings.CutPrefix(text, `\x`); isHex {
		return parseHex(digits)
	}
	data := make([]byte, 0, len(text))
	for rest := text; rest != ""; {
		switch {
		case rest[0] != '\\':
			data, rest = append(data, rest[0]), rest[1:]
		case strings.HasPrefix(rest, `\\`):
			data, rest = append(data, '\\'), rest[2:]
		default:
			b, err := strconv.ParseUint(rest[1:min(4, len(rest))], 8, 8)
			if err != nil || len(rest) < 4 {
				return Null, syntaxError(Bytea, text)
			}
			data, rest = append(data, byte(b)), rest[4:]
		}
	}
	return NewText(asString(data)), nil
}

// parseHex reads a bytea from pairs of hexadecimal digits, with or without
// spaces between the pairs.
func parseHex(digits string) (Datum, error) {
	var data []byte
	for run := range strings.FieldsSeq(digits) {
		var err error
		if data, err = hex.AppendDecode(data, asBytes(run)); err != nil {
			return Null, pgerr.New(pgerr.InvalidParameterValue, "invalid hexadecimal data: %s", strings.TrimPrefix(err.Error(), "encoding/hex: "))
		}
	}
	return NewText(asString(data)), nil
}

// parseUUID allows braces, and a hyphen after any group of four digits.
func parseUUID(text string) (Datum, error) {
	rest := text
	if len(rest) > 2 && rest[0] == '{' && rest[len(rest)-1] == '}' {
		rest = rest[1 : len(rest)-1]
	}
	var id [16]byte
	for i := 0; i < len(id); i += 2 {
		if i > 0 {
			rest = strings.TrimPrefix(rest, "-")
		}
		if n, _ := hex.Decode(id[i:], asBytes(rest[:min(4, len(rest))])); n != 2 {
			return Null, syntaxError(UUID, text)
		}
		rest = rest[4:]
	}
	if rest != "" {
		return Null, syntaxError(UUID, text)
	}
	return NewUUID(id), nil
}

// AppendText appends d, which is not NULL, in PostgreSQL's text format.
func AppendText(dst []byte, t Type, d Datum, zone *time.Location) []byte {
	if t.Array {
		if t.ZeroBased() {
			return appendZeroBased(dst, t, d)
		}
		return appendArray(dst, t.Elem(), d, zone)
	}
	switch t.Kind {
	case Bool:
		return append(dst, "ft"[d.n&1])
	case Int2, Int4, Int8, OID, XID, XID8:
		return strconv.AppendInt(dst, d.n, 10)
	case Float4:
		return appendFloat(dst, d.Float(), 32, 1e6)
	case Float8:
		return appendFloat(dst, d.Float(), 64, 1e15)
	case Numeric:
		return d.Numeric().Append(dst)
	case Bytea:
		return hex.AppendEncode(append(dst, `\x`...), asBytes(d.s))
	case RegClass, RegType, RegProc, RegProcedure, RegNamespace, RegRole:
		return appendReg(dst, d)
	case UUID:
		return appendUUID(dst, d.s)
	case Date:
		return datetime.AppendDate(dst, d.n)
	case Time:
		return datetime.AppendTime(dst, uint64(d.n))
	case Timestamp:
		return datetime.AppendTimestamp(dst, d.n)
	case TimestampTZ:
		return datetime.AppendInstant(dst, d.n, zone)
	case Interval:
		return datetime.AppendInterval(dst, d.Interval())
	case Inet, Cidr:
		return appendNetwork(dst, t.Kind, d.Network())
	case TSVector:
		return d.TSVector().AppendText(dst)
	case TSQuery:
		return d.TSQuery().AppendText(dst)
	case Enum:
		return append(dst, t.Enum.label(d)...)
	}
	return append(dst, d.s...)
}

// Styles are the settings that change how values are printed. The zero value has the defaults.
type Styles struct {
	ISOIntervals bool // IntervalStyle is iso_8601
	EscapedBytes bool // bytea_output is escape
}

// Change reports whether AppendStyled takes the place of AppendText for a type.
func (s Styles) Change(t Type) bool {
	return t.Kind == Interval && s.ISOIntervals || t.Kind == Bytea && s.EscapedBytes
}

// AppendStyled is AppendText in the style that is not the default.
func AppendStyled(dst []byte, t Type, d Datum) []byte {
	if t.Array {
		return appendArray(dst, Text.Type(), StyledTexts(t, d), nil)
	} else if t.Kind == Interval {
		return datetime.AppendISOInterval(dst, d.Interval())
	}
	for _, b := range asBytes(d.s) {
		switch {
		case b == '\\':
			dst = append(dst, b, b)
		case b < ' ' || b > '~':
			dst = append(dst, '\\', '0'+b>>6, '0'+b>>3&7, '0'+b&7)
		default:
			dst = append(dst, b)
		}
	}
	return dst
}

// StyledTexts turns an array into one of the texts that AppendStyled gives its elements.
func StyledTexts(t Type, d Datum) Datum {
	var texts []Datum
	for element := range d.Elements() {
		if !element.IsNull() {
			element = TakeBytes(AppendStyled(nil, t.Elem(), element))
		}
		texts = append(texts, element)
	}
	return NewArray(texts)
}

// MaxTextBytes bounds the length of d in the text format. The binary format is
// about as long at most.
func MaxTextBytes(t Type, d Datum) int {
	const fixedWidth = 80 // an interval is the longest
	switch {
	case t.Array:
		size := len("{}")
		for d.n > 0 {
			element := MaxTextBytes(t.Elem(), d.takeElement())
			if t.Elem().IsString() || t.Elem().IsBits() || t.Kind == Record || t.Kind == JSON || t.Kind == JSONB || t.Kind == Enum || t.Kind == TSVector || t.Kind == TSQuery {
				element *= 2 // each byte may need an escape
			}
			size += element + len(`"NULL",`)
		}
		return size
	case d.IsNull() || t.IsString():
		return len(d.s)
	case t.Kind == JSON || t.Kind == JSONB:
		return 1 + len(d.s)
	case t.Kind == TSVector || t.Kind == TSQuery:
		return 4 * len(d.s)
	case t.IsInteger():
		return 2 + bits.Len64(uint64(d.n^d.n>>63))/3
	case t.Kind == Numeric:
		return len("-9223372036854775807.") + 3*len(d.s) + int(d.scale)
	}
	return fixedWidth + 2*len(d.s)
}

// Format returns d as the detail of an error shows it.
func Format(t Type, d Datum) string {
	if d.IsNull() {
		return "null"
	}
	return string(AppendText(nil, t, d, nil))
}

// appendFloat writes the fewest digits that read back as f. Very small numbers,
// and those from large up, get an exponent.
func appendFloat(dst []byte, f float64, bitSize int, large float64) []byte {
	small := 1e-4
	if bitSize == 32 {
		small = float64(float32(small))
	}
	switch size := math.Abs(f); {
	case math.IsInf(f, 1):
		return append(dst, "Infinity"...)
	case math.IsInf(f, -1):
		return append(dst, "-Infinity"...)
	case size >= large || size < small && size != 0:
		return strconv.AppendFloat(dst, f, 'e', -1, bitSize)
	}
	return strconv.AppendFloat(dst, f, 'f', -1, bitSize)
}

func appendUUID(dst []byte, id string) []byte {
	for i := range len(id) {
		if i == 4 || i == 6 || i == 8 || i == 10 {
			dst = append(dst, '-')
		}
		dst = hex.AppendEncode(dst, []byte{id[i]})
	}
	return dst
}
