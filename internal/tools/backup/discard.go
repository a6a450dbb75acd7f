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
// But nothing locks a bucket, where another run may be about to finish with them.
func (b *backup) giveUp(ctx context.Context, cause error) error {
	b.release(ctx)
	if _, err := readManifest(ctx, b.files, manifestFile); err == nil { // and has let the snapshot go
		return fmt.Errorf("another run has finished the backup in %s meanwhile", b.files.Path("*"))
	}
	remedy := fmt.Sprintf("remove %s and begin again", b.files.Path("*"))
	if b.Incremental && place.IsLocked(b.files) && b.discard(ctx) == nil {
		remedy = "its files have been removed, and the next run begins again"
	}
	return fmt.Errorf("this backup cannot be finished, as its snapshot has expired or a table has been dropped, truncated or altered; %s: %w", remedy, cause)
}

// discard removes the plan last, so that a run after an interruption knows the rest for its own.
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
