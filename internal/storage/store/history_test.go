package store

import (
	"bytes"
	"testing"

	"ledgerline/internal/base"
)

func TestPagesOfHistoryKnowWhetherTheyEndWithinAKey(t *testing.T) {
	const rows = 30
	r := must(withDeletions(t, rows, 10, func(row int) bool { return row%3 == 0 }).NewReader(1))
	defer r.Close()
	for _, pageBytes := range []int{1, 50, 150} {
		var last []byte
		versions := 0
		for from := new(Position); from != nil; {
			from = must(r.History(*from, 0, Newest, pageBytes, func(_ base.IndexID, v Version) { last, versions = bytes.Clone(v.Key), versions+1 }))
			if from != nil && (from.BeginsKey() == bytes.Equal(from.Key, last) || from.BeginsKey() != from.IsAfter(5, last)) {
				t.Errorf("%+v follows a version of %x", from, last)
			}
		}
		if versions != rows+rows/3 {
			t.Errorf("pages of %d bytes have %d versions", pageBytes, versions)
		}
	}
}
