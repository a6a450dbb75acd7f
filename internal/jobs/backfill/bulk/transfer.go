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
	unacknowledged int
}

// connect returns the session's transfer. The side that sends the files is the client of TLS.
func (s *servedSession) connect(sends bool) *transfer {
	if s.transfer == nil {
		s.transfer = &transfer{pipe: pipe{conn: s.peer}}
		if len(s.Secret) > 0 {
			s.transfer.conn = encrypt(s.peer, s.Secret, sends)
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
	t, buffer := s.connect(true), make([]byte, chunkBytes)
	for {
		n, err := file.Read(buffer)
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
	t.buffer = nil // the answer may take long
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
	t.buffer = nil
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
