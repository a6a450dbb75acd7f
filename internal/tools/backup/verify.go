package backup

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"ledgerline/internal/tools/backup/place"
)

// minChecksAtOnce hides the round trips to a bucket, on a machine with few cores.
const minChecksAtOnce = 8

// Verify reads a whole backup, and returns an error if it is unfinished or damaged.
func Verify(ctx context.Context, from string) (Summary, error) {
	links, err := openChain(ctx, from)
	if err == nil {
		err = links.checkEnd(ctx)
	}
	if err == nil {
		err = links.check(ctx)
	}
	if err != nil {
		return Summary{}, err
	}
	return links.summary(), nil
}

// openChain fails unless a place has a finished backup.
func openChain(ctx context.Context, from string) (chain, error) {
	files, err := place.Parse(from)
	if err != nil {
		return nil, err
	}
	links, err := readChain(ctx, files)
	if err != nil || len(links) > 0 {
		return links, err
	}
	if _, unplanned := place.Read(ctx, files, planFile); unplanned == nil {
		return nil, fmt.Errorf("the backup in %s is unfinished: run the backup again to finish it", files)
	}
	return nil, fmt.Errorf("there is no backup in %s: it has no %s", files, manifestFile)
}

// checkEnd fails if a later link has been finished, and has lost its manifest.
func (c chain) checkEnd(ctx context.Context) error {
	next := filesOfLink(c[0].files, len(c))
	names, err := next.List(ctx)
	if err != nil || !slices.Contains(names, finishedFile) {
		return err
	}
	if _, err := place.Read(ctx, next, manifestFile); !errors.Is(err, fs.ErrNotExist) {
		return err // it has been finished just now
	}
	return fmt.Errorf("the backup is damaged: %s is missing, so its latest changes are lost; restore --at %d gives the last moment before them",
		next.Path(manifestFile), c[len(c)-1].Snapshot)
}

func (c chain) check(ctx context.Context) error {
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(max(runtime.GOMAXPROCS(0), minChecksAtOnce))
	for _, l := range c {
		for _, p := range l.Parts {
			checks.Go(func() error {
				if ctx.Err() != nil {
					return context.Cause(ctx)
				}
				if err := p.check(ctx, l.files); err != nil {
					return fmt.Errorf("the backup is damaged, or cannot be read: %w", err)
				}
				return nil
			})
		}
	}
	return checks.Wait()
}

// check returns an error unless the part's file is as it was written, and unpacks to its number of rows.
func (p part) check(ctx context.Context, files place.Place) error {
	file, err := files.Open(ctx, p.File)
	if err != nil {
		return err
	}
	defer file.Close()
	hash, rows := sha256.New(), &meter{Writer: io.Discard, total: new(atomic.Int64)}
	text, err := zstd.NewReader(io.TeeReader(file, hash), zstd.WithDecoderConcurrency(1))
	if err != nil {
		return err
	}
	defer text.Close()
	switch _, err := text.WriteTo(rows); {
	case err != nil:
		return fmt.Errorf("%s: %w", files.Path(p.File), err)
	case fmt.Sprintf("%x", hash.Sum(nil)) != p.SHA256:
		return fmt.Errorf("%s does not match its checksum", files.Path(p.File))
	case rows.lines != p.Rows && p.File != changesFile:
		return fmt.Errorf("%s has %d rows, and should have %d", files.Path(p.File), rows.lines, p.Rows)
	}
	return nil
}
