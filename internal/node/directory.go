package node

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"ledgerline/internal/control"
	"ledgerline/internal/replica"
)

// lockFile is the first thing that a node puts in its directory.
const lockFile = "ledgerline.lock"

// lockDirectory creates the directory if need be, and keeps other processes out
// of it until the file is closed or this one dies.
func lockDirectory(dir string) (*os.File, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	if err := checkOurs(dir); err != nil {
		return nil, err
	}
	lock, err := os.OpenFile(filepath.Join(dir, lockFile), os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return nil, err
	}
	if err = syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); errors.Is(err, syscall.EWOULDBLOCK) {
		pid, _ := io.ReadAll(lock)
		err = fmt.Errorf("directory %s is in use by another node (process %s)", dir, strings.TrimSpace(string(pid)))
	}
	if err != nil {
		lock.Close()
		return nil, err
	}
	// Only for the message above, so a full disk need not stop the node here.
	lock.Truncate(0)
	fmt.Fprintln(lock, os.Getpid())
	return lock, nil
}

// checkOurs refuses a directory in which the node would overwrite or delete
// what something else has put there.
func checkOurs(dir string) error {
	has := func(name string) bool { return exists(filepath.Join(dir, name)) }
	if i := slices.IndexFunc(subdirectories, has); i >= 0 && !has(lockFile) && !slices.ContainsFunc(control.IdentityFiles, has) {
		return fmt.Errorf("directory %s is not a node's, but has a %q of its own", dir, subdirectories[i])
	}
	return nil
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

// The parts of a node's directory.
const (
	storeDir    = "store"
	raftDir     = "raft"
	ingestDir   = "ingest"
	backfillDir = "backfill"
	spillDir    = "spill"
	damagedDir  = "damaged"
)

var subdirectories = []string{control.EtcdDir, storeDir, raftDir, ingestDir, backfillDir, spillDir, damagedDir}

// temporaryFileBytes measures the files that should be gone once a node is idle.
func temporaryFileBytes(dir string) (total int64) {
	for _, name := range []string{ingestDir, backfillDir, spillDir, filepath.Join(raftDir, replica.SnapshotDir)} {
		// Files come and go meanwhile, so errors say nothing.
		_ = filepath.Walk(filepath.Join(dir, name), func(_ string, info os.FileInfo, err error) error {
			if err == nil && !info.IsDir() {
				total += info.Size()
			}
			return nil
		})
	}
	return total
}
