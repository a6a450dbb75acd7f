package unique

import (
	"slices"
	"testing"

	"ledgerline/internal/tools/testcluster"
)

func TestABuildOfFitRowsStartsAgainAsOftenAsItMust(t *testing.T) {
	t.Parallel()
	const alter = "ALTER TABLE items ADD CONSTRAINT by_code UNIQUE (code), ADD FOREIGN KEY (id) REFERENCES items"
	for name, detached := range map[string]bool{"by its job": true, "by its gateway": false} {
		t.Run(name, func(t *testing.T) {
			f := start(t, testcluster.Options{Faults: slices.Concat(keepUndecided, asIfSealed)})
			scanned, begun := f.owner.Point("change.publishing"), f.owner.Point("change.pinned")
			scanned.Hold()
			var built <-chan error
			if detached {
				built = f.owner.Connect().Go("SELECT ledgerline.wait_job($1)", f.begin(alter))
			} else {
				built = f.owner.Connect().Go(alter)
			}
			for range 4 {
				scanned.AwaitHeld()
				f.catchUp()
				f.overtake(false)
				f.deleteNewRows()
				before := begun.Hits()
				begun.Hold()
				scanned.Release()
				f.eventually("the build to end or start again", func() bool { return len(built) > 0 || begun.Hits() > before })
				if len(built) > 0 {
					t.Fatalf("the build ended with %v", <-built)
				}
				scanned.Hold()
				begun.Release()
			}
			scanned.Release()
			f.must(<-built)
			f.wantWhole("by_code")
		})
	}
}
