package node

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"ledgerline/internal/cluster/control"
	"ledgerline/internal/kv/replica"
)

// lockFile is the first thing that a node puts in its directory.
const lockFile = "ledgerline.lock"

// lockDirectory creates the directory if need be, and keeps other processes out
// of it until the file is closed or this one dies.
func lockDirectory(dir, certsDir string) (*os.File, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	if err := checkOurs(dir, certsDir); err != nil {
		return nil, err
	}
	if err := makePrivate(dir, certsDir); err != nil { // some file systems have no modes
		slog.Warn("other users of this machine may be able to read the node's data", "error", err)
	}
	lock, err := os.OpenFile(filepath.Join(dir, lockFile), os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return nil, err
	}
	err = syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	if errors.Is(err, syscall.EWOULDBLOCK) {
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

// checkOurs refuses a directory whose data is of an unknown version, and one that holds something
// else's files. That is usually a mistyped path, at which the node would begin a new, empty database.
func checkOurs(dir, certsDir string) error {
	has := func(name string) bool { return exists(filepath.Join(dir, name)) }
	if slices.ContainsFunc(control.IdentityFiles, has) {
		return nil
	}
	entries, err := os.ReadDir(dir)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if !isHarmless(dir, entry.Name(), certsDir) && !has(lockFile) {
			return fmt.Errorf("directory %s is not a node's, and is not empty: it has %q; give a new or an empty directory", dir, entry.Name())
		}
	}
	if has(storeDir) || has(raftDir) { // a node writes its identity before either
		return fmt.Errorf("directory %s is too old, or has lost %s: it holds data but no version", dir, control.IdentityFiles[0])
	}
	return nil
}

// isHarmless reports whether an entry may be in a node's directory without being the node's. A new
// file system has a lost+found, and a new home directory has hidden files.
func isHarmless(dir, name, certsDir string) bool {
	return name == "lost+found" || strings.HasPrefix(name, ".") || filepath.Join(dir, name) == filepath.Clean(certsDir)
}

// makePrivate keeps other users out of the directory. The root of a volume may belong to someone
// else. Then this closes what is in it, and the process's umask covers what is made later.
func makePrivate(dir, certsDir string) error {
	if closeToOthers(dir) == nil {
		return nil
	}
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if !isHarmless(dir, entry.Name(), certsDir) {
			err = errors.Join(err, closeToOthers(filepath.Join(dir, entry.Name())))
		}
	}
	return err
}

func closeToOthers(path string) error {
	info, err := os.Stat(path)
	if err != nil || info.Mode()&0o077 == 0 {
		return err
	}
	return os.Chmod(path, info.Mode()&^0o077)
}

// lookFor reports whether a file exists, and fails if it cannot tell.
func lookFor(path string) (found bool, err error) {
	_, err = os.Lstat(path)
	if errors.Is(err, os.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// exists is lookFor where it does no harm to miss a file.
func exists(path string) bool {
	found, _ := lookFor(path)
	return found
}

// The parts of a node's directory.
const (
	storeDir    = "store"
	raftDir     = "raft"
	ingestDir   = "ingest"
	backfillDir = "backfill"
	spillDir    = "spill"
	damagedDir  = "damaged"
	usageFile   = "usage"
)

// temporaryDirs hold nothing that is of use after a restart.
var temporaryDirs = []string{ingestDir, backfillDir, spillDir, filepath.Join(raftDir, replica.SnapshotDir)}

// temporaryFileBytes measures the files that should be gone once a node is idle.
func temporaryFileBytes(dir string) (total int64) {
	for _, name := range temporaryDirs {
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
