package pgwire

import (
	"bytes"
	"encoding/binary"
	"errors"
	"unicode/utf8"
	"unsafe"
)

// Bind, Describe and Execute come with every request, so they are decoded here,
// in place. pgproto3, which decodes the others, allocates for each field.

var errMalformed = errors.New("malformed message")

// fields reads a message's body from the front. Reads past the end return zero values.
type fields struct {
	rest  []byte
	short bool
}

func (f *fields) bytes(n int) []byte {
	if n < 0 || n > len(f.rest) {
		f.rest, f.short = nil, true
		return nil
	}
	taken := f.rest[:n:n]
	f.rest = f.rest[n:]
	return taken
}

func (f *fields) uint16() uint16 {
	if b := f.bytes(2); !f.short {
		return binary.BigEndian.Uint16(b)
	}
	return 0
}

func (f *fields) int32() int32 {
	if b := f.bytes(4); !f.short {
		return int32(binary.BigEndian.Uint32(b))
	}
	return 0
}

// name returns a string that is valid only as long as the frame is.
func (f *fields) name() string {
	name := f.bytes(bytes.IndexByte(f.rest, 0))
	f.bytes(1)
	return cutName(unsafe.String(unsafe.SliceData(name), len(name)))
}

// cutName shortens the name of a statement or a portal as the parser does in SQL.
func cutName(name string) string {
	const maxNameBytes = 63
	if len(name) <= maxNameBytes {
		return name
	}
	end := maxNameBytes
	for end > maxNameBytes-utf8.UTFMax && !utf8.RuneStart(name[end]) {
		end--
	}
	return name[:end]
}

func (f *fields) formats(dst formats) formats {
	for n := f.uint16(); n > 0 && !f.short; n-- {
		dst = append(dst, int16(f.uint16()))
	}
	return dst
}

// end returns an error unless the body held just what has been read.
func (f *fields) end() error {
	if f.short || len(f.rest) > 0 {
		return errMalformed
	}
	return nil
}

// A bindMessage is a Bind. It aliases its frame, and its slices are reused for the next Bind.
type bindMessage struct {
	portal, statement               string
	parameterFormats, resultFormats formats
	parameters                      [][]byte // nil for NULL
}

func (m *bindMessage) decode(body []byte) error {
	const nullLength = -1
	f := fields{rest: body}
	m.portal, m.statement = f.name(), f.name()
	m.parameterFormats, m.parameters = f.formats(m.parameterFormats[:0]), m.parameters[:0]
	for n := f.uint16(); n > 0 && !f.short; n-- {
		var value []byte
		if length := f.int32(); length != nullLength {
			value = f.bytes(int(length))
		}
		m.parameters = append(m.parameters, value)
	}
	m.resultFormats = f.formats(m.resultFormats[:0])
	return f.end()
}

// reset drops the references to the frame, which may be large.
func (m *bindMessage) reset() {
	clear(m.parameters)
	m.portal, m.statement = "", ""
}
