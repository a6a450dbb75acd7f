package catalog

import (
	"cmp"
	"math"
	"reflect"

	"ledgerline/internal/base"
)

// Readers says since when each role has had each privilege on each relation, as far as one node has seen.
// The catalog keeps no such times, so a node notes when it moves to each version. It is immutable.
type Readers struct {
	schema  *Schema
	roles   map[string]readerTimes
	objects map[TableID]objectTimes
}

type readerTimes struct {
	created base.Timestamp
	joined  map[RoleRef]base.Timestamp
	granted map[privilegeOn]base.Timestamp
}

type privilegeOn struct {
	relation  TableID
	privilege Privileges // just one
}

type objectTimes struct {
	owned   base.Timestamp // by its present owner
	defined base.Timestamp // as it is now, if it is a view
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
				for privilege := Select; privilege <= held; privilege <<= 1 {
					if key := (privilegeOn{id, privilege}); held&privilege != 0 {
						granted[key] = since(same, times.granted[key])
					}
				}
			}
			joined := map[RoleRef]base.Timestamp{}
			for _, group := range role.MemberOf {
				joined[group] = since(same, times.joined[group])
			}
			times = readerTimes{since(same, times.created), joined, granted}
		}
		next.roles[name] = times
	}
	for id, t := range s.tables {
		if t.Owner == 0 && t.View == nil {
			continue
		}
		old, times := r.schema.tables[id], r.objects[id]
		if old != t {
			times.owned = since(old != nil && old.Owner == t.Owner, times.owned)
			times.defined = since(old != nil && reflect.DeepEqual(old.View, t.View), times.defined)
		}
		next.objects[id] = times
	}
	return next, gained
}

// Since returns a time from which a role that is no superuser has had some privileges on a relation
// without a break. If it lacks one, that is the greatest timestamp.
func (r *Readers) Since(role *Role, id TableID, privileges Privileges) (since base.Timestamp) {
	for privilege := Select; privilege <= privileges; privilege <<= 1 {
		if privileges&privilege != 0 {
			since = max(since, r.sinceOne(role, id, privilege))
		}
	}
	return since
}

func (r *Readers) sinceOne(role *Role, id TableID, privilege Privileges) base.Timestamp {
	since := base.Timestamp(math.MaxInt64)
	t, current := r.schema.tables[id], r.schema.roles[role.Name]
	if t == nil || current == nil || current.ID != role.ID {
		return since
	}
	since = r.sinceOwn(&Role{Name: Everyone}, t, privilege)
	var joined base.Timestamp // the last of the memberships so far, which is late enough for any way to the next group
	for group := range r.schema.WithGroups(current) {
		since = min(since, max(joined, r.sinceOwn(group, t, privilege)))
		for _, at := range r.roles[group.Name].joined {
			joined = max(joined, at)
		}
	}
	if t.View != nil { // an earlier definition may have hidden more
		for _, view := range append(r.schema.ViewsUnder(t), t) {
			if view.View != nil {
				since = max(since, r.objects[view.ID].defined)
			}
		}
	}
	return max(since, r.roles[role.Name].created)
}

// sinceOwn leaves out what a role has as a member of others.
func (r *Readers) sinceOwn(role *Role, t *Table, privilege Privileges) base.Timestamp {
	since := cmp.Or(r.roles[role.Name].granted[privilegeOn{t.ID, privilege}], math.MaxInt64)
	if t.Owner != 0 && t.Owner == role.ID {
		return min(since, r.objects[t.ID].owned)
	}
	return since
}
