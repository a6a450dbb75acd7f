package sql

import (
	"context"

	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/access"
	"ledgerline/internal/sql/plan"
)

// A statement is authorized when it begins. Two things act long after that, and so ask again: a portal that reads on,
// and the commit of a block's DDL.

// confirmPortal comes before a portal computes more rows. Its reader may be a routine's owner, and not the session's user.
func (b *txnBlock) confirmPortal(ctx context.Context, p *Portal) error {
	if err := b.confirmUser(ctx); err != nil {
		return err
	}
	planned := p.choice.Plan
	if planned == nil || planned.Writes != "" && planned.Writes != plan.LocksRows { // it has computed all its rows
		return nil
	}
	schema, err := planner{engine: b.engine, settings: b.settings, block: b}.schema(ctx)
	if err != nil {
		return err
	}
	if !b.user.Role(schema).Superuser {
		if err := b.checkConnect(schema); err != nil {
			return err
		}
	}
	return b.engine.rules.CheckStillReads(planned.Uses, p.reader, schema)
}

// checkConnect asks only of a client that it may connect: not of a job, and not of the owner as which a routine runs.
func (b *txnBlock) checkConnect(schema *catalog.Schema) error {
	if b.internal {
		return nil
	}
	return b.user.CheckConnect(schema, b.settings.Planner.Path.DatabaseName())
}

// A claim is a right on which a block's DDL rests.
type claim struct {
	user   access.User
	object catalog.TableID
	right  access.Right
}

// noteClaims follows a DDL statement of a user that is no superuser. It goes by what the edit has changed, and so misses no
// kind of statement. A right that the block has given itself needs no claim: the statement that gave it has one.
func (b *txnBlock) noteClaims(user access.User, edit *catalog.Edit) {
	before, after := edit.Previous(), edit.Schema()
	note := func(t *catalog.Table, right access.Right) {
		if t == nil {
			return
		}
		t = before.Published().ObjectByID(t.ID)
		if t == nil || user.CheckHas(before.Published(), t, right) != nil {
			return
		}
		if b.claims == nil {
			b.claims = map[claim]struct{}{}
		}
		b.claims[claim{user, t.ID, right}] = struct{}{}
	}
	noteOwned := func(t *catalog.Table) {
		note(t, access.Right{Owns: true})
		if t != nil && t.Scope == nil {
			note(before.Scope(t.Namespace), access.Right{All: catalog.Usage})
		}
	}
	for _, id := range edit.Touched() {
		old, t := before.ObjectByID(id), after.ObjectByID(id)
		if old != t {
			noteOwned(old)
		}
		if t != nil && !t.IsDatabase() && (old == nil || old.Namespace != t.Namespace) {
			note(before.Scope(t.Namespace), access.Right{All: catalog.Create})
		}
	}
	for _, change := range after.RoleChanges()[len(before.RoleChanges()):] {
		for _, id := range change.Tables {
			noteOwned(before.ObjectByID(id))
		}
	}
}

// checkClaims returns an error if a user has lost a right on which the block's DDL rests.
func (b *txnBlock) checkClaims(published *catalog.Schema) error {
	for c := range b.claims {
		if t := published.ObjectByID(c.object); t != nil {
			if err := c.user.CheckHas(published, t, c.right); err != nil {
				return err
			}
		}
	}
	return nil
}
