package bulk

import (
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"sync"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/storage/spool"
)

const (
	// chunkBytes is how much of a file goes in one frame. Writing it takes much less than a time slice.
	chunkBytes       = 128 << 10
	frameHeaderBytes = 8 // the length and the checksum
	// maxFrameBytes leaves room for a chunk of a file, or for an error.
	maxFrameBytes = 8 * chunkBytes
	// bufferBytes holds a chunk in its frame, or a usual block of entries.
	bufferBytes = chunkBytes + 64
)

// buffers spares the many short transfers of a build from each touching new memory.
var buffers = sync.Pool{New: func() any { return new([bufferBytes]byte) }}

var errCorruptFrame = errors.New("a frame failed its checksum")

// A pipe carries checksummed messages over a bulk stream. One goroutine may
// use it at a time.
type pipe struct {
	conn   io.ReadWriter
	buffer []byte
}

// borrowBuffer gives the pipe a buffer that fits a chunk, until giveBack is called.
func (p *pipe) borrowBuffer() (giveBack func()) {
	buffer := buffers.Get().(*[bufferBytes]byte)
	p.buffer = buffer[:0]
	return func() {
		p.buffer = nil
		buffers.Put(buffer)
	}
}

// SendFrame sends one message as a pipe does.
func SendFrame(conn io.ReadWriter, m wire.Message) error { return (&pipe{conn: conn}).send(m) }

// ReceiveFrame reads such a message, and nothing beyond it.
func ReceiveFrame(conn io.ReadWriter, m wire.Message) error { return (&pipe{conn: conn}).receive(m) }

func (p *pipe) send(m wire.Message) error {
	p.buffer = wire.Append(append(p.buffer[:0], make([]byte, frameHeaderBytes)...), m)
	payload := p.buffer[frameHeaderBytes:]
	binary.BigEndian.PutUint32(p.buffer, uint32(len(payload)))
	binary.BigEndian.PutUint32(p.buffer[4:], spool.Checksum(payload))
	_, err := p.conn.Write(p.buffer)
	return err
}

// receive fills m, whose bytes are valid until the pipe is next used.
func (p *pipe) receive(m wire.Message) error { return p.receiveWithin(maxFrameBytes, m) }

func (p *pipe) receiveWithin(limit uint32, m wire.Message) error {
	var header [frameHeaderBytes]byte
	if _, err := io.ReadFull(p.conn, header[:]); err != nil {
		return err
	}
	length := binary.BigEndian.Uint32(header[:])
	if length > limit {
		return errCorruptFrame
	}
	p.buffer = slices.Grow(p.buffer[:0], int(length))[:length]
	if _, err := io.ReadFull(p.conn, p.buffer); err != nil {
		return err
	}
	if spool.Checksum(p.buffer) != binary.BigEndian.Uint32(header[4:]) {
		return errCorruptFrame
	}
	return wire.Unmarshal(p.buffer, m)
}

// A chunk is one part of a series of bytes. An empty chunk ends the series, so
// that a broken stream never passes for a short one.
type chunk struct {
	Data  []byte
	Error *pgerr.Error // the series failed, and another try would too
}

func (k *chunk) Wire(c *wire.Codec) {
	c.Bytes(&k.Data)
	wire.Optional(c, &k.Error)
}

func (p *pipe) endSeries() error { return p.send(&chunk{}) }

// receiveSeries hands each chunk's data to take, up to the end of the series.
func (p *pipe) receiveSeries(take func(data []byte) error) error {
	for {
		var k chunk
		if err := p.receive(&k); err != nil {
			return err
		}
		if k.Error != nil {
			return k.Error
		}
		if len(k.Data) == 0 {
			return nil
		}
		if err := take(k.Data); err != nil {
			return err
		}
	}
}
