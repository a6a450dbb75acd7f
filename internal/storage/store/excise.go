package store

import (
	"errors"
	"regexp"
	"runtime/debug"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// To cut a file, for an excise or to make room for an ingested one, Pebble seeks the keys next to the cut. It takes
// a seek that fails for one that finds nothing, and drops that whole side of the file. No trace of the damage
// is left, so after a restart the store would pass for intact. See journal entry 2277.

// ErrMustRestart marks corruption that Pebble has met in the middle of such a cut. The store is whole
// only for as long as the callback that is given this error does not return.
var ErrMustRestart = errors.New("a damaged file was about to be cut")

var cuttingFrame = regexp.MustCompile(`pebble/v2\.determine(Left|Right)TableBounds\(`)

// isCuttingFile reports whether this goroutine is in one of those seeks. Pebble has no other way to tell.
func isCuttingFile() bool { return cuttingFrame.Match(debug.Stack()) }

// checkCuts makes the seeks of an excise ahead of it, so that damage costs an error and not a restart.
func (s *Store) checkCuts(span pebble.KeyRange) error {
	levels, err := s.SSTables(pebble.WithKeyRangeFilter(span.Start, span.End))
	if err != nil {
		return err
	}
	var left, right bool
	for _, file := range slices.Concat(levels...) {
		left = left || comparer.Compare(file.Smallest.UserKey, span.Start) < 0
		right = right || comparer.Compare(file.Largest.UserKey, span.End) >= 0
	}
	if !left && !right {
		return nil
	}
	iter, err := s.NewIter(nil)
	if err != nil {
		return err
	}
	if left {
		iter.SeekLT(span.Start)
	}
	if right && iter.Error() == nil {
		iter.SeekGE(span.End)
	}
	return iter.Close()
}
