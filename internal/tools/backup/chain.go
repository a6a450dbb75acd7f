package backup

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"ledgerline/internal/tools/backup/place"
)

// A place holds a chain of links. The first is a full backup. Each later one is another, or an increment: the changes
// since the link before it. The names of its files begin with its number.

// A link is a finished one, or without a manifest the one to be made.
type link struct {
	*manifest
	number      int
	root, files place.Place
}

func linkAt(root place.Place, number int) link {
	if number == 0 {
		return link{root: root, files: root}
	}
	return link{number: number, root: root, files: place.Prefixed(root, fmt.Sprintf("%06d.", number))}
}

func (l link) next() link { return linkAt(l.root, l.number+1) }

func (l link) isIncrement() bool { return l.After != 0 }

type chain []link

func (c chain) last() link { return c[len(c)-1] }

// usable leaves out the increments that no longer lead back to a full backup. A chain may lose its oldest links, so
// only a break after one that is usable is damage. So is one that costs the last link.
func (c chain) usable() (kept chain, damage error) {
	for i, l := range c {
		var broken error
		switch {
		case i > 0 && c[i-1].number != l.number-1:
			broken = fmt.Errorf("%s is missing", c[i-1].next().files.Path(manifestFile))
		case i > 0 && l.isIncrement() && l.After != c[i-1].Snapshot:
			broken = fmt.Errorf("%s does not follow the backup before it", l.files.Path(manifestFile))
		}
		if len(kept) > 0 {
			damage = cmp.Or(damage, broken)
		}
		if !l.isIncrement() || broken == nil && len(kept) > 0 && kept.last().number == l.number-1 {
			kept = append(kept, l)
		}
	}
	if len(c) > 0 && len(kept) == 0 {
		damage = fmt.Errorf("%s has only increments, and their full backup is gone", c[0].root)
	}
	return kept, damage
}

// sinceLastFull returns the links that a restore of the latest moment reads.
func (c chain) sinceLastFull() chain {
	from := len(c) - 1
	for from > 0 && c[from].isIncrement() {
		from--
	}
	return c[from:]
}

// upTo returns the full backup and the increments that lead to a moment, and its timestamp. The empty moment is the latest.
func (c chain) upTo(moment string) (needed chain, through int64, err error) {
	wanted, err := parseMoment(moment, c.last().Snapshot)
	if err != nil {
		return nil, 0, err
	}
	timestampIn := wanted.timestampIn
	for i, l := range c {
		if !l.isIncrement() {
			needed = nil
		}
		needed, through = append(needed, l), timestampIn(l)
		if moment == "" && i < len(c)-1 { // a link from a copy of the cluster may cover the same timestamp
			continue
		}
		// Two links may differ a little about the wall clock, and that must leave no gap between them.
		if through == l.Snapshot || l.isIncrement() && through < l.Snapshot && timestampIn(needed[0]) >= needed[0].Snapshot {
			through = max(through, l.After)
			if through < l.Snapshot {
				if err := wanted.checkKnownIn(l, needed[len(needed)-2]); err != nil {
					return nil, 0, err
				}
			}
			return needed, through, l.checkWholeAt(through)
		}
	}
	for i, l := range c { // a cut is dated by the clock of a later run, which may have shifted since
		if l.Cut && l.After < timestampIn(c[i-1]) && timestampIn(c[i-1]) <= l.Snapshot {
			if err := wanted.checkKnownIn(l, c[i-1]); err != nil {
				return nil, 0, err
			}
		}
	}
	return nil, 0, fmt.Errorf("the backup does not cover %s, but only %s", moment, strings.Join(c.periods(), ", and "))
}

// checkWholeAt refuses a timestamp at which the link may lack a table, or a part of a transaction.
func (l link) checkWholeAt(timestamp int64) error {
	for _, gap := range l.Gaps {
		if gap[0] < timestamp && timestamp < gap[1] {
			return fmt.Errorf("the backup does not cover that moment, as it lacks a table that was made and dropped between two runs; give --at %d for the moment before its first row, or --at %d for that of its drop", gap[0], gap[1])
		}
	}
	for _, period := range l.PartialCommits {
		isSettled := timestamp == l.Snapshot && !l.Cut // a run takes its snapshot while no DDL is committing
		if before, after := period[0], period[1]; before < timestamp && timestamp < after && !isSettled {
			return fmt.Errorf("a transaction with TRUNCATE or other DDL was committing at that moment; give --at %d for the moment before it, or --at %d for that after it", before, after)
		}
	}
	return nil
}

// periods describes the moments that can be restored.
func (c chain) periods() (periods []string) {
	var from string
	for i, l := range c {
		end := l.TakenAt
		if l.isIncrement() && end.Before(c[i-1].TakenAt) { // the clocks have shifted
			end = c[i-1].timeOf(l.Snapshot)
		}
		if at := end.Format(time.RFC3339Nano); l.isIncrement() {
			periods[len(periods)-1] = from + " to " + at
		} else {
			from, periods = at, append(periods, at)
		}
	}
	return periods
}

// summary has the tables and rows of the last full backup.
func (c chain) summary() (s Summary) {
	var bytes int64
	for _, l := range c {
		own := l.summary()
		bytes += own.Bytes
		if l.isIncrement() {
			s.Snapshot, s.TakenAt, s.Changes = l.Snapshot, l.TakenAt, s.Changes+own.Rows
		} else {
			s = own
		}
	}
	s.Bytes, s.Covers = bytes, c.periods()
	return s
}
