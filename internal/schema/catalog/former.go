package catalog

import (
	"fmt"
	"maps"
	"slices"

	"ledgerline/internal/base"
)

// FormerPrefix begins the key of each Former. An earlier release reads no such key, so nodes write them at any cluster
// version. The records are thus complete from the moment that the cluster version is wire.V7.
const FormerPrefix = "former/"

// A Former says what an object, a role or a counter was at a time. It is stored before or with the write that changes
// its subject, once that time has passed, and is true whether or not the write succeeds. So a subject's state at any
// moment is that of its first Former from then on, or else the present one. Package history reads and trims them.
type Former struct {
	At base.Timestamp
	// Job has reserved the subject, unless it is 0. A job may take several versions to install one transaction's DDL.
	Job int64 `json:",omitzero"`
	// ReservedAt is below the commit of the rows of that job's transaction, or 0 if it has no commit point. It needs no
	// format version, since an earlier release only reads these records.
	ReservedAt base.Timestamp `json:",omitzero"`

	// Object is nil if there was no object with that id.
	ObjectID TableID `json:",omitzero"`
	Object   *Table  `json:",omitempty"`

	// Role is nil if there was no role of that name. Its Grants have only the entries that the write changes.
	RoleName string `json:",omitzero"`
	Role     *Role  `json:",omitempty"`

	Counter *Position `json:",omitempty"`
}

// FormersFrom returns the least key of the Formers from a time on.
func FormersFrom(at base.Timestamp) string { return fmt.Sprintf("%s%020d/", FormerPrefix, at) }

// Key returns the key of the record in etcd.
func (f Former) Key() string {
	switch {
	case f.Counter != nil:
		return fmt.Sprintf("%scounter/%d/%d", FormersFrom(f.At), f.Counter.Sequence, f.Counter.Revision)
	case f.RoleName != "":
		return fmt.Sprint(FormersFrom(f.At), "role/", f.RoleName)
	}
	return fmt.Sprint(FormersFrom(f.At), "object/", f.ObjectID)
}

// Formers returns the records of the objects and roles that a backup would list otherwise after the edit than before.
func (e *Edit) Formers(before *Schema, at base.Timestamp) (all []Former) {
	for _, id := range e.changed {
		if old := before.forBackup(id); !sameDefinition(old, e.next.forBackup(id)) {
			if old != nil {
				old = before.tables[id].Clone()
				old.Alteration, old.Rewritten = nil, nil
			}
			all = append(all, Former{At: at, Job: before.reserverOf(id, Name{}), ObjectID: id, Object: old})
		}
	}
	for _, name := range e.roles {
		role := before.roles[name].withGrantsUnlike(e.next.roles[name])
		all = append(all, Former{At: at, Job: before.reserverOf(0, AllRoles), RoleName: name, Role: role})
	}
	return all
}

// reserverOf returns the job that has reserved an object or a name, or 0.
func (s *Schema) reserverOf(id TableID, name Name) int64 {
	for _, r := range s.reservations {
		if _, found := r.Needs[id]; found || slices.Contains(r.Names, name) {
			return r.Job
		}
	}
	return 0
}

// forBackup returns an object without the parts that no backup has, and that builds and TRUNCATE often change.
// It returns nil for an object that is missing or temporary.
func (s *Schema) forBackup(id TableID) *Table {
	t := s.tables[id]
	if t == nil || s.IsTemporary(t.Namespace) || t.Scope != nil && s.IsTemporary(id) {
		return nil
	}
	listed := *t
	listed.Revision, listed.Alteration, listed.Rewritten, listed.Indexes = 0, nil, nil, nil
	for _, ix := range t.Indexes {
		if bare := *ix; ix.State.Reads() && !ix.Hidden && ix.Replaces == 0 {
			bare.ID, bare.Origin, bare.ReadableAt, bare.Round, bare.Losses = 0, 0, 0, 0, 0
			bare.Precursors = nil
			listed.Indexes = append(listed.Indexes, &bare)
		}
	}
	return &listed
}

// withGrantsUnlike keeps a record small, since default privileges change a role with each new table. Either role may be nil.
func (r *Role) withGrantsUnlike(next *Role) *Role {
	if r == nil || next == nil {
		return r
	}
	former := *r
	former.Grants = map[TableID]Privileges{}
	for _, grants := range []map[TableID]Privileges{r.Grants, next.Grants} {
		for id := range grants {
			if r.Grants[id] != next.Grants[id] {
				former.Grants[id] = r.Grants[id]
			}
		}
	}
	return &former
}

// Before returns the objects and roles as they were before some records, which come oldest first.
// The result is only for listing definitions.
func (s *Schema) Before(formers []Former) *Schema {
	past, objects := s.Lasting("").successor(), map[TableID]*Table{}
	past.Version, past.reservations = s.Version, nil
	grants := map[string]map[TableID]Privileges{}
	for _, f := range slices.Backward(formers) {
		switch {
		case f.ObjectID != 0:
			objects[f.ObjectID] = f.Object
		case f.Role != nil:
			if grants[f.RoleName] == nil {
				grants[f.RoleName] = map[TableID]Privileges{}
				if later := past.roles[f.RoleName]; later != nil {
					maps.Copy(grants[f.RoleName], later.Grants)
				}
			}
			role := *f.Role
			role.Grants = grants[f.RoleName]
			maps.Copy(role.Grants, f.Role.Grants)
			past.roles[f.RoleName] = &role
		case f.RoleName != "":
			delete(past.roles, f.RoleName)
			delete(grants, f.RoleName)
		}
	}
	for id := range objects { // first, since a name may have passed from one object to another
		past.remove(id)
	}
	for _, id := range slices.Sorted(maps.Keys(objects)) {
		if t := objects[id]; t != nil {
			past.put(t)
		}
	}
	return past
}
