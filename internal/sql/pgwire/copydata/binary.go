package copydata

import (
	"bytes"
	"encoding/binary"
	"io"
	"math"

	"ledgerline/internal/value/datum"
)

const (
	signature     = "PGCOPY\n\xff\r\n\x00"
	criticalFlags = 0xFFFF0000 // a reader must refuse these unless it knows them
	trailer       = -1         // in place of a row's number of fields
	nullLength    = math.MaxUint32
)

type binaryReader struct {
	input
	long bytes.Buffer // for a value that is larger than the source's buffer
}

// Next implements sql.CopyReader.
func (r *binaryReader) Next(row []datum.Datum) error {
	defer func() {
		if r.release() {
			r.long = bytes.Buffer{}
		}
	}()
	r.line++
	if r.line == 1 {
		if err := r.readHeader(); err != nil {
			return r.locate(err, "")
		}
	}
	more, err := r.beginRow()
	if err != nil {
		return r.locate(err, "")
	}
	if !more {
		return io.EOF
	}
	length, decoded := 0, 0
	for i, column := range r.options.Columns {
		data, null, err := r.readField(length)
		row[i] = datum.Null
		if err == nil && !null {
			row[i], err = datum.ParseBinary(column.Type, data)
		}
		if err != nil {
			return r.locate(err, ", column "+column.Name)
		}
		length, decoded = length+len(data), decoded+len(row[i].Text())
		if decoded > datum.MaxDecodedBytes(length) {
			return r.locate(datum.ErrDecodedTooLarge, "")
		}
	}
	return nil
}

func (r *binaryReader) readHeader() error {
	header, err := r.read(len(signature) + 4)
	if err != nil {
		return err
	}
	if string(header[:len(signature)]) != signature {
		return malformed("COPY file signature not recognized")
	}
	if binary.BigEndian.Uint32(header[len(signature):])&criticalFlags != 0 {
		return malformed("unrecognized critical flags in COPY file header")
	}
	_, null, err := r.readField(0) // the header's extension, which means nothing yet
	if null {
		return malformed("invalid COPY file header (wrong length)")
	}
	return err
}

// beginRow reports whether a row follows. Some drivers send no trailer.
func (r *binaryReader) beginRow() (bool, error) {
	if more, err := r.more(); !more {
		return false, err
	}
	word, err := r.read(2)
	if err != nil {
		return false, err
	}
	switch count := int(int16(binary.BigEndian.Uint16(word))); count {
	case len(r.options.Columns):
		return true, nil
	case trailer:
		if more, err := r.more(); !more {
			return false, err
		}
		return false, malformed("received copy data after EOF marker")
	default:
		return false, malformed("row field count is %d, expected %d", count, len(r.options.Columns))
	}
}

func (r *binaryReader) more() (bool, error) {
	_, err := r.source.Peek(1)
	if err == io.EOF {
		return false, nil
	}
	return err == nil, err
}

// readField reads the field that follows so many bytes of its row.
func (r *binaryReader) readField(before int) (data []byte, null bool, err error) {
	word, err := r.read(4)
	if err != nil {
		return nil, false, err
	}
	switch length := binary.BigEndian.Uint32(word); {
	case length == nullLength:
		return nil, true, nil
	case length > math.MaxInt32:
		return nil, false, malformed("invalid field size")
	default:
		if err := r.admit(before + int(length)); err != nil {
			return nil, false, err
		}
		data, err = r.read(int(length))
		return data, false, err
	}
}

// read returns the next bytes, which are valid until it is called again.
func (r *binaryReader) read(length int) (data []byte, err error) {
	if length > r.source.Size() {
		r.long.Reset()
		_, err = io.CopyN(&r.long, r.source, int64(length))
		data = r.long.Bytes()
	} else if data, err = r.source.Peek(length); err == nil {
		_, err = r.source.Discard(length)
	}
	if err == io.EOF {
		err = malformed("unexpected EOF in COPY data")
	}
	return data, err
}

func (e *Encoder) appendBinaryRow(row []datum.Datum) {
	e.out = binary.BigEndian.AppendUint16(e.out, uint16(len(row)))
	for i, value := range row {
		if value.IsNull() {
			e.out = binary.BigEndian.AppendUint32(e.out, nullLength)
			continue
		}
		e.value = datum.AppendBinary(e.value[:0], e.options.Columns[i].Type, value)
		e.out = append(binary.BigEndian.AppendUint32(e.out, uint32(len(e.value))), e.value...)
	}
}
