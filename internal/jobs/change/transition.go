package change

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table/gate"
)

// errStale says that a step was based on a job record or a schema that has changed since.
var errStale = errors.New("the job has moved on")

// A busyError says that a job must wait until another job is done with an object.
type busyError struct{ object, doing string }

func (b busyError) Error() string { return fmt.Sprintf("%s: another job is %s it", b.object, b.doing) }

func errReserved(t *catalog.Table) error {
	if t == nil { // it is about to be created
		return catalog.ErrBusy
	}
	return busyError{"table " + t.Name, "changing"}
}

// transition makes the job's next change to the schema, and notes it in the job. It returns what
// that change leaves to be deleted from the shards, if anything. After an error the edit is
// unchanged, and a *pgerr.Error fails the job permanently.
func (j *job) transition(e *catalog.Edit, now base.Timestamp) (dropped *gcRecord, err error) {
	switch {
	case (j.concernsIndex() || j.Phase == building) && e.Schema().Reserved([]catalog.TableID{j.Table}, nil):
		err = errReserved(e.Schema().TableByID(j.Table))
	case j.Kind == changeTables:
		dropped, err = j.transitionTables(e, now)
	case !j.started():
		err = j.start(e)
	case j.concernsIndex():
		dropped, err = j.transitionIndex(e, now)
	default:
		dropped, err = j.emptyTable(e, now)
	}
	if err != nil {
		return nil, err
	}
	if j.InFinalState && (j.Kind == createTable || j.Kind == truncateTable) {
		j.ReadableAt = e.Schema().TableByID(j.Table).Primary().ReadableAt
	}
	j.Version = e.Schema().Version
	return dropped, nil
}

// start makes the first transition. It is the one place where names are looked up and reserved,
// and where a conflict with another job is detected.
func (j *job) start(e *catalog.Edit) error {
	switch j.Kind {
	case createTable:
		return j.addTable(e)
	case dropTable, truncateTable:
		return j.takeOffline(e)
	case createIndex:
		return j.addIndex(e)
	case setval:
		e.Setval(j.Setval)
		j.InFinalState = true
		return nil
	case noteLoss:
		e.NoteLoss()
		j.InFinalState = true
		return nil
	case changeRole:
		return j.changeRole(e)
	default:
		return j.changeIndex(e)
	}
}

func (j *job) addTable(e *catalog.Edit) error {
	names := []string{j.Name}
	for _, ix := range j.NewTable.Indexes {
		names = append(names, ix.Name)
	}
	if err := e.Schema().CheckFree(names...); err != nil {
		return err
	}
	if e.Schema().Reserved(nil, names) { // by a node that has learned of wire.V3 sooner
		return catalog.ErrBusy
	}
	add := func(copied *catalog.Edit) catalog.TableID { return copied.AddTable(j.NewTable).ID }
	if err := e.Schema().CheckLimits(add); err != nil {
		return err
	}
	j.Table, j.NewTable, j.InFinalState = e.AddTable(j.NewTable).ID, nil, true
	return nil
}

func (j *job) takeOffline(e *catalog.Edit) error {
	t := e.Schema().Table(j.Name)
	switch {
	case t == nil && e.Schema().Has(j.Name):
		return pgerr.New(pgerr.WrongObjectType, "%q is not a table", j.Name)
	case t == nil:
		return pgerr.New(pgerr.UndefinedTable, "table %q does not exist", j.Name)
	}
	for _, ix := range t.Indexes {
		// An index is Published once it has become readable, and stays so while it is dropped.
		if !ix.Published || ix.Replaces != 0 {
			return catalog.InUse("cannot %s %q because index %q is being built on it", j.Kind, t.Name, ix.Name)
		}
	}
	for _, ix := range t.Indexes {
		if err := checkIdle(e.Schema(), t, ix); err != nil {
			return err
		}
	}
	e.TakeOffline(t.ID)
	j.Table = t.ID
	return nil
}

