package place

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

// partial ends the name of a file that is being written.
const partial = ".partial"

// A Dir is a local directory.
type Dir string

func (d Dir) String() string { return string(d) }

// Path implements Place.
func (d Dir) Path(name string) string { return filepath.Join(string(d), name) }

// Claim makes the directory, and locks it.
func (d Dir) Claim() (release func(), err error) {
	if err := os.MkdirAll(string(d), 0o700); err != nil {
		return nil, err
	}
	lock, err := os.Open(string(d))
	if err != nil {
		return nil, err
	}
	if syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) == syscall.EWOULDBLOCK {
		lock.Close()
		return nil, fmt.Errorf("another backup is writing to %s", d)
	}
	return func() { lock.Close() }, nil
}

// List implements Place.
func (d Dir) List(context.Context) (names []string, err error) {
	entries, err := os.ReadDir(string(d))
	for _, entry := range entries {
		if name := entry.Name(); name != "lost+found" && !strings.HasSuffix(name, partial) {
			names = append(names, name)
		}
	}
	return names, err
}

// Open implements Place.
func (d Dir) Open(_ context.Context, name string) (io.ReadCloser, error) {
	return os.Open(d.Path(name))
}

// Write implements Place.
func (d Dir) Write(_ context.Context, name string, write func(io.Writer) error) error {
	_ = os.Remove(d.Path(name + partial)) // it may be a link, or open to others
	file, err := os.OpenFile(d.Path(name+partial), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	if err := write(file); err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), d.Path(name)); err != nil {
		return err
	}
	directory, err := os.Open(string(d))
	if err != nil {
		return err
	}
	defer directory.Close()
	return directory.Sync()
}

// Create needs no check of its own, since Claim keeps other writers out.
func (d Dir) Create(ctx context.Context, name string, data []byte) error {
	return d.Write(ctx, name, Bytes(data))
}

// Remove implements Place.
func (d Dir) Remove(_ context.Context, name string) error { return os.Remove(d.Path(name)) }
