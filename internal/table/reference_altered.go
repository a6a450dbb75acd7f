package table

import (
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table/writeset"
)

// A commit checks a foreign key against the net change from the committed rows, since those meet it. That is not
// enough once the transaction has altered one of the key's tables. A rewrite inserts rows anew, and a validation
// counts the transaction's own. So stored children may rest on any version of those, and each is checked.

func (t *Txn) hasAltered(fk *foreignKey) bool {
	return t.ddl != nil && (t.ddl.schema.Drafts(fk.parent.ID) || t.ddl.schema.Drafts(fk.child.ID))
}

// appendOwnRemovals appends the keys that the transaction has taken from its own rows. An action has seen to the children of any other.
func (t *Txn) appendOwnRemovals(removals []removal, fk *foreignKey) ([]removal, error) {
	if !t.hasAltered(fk) {
		return removals, nil
	}
	listed := map[string]bool{}
	for _, r := range removals {
		listed[string(r.encoded)] = true
	}
	var own []removal
	b := &t.buffer
	for rows, position := b.Find(fk.parent), b.Len()-1; position >= t.keyChecks.exemptWrites(fk); position-- {
		w := b.At(position)
		if w.Table != rows || w.Previous() == writeset.None {
			continue
		}
		r, err := fk.removalBy(b, position, b.At(w.Previous()).Row)
		if err != nil {
			return nil, err
		}
		if r.encoded != nil && fk.actionFor(r) == catalog.NoAction && !listed[string(r.encoded)] {
			own, listed[string(r.encoded)] = append(own, r), true
		}
	}
	own, err := t.withoutHeldKeys(fk, own)
	return append(removals, own...), err
}

// finalReference returns the reference that the commit must check for a child's last write, or nil.
func (t *Txn) finalReference(fk *foreignKey, position int) (keyValue, error) {
	b := &t.buffer
	value, err := fk.addedReference(b, position, 0)
	if !t.hasAltered(fk) {
		return value, err
	}
	for at := position; value == nil && err == nil && at >= t.keyChecks.exemptWrites(fk) && b.At(at).Previous() != writeset.None; {
		at = b.At(at).Previous()
		value, err = fk.newReference(b.At(at).Row, b.At(position).Row)
	}
	return value, err
}
