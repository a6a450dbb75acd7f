package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgerline/internal/tools/backup/place"
)

// Prune removes the links that no restore of a moment after since needs, and returns how many files they had.
// It may run beside a backup, which needs nothing from before the last full one.
func Prune(ctx context.Context, from string, since time.Time) (removed int, left Summary, err error) {
	root, err := place.Parse(from)
	if err != nil {
		return 0, left, err
	}
	listed, links, err := readFinished(ctx, root, fromStart)
	if err != nil {
		return 0, left, err
	}
	kept, damage := links.usable()
	if len(kept) == 0 {
		return 0, left, damage
	}
	for i, l := range slices.Backward(kept) {
		if !l.isIncrement() && !l.TakenAt.After(since) {
			kept = kept[i:]
			break
		}
	}
	old := slices.DeleteFunc(slices.Sorted(maps.Keys(listed.files)), func(number int) bool { return number >= kept[0].number })
	if len(old) == 0 {
		return 0, kept.summary(), nil
	}
	if links.last().Origin == 0 {
		return 0, left, errors.New("an earlier release wrote the last backup: run backup --incremental once, and then prune")
	}
	if err := kept[:1].check(ctx); err != nil {
		return 0, left, fmt.Errorf("%w; nothing has been removed", err)
	}
	remove := func(number int, name string) error {
		if err := linkAt(root, number).files.Remove(ctx, name); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	}
	// The manifests go first, from the oldest on, so that an interruption leaves none without its files.
	for _, number := range old {
		removed += len(listed.files[number])
		if err := remove(number, manifestFile); err != nil {
			return 0, left, err
		}
		delete(listed.files[number], manifestFile)
	}
	var removals errgroup.Group
	removals.SetLimit(manifestsAtOnce)
	for _, number := range old {
		for name := range listed.files[number] {
			removals.Go(func() error { return remove(number, name) })
		}
	}
	return removed, kept.summary(), removals.Wait()
}
