package sql

import (
	"context"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
)

// A session knows its database and its temporary tables by their names. Those can come to mean others behind its back: nobody
// sees the sessions of a silent node, and a removed node loses its temporary tables even if it runs. The session then ends.

// A home is what those names have meant so far.
type home struct {
	name         string // of the database
	database     catalog.TableID
	hasTemporary bool   // the session has a committed namespace there
	version      uint64 // of the newest schema that has said so
}

var (
	errDatabaseReplaced = pgerr.New(pgerr.AdminShutdown, "terminating connection because another database has taken the name of its own")
	errTemporaryDropped = pgerr.New(pgerr.AdminShutdown, "terminating connection because its temporary tables have been dropped")
)

// noteMove lets a superuser's session change its database.
func (b *txnBlock) noteMove() {
	if name := b.settings.Planner.Path.Database; name != b.home.name {
		b.home = home{name: name}
	}
}

// checkHome comes before any name is looked up in a schema.
func (b *txnBlock) checkHome(schema *catalog.Schema) error {
	b.noteMove()
	h, published := &b.home, schema.Published()
	if published.Version <= h.version {
		return nil
	}
	database, hasTemporary := published.Database(h.name), b.hasTemporaryIn(published)
	var lost *pgerr.Error
	switch {
	case database == nil || database != schema.Database(h.name): // no name means anything, or the block has itself renamed it
		return nil
	case h.database != 0 && h.database != database.ID:
		lost = errDatabaseReplaced
	case h.hasTemporary && !hasTemporary:
		lost = errTemporaryDropped
	default:
		h.database, h.hasTemporary, h.version = database.ID, hasTemporary, published.Version
		return nil
	}
	b.notices.client.Terminate(lost)
	return lost
}

func (b *txnBlock) hasTemporaryIn(schema *catalog.Schema) bool {
	path := catalog.Path{Database: b.home.name, Temporary: b.settings.Planner.Path.Temporary}
	return path.Temporary != "" && schema.Namespace(path, path.Temporary) != nil
}

// commitDDLAtHome is commitDDL, and notes whether that has made or dropped the session's namespace.
func (b *txnBlock) commitDDLAtHome(ctx context.Context) error {
	private := b.txn.PrivateSchema()
	had, has := b.hasTemporaryIn(private.Published()), b.hasTemporaryIn(private)
	err := b.commitDDL(ctx)
	if had != has && (err == nil || had && pgerr.Is(err, pgerr.CompletionUnknown)) {
		b.home.hasTemporary = has
	}
	return err
}
