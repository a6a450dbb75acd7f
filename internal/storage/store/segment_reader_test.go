package store

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"ledgerline/internal/base"
	"ledgerline/internal/tools/knownbug"
)

func TestKnownBugAScanOpensARowsWholeHistoryAtOnce(t *testing.T) {
	const versions = 5 * segmentFiles
	s := must(OpenOn(vfs.NewMem(), "", 16<<20))
	defer s.Close()
	for at := base.Timestamp(1); at <= versions; at++ { // the files do not overlap, so no compaction merges them
		path := fmt.Sprint("version-", int64(at))
		file := must(s.NewTableWriter(path))
		check(file.Set(VersionKey(nil, 1, 5, []byte("row"), at), []byte(path)))
		check(file.Close())
		check(s.Ingest(t.Context(), []string{path}))
	}
	opened, openedBeforeTheRow := 0, 0
	counting := errorfs.Wrap(s.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpOpen {
			opened++
		}
		return nil
	}))
	visit := func(_, _ [][]byte, _ Period) error {
		openedBeforeTheRow = opened
		return nil
	}
	scan := must(s.NewSSTScan(1, 5, Period{versions, versions}, func(describe func() error) error { return describe() }))
	for scan.More() {
		check(scan.ReadNext(t.Context(), func(segment *Segment) error { return segment.Read(counting, visit, func() error { return nil }) }))
	}
	if openedBeforeTheRow == 0 {
		t.Fatal("the scan read no row from a file")
	}
	var bug error
	if openedBeforeTheRow > 2*segmentFiles {
		bug = fmt.Errorf("it opened %d files for the newest version of one row", openedBeforeTheRow)
	}
	knownbug.Expect(t, bug)
}
