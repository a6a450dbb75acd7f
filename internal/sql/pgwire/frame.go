package pgwire

import (
	"bufio"
	"encoding/binary"
	"io"

	"ledgerline/internal/base/pgerr"
)

const (
	// MaxMessageBytes bounds a statement's text, or its parameters. No
	// transaction could hold more.
	MaxMessageBytes = 64 << 20

	// These are PostgreSQL's limits. A length beyond them is taken for garbage.
	maxShortFrame = 10_000
	maxLongFrame  = 1 << 30

	readBufferBytes = 8 << 10
	// smallMessageBytes is the largest message that needs no reservation: sessionBytes covers it.
	smallMessageBytes = 16 << 10
)

// The types of the messages that a client may send.
const (
	typeBind         = 'B'
	typeClose        = 'C'
	typeCopyData     = 'd'
	typeCopyDone     = 'c'
	typeCopyFail     = 'f'
	typeDescribe     = 'D'
	typeExecute      = 'E'
	typeFlush        = 'H'
	typeFunctionCall = 'F'
	typeParse        = 'P'
	typeQuery        = 'Q'
	typeSync         = 'S'
	typeTerminate    = 'X'
)

// A frame is one message, not yet decoded. Its body is valid until the next read.
type frame struct {
	kind    byte
	body    []byte
	skipped error // why the body was not read
}

// A frameReader replaces pgproto3.Backend, which allocates whatever
// length a client declares and cannot look ahead. Bytes that are not a frame
// give a *pgerr.Error; any other error is the socket's.
type frameReader struct {
	*bufio.Reader
	copyData int // what is left of the last CopyData
	unread   int // what is left of the last other frame, which next skips
}

// next leaves a body unread if it is long, so that its memory can be reserved first.
func (r *frameReader) next() (frame, error) {
	if r.copyData > 0 {
		return r.nextCopyData()
	}
	if r.unread > 0 {
		if _, err := r.Discard(r.unread); err != nil {
			return frame{}, err
		}
		r.unread = 0
	}
	kind, err := r.ReadByte()
	if err != nil {
		return frame{}, err
	}
	var limit int
	switch kind {
	case typeBind, typeCopyData, typeFunctionCall, typeParse, typeQuery:
		limit = maxLongFrame
	case typeClose, typeCopyDone, typeCopyFail, typeDescribe, typeExecute, typeFlush, typeSync, typeTerminate:
		limit = maxShortFrame
	default:
		return frame{}, violation("invalid frontend message type %d", kind)
	}
	length, err := r.length(limit)
	if err != nil {
		return frame{}, err
	}
	if kind == typeCopyData {
		r.copyData = length
		return r.nextCopyData()
	}
	if length > maxShortFrame {
		r.unread = length
		return frame{kind: kind}, nil
	}
	body, err := r.body(length)
	return frame{kind: kind, body: body}, err
}

// nextCopyData splits a CopyData into frames that fit the read buffer, which
// the protocol allows. So COPY data needs no reservation, even if its COPY was refused.
func (r *frameReader) nextCopyData() (frame, error) {
	body, err := r.body(min(r.copyData, r.Size()))
	r.copyData -= len(body)
	return frame{kind: typeCopyData, body: body}, err
}

// nextStartup reads a message of the kind that has no type byte.
func (r *frameReader) nextStartup() ([]byte, error) {
	length, err := r.length(maxShortFrame)
	if err != nil {
		return nil, err
	}
	if length < 4 {
		return nil, violation("invalid length of startup packet")
	}
	return r.body(length)
}

func (r *frameReader) length(limit int) (int, error) {
	word, err := r.body(4)
	if err != nil {
		return 0, err
	}
	length := int(int32(binary.BigEndian.Uint32(word))) - len(word)
	if length < 0 || length > limit {
		return 0, violation("invalid message length")
	}
	return length, nil
}

func (r *frameReader) body(length int) ([]byte, error) {
	if length > r.Size() {
		body := make([]byte, length)
		_, err := io.ReadFull(r, body)
		return body, err
	}
	body, err := r.Peek(length)
	if err == nil {
		_, err = r.Discard(length)
	}
	return body, err
}

// fill reads more of the body that next left unread.
func (r *frameReader) fill(part []byte) error {
	n, err := io.ReadFull(r, part)
	r.unread -= n
	return err
}

var errOversize = pgerr.New(pgerr.ProgramLimitExceeded, "message is larger than %d MB", MaxMessageBytes>>20)

// check returns the error for a frame that was skipped, or whose decoding
// ended in decodeErr.
func (f frame) check(decodeErr error) error {
	switch {
	case f.skipped != nil:
		return f.skipped
	case decodeErr != nil:
		return violation("invalid format of message %q", f.kind)
	}
	return nil
}

func violation(format string, args ...any) *pgerr.Error {
	return pgerr.New(pgerr.ProtocolViolation, format, args...)
}
