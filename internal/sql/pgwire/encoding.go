package pgwire

import (
	"encoding/binary"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/sql"
	"ledgerline/internal/value/charset"
	"ledgerline/internal/value/datum"
)

// Text is converted to and from client_encoding here at the edge, so that a session sees only UTF-8.

// encoding returns the client's, or nil for UTF-8.
func (c *conn) encoding() *charset.Charset {
	if c.session == nil {
		return nil
	}
	return c.session.Encoding()
}

// decodeName is for the name of a statement or a portal, which SQL can use too. One that is not in the encoding stays as it is.
func (c *conn) decodeName(name string) string {
	if decoded, err := c.encoding().Decode(name); err == nil {
		name = decoded
	}
	return cutName(name)
}

// decodeValue converts a parameter.
func decodeValue(encoding *charset.Charset, t datum.Type, isBinary bool, data []byte) ([]byte, error) {
	return recode(t, isBinary, data, func(text []byte) ([]byte, error) {
		decoded, err := encoding.Decode(string(text))
		return append([]byte{}, decoded...), err
	})
}

// recode converts the texts in a value as it is sent.
func recode(t datum.Type, isBinary bool, data []byte, convert func([]byte) ([]byte, error)) ([]byte, error) {
	element := t.Elem()
	hasText := element.IsString() && !element.Is(datum.InternalChar) ||
		element.Kind == datum.Enum || element.Is(datum.JSON) || element.Is(datum.JSONB) || element.Is(datum.Unknown)
	switch {
	case !isBinary, hasText && !t.Array: // jsonb begins with its version, which is an ASCII byte
		return convert(data)
	case hasText && !t.IsRowArray():
		return recodeArray(data, convert)
	}
	return data, sql.CheckBinaryRecodes(t)
}

func recodeArray(data []byte, convert func([]byte) ([]byte, error)) ([]byte, error) {
	const nullLength = -1
	in := fields{rest: data}
	dimensions := in.int32()
	in.bytes(8 + 8*int(dimensions)) // the flags, the type, and the bounds of each dimension
	out := append([]byte{}, data[:len(data)-len(in.rest)]...)
	for len(in.rest) > 0 {
		length := in.int32()
		if length == nullLength {
			out = binary.BigEndian.AppendUint32(out, uint32(length))
			continue
		}
		text, err := convert(in.bytes(int(length)))
		if err != nil {
			return nil, err
		}
		out = append(binary.BigEndian.AppendUint32(out, uint32(len(text))), text...)
	}
	if in.short {
		return nil, pgerr.New(pgerr.InvalidBinaryRepresentation, "incorrect binary data format")
	}
	return out, nil
}