// emptyTable drops or truncates a table that no node serves any more.
func (j *job) emptyTable(e *catalog.Edit, now base.Timestamp) (*gcRecord, error) {
	t := e.Schema().TableByID(j.Table)
	if t == nil || !t.Offline {
		return nil, errStale
	}
	dropped := &gcRecord{ReadUntil: now}
	for _, ix := range t.Indexes {
		dropped.Indexes = append(dropped.Indexes, ix.ID)
	}
	for _, c := range t.Columns {
		if c.Sequence != nil && (j.Kind == dropTable || j.RestartIdentity) {
			dropped.Sequences = append(dropped.Sequences, c.Sequence.ID)
		}
	}
	if j.Kind == dropTable {
		e.RemoveTable(t.ID, now)
	} else {
		e.Truncate(t.ID, j.RestartIdentity, now)
	}
	j.InFinalState = true
	return dropped, nil
}

func (j *job) addIndex(e *catalog.Edit) error {
	t := e.Schema().TableByID(j.Table)
	if t == nil {
		return errTableGone
	}
	if j.Replaces != 0 {
		if _, old := e.Schema().Index(j.Name); old == nil {
			return pgerr.New(pgerr.UndefinedObject, "index %q has been dropped", j.Name)
		} else if old.ID != j.Replaces { // as if the job that this one has waited for had begun a moment earlier
			return catalog.InUse("cannot reindex %q because another job has just replaced it", j.Name)
		}
		if err := CheckReindex(e.Schema(), j.Name); err != nil {
			return err
		}
	}
	if err := e.Schema().CheckFree(j.NewIndex.Name); err != nil {
		return err
	}
	if e.Schema().Reserved(nil, []string{j.NewIndex.Name}) {
		return catalog.ErrBusy
	}
	if !j.NewIndex.FitsColumnsOf(t) {
		return catalog.ErrConflict(t.Name)
	}
	add := func(copied *catalog.Edit) catalog.TableID {
		copied.AddIndex(t.ID, j.NewIndex, catalog.DeleteOnly)
		return t.ID
	}
	if err := e.Schema().CheckLimits(add); err != nil {
		return err
	}
	if err := checkIdle(e.Schema(), t, t.Primary()); err != nil {
		return err
	}
	j.State = j.firstState()
	ix := e.AddIndex(t.ID, j.NewIndex, j.State)
	j.Index, j.Name, j.NewIndex = ix.ID, cmp.Or(j.Name, ix.Name), nil
	return nil
}

var errTableGone = pgerr.New(pgerr.UndefinedTable, "the table to be indexed has been dropped")

// changeIndex begins to drop an index, or alters it.
func (j *job) changeIndex(e *catalog.Edit) error {
	t, ix := e.Schema().Index(j.Name)
	switch {
	case ix == nil && e.Schema().Has(j.Name):
		return pgerr.New(pgerr.WrongObjectType, "%q is not an index", j.Name)
	case ix == nil:
		return pgerr.New(pgerr.UndefinedObject, "index %q does not exist", j.Name)
	case !ix.Published:
		return catalog.InUse("cannot %s %q because it is being built", j.Kind, ix.Name)
	case j.Kind == dropIndex && (ix.Constraint || ix.Primary):
		return pgerr.New(pgerr.DependentObjectsStillExist, "cannot drop index %s because constraint %s on table %s requires it", ix.Name, ix.Name, t.Name)
	case ix.Primary:
		return pgerr.New(pgerr.WrongObjectType, "cannot alter index %q because it holds the rows of table %q", ix.Name, t.Name)
	}
	if err := cmp.Or(checkNotReindexed(t, ix), checkIdle(e.Schema(), t, ix)); err != nil {
		return err
	}
	if err := checkUnreferenced(e.Schema(), t, ix); err != nil && j.Kind == dropIndex {
		return err
	}
	j.Table, j.Index, j.State = t.ID, ix.ID, ix.State
	if j.Kind == dropIndex {
		_, err := j.transitionIndex(e, 0)
		return err
	}
	e.SetIndex(ix.ID, func(ix *catalog.Index) { ix.Invisible = !j.Visible })
	j.InFinalState = true
	return nil
}

