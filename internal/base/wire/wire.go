// Package wire encodes the messages that nodes exchange and the records that
// they log.
//
// A message lists its fields once, in a Wire method that serves for both
// directions, so its encoder and decoder cannot disagree:
//
//	func (p *Point) Wire(c *wire.Codec) {
//		wire.Int(c, &p.X)
//		c.String(&p.Label)
//	}
//
// Decoded byte slices alias the input. Malformed input is an error, never a
// panic or an allocation out of proportion to its length.
//
// # Changing a format
//
// Every encoding begins with one byte, its [Version]. Fields are positional, so
// none may be removed, reordered or given another type. To add one:
//
//  1. If a release has written Newest, declare the next version in version.go, and make it Newest.
//  2. Guard the field, as below. Its zero value must mean what its absence meant.
//  3. Set the field only once the cluster version (control.Plane.Version) has
//     reached the new version.
//  4. Run "go test ./test/format -rewrite". It must leave every existing encoding as it is.
//
// A guard names the version, here Colors, and says whether the field is in use:
//
//	if c.Since(Colors, p.Color != 0) {
//		wire.Uint(c, &p.Color)
//	}
//
// The encoder writes the lowest version that can represent a message, so older
// nodes read everything until step 3 takes effect. A nested message shares the
// version of the outermost one. One that is carried as bytes, such as a command
// in a Raft entry, has its own. Guards stay for good, even when Oldest rises,
// because stored records are not rewritten.
//
// Step 3 applies to anything else that an older node would misread or lose: a new
// method, enumeration value, built-in function or kind of record, or a field of
// a JSON record (tag it omitzero), which an older node drops when it rewrites the
// record. Replicas learn the cluster version at different times, so applying a
// Raft entry must never depend on it: the proposer decides, and the entry says so.
//
// The values of an immutable function are a format too, since indexes hold them. To
// correct one, add a function, and keep the old one as its expr.Func.Former.
package wire

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	"ledgerline/internal/base/invariant"
)

// ErrMalformed reports input that no Wire method could have written.
var ErrMalformed = errors.New("wire: malformed message")

// A Message visits each of its fields, always in the same order.
type Message interface {
	Wire(*Codec)
}

// Pointer constrains P to be *T and a Message.
type Pointer[T any] interface {
	*T
	Message
}

// A Codec encodes or decodes one message.
type Codec struct {
	buf      []byte // the output so far, or the input that is left
	decoding bool
	failed   bool
	version  Version // of the input, or the lowest that can represent the output so far
	omitted  Version // the lowest version of a field left out of the output, or 0
}

// Marshal returns the encoding of m.
func Marshal(m Message) []byte { return Append(make([]byte, 0, 128), m) }

// codecs holds zero Codecs. One that is passed to a Message cannot live on the stack.
var codecs = sync.Pool{New: func() any { return new(Codec) }}

// run passes a message through a Codec, and returns the state that it ends in.
func run(start Codec, m Message) (end Codec) {
	c := codecs.Get().(*Codec)
	*c = start
	m.Wire(c)
	end, *c = *c, Codec{}
	codecs.Put(c)
	return end
}

// Append appends the encoding of m to dst.
func Append(dst []byte, m Message) []byte {
	for version := First; ; {
		c := run(Codec{buf: append(dst, 0), version: version}, m)
		if c.omitted == 0 || c.omitted > c.version {
			c.buf[len(dst)] = byte(c.version)
			return c.buf
		}
		// A later field raised the version, so one that was left out must be written after all.
		version = c.version
	}
}

// Unmarshal fills m, which must be empty, from all of data.
func Unmarshal(data []byte, m Message) error {
	return unmarshal(data, m, min(Newest, Supported().Newest))
}

func unmarshal(data []byte, m Message, newest Version) error {
	if len(data) == 0 || Version(data[0]) < First {
		return ErrMalformed
	}
	version := Version(data[0])
	if version > newest {
		return fmt.Errorf("%w: it has version %d, and this binary reads up to %d", ErrMalformed, version, newest)
	}
	if c := run(Codec{buf: data[1:], decoding: true, version: version}, m); c.failed || len(c.buf) > 0 {
		return ErrMalformed
	}
	return nil
}

// Decoding reports whether fields are being filled rather than written.
func (c *Codec) Decoding() bool { return c.decoding }

// Reserve preallocates space for about that many more bytes. Without it, a large
// message is copied many times as its buffer grows.
func (c *Codec) Reserve(bytes int) {
	if !c.decoding {
		c.buf = slices.Grow(c.buf, bytes)
	}
}

