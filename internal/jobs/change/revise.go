package change

import (
	"ledgerline/internal/base"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/schema/catalog"
)

type reviseState struct {
	Revision wire.Version `json:",omitzero"`
}

// A reviseJob raises the catalog's revision or, if it has a table, marks its check as NOT VALID. See migrate.go.
type reviseJob struct {
	basicJob
	*reviseState
}

func (j reviseJob) transition(e *catalog.Edit, _ base.Timestamp) (*gcRecord, error) {
	if t := e.Schema().TableByID(j.Table); t != nil {
		if err := checkIdle(e.Schema(), t, t.Primary()); err != nil {
			return nil, err
		}
		t = t.Clone()
		for i, check := range t.Checks {
			if check.Name == j.Name && check.State == catalog.Valid && check.Expr.DiffersIn(e.Schema().Revision()) {
				t.Checks[i].State = catalog.NotValid
			}
		}
		t.Revision++ // so that no open transaction installs the definition that it has read
		e.Put(t)
	}
	e.SetRevision(max(e.Schema().Revision(), j.Revision))
	j.InFinalState = true
	return nil, nil
}
