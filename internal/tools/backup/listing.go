package backup

import (
	"context"
	"errors"
	"io/fs"
	"regexp"
	"slices"
	"strconv"
	"sync"

	"ledgerline/internal/tools/backup/place"
)

// manifestsAtOnce hides the round trips to a bucket.
const manifestsAtOnce = 16

// ownName matches the files that a backup writes: the link's number, unless that is 0, and the name within the link.
var ownName = regexp.MustCompile(`^(?:(\d{6,9})\.)?(manifest\.json|plan\.json|progress\.jsonl|finished|(?:` + uploadTag + `)?(?:changes|\d+(?:-\d+)?)\.zst)$`)

// A listing has the names of a chain's files.
type listing struct {
	root     place.Place
	files    map[int]map[string]bool // by link
	finished []int                   // the links that have a manifest, in order
}

func list(ctx context.Context, root place.Place) (listing, error) {
	s := listing{root: root, files: map[int]map[string]bool{}}
	names, err := root.List(ctx)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return s, err
	}
	for _, name := range names {
		match := ownName.FindStringSubmatch(name)
		if match == nil {
			continue
		}
		number, _ := strconv.Atoi(match[1])
		if s.files[number] == nil {
			s.files[number] = map[string]bool{}
		}
		s.files[number][match[2]] = true
		if match[2] == manifestFile {
			s.finished = append(s.finished, number)
		}
	}
	slices.Sort(s.finished)
	return s, nil
}

// An extent says how far back a chain is read.
type extent bool

const fromLastFull, fromStart extent = false, true

// read returns the finished links, which may be none.
func (s listing) read(ctx context.Context, e extent) (c chain, err error) {
	defer func() { slices.Reverse(c) }()
	newestFirst := slices.Clone(s.finished)
	slices.Reverse(newestFirst)
	for numbers := range slices.Chunk(newestFirst, manifestsAtOnce) {
		links, errs := make(chain, len(numbers)), make([]error, len(numbers))
		var reads sync.WaitGroup
		for i, number := range numbers {
			links[i] = linkAt(s.root, number)
			reads.Go(func() { links[i].manifest, errs[i] = readManifest(ctx, links[i].files, manifestFile) })
		}
		reads.Wait()
		for i, l := range links {
			if errors.Is(errs[i], fs.ErrNotExist) && len(c) > 0 { // it has been pruned just now
				continue
			} else if errs[i] != nil {
				return nil, errs[i]
			}
			c = append(c, l)
			if e == fromLastFull && !l.isIncrement() && c[0].Origin != 0 { // or else the first link names the slot
				return c, nil
			}
		}
	}
	return c, nil
}

// canRestore reports whether the latest moment of a chain can be restored, as far as the names of its files tell.
func (s listing) canRestore(c chain) bool {
	needed, damage := c.sinceLastFull().usable()
	return damage == nil && !slices.ContainsFunc(needed, func(l link) bool {
		return slices.ContainsFunc(l.Parts, func(p part) bool { return !s.files[l.number][p.File] })
	})
}
