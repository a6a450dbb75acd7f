package datum

import (
	"encoding/binary"
	"strconv"
	"strings"

	"ledgerline/internal/base/pgerr"
)

// A bit string is the text of its digits, which sorts as the bits do.

// IsBits reports whether t is bit or bit varying.
func (t Type) IsBits() bool { return t.Is(Bit) || t.Is(VarBit) }

// parseBits reads binary digits, after an optional B, or hexadecimal ones after an X.
func parseBits(text string) (Datum, error) {
	width, name := 1, "binary"
	if text != "" && text[0]|0x20 == 'x' {
		text, width, name = text[1:], 4, "hexadecimal"
	} else if text != "" && text[0]|0x20 == 'b' {
		text = text[1:]
	}
	if len(text)*width > maxStringLength {
		return Null, ErrDecodedTooLarge
	}
	digits := make([]byte, 0, len(text)*width)
	for _, digit := range text {
		n, err := strconv.ParseInt(string(digit), 1<<width, 8)
		if err != nil {
			return Null, pgerr.New(pgerr.InvalidTextRepresentation, `"%c" is not a valid %s digit`, digit, name)
		}
		digits = AppendBits(digits, n, width)
	}
	return TakeBytes(digits), nil
}

// AppendBits appends the digits of a number's last bits.
func AppendBits(dst []byte, n int64, width int) []byte {
	for shift := width - 1; shift >= 0; shift-- {
		dst = append(dst, '0'+byte(n>>shift&1))
	}
	return dst
}

func parseBinaryBits(k Kind, data []byte) (Datum, error) {
	if len(data) < 4 || (bigEndian(data[:4])+7)/8 != uint64(len(data)-4) {
		return Null, binaryError(k.Type())
	} else if bigEndian(data[:4]) > maxStringLength {
		return Null, ErrDecodedTooLarge
	}
	var digits []byte
	for _, b := range data[4:] {
		digits = AppendBits(digits, int64(b), 8)
	}
	return TakeBytes(digits[:bigEndian(data[:4])]), nil
}

func appendBinaryBits(dst []byte, digits string) []byte {
	dst = binary.BigEndian.AppendUint32(dst, uint32(len(digits)))
	for i := range len(digits) {
		if i%8 == 0 {
			dst = append(dst, 0)
		}
		dst[len(dst)-1] |= digits[i] & 1 << (7 - i%8)
	}
	return dst
}

func (t Type) fitBits(digits string, explicit bool) (Datum, error) {
	switch excess := len(digits) - int(t.Mod); {
	case excess == 0, excess < 0 && t.Kind == VarBit:
		return NewText(digits), nil
	case !explicit && t.Kind == Bit:
		return Null, pgerr.New(pgerr.StringLengthMismatch, "bit string length %d does not match type %s", len(digits), t)
	case !explicit:
		return Null, pgerr.New(pgerr.StringDataRightTruncation, "bit string too long for type %s", t)
	default:
		return NewText((digits + strings.Repeat("0", max(-excess, 0)))[:t.Mod]), nil
	}
}
