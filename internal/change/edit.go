package change

import (
	"encoding/json"
	"errors"
	"fmt"

	"ledgerline/internal/catalog"
	"ledgerline/internal/clock"
	"ledgerline/internal/pgerr"
)

// maxDefinitionBytes bounds a table with its indexes, so that it and its job
// fit in one request to etcd (1.5 MiB by default).
const maxDefinitionBytes = 512 << 10

// errStale says that a step rested on a record or a schema that has changed since.
var errStale = errors.New("the job has moved on")

// A busy error says that a job must wait for another to be done with an object.
type busy struct{ object, doing string }

func (b busy) Error() string { return fmt.Sprintf("%s: another job is %s it", b.object, b.doing) }

// move makes the job's next change to the schema, and notes it in the job. It
// returns what the change leaves to be removed from the shards. After an error
// the edit is as it was; a *pgerr.Error refuses the job for good.
func (j *job) move(e *catalog.Edit, now clock.Timestamp) (dropped *debris, err error) {
	switch {
	case !j.started():
		err = j.start(e)
	case j.concernsIndex():
		dropped, err = j.moveIndex(e, now)
	default:
		dropped, err = j.emptyTable(e, now)
	}
	if err != nil {
		return nil, err
	}
	if j.Arrived && (j.Kind == createTable || j.Kind == truncateTable) {
		j.ReadableAt = e.Schema().TableByID(j.Table).Primary().ReadableAt
	}
	j.Version = e.Schema().Version
	return dropped, nil
}

// start makes the first move. It is the one place where names are looked up
// and reserved, and where jobs that would collide are kept apart.
func (j *job) start(e *catalog.Edit) error {
	switch j.Kind {
	case createTable:
		return j.addTable(e)
	case dropTable, truncateTable:
		return j.takeOffline(e)
	case createIndex:
		return j.addIndex(e)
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
	if err := checkSize(j.Name, j.NewTable); err != nil {
		return err
	}
	j.Table, j.NewTable, j.Arrived = e.AddTable(j.NewTable).ID, nil, true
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
		if !ix.Published {
			return inUse("cannot %s %q because index %q is being built on it", j.Kind, t.Name, ix.Name)
		}
	}
	for _, ix := range t.Indexes {
		if err := checkIdle(t, ix); err != nil {
			return err
		}
	}
	e.TakeOffline(t.ID)
	j.Table = t.ID
	return nil
}

// emptyTable drops or truncates a table that no node serves any more.
func (j *job) emptyTable(e *catalog.Edit, now clock.Timestamp) (*debris, error) {
	t := e.Schema().TableByID(j.Table)
	if t == nil || !t.Offline {
		return nil, errStale
	}
	dropped := &debris{ReadUntil: now}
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
	j.Arrived = true
	return dropped, nil
}

func (j *job) addIndex(e *catalog.Edit) error {
	t := e.Schema().TableByID(j.Table)
	if t == nil {
		return errTableGone
	}
	if err := e.Schema().CheckFree(j.Name); err != nil {
		return err
	}
	if err := checkSize(t.Name, []any{t, j.NewIndex}); err != nil {
		return err
	}
	if err := checkIdle(t, t.Primary()); err != nil {
		return err
	}
	j.climb()
	ix := e.AddIndex(t.ID, j.NewIndex, j.State)
	j.Index, j.Name, j.NewIndex = ix.ID, ix.Name, nil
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
		return inUse("cannot %s %q because it is being built", j.Kind, ix.Name)
	case j.Kind == dropIndex && (ix.Constraint || ix.Primary):
		return pgerr.New(pgerr.DependentObjectsStillExist, "cannot drop index %s because constraint %s on table %s requires it", ix.Name, ix.Name, t.Name)
	case ix.Primary:
		return pgerr.New(pgerr.WrongObjectType, "cannot alter index %q because it holds the rows of table %q", ix.Name, t.Name)
	}
	if err := checkIdle(t, ix); err != nil {
		return err
	}
	j.Table, j.Index, j.State = t.ID, ix.ID, ix.State
	if j.Kind == dropIndex {
		_, err := j.moveIndex(e, 0)
		return err
	}
	e.SetIndex(ix.ID, func(ix *catalog.Index) { ix.Invisible = !j.Visible })
	j.Arrived = true
	return nil
}

func (j *job) moveIndex(e *catalog.Edit, now clock.Timestamp) (*debris, error) {
	_, ix := e.Schema().IndexByID(j.Index)
	if ix == nil || ix.State != j.State {
		return nil, errStale
	}
	j.climb()
	if j.State == catalog.Readable {
		j.ReadableAt = max(j.ReadableAt, j.Snapshot, now)
	}
	e.SetIndex(j.Index, func(ix *catalog.Index) { ix.State, ix.ReadableAt = j.State, j.ReadableAt })
	if j.State != catalog.Absent {
		return nil, nil
	}
	dropped := new(debris)
	dropped.Indexes = append(dropped.Indexes, j.Index)
	if ix.Published {
		dropped.ReadUntil = now
	}
	return dropped, nil
}

// checkIdle makes a job wait for changes that take a moment. A build may take
// hours, so a job that meets one is refused instead.
func checkIdle(t *catalog.Table, ix *catalog.Index) error {
	switch {
	case t.Offline:
		return busy{"table " + t.Name, "dropping or truncating"}
	case ix.State != catalog.Readable:
		return busy{"index " + ix.Name, "dropping"}
	}
	return nil
}

func inUse(format string, args ...any) error {
	return pgerr.New(pgerr.ObjectInUse, format, args...).
		WithHint("Find the build in ledgerline.jobs. Wait for it, or stop it with ledgerline.cancel_job(id).")
}

func checkSize(table string, definition any) error {
	data, err := json.Marshal(definition)
	if err != nil {
		return pgerr.New(pgerr.FeatureNotSupported, "the definition of table %q cannot be stored", table).WithDetail("%v", err)
	}
	if len(data) > maxDefinitionBytes {
		return pgerr.New(pgerr.ProgramLimitExceeded, "the definition of table %q with its indexes would exceed %d bytes", table, maxDefinitionBytes)
	}
	return nil
}
