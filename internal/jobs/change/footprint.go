package change

import (
	"context"
	"maps"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
)

// A plain UPDATE or DELETE has one meaning throughout, and three phases:
//
//	its snapshot ─▶ each row: condition, values, BEFORE triggers ─▶ all actions and AFTER triggers
//
// A bulk job binds the statement anew for each batch, and goes through all phases in each. That gives the same result only if
//
//   - nothing that the statement or its routines use has changed its meaning, and
//   - no table is read in one phase and written in another.
//
// Routines are opaque, so the job learns what they use as it runs. Its record has the Footprint of all its batches. A batch
// that has used anything more adds that before its commit, by compare-and-swap, and fails the job if the sum breaks
// a rule. So of two batches that break one only together, the second never commits, whichever nodes run them.
//
// A table that is read and written in one phase, such as a counter, is safe only if the batches take turns.

// maxFootprint bounds the objects of a Footprint, which each turn carries.
const maxFootprint = 2000

// A Footprint is what a bulk job uses. It is never changed once it is shared.
type Footprint struct {
	// Meanings has a digest of each object, as of its first use.
	Meanings map[catalog.TableID]uint64 `json:",omitempty"`
	Uses     map[catalog.TableID]Use    `json:",omitempty"`
}

// A Use is a set of ways in which a job uses a table. The scan of the job's own rows does not count as a read.
type Use uint8

// The uses, by phase.
const (
	ReadAtSnapshot Use = 1 << iota // by a subquery or a STABLE function
	ReadWithRows
	WrittenWithRows
	ReadAfterRows
	WrittenAfterRows
	// A foreign key looks only for keys, so its search matters only in a table whose keys come or go.
	SearchedWithRows
	SearchedAfterRows
	Rekeyed

	anyRead, anyWrite = ReadAtSnapshot | ReadWithRows | ReadAfterRows, WrittenWithRows | WrittenAfterRows
)

// CrossesPhases reports whether a table is read in one phase and written in another.
func (u Use) CrossesPhases() bool {
	if u&Rekeyed != 0 && (u&WrittenWithRows != 0 && u&SearchedAfterRows != 0 || u&WrittenAfterRows != 0 && u&SearchedWithRows != 0) {
		return true
	}
	return u&WrittenWithRows != 0 && u&(anyRead&^ReadWithRows) != 0 || u&WrittenAfterRows != 0 && u&(anyRead&^ReadAfterRows) != 0
}

// Contends reports whether batches that ran at once could miss each other's writes, or deadlock. f may be nil.
func (f *Footprint) Contends() bool {
	if f == nil {
		return false
	}
	for _, u := range f.Uses {
		if u&anyRead != 0 && u&anyWrite != 0 {
			return true
		}
	}
	return false
}

// TakeTurns makes a footprint contend, whichever tables it uses.
func (f *Footprint) TakeTurns() {
	const noTable = 0
	f.Uses[noTable] = ReadWithRows | WrittenWithRows
}

// With returns the sum of two footprints, and whether that is more than f. An object keeps the meaning that it has in f.
func (f Footprint) With(more Footprint) (sum Footprint, grew bool) {
	sum = Footprint{map[catalog.TableID]uint64{}, map[catalog.TableID]Use{}}
	maps.Copy(sum.Meanings, more.Meanings)
	maps.Copy(sum.Meanings, f.Meanings)
	maps.Copy(sum.Uses, f.Uses)
	for id, u := range more.Uses {
		sum.Uses[id] |= u
	}
	return sum, len(sum.Meanings) > len(f.Meanings) || !maps.Equal(sum.Uses, f.Uses)
}

// ExtendFootprint adds to the footprint of a bulk job that has one, and returns the sum.
func (js *Jobs) ExtendFootprint(ctx context.Context, id JobID, more Footprint) (sum Footprint, err error) {
	err = js.amend(ctx, id, func(j *job) error {
		if j.Footprint == nil {
			return errEnded(id)
		}
		extended, grew := j.Footprint.With(more)
		if max(len(extended.Meanings), len(extended.Uses)) > maxFootprint {
			return pgerr.New(pgerr.StatementTooComplex, "a bulk job and its routines can use at most %d objects", maxFootprint)
		}
		sum = extended
		if grew {
			j.Footprint = &extended
		}
		return nil
	})
	return sum, err
}
