package floor

import (
	"context"
	"errors"
	"os"
	"sync"
)

// logBytes is written ahead and then reused, so that a sync changes no metadata.
const logBytes = 8 << 20

// A groupLog syncs once for all the entries that have come since its last sync began.
type groupLog struct {
	file   *os.File
	queued chan struct{} // there are waiters

	mu      sync.Mutex
	waiters []func()
}

func openLog(dir string) (*groupLog, error) {
	file, err := os.CreateTemp(dir, "floor")
	if err != nil {
		return nil, err
	}
	_, err = file.Write(make([]byte, logBytes))
	if err = errors.Join(err, os.Remove(file.Name()), file.Sync()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &groupLog{file: file, queued: make(chan struct{}, 1)}, nil
}

// append has synced called once an entry is on disk. That call must not block.
func (l *groupLog) append(synced func()) {
	l.mu.Lock()
	l.waiters = append(l.waiters, synced)
	l.mu.Unlock()
	signal(l.queued)
}

func (l *groupLog) run(ctx context.Context) error {
	defer l.file.Close()
	for offset := 0; await(ctx, l.queued); {
		l.mu.Lock()
		waiters := l.waiters
		l.waiters = nil
		l.mu.Unlock()
		if len(waiters) == 0 {
			continue
		}
		written, err := l.file.WriteAt(zeros[:min(len(waiters)*rowBytes, len(zeros))], int64(offset))
		if err = errors.Join(err, syncData(l.file)); err != nil {
			return err
		}
		offset = (offset + written) % (logBytes - len(zeros))
		for _, synced := range waiters {
			synced()
		}
	}
	return nil
}
