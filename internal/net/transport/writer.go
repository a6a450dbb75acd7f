package transport

import (
	"context"
	"runtime"
	"sync"

	"ledgerline/internal/net/socket"
)

// write runs the connection's two writers, and returns when the connection ends. The ordinary one lets
// frames gather, which saves system calls. On a busy node it then waits at the back of the run queue,
// where nothing can hurry it. So another writes the batch at once when an Urgent frame joins it.
func (b *outbox) write(l *link) error {
	b.link.Store(l)
	var urgent sync.WaitGroup
	defer urgent.Wait()
	urgent.Go(func() { _ = b.writeWhen(l, b.urgent, func() {}) }) // its failure closes l, and so ends the other
	return b.writeWhen(l, b.wake, func() {
		if !l.t.coalescer.await() {
			runtime.Gosched()
		}
	})
}

// writeWhen writes a batch for each signal, after calling gather. It closes the link when it returns.
func (b *outbox) writeWhen(l *link, signals <-chan struct{}, gather func()) error {
	defer l.Close()
	for {
		select {
		case <-signals:
		case <-l.ctx.Done():
			return context.Cause(l.ctx)
		}
		gather()
		if err := b.writeBatch(l); err != nil {
			return err
		}
	}
}

func (b *outbox) writeBatch(l *link) (err error) {
	b.writing.Lock()
	defer b.writing.Unlock()
	if b.stalled {
		if err := l.socket.Flush(); err != nil {
			return err
		}
		b.stalled = false
	}
	if batch := b.nextBatch(l); batch != nil {
		_, err = l.Write(batch)
	}
	return err
}

// flush writes what is queued. If that could take long, it leaves it to a writer.
func (b *outbox) flush() {
	if !b.tryWriteBatch() {
		notify(b.urgent)
	}
}

func (b *outbox) tryWriteBatch() (done bool) {
	l := b.link.Load()
	if l == nil || !l.canTryWrite() || !b.writing.TryLock() {
		return false
	}
	defer b.writing.Unlock()
	if b.stalled || b.length() > socket.SmallBytes {
		return false
	}
	batch := b.nextBatch(l)
	if batch == nil {
		return true
	}
	sent, err := l.tryWrite(batch)
	if err != nil {
		l.cancel()
	}
	b.stalled = !sent
	return sent
}

// nextBatch returns the bytes to write, or nil. The caller holds writing until it is done with them.
func (b *outbox) nextBatch(l *link) []byte {
	batch := b.take(b.spare)
	if batch == nil {
		return nil
	}
	b.spare = batch
	if cap(batch) > maxKeptBytes {
		b.spare = nil
	}
	l.t.putTimestamp(batch)
	return batch
}
