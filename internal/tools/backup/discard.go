package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/backup/place"
)

// isSpoiled reports whether an error means that no run can finish a full backup.
func isSpoiled(err error) bool {
	return hasCode(err, pgerr.SnapshotTooOld) || hasCode(err, pgerr.UndefinedTable) || hasCode(err, pgerr.WrongObjectType) ||
		hasCode(err, pgerr.NotInPrerequisiteState) || errors.Is(err, errAltered)
}

// giveUp ends a backup that is spoiled. A chain is extended unattended, so its files must not stop the next run.
// But nothing locks a bucket, where another run may be about to finish with them. Nor is an earlier
// run's work removed, since it may be this run that is wrong, as when it reaches a copy of the cluster.
func (b *backup) giveUp(ctx context.Context, cause error, begunHere bool) error {
	b.release(ctx)
	remedy := fmt.Sprintf("remove %s and begin again", b.files.Path("*"))
	if b.Incremental && begunHere && place.IsLocked(b.files) && b.discard(ctx) == nil {
		remedy = "its files have been removed, and the next run begins again"
	}
	return fmt.Errorf("this backup cannot be finished, as its snapshot has expired or a table has been dropped, truncated or altered; %s: %w", remedy, cause)
}

// discard removes the plan last, so that a run after an interruption can say what the rest is.
func (b *backup) discard(ctx context.Context) error {
	if b.manifest == nil {
		return nil
	}
	names := []string{progressFile}
	for _, p := range b.Parts {
		names = append(names, p.File)
	}
	for _, name := range append(names, planFile) {
		if err := b.files.Remove(ctx, name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
