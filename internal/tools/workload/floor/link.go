package floor

import (
	"bufio"
	"context"
	"encoding/binary"
	"io"
	"net"
	"sync"
)

// A frame between servers is its kind, the number of its call, and a body whose length follows from the kind.
type kind byte

const (
	read    kind = iota // answered by row
	prepare             // answered by done, once replicated
	entry               // answered by done, once synced
	outcome             // not answered
	row
	done
)

const headerBytes, receiveBuffer = 5, 32 << 10

var bodyBytes = [...]int{read: smallBytes, prepare: rowBytes, entry: rowBytes, outcome: smallBytes, row: rowBytes, done: smallBytes}

// A link carries one server's calls to another, and their answers. Frames that are queued together share a system call.
type link struct {
	conn   net.Conn
	queued chan struct{} // there are frames

	mu       sync.Mutex
	frames   []byte
	lastCall uint32
	callers  map[uint32]chan<- struct{}
}

func newLink(ctx context.Context, conn net.Conn) *link {
	l := &link{conn: conn, queued: make(chan struct{}, 1), callers: make(map[uint32]chan<- struct{})}
	go func() {
		defer conn.Close()
		for batch := []byte(nil); await(ctx, l.queued); {
			l.mu.Lock()
			batch, l.frames = l.frames, batch[:0]
			l.mu.Unlock()
			if len(batch) > 0 {
				_, _ = conn.Write(batch) // If this fails, the client sees that no answer comes.
			}
		}
	}()
	return l
}

// send queues a frame. If answered is not nil the frame is a new call, whose answer is signalled there.
func (l *link) send(k kind, call uint32, answered chan<- struct{}) {
	l.mu.Lock()
	if answered != nil {
		l.lastCall++
		call, l.callers[l.lastCall] = l.lastCall, answered
	}
	l.frames = append(binary.BigEndian.AppendUint32(append(l.frames, byte(k)), call), zeros[:bodyBytes[k]]...)
	l.mu.Unlock()
	signal(l.queued)
}

// receive handles frames until the connection ends.
func (l *link) receive(s *server) {
	frames := bufio.NewReaderSize(l.conn, receiveBuffer)
	for header := make([]byte, headerBytes); ; {
		if _, err := io.ReadFull(frames, header); err != nil || kind(header[0]) > done {
			return
		}
		k, call := kind(header[0]), binary.BigEndian.Uint32(header[1:])
		_, _ = frames.Discard(bodyBytes[k])
		switch k {
		case read:
			l.send(row, call, nil)
		case prepare:
			go s.replicate(func() { l.send(done, call, nil) })
		case entry:
			s.log.append(func() { l.send(done, call, nil) })
		case row, done:
			l.mu.Lock()
			caller := l.callers[call]
			delete(l.callers, call)
			l.mu.Unlock()
			signal(caller) // which has room for all its answers
		}
	}
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// await waits for a signal, and reports false if ctx ends first.
func await(ctx context.Context, c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	case <-ctx.Done():
		return false
	}
}
