package placement

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/control"
	"ledgerline/internal/placement/balance"
	"ledgerline/internal/transport"
	"ledgerline/internal/wire"
)

const (
	prefix      = "placement/"
	editedKey   = prefix + "edited"
	foundingKey = prefix + "founding"
	shardPrefix = prefix + "shards/"
	statePrefix = prefix + "states/"

	// editsPerCommit keeps a transaction below etcd's default limit of 128 operations.
	editsPerCommit = 100
)

var errRaced = errors.New("the shard map changed meanwhile")

// A view is the map at one moment. It never changes.
type view struct {
	founding layout
	wishes   []balance.Wish
	states   map[transport.NodeID]State

	revision int64             // of the latest change in it
	records  map[string]record // what it was made from, by key
	replaced chan struct{}     // closed when its Map has a newer one
}

// A record is the value of one of the map's keys. None is ever deleted.
type record struct {
	key      string
	value    []byte
	revision int64
}

// Wire implements wire.Message.
func (r *record) Wire(c *wire.Codec) {
	c.String(&r.key)
	c.Bytes(&r.value)
	wire.Int(c, &r.revision)
}

// A layout has the nodes of each shard.
type layout [][]transport.NodeID

// Wire implements wire.Message.
func (l *layout) Wire(c *wire.Codec) { wire.Slice(c, (*[][]transport.NodeID)(l), wireNodes) }

func wireNodes(c *wire.Codec, nodes *[]transport.NodeID) {
	if wire.Slice(c, nodes, wire.Uint); len(*nodes) == 0 {
		c.Fail()
	}
}

type storedWish balance.Wish

// Wire implements wire.Message.
func (w *storedWish) Wire(c *wire.Codec) {
	wireNodes(c, &w.Nodes)
	wire.Slice(c, &w.Arriving, wire.Uint)
	wire.Slice(c, &w.Leaving, wire.Uint)
}

func setWish(shard int, wish balance.Wish) clientv3.Op {
	return clientv3.OpPut(fmt.Sprint(shardPrefix, shard), string(wire.Marshal((*storedWish)(&wish))))
}

func setState(node transport.NodeID, state State) clientv3.Op {
	return clientv3.OpPut(fmt.Sprint(statePrefix, node), state.String())
}

// commit makes edits that were worked out from v, under some more conditions. It
// fails, perhaps after making some, if another node edits the map meanwhile.
func (v *view) commit(ctx context.Context, plane *control.Plane, edits []clientv3.Op, guards ...clientv3.Cmp) error {
	revision := v.revision
	for some := range slices.Chunk(edits, editsPerCommit) {
		unchanged := clientv3.Compare(clientv3.ModRevision(editedKey), "<", revision+1)
		response, err := plane.Txn(ctx).If(append(guards, unchanged)...).Then(append(some, clientv3.OpPut(editedKey, ""))...).Commit()
		if err != nil {
			return err
		}
		if !response.Succeeded {
			return errRaced
		}
		revision = response.Header.Revision
	}
	return nil
}

// refreshed returns the view with what etcd has had since. The founding layout
// sorts before its edits.
func (v *view) refreshed(ctx context.Context, plane *control.Plane) (*view, error) {
	if v.founding != nil {
		// To find that no other key has changed, etcd would have to read them all.
		response, err := plane.Get(ctx, editedKey, clientv3.WithMinModRev(v.revision+1))
		if err != nil || len(response.Kvs) == 0 {
			return v, err
		}
	}
	response, err := plane.Get(ctx, prefix, clientv3.WithPrefix(), clientv3.WithMinModRev(v.revision+1))
	if err != nil {
		return nil, err
	}
	var records []record
	for _, kv := range response.Kvs {
		records = append(records, record{string(kv.Key), kv.Value, kv.ModRevision})
	}
	return v.with(records)
}

// since returns what a view of an earlier revision lacks.
func (v *view) since(revision int64) (records []record) {
	for _, r := range v.records {
		if r.revision > revision {
			records = append(records, r)
		}
	}
	return records
}

// with returns the view with some newer records.
func (v *view) with(records []record) (*view, error) {
	next := &view{
		founding: v.founding, wishes: slices.Clone(v.wishes), states: map[transport.NodeID]State{},
		revision: v.revision, records: map[string]record{}, replaced: make(chan struct{}),
	}
	maps.Copy(next.states, v.states)
	maps.Copy(next.records, v.records)
	for _, r := range records {
		if err := next.apply(r); err != nil {
			return nil, fmt.Errorf("etcd key %s: %w", r.key, err)
		}
		next.records[r.key], next.revision = r, max(next.revision, r.revision)
	}
	return next, nil
}

func (v *view) apply(r record) error {
	switch r.key {
	case editedKey:
		return nil
	case foundingKey:
		err := wire.Unmarshal(r.value, &v.founding)
		for _, nodes := range v.founding {
			v.wishes = append(v.wishes, balance.Wish{Nodes: nodes})
		}
		return err
	}
	n, err := strconv.ParseUint(path.Base(r.key), 10, 32)
	switch {
	case err != nil:
		return err
	case strings.HasPrefix(r.key, statePrefix):
		for state := range Removed + 1 {
			if state.String() == string(r.value) {
				v.states[transport.NodeID(n)] = state
				return nil
			}
		}
		return errors.New("no such state")
	case n >= uint64(len(v.wishes)):
		return errors.New("no such shard")
	}
	v.wishes[n] = balance.Wish{}
	return wire.Unmarshal(r.value, (*storedWish)(&v.wishes[n]))
}
