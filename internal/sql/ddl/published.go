package ddl

import (
	"context"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
)

// A PublishingSession is what Context.Env.Session must be for ALTER TABLE, since publications are not in the catalog.
type PublishingSession interface {
	// IsListed reports whether a publication of a database names a table.
	IsListed(ctx context.Context, database, table catalog.TableID) (bool, error)
	// IsDivided reports whether a publication has a part of a table.
	IsDivided(ctx context.Context, schema *catalog.Schema, t *catalog.Table) (bool, error)
}

// checkParts refuses at once what would stop a divided feed (feed.checkParts).
func (a *alterer) checkParts() error {
	if a.table.PlacesRowsLike(a.old) {
		return nil
	}
	divided, err := a.Env.Session.(PublishingSession).IsDivided(a.Env.Context, a.Schema(), a.old)
	if divided {
		return pgerr.New(pgerr.NotInPrerequisiteState, "cannot give table %q another primary key while a publication has a part of it", a.old.Name).
			WithDetail("Its rows would move between parts, which are read in no common order.").
			WithHint("Leave the table out of those publications until their consumers have passed the change. Then copy it again.")
	}
	return err
}

func (a *alterer) setUnlogged() error {
	t := a.table
	if t.Unlogged {
		return nil
	}
	listed, err := a.Env.Session.(PublishingSession).IsListed(a.Env.Context, a.Schema().DatabaseOf(t.Namespace).ID, t.ID)
	if err == nil && !listed { // when it came back, nothing could tell a divided feed which rows its copy still has
		listed, err = a.Env.Session.(PublishingSession).IsDivided(a.Env.Context, a.Schema(), a.old)
	}
	if listed {
		return pgerr.New(pgerr.NotInPrerequisiteState, "cannot change table %q to unlogged because it is part of a publication", t.Name).
			WithDetail("Unlogged relations cannot be replicated.")
	}
	t.Unlogged = true
	return err
}
