package transport

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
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
	kindTimestamp kind = iota + 1 // in either direction: the number is the sender's timestamp

	// From the node that dialed.
	kindCall
	kindOneWay
	kindCancel
	kindPing

	// To the node that dialed.
	kindReply
	kindFailure // the handler returned an error
	kindRefusal // no handler ran
	kindPong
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

// readFrame returns the next frame, with its message in a buffer of its own.
func readFrame(r *bufio.Reader, limit uint32) (header, []byte, error) {
	raw, err := r.Peek(headerBytes)
	if err != nil {
		return header{}, nil, err
	}
	h := header{kind: kind(raw[4]), method: raw[5], number: binary.BigEndian.Uint64(raw[6:])}
	length := binary.BigEndian.Uint32(raw)
	if length > limit {
		return h, nil, fmt.Errorf("a frame of %d bytes exceeds the limit of %d", length, limit)
	}
	r.Discard(headerBytes)
	message := make([]byte, length)
	_, err = io.ReadFull(r, message)
	return h, message, err
}

// nextFrame returns the next frame that is not a sender's timestamp. It passes those to the clock.
func (t *Transport) nextFrame(r *bufio.Reader) (header, []byte, error) {
	for {
		h, message, err := readFrame(r, MaxMessageBytes)
		if err != nil || h.kind != kindTimestamp {
			t.patience.noteMessage(len(message))
			return h, message, err
		}
		if c := t.clock.Load(); c != nil {
			(*c).ObserveTimestamp(int64(h.number))
		}
	}
}

// putTimestamp writes the sender's timestamp into the header that is reserved at a batch's start.
func (t *Transport) putTimestamp(batch []byte) {
	h := header{kind: kindTimestamp}
	if c := t.clock.Load(); c != nil {
		h.number = uint64((*c).SenderTimestamp())
	}
	h.put(batch, 0)
}

// A failure is a handler's error on its way to the caller.
type failure struct {
	client *pgerr.Error // if the error is one that a client may see
	text   string       // if not
	origin pgerr.Origin // of client
}

// newFailure leaves out what the peer could not read.
func (l *link) newFailure(err error) *failure {
	if e, ok := errors.AsType[*pgerr.Error](err); ok && l.peerVersion >= wire.V7 {
		return &failure{client: e, origin: e.Origin}
	} else if ok {
		return &failure{client: e}
	}
	return &failure{text: err.Error()}
}

func (f *failure) Wire(c *wire.Codec) {
	wire.Optional(c, &f.client)
	c.String(&f.text)
	if c.Since(wire.V7, f.origin != pgerr.ByCode) {
		wire.Uint(c, &f.origin)
	}
}

func decodeFailure(message []byte) error {
	var f failure
	if err := wire.Unmarshal(message, &f); err != nil {
		return fmt.Errorf("%w: %w", ErrLost, err)
	}
	if f.client != nil {
		f.client.Origin = f.origin
		return f.client
	}
	return errors.New(f.text)
}
