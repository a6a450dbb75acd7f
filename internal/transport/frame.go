package transport

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"

	"ledgerline/internal/pgerr"
	"ledgerline/internal/wire"
)

// A frame is a header and a message:
//
//	length of the message (4) | kind (1) | method (1) | number (8) | message
//
// The number ties a reply or a cancellation to its call.
type header struct {
	kind   kind
	method uint8
	number uint64
}

const (
	headerBytes = 14
	// MaxMessageBytes bounds an encoded message. The largest Raft entry fits.
	MaxMessageBytes = 128 << 20
	readBufferBytes = 32 << 10
)

type kind uint8

const (
	// Either way.
	kindOpening kind = iota + 1
	kindOneWay

	// From the node that dialed.
	kindCall
	kindCancel
	kindPing

	// To the node that dialed.
	kindReply
	kindFailure // the handler returned an error
	kindRefusal // no handler ran
	kindPong
	kindMissed // a datagram was lost: please ping
)

func (h header) put(dst []byte, length int) {
	binary.BigEndian.PutUint32(dst, uint32(min(length, math.MaxInt32)))
	dst[4], dst[5] = byte(h.kind), h.method
	binary.BigEndian.PutUint64(dst[6:], h.number)
}

// appendFrame appends a frame with m, which may be nil, as its message.
func appendFrame(dst []byte, h header, m wire.Message) ([]byte, error) {
	start := len(dst)
	dst = append(dst, make([]byte, headerBytes)...)
	if m != nil {
		dst = wire.Append(dst, m)
	}
	length := len(dst) - start - headerBytes
	if length > MaxMessageBytes {
		return dst[:start], pgerr.New(pgerr.ProgramLimitExceeded,
			"a message of %d bytes between nodes exceeds the limit of %d", length, MaxMessageBytes)
	}
	h.put(dst[start:], length)
	return dst, nil
}

func parseHeader(raw []byte) (h header, length uint32) {
	return header{kind: kind(raw[4]), method: raw[5], number: binary.BigEndian.Uint64(raw[6:])}, binary.BigEndian.Uint32(raw)
}

// readFrame returns the next frame, with its message in a buffer of its own.
func readFrame(r *bufio.Reader) (header, []byte, error) {
	raw, err := r.Peek(headerBytes)
	if err != nil {
		return header{}, nil, err
	}
	h, length := parseHeader(raw)
	if length > MaxMessageBytes {
		return h, nil, fmt.Errorf("a frame of %d bytes exceeds the limit of %d", length, MaxMessageBytes)
	}
	r.Discard(headerBytes)
	message := make([]byte, length)
	_, err = io.ReadFull(r, message)
	return h, message, err
}

// cutFrame takes the first frame off a batch, if it has a whole one.
func cutFrame(batch []byte) (h header, message, rest []byte, ok bool) {
	if len(batch) < headerBytes {
		return h, nil, nil, false
	}
	h, length := parseHeader(batch)
	if rest = batch[headerBytes:]; uint64(length) > uint64(len(rest)) {
		return h, nil, nil, false
	}
	return h, rest[:length:length], rest[length:], true
}

// An opening is the frame that leads each batch.
type opening struct {
	stamp    int64  // a Clock's
	first    uint64 // how many frames were sent before this batch, openings aside
	received uint64 // how many of the peer's have been
	flags    uint8
}

const openingBytes = headerBytes + 16

const (
	flagDatagram = 1 << iota // the batch was first sent as one
	flagHears                // the peer's datagrams are getting through
)

func (o opening) put(dst []byte) {
	header{kind: kindOpening, method: o.flags, number: uint64(o.stamp)}.put(dst, openingBytes-headerBytes)
	binary.BigEndian.PutUint64(dst[headerBytes:], o.first)
	binary.BigEndian.PutUint64(dst[headerBytes+8:], o.received)
}

func parseOpening(h header, message []byte) (opening, error) {
	if len(message) != openingBytes-headerBytes {
		return opening{}, fmt.Errorf("an opening of %d bytes", len(message))
	}
	return opening{int64(h.number), binary.BigEndian.Uint64(message), binary.BigEndian.Uint64(message[8:]), h.method}, nil
}

// A failure is a handler's error on its way to the caller.
type failure struct {
	client *pgerr.Error // if the error is one that a client may see
	text   string       // if not
}

func newFailure(err error) *failure {
	if e, ok := errors.AsType[*pgerr.Error](err); ok {
		return &failure{client: e}
	}
	return &failure{text: err.Error()}
}

func (f *failure) Wire(c *wire.Codec) {
	wire.Optional(c, &f.client)
	c.String(&f.text)
}

func decodeFailure(message []byte) error {
	var f failure
	if err := wire.Unmarshal(message, &f); err != nil {
		return fmt.Errorf("%w: %w", ErrLost, err)
	}
	if f.client != nil {
		return f.client
	}
	return errors.New(f.text)
}
