package copydata

import "strings"

// The control characters that the text format writes as a backslash and a letter.
const (
	controlCharacters = "\b\f\n\r\t\v"
	controlLetters    = "bfnrtv"
)

func (r *lineReader) splitText() error {
	start := 0
	for i := 0; ; {
		if atEnd := r.atLineEnd(i); atEnd || r.raw[i] == r.options.Delimiter {
			if err := r.endField(r.raw[start:i], false); err != nil || atEnd {
				return err
			}
			i++
			start = i
			continue
		}
		b := r.raw[i]
		i++
		switch {
		case b == '\r':
			return malformed("literal carriage return found in data").WithHint(`Use "\r" to represent carriage return.`)
		case b == '\n':
			return malformed("literal newline found in data").WithHint(`Use "\n" to represent newline.`)
		case b != '\\':
		case i == len(r.raw): // a backslash that ends the data is no part of its field
			return r.endField(r.raw[start:i-1], false)
		case r.raw[i] == '.':
			return malformed("end-of-copy marker corrupt")
		case i == len(r.raw)-1 && r.atLineEnd(i):
			if _, err := r.readLine(); err != nil {
				return err
			}
			fallthrough
		default:
			var length int
			b, length = unescape(r.raw[i:])
			i += length
		}
		r.values = append(r.values, b)
	}
}

// unescape decodes what follows a backslash.
func unescape(text []byte) (b byte, length int) {
	if i := strings.IndexByte(controlLetters, text[0]); i >= 0 {
		return controlCharacters[i], 1
	}
	if b, digits := number(text, 8, 3); digits > 0 {
		return b, digits
	}
	if b, digits := number(text[1:], 16, 2); digits > 0 && text[0] == 'x' {
		return b, 1 + digits
	}
	return text[0], 1
}

// number reads up to maxDigits digits from the start of text.
func number(text []byte, base, maxDigits int) (value byte, digits int) {
	for _, b := range text[:min(len(text), maxDigits)] {
		if 'A' <= b && b <= 'F' {
			b += 'a' - 'A'
		}
		digit := strings.IndexByte("0123456789abcdef"[:base], b)
		if digit < 0 {
			break
		}
		value = value*byte(base) + byte(digit)
		digits++
	}
	return value, digits
}

func (e *Encoder) appendEscaped(value []byte) {
	for _, b := range value {
		if b < ' ' {
			if i := strings.IndexByte(controlCharacters, b); i >= 0 {
				e.out = append(e.out, '\\', controlLetters[i])
				continue
			}
		}
		if b == '\\' || b == e.options.Delimiter {
			e.out = append(e.out, '\\')
		}
		e.out = append(e.out, b)
	}
}
