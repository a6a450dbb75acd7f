// Package place stores the files of a backup: in a local directory, or under a prefix of a bucket
// in S3-compatible storage.
//
// Invariants:
//
//   - A file is whole and durable under its name, or absent.
//   - An error that trying again would not cure is a *fs.PathError. That of a missing file is fs.ErrNotExist.
package place

import (
	"context"
	"fmt"
	"io"
	"regexp"
	"strings"
)

// A Place is a set of named files. Its methods may be called concurrently.
type Place interface {
	fmt.Stringer
	// Path returns the name by which a user would find a file.
	Path(name string) string
	// Claim prepares the place for one writer, who must call release.
	Claim() (release func(), err error)
	List(ctx context.Context) ([]string, error)
	Open(ctx context.Context, name string) (io.ReadCloser, error)
	// Write stores what write writes, unless that fails.
	Write(ctx context.Context, name string, write func(io.Writer) error) error
	// Create stores a file that must be new.
	Create(ctx context.Context, name string, data []byte) error
	Remove(ctx context.Context, name string) error
}

// remoteName matches what other tools take for a place on another machine: gs://bucket/x, s3:bucket, or user@host:/x.
var remoteName = regexp.MustCompile(`^[^/.][^/]*:`)

// timeOfDay matches the start of a name such as nightly-12:30, whose first colon is part of a time.
var timeOfDay = regexp.MustCompile(`^[^/:]*\d\d:\d\d`)

// Parse returns the place that a user has named. It refuses any other remote name than s3://bucket/prefix.
// As a path that would make a folder here, and its user would think the backup safe elsewhere.
func Parse(name string) (Place, error) {
	if scheme, path, ok := strings.Cut(name, "://"); ok && strings.EqualFold(scheme, "s3") {
		return newBucket(path, maxStall)
	}
	if remoteName.MatchString(name) && !timeOfDay.MatchString(name) {
		return nil, fmt.Errorf("%q looks like a kind of URL or remote path that is not supported: give s3://bucket/prefix or a local directory, or write ./%s if that is one", name, name)
	}
	return Dir(name), nil
}

// IsLocked reports whether a place's Claim keeps other writers out.
func IsLocked(p Place) bool {
	if part, ok := p.(prefixed); ok {
		return IsLocked(part.Place)
	}
	_, local := p.(Dir)
	return local
}

// Read returns the whole of a small file.
func Read(ctx context.Context, p Place, name string) ([]byte, error) {
	file, err := p.Open(ctx, name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

// Bytes returns a function for Write that writes data.
func Bytes(data []byte) func(io.Writer) error {
	return func(w io.Writer) error {
		_, err := w.Write(data)
		return err
	}
}

// Prefixed returns the files of a place whose names begin with a prefix, under the rest of their names.
func Prefixed(p Place, prefix string) Place { return prefixed{p, prefix} }

type prefixed struct {
	Place
	prefix string
}

func (p prefixed) Path(name string) string { return p.Place.Path(p.prefix + name) }

func (p prefixed) List(ctx context.Context) (names []string, err error) {
	all, err := p.Place.List(ctx)
	for _, name := range all {
		if rest, ok := strings.CutPrefix(name, p.prefix); ok {
			names = append(names, rest)
		}
	}
	return names, err
}

func (p prefixed) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	return p.Place.Open(ctx, p.prefix+name)
}

func (p prefixed) Write(ctx context.Context, name string, write func(io.Writer) error) error {
	return p.Place.Write(ctx, p.prefix+name, write)
}

func (p prefixed) Create(ctx context.Context, name string, data []byte) error {
	return p.Place.Create(ctx, p.prefix+name, data)
}

func (p prefixed) Remove(ctx context.Context, name string) error {
	return p.Place.Remove(ctx, p.prefix+name)
}
