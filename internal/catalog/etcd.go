package catalog

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/clock"
	"ledgerline/internal/control"
)

// Each table has a key of its own, so that a version costs what it changes and
// not what the catalog holds. Every version also writes the head key, once, so
// etcd's count of that key's writes tells which version is current.
const (
	prefix      = "catalog/"
	headKey     = prefix + "head"
	tablePrefix = prefix + "tables/"
)

type head struct {
	Version  uint64
	NextID   uint32
	LastDrop clock.Timestamp `json:",omitempty"`
}

func tableKey(id TableID) string { return tablePrefix + fmt.Sprint(id) }

// ErrSuperseded reports an edit of a version that is no longer current.
var ErrSuperseded = errors.New("catalog: another version was published first")

// IsCurrent is the condition that version is the newest.
func IsCurrent(version uint64) clientv3.Cmp {
	return clientv3.Compare(clientv3.Version(headKey), "=", int64(version-firstVersion))
}

// Ops returns the writes that publish the edit. They belong in one transaction
// that checks IsCurrent for the version before.
func (e *Edit) Ops() ([]clientv3.Op, error) {
	value, err := json.Marshal(head{e.next.Version, e.next.nextID, e.next.lastDrop})
	if err != nil {
		return nil, err
	}
	ops := []clientv3.Op{clientv3.OpPut(headKey, string(value))}
	for _, id := range e.changed {
		key, t := tableKey(id), e.next.tables[id]
		if t == nil {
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
	switch {
	case change.Key == headKey:
		var h head
		err := json.Unmarshal(change.Value, &h)
		s.Version, s.nextID, s.lastDrop = h.Version, h.NextID, h.LastDrop
		return err
	case change.Deleted:
		id, err := strconv.ParseUint(strings.TrimPrefix(change.Key, tablePrefix), 10, 32)
		s.remove(TableID(id))
		return err
	}
	t := new(Table)
	if err := json.Unmarshal(change.Value, t); err != nil {
		return err
	}
	s.put(t)
	return nil
}