func (j *job) transitionIndex(e *catalog.Edit, now base.Timestamp) (*gcRecord, error) {
	t, ix := e.Schema().IndexByID(j.Index)
	if ix == nil || ix.State != j.State {
		return nil, errStale
	}
	if j.Round > ix.Round {
		e.SetIndex(j.Index, func(ix *catalog.Index) { ix.Round = j.Round })
		return nil, nil
	}
	if j.isSwapDue() {
		e.Swap(j.Index)
		j.Kind, j.Index = dropIndex, j.Replaces
	}
	j.advanceState()
	if j.State == catalog.Readable {
		j.ReadableAt = max(j.ReadableAt, j.Snapshot, now)
	}
	if j.alters() && j.InFinalState {
		defer j.endBuild(t)
	}
	if j.alters() && j.State == catalog.Readable { // it stays hidden until the whole statement takes effect
		if ix.Primary {
			j.CopiedAt = j.Snapshot
		}
		e.SetIndex(j.Index, func(ix *catalog.Index) {
			ix.Published, ix.ReadableAt = !slices.Contains(j.LeftOpen, ix.ID), j.ReadableAt
		})
		return nil, nil
	}
	e.SetIndex(j.Index, func(ix *catalog.Index) { ix.State, ix.ReadableAt = j.State, j.ReadableAt })
	if j.State != catalog.Absent {
		return nil, nil
	}
	dropped := new(gcRecord)
	dropped.Indexes = append(dropped.Indexes, j.Index)
	if ix.Published {
		dropped.ReadUntil = now
	}
	if j.mayRestart() && !j.alters() {
		j.restart(e, t, *ix)
	}
	return dropped, nil
}

// MaxRestarts is how often a build starts again after an inconclusive failure (package gate), before it fails with that.
// An ALTER TABLE needs new ids, which its gateway must know if it waits for the job. So that starts a new job, unless it is detached.
const MaxRestarts = 3

func (j *job) mayRestart() bool {
	return gate.IsInconclusive(j.Error) && !j.SkipSearch && j.Restarts < MaxRestarts
}

// restart begins a build again, in the version that removes its index. So nobody else can take the name.
func (j *job) restart(e *catalog.Edit, t *catalog.Table, definition catalog.Index) {
	definition.Round, definition.ReadableAt = 0, 0
	j.State = j.firstState()
	j.Index = e.AddIndex(t.ID, &definition, j.State).ID
	j.Snapshot, j.CaughtUp, j.Duplicated, j.ReadableAt, j.Round = 0, 0, nil, 0, 0
	j.Error, j.InFinalState, j.Restarts = nil, false, j.Restarts+1
}

// checkNotReindexed refuses a change to either index of a REINDEX, until the new one has taken the old one's place.
func checkNotReindexed(t *catalog.Table, ix *catalog.Index) error {
	if ix.Replaces != 0 || slices.ContainsFunc(t.Indexes, func(other *catalog.Index) bool { return other.Replaces == ix.ID }) {
		return catalog.InUse("index %q is being rebuilt", ix.Name)
	}
	return nil
}

// checkIdle makes a job wait for a drop or truncation of the same object, since those are brief. A
// build may take hours, so a job that conflicts with one is refused instead.
func checkIdle(s *catalog.Schema, t *catalog.Table, ix *catalog.Index) error {
	switch {
	case t.Alteration != nil:
		return s.CheckIdle(t)
	case s.Reserved([]catalog.TableID{t.ID}, nil):
		return errReserved(t)
	case t.Offline:
		return busyError{"table " + t.Name, "dropping or truncating"}
	case ix.State != catalog.Readable:
		return busyError{"index " + ix.Name, "dropping"}
	}
	return nil
}
