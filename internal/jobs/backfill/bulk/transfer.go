package bulk

import (
	"fmt"
	"io"
	"os"
	"syscall"

	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/storage/disk"
	"ledgerline/internal/storage/store"
)

// A file is sent as a series of chunks. The receiver acknowledges each chunk with an empty series, and sends one
// more, or an error, as its answer to the whole copy.

// windowChunks is how many chunks may be unacknowledged. With one, each would wait until both threads had found an idle
// core. With many, requests would queue behind them in the network.
const windowChunks = 4

// A transfer is a session's connection to its Peer.
type transfer struct {
	pipe
	socket         unchargedConn // beneath any TLS
	unacknowledged int
}

// An unchargedConn leaves the waits for a peer out of a session's time slices. Or else each side would be
// throttled for the time in which the other was.
type unchargedConn struct {
	conn  io.ReadWriter
	pacer pacer
}

func (c *unchargedConn) Read(p []byte) (n int, err error) {
	c.pacer.block(func() { n, err = c.conn.Read(p) })
	return n, err
}

func (c *unchargedConn) Write(p []byte) (n int, err error) {
	c.pacer.block(func() { n, err = c.conn.Write(p) })
	return n, err
}

// connect returns the session's transfer. The side whose node has opened the stream is the client of TLS: it must speak
// first, since the other side's bytes could still be read by that node's own TLS.
func (s *servedSession) connect(opened bool) *transfer {
	if s.transfer == nil {
		t := &transfer{socket: unchargedConn{s.peer, s.pacer}}
		s.transfer, t.conn = t, &t.socket
		if len(s.Secret) > 0 {
			t.conn = encrypt(t.conn, s.Secret, opened)
		}
	}
	return s.transfer
}

// awaitAcknowledgements returns once at most so many are owed.
func (t *transfer) awaitAcknowledgements(owed int) error {
	for ; t.unacknowledged > owed; t.unacknowledged-- {
		if err := t.receiveSeries(func([]byte) error { return wire.ErrMalformed }); err != nil {
			return err
		}
	}
	return nil
}

func (s *servedSession) sendFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	t, buffer := s.connect(true), buffers.Get().(*[bufferBytes]byte)
	defer buffers.Put(buffer)
	defer t.borrowBuffer()()
	for {
		n, err := file.Read(buffer[:chunkBytes])
		if err == io.EOF {
			return t.endSeries()
		} else if err != nil {
			return err
		}
		if err := t.awaitAcknowledgements(windowChunks - 1); err != nil {
			return err
		}
		if err := t.send(&chunk{Data: buffer[:n]}); err != nil {
			return err
		}
		t.unacknowledged++
		s.progress.Sent += int64(n)
		if err := s.yield(); err != nil {
			return err
		}
	}
}

func (s *servedSession) awaitAnswer() error {
	t := s.connect(true)
	t.unacknowledged++
	return t.awaitAcknowledgements(0)
}

func (s *servedSession) receiveFile(path string) error {
	file, err := store.CreateTable(disk.JobFS, path)
	if err != nil {
		return err
	}
	defer file.Close()
	t := s.connect(false)
	giveBack := t.borrowBuffer()
	err = t.receiveSeries(func(data []byte) error {
		if fault.On("backfill.disk-full") {
			return syscall.ENOSPC
		}
		if _, err := file.Write(data); err != nil {
			return err
		}
		if err := t.endSeries(); err != nil {
			return err
		}
		s.progress.Written += int64(len(data))
		s.progress.Received += int64(len(data))
		return s.yield()
	})
	giveBack()
	if err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return err
	}
	return s.checkFile(path)
}

func (s *servedSession) answer(failure *pgerr.Error) error {
	t := s.connect(false)
	err := t.send(&chunk{Error: failure})
	if err == nil && failure != nil {
		// To close with chunks unread would reset the connection, and the sender might never read the error.
		_, _ = io.Copy(io.Discard, t.conn)
	}
	return err
}

func (s *servedSession) checkFile(path string) error {
	if err := store.ScrubTableIn(disk.FS, path, s.yield); err != nil {
		return fmt.Errorf("check %s: %v", path, err) // the store itself is not corrupt
	}
	return nil
}
