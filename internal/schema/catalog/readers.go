package catalog

import (
	"math"
	"reflect"

	"ledgerline/internal/base"
)

// Readers says since when each role has been allowed to read each relation, as far as one node has seen.
// The catalog keeps no such times, so a node notes when it moves to each version. It is immutable.
type Readers struct {
	schema  *Schema
	roles   map[string]readerTimes
	objects map[TableID]objectTimes
}

type readerTimes struct {
	created base.Timestamp
	granted map[TableID]base.Timestamp // SELECT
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
			same, granted := old != nil && old.ID == role.ID, map[TableID]base.Timestamp{}
			for id, held := range role.Grants {
				if held&Select != 0 {
					granted[id] = since(same, times.granted[id])
				}
			}
			times = readerTimes{since(same, times.created), granted}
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

// Since returns a time from which a role that is no superuser has been allowed to read a relation
// without a break. If it is not allowed to, that is the greatest timestamp.
func (r *Readers) Since(role *Role, id TableID) base.Timestamp {
	since := base.Timestamp(math.MaxInt64)
	t, current := r.schema.tables[id], r.schema.roles[role.Name]
	if t == nil || current == nil || current.ID != role.ID {
		return since
	}
	if t.Owner != 0 && t.Owner == role.ID {
		since = r.objects[id].owned
	}
	for _, name := range []string{role.Name, Everyone} {
		if granted, ok := r.roles[name].granted[id]; ok {
			since = min(since, granted)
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
