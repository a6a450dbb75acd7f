package catalog

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/cluster/control"
)

// Each table has a key of its own, so that a version costs what it changes and
// not what the catalog holds. Every version also writes the head key, once, so
// etcd's count of that key's writes tells which version is current.
const (
	prefix      = "catalog/"
	headKey     = prefix + "head"
	tablePrefix = prefix + "tables/"
	dropPrefix  = prefix + "drops/"
	rolePrefix  = prefix + "roles/"
	// Every version also writes the cluster version to formatKey, and a binary that does not support that format cannot
	// load the version. So a node that has been removed to end an upgrade, and still runs or wakes, gets no lease on a
	// schema that it would misread. A binary from before wire.V8 takes the number for a table, which it cannot decode.
	formatKey = prefix + "format"
)

type head struct {
	Version  uint64
	NextID   uint32
	LastDrop base.Timestamp `json:",omitempty"`

	Reservations []Reservation `json:",omitempty"`
	Setvals      uint64        `json:",omitzero"`
	Losses       uint64        `json:",omitzero"`
	Revision     wire.Version  `json:",omitzero"` // since wire.V6
	Founded      wire.Version  `json:",omitzero"` // since wire.V7
}

func tableKey(id TableID) string { return tablePrefix + fmt.Sprint(id) }

// ErrSuperseded reports an edit of a version that is no longer current.
var ErrSuperseded = errors.New("catalog: another version was published first")

// IsCurrent is the condition that version is the newest.
func IsCurrent(version uint64) clientv3.Cmp {
	return clientv3.Compare(clientv3.Version(headKey), "=", int64(version-firstVersion))
}

// FixedOps is what every version takes of a transaction's operations, whatever it changes.
const FixedOps = 1 + control.StampOps

// Ops returns the writes that publish the edit. They belong in one transaction
// that checks IsCurrent for the version before.
func (e *Edit) Ops() ([]clientv3.Op, error) {
	value, err := json.Marshal(head{e.next.Version, e.next.nextID, e.next.lastDrop, e.next.reservations, e.next.setvals, e.next.losses, e.next.revision, e.next.founded})
	if err != nil {
		return nil, err
	}
	ops := []clientv3.Op{clientv3.OpPut(headKey, string(value)), control.StampOp(formatKey)}
	for _, id := range slices.Sorted(maps.Keys(e.setvals)) {
		ops = append(ops, e.setvals[id].write())
	}
	for _, name := range slices.Compact(slices.SortedFunc(slices.Values(e.drops), Name.Compare)) {
		if at, ok := e.next.drops[name]; ok {
			ops = append(ops, clientv3.OpPut(dropPrefix+name.key(), fmt.Sprint(int64(at))))
		} else {
			ops = append(ops, clientv3.OpDelete(dropPrefix+name.key()))
		}
	}
	for _, name := range e.roles {
		if role := e.next.roles[name]; role != nil {
			value, _ := json.Marshal(role) // it has only plain fields
			ops = append(ops, clientv3.OpPut(rolePrefix+name, string(value)))
		} else {
			ops = append(ops, clientv3.OpDelete(rolePrefix+name))
		}
	}
	for _, id := range e.changed {
		key, t := tableKey(id), e.next.tables[id]
		if t == nil && id != PublicRecord { // which exists unless it is stored as null
			ops = append(ops, clientv3.OpDelete(key))
			continue
		}
		value, err := json.Marshal(t)
		if err != nil {
			return nil, fmt.Errorf("encoding table %s: %w", t.Name, err)
		}
		ops = append(ops, clientv3.OpPut(key, string(value)))
	}
	return ops, nil
}

// Commit publishes an edit with no regard for leases. It is for setting up a
// catalog that nobody is using; a live one changes through package change.
func Commit(ctx context.Context, etcd clientv3.KV, e *Edit) error {
	ops, err := e.Ops()
	if err != nil {
		return err
	}
	reply, err := etcd.Txn(ctx).If(IsCurrent(e.next.Version - 1)).Then(ops...).Commit()
	if err == nil && !reply.Succeeded {
		return ErrSuperseded
	}
	return err
}

// apply makes one change from etcd to a schema that nobody has seen yet.
func (s *Schema) apply(change control.Change) error {
	var dropped Name
	key, isDrop := strings.CutPrefix(change.Key, dropPrefix)
	if err := dropped.UnmarshalText([]byte(key)); err != nil {
		return err
	}
	role, isRole := strings.CutPrefix(change.Key, rolePrefix)
	switch {
	case isRole && change.Deleted:
		delete(s.roles, role)
		return nil
	case isRole:
		s.roles[role] = new(Role)
		return json.Unmarshal(change.Value, s.roles[role])
	case isDrop && change.Deleted:
		delete(s.drops, dropped)
		return nil
	case isDrop:
		at, err := strconv.ParseInt(string(change.Value), 10, 64)
		s.drops[dropped] = base.Timestamp(at)
		return err
	case change.Key == formatKey:
		var format wire.Version
		if err := json.Unmarshal(change.Value, &format); err != nil {
			return err
		}
		return wire.Supported().Check("the catalog", format)
	case change.Key == headKey:
		var h head
		err := json.Unmarshal(change.Value, &h)
		s.Version, s.nextID, s.lastDrop, s.reservations = h.Version, h.NextID, h.LastDrop, h.Reservations
		s.setvals, s.losses, s.revision, s.founded = h.Setvals, h.Losses, h.Revision, h.Founded
		return err
	case change.Deleted, string(change.Value) == "null":
		id, err := strconv.ParseUint(strings.TrimPrefix(change.Key, tablePrefix), 10, 32)
		s.remove(TableID(id))
		return err
	}
	t := new(Table)
	if err := json.Unmarshal(change.Value, t); err != nil {
		return err
	}
	s.put(t)
	s.sizes[t.ID] = len(change.Value)
	return nil
}