// Fail marks the input as malformed. All later fields decode as zero.
// It has no effect on an encoding.
func (c *Codec) Fail() {
	if c.decoding {
		c.failed, c.buf = true, nil
	}
}

// Uint visits an unsigned integer. The varints of protowire are those of encoding/binary, with the loops unrolled.
func Uint[T ~uint | ~uint8 | ~uint16 | ~uint32 | ~uint64](c *Codec, v *T) {
	switch { // most take one byte
	case !c.decoding && *v < 0x80:
		c.buf = append(c.buf, byte(*v))
		return
	case !c.decoding:
		c.buf = protowire.AppendVarint(c.buf, uint64(*v))
		return
	case len(c.buf) > 0 && c.buf[0] < 0x80:
		*v, c.buf = T(c.buf[0]), c.buf[1:]
		return
	}
	x, n := protowire.ConsumeVarint(c.buf)
	if n <= 0 || uint64(T(x)) != x {
		c.Fail()
		return
	}
	*v, c.buf = T(x), c.buf[n:]
}

// Int visits a signed integer.
func Int[T ~int | ~int8 | ~int16 | ~int32 | ~int64](c *Codec, v *T) {
	if !c.decoding {
		c.buf = protowire.AppendVarint(c.buf, protowire.EncodeZigZag(int64(*v)))
		return
	}
	u, n := protowire.ConsumeVarint(c.buf)
	x := protowire.DecodeZigZag(u)
	if n <= 0 || int64(T(x)) != x {
		c.Fail()
		return
	}
	*v, c.buf = T(x), c.buf[n:]
}

// Bool visits a boolean.
func (c *Codec) Bool(v *bool) {
	switch {
	case !c.decoding:
		c.buf = append(c.buf, byte(protowire.EncodeBool(*v)))
	case len(c.buf) > 0 && c.buf[0] <= 1:
		*v, c.buf = c.buf[0] == 1, c.buf[1:]
	default:
		c.Flags(v)
	}
}

// Flags visits up to seven booleans, which share a byte.
func (c *Codec) Flags(flags ...*bool) {
	if invariant.Enabled && len(flags) > 8 {
		invariant.Violated("%d flags do not fit in eight bits", len(flags))
	}
	var bits uint8
	for i, flag := range flags {
		if *flag {
			bits |= 1 << i
		}
	}
	Uint(c, &bits)
	if c.decoding {
		for i, flag := range flags {
			*flag = bits&(1<<i) != 0
		}
	}
}

// Bytes visits a byte slice. An empty one decodes as nil.
func (c *Codec) Bytes(v *[]byte) {
	n := c.length(len(*v))
	switch {
	case !c.decoding:
		c.buf = append(c.buf, *v...)
	case n > 0:
		*v, c.buf = c.buf[:n:n], c.buf[n:]
	}
}

// String visits a string.
func (c *Codec) String(v *string) {
	n := c.length(len(*v))
	if c.decoding {
		*v, c.buf = string(c.buf[:n]), c.buf[n:]
	} else {
		c.buf = append(c.buf, *v...)
	}
}

// Slice visits a slice with the given visitor, which must write at least one
// byte for each element. It decodes into the slice's capacity, if that is enough.
func Slice[T any](c *Codec, v *[]T, visit func(*Codec, *T)) {
	if n := c.length(len(*v)); c.decoding && n > 0 {
		if n > cap(*v) {
			*v = make([]T, n)
		} else {
			*v = (*v)[:n]
			clear(*v)
		}
	}
	for i := range *v {
		visit(c, &(*v)[i])
	}
}

// Messages visits a slice of messages.
func Messages[T any, P Pointer[T]](c *Codec, v *[]T) {
	Slice(c, v, func(c *Codec, m *T) { P(m).Wire(c) })
}

// Optional visits a message that may be nil.
func Optional[T any, P Pointer[T]](c *Codec, v **T) {
	present := *v != nil
	c.Bool(&present)
	if !present {
		return
	}
	if c.decoding {
		*v = new(T)
	}
	P(*v).Wire(c)
}

// length visits a count of things that each take at least a byte.
func (c *Codec) length(n int) int {
	u := uint(n)
	Uint(c, &u)
	if c.decoding && (c.failed || u > uint(len(c.buf))) {
		c.Fail()
		return 0
	}
	return int(u)
}

// Empty is the message with no fields.
type Empty struct{}

// Wire implements Message.
func (*Empty) Wire(*Codec) {}
