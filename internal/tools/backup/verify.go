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
	files, err := place.Parse(from)
	if err != nil {
		return Summary{}, err
	}
	_, links, err := readFinished(ctx, files, fromStart)
	if err == nil {
		links, err = links.unbroken(ctx)
	}
	if err == nil {
		err = links.check(ctx)
	}
	if err != nil {
		return Summary{}, err
	}
	return links.summary(), nil
}

// readFinished fails unless a place has a finished backup.
func readFinished(ctx context.Context, files place.Place, e extent) (listing, chain, error) {
	listed, err := list(ctx, files)
	if err != nil {
		return listed, nil, err
	}
	links, err := listed.read(ctx, e)
	switch {
	case err != nil || len(links) > 0:
		return listed, links, err
	case listed.files[0][planFile]:
		return listed, nil, fmt.Errorf("the backup in %s is unfinished: run the backup again to finish it", files)
	}
	return listed, nil, fmt.Errorf("there is no backup in %s: it has no %s", files, manifestFile)
}

// linksFor returns the full backup and the increments that lead to a moment, and its timestamp. Damage to others does not matter.
func linksFor(ctx context.Context, from, moment string) (chain, int64, error) {
	files, err := place.Parse(from)
	if err != nil {
		return nil, 0, err
	}
	if moment == "" {
		_, links, err := readFinished(ctx, files, fromLastFull)
		if err == nil {
			links, err = links.sinceLastFull().unbroken(ctx)
		}
		if err != nil {
			return nil, 0, err
		}
		return links.upTo(moment)
	}
	_, links, err := readFinished(ctx, files, fromStart)
	if err != nil {
		return nil, 0, err
	}
	links, damage := links.usable()
	if len(links) == 0 {
		return nil, 0, damage
	}
	links, through, err := links.upTo(moment)
	if err != nil && damage != nil {
		err = fmt.Errorf("%w; %w", err, damage)
	}
	return links, through, err
}

// unbroken returns the usable links. It fails if one is missing among them, or if a later one has lost its manifest.
func (c chain) unbroken(ctx context.Context) (chain, error) {
	c, damage := c.usable()
	if damage != nil {
		return nil, fmt.Errorf("the backup is damaged: %w", damage)
	}
	next := c.last().next().files
	names, err := next.List(ctx)
	if err != nil || !slices.Contains(names, finishedFile) {
		return c, err
	}
	if _, err := place.Read(ctx, next, manifestFile); !errors.Is(err, fs.ErrNotExist) {
		return c, err // it has been finished just now
	}
	return nil, fmt.Errorf("the backup is damaged: %s is missing, so its latest changes are lost; restore --at %d gives the last moment before them",
		next.Path(manifestFile), c.last().Snapshot)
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
	case rows.lines != p.Rows && plannedName(p.File) != changesFile:
		return fmt.Errorf("%s has %d rows, and should have %d", files.Path(p.File), rows.lines, p.Rows)
	}
	return nil
}
