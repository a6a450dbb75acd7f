package catalog

import (
	"cmp"
	"math"
	"reflect"

	"ledgerline/internal/base"
)

// Readers says since when each role has had each privilege on each object, as far as one node has seen.
// The catalog keeps no such times, so a node notes when it moves to each version. It is immutable.
type Readers struct {
	schema  *Schema
	roles   map[string]readerTimes
	objects map[TableID]objectTimes
}

type readerTimes struct {
	created  base.Timestamp
	promoted base.Timestamp // if it is a superuser
	joined   map[RoleRef]base.Timestamp
	granted  map[privilegeOn]base.Timestamp
}

type privilegeOn struct {
	relation  TableID
	privilege Privileges // just one
}

type objectTimes struct {
	owned   base.Timestamp                 // by its present owner
	defined base.Timestamp                 // as it is now, if it is a view
	moved   base.Timestamp                 // to its present namespace; 0 if the node knows of no other
	granted map[privilegeOf]base.Timestamp // if it is a scope, which keeps its own grants
}

type privilegeOf struct {
	role      uint32     // 0 for Everyone
	privilege Privileges // just one
}

const never = base.Timestamp(math.MaxInt64)

// each yields the privileges of a set, one at a time.
func (p Privileges) each(yield func(Privileges) bool) {
	for one := Select; one <= p; one <<= 1 {
		if p&one != 0 && !yield(one) {
			return
		}
	}
}

// Next returns the Readers of a later version, which was published before now. r may be nil.
// gained reports whether anybody's time is now.
func (r *Readers) Next(s *Schema, now base.Timestamp) (next *Readers, gained bool) {
	if r == nil || s.Version != r.schema.Version+1 { // anything may have been revoked in the versions between
		r = &Readers{schema: new(Schema)}
	}
	since := func(unchanged bool, known base.Timestamp) base.Timestamp {
		if unchanged && known != 0 {
			return known
		}
		gained = true
		return now
	}
	next = &Readers{s, make(map[string]readerTimes, len(s.roles)), map[TableID]objectTimes{}}
	for name, role := range s.roles {
		old, times := r.schema.roles[name], r.roles[name]
		if old != role {
			same, granted := old != nil && old.ID == role.ID, map[privilegeOn]base.Timestamp{}
			for id, held := range role.Grants {
				for privilege := range held.each {
					key := privilegeOn{id, privilege}
					granted[key] = since(same, times.granted[key])
				}
			}
			joined := map[RoleRef]base.Timestamp{}
			for _, group := range role.MemberOf {
				joined[group] = since(same, times.joined[group])
			}
			times = readerTimes{since(same, times.created), since(same && old.Superuser == role.Superuser, times.promoted), joined, granted}
		}
		next.roles[name] = times
	}
	for id, t := range s.tables {
		old, times := r.schema.tables[id], r.objects[id]
		if old != nil && old.Namespace != t.Namespace {
			times.moved = since(false, 0)
		}
		if t.Owner == 0 && t.View == nil && t.Scope == nil && times.moved == 0 {
			continue
		}
		if old != t {
			times.owned = since(old != nil && old.Owner == t.Owner && (t.Scope == nil || old.Scope.OfDatabaseOwner == t.Scope.OfDatabaseOwner), times.owned)
			times.defined = since(old != nil && reflect.DeepEqual(old.View, t.View), times.defined)
		}
		if old != t && t.Scope != nil {
			granted := map[privilegeOf]base.Timestamp{}
			note := func(role uint32, held Privileges) {
				for privilege := range held.each {
					key := privilegeOf{role, privilege}
					granted[key] = since(true, times.granted[key])
				}
			}
			note(0, t.Scope.Everyone)
			for role, held := range t.Scope.Grants {
				note(role, held)
			}
			times.granted = granted
		}
		next.objects[id] = times
	}
	return next, gained
}

// Since returns a time from which a role has had some privileges on an object without a break, and all else that it takes to use
// them: USAGE of the object's namespace and, for a view, its owner's privileges. If the role lacks one, that is the greatest timestamp.
func (r *Readers) Since(role *Role, id TableID, privileges Privileges) (since base.Timestamp) {
	if privileges == 0 {
		return 0
	}
	t := r.schema.tables[id]
	for privilege := range privileges.each {
		since = max(since, r.sinceHeld(role, t, privilege))
	}
	if since == never || t.Scope != nil {
		return since
	}
	since = max(since, r.objects[id].moved, r.sinceHeld(role, r.schema.Scope(t.Namespace), Usage))
	for _, view := range r.schema.ViewsExpanded(t) {
		since = max(since, r.objects[view.ID].defined, r.objects[view.ID].owned) // an earlier definition or owner may have hidden more
		for _, binding := range view.View.Relations {
			since = max(since, r.sinceHeld(r.schema.ActingOwner(view), r.schema.tables[binding.ID], Select))
		}
	}
	return since
}

// sinceHeld is about one privilege on one object. The role and the object may be nil.
func (r *Readers) sinceHeld(role *Role, t *Table, privilege Privileges) base.Timestamp {
	if role == nil || t == nil {
		return never
	}
	current, times := r.schema.roles[role.Name], r.roles[role.Name]
	if current == nil || current.ID != role.ID {
		return never
	}
	if t.Scope != nil && t.Scope.Node != 0 { // only its own session can name a temporary namespace
		return times.created
	}
	since := r.sinceOwn(&Role{Name: Everyone}, t, privilege)
	if current.Superuser {
		since = min(since, times.promoted)
	}
	var joined base.Timestamp // the last of the memberships so far, which is late enough for any way to the next group
	for group := range r.schema.WithGroups(current) {
		since = min(since, max(joined, r.sinceOwn(group, t, privilege)))
		for _, at := range r.roles[group.Name].joined {
			joined = max(joined, at)
		}
	}
	return max(since, times.created)
}

// sinceOwn leaves out what a role has as a member of others.
func (r *Readers) sinceOwn(role *Role, t *Table, privilege Privileges) base.Timestamp {
	since := cmp.Or(r.roles[role.Name].granted[privilegeOn{t.ID, privilege}], r.objects[t.ID].granted[privilegeOf{role.ID, privilege}], never)
	if record := r.schema.ownedWith(t); record.Owner != 0 && record.Owner == role.ID {
		return min(since, max(r.objects[t.ID].owned, r.objects[record.ID].owned))
	}
	return since
}
