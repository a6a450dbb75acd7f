package ddl

import (
	"context"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
)

// A PublishingSession is what Context.Env.Session must be for SET UNLOGGED, since publications are not in the catalog.
type PublishingSession interface {
	// IsListed reports whether a publication of a database names a table.
	IsListed(ctx context.Context, database, table catalog.TableID) (bool, error)
}

func (a *alterer) setUnlogged() error {
	t := a.table
	if t.Unlogged {
		return nil
	}
	listed, err := a.Env.Session.(PublishingSession).IsListed(a.Env.Context, a.Schema().DatabaseOf(t.Namespace).ID, t.ID)
	if listed {
		return pgerr.New(pgerr.NotInPrerequisiteState, "cannot change table %q to unlogged because it is part of a publication", t.Name).
			WithDetail("Unlogged relations cannot be replicated.")
	}
	t.Unlogged = true
	return err
}
