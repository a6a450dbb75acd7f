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

	"ledgerline/internal/base"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/kv/hashspace"
	"ledgerline/internal/kv/placement/balance"
)

const (
	prefix      = "placement/"
	editedKey   = prefix + "edited"
	foundingKey = prefix + "founding"
	shardPrefix = prefix + "shards/"
	splitPrefix = prefix + "new-shards/"
	statePrefix = prefix + "states/"
	packedKey   = "packed-placement"

	// editsPerCommit keeps a transaction below etcd's default limit of 128 operations.
	editsPerCommit = 100
)

var errRaced = errors.New("the shard map changed meanwhile")

// A view is an immutable copy of the map at one revision.
type view struct {
	founding    layout // by shard ID, like assignments
	shards      *hashspace.Layout
	assignments []balance.Assignment
	states      map[base.NodeID]State
	splits      []Split // in the order of their children
	gone        []bool  // by shard ID
	unfounded   []base.ShardID
	revision    int64 // of the latest change in it
	edits       int64 // how many there have been: the version of editedKey
}

// A layout has the nodes of each shard.
type layout [][]base.NodeID

// Wire implements wire.Message.
func (l *layout) Wire(c *wire.Codec) { wire.Slice(c, (*[][]base.NodeID)(l), wireNodes) }

func wireNodes(c *wire.Codec, nodes *[]base.NodeID) {
	wire.Slice(c, nodes, wire.Uint)
	if len(*nodes) == 0 {
		c.Fail()
	}
}

type storedAssignment balance.Assignment

// Wire implements wire.Message.
func (w *storedAssignment) Wire(c *wire.Codec) {
	wireNodes(c, &w.Nodes)
	wire.Slice(c, &w.Arriving, wire.Uint)
	wire.Slice(c, &w.Leaving, wire.Uint)
}

func setAssignment(shard int, assignment balance.Assignment) clientv3.Op {
	return clientv3.OpPut(fmt.Sprint(shardPrefix, shard), string(wire.Marshal((*storedAssignment)(&assignment))))
}

func setState(node base.NodeID, state State) clientv3.Op {
	return clientv3.OpPut(fmt.Sprint(statePrefix, node), state.String())
}

// commit writes edits that were computed from v, if the guards hold. If another node edits the map
// meanwhile, it fails, possibly after writing some of them.
func (v *view) commit(ctx context.Context, plane *control.Plane, edits []clientv3.Op, guards ...clientv3.Cmp) error {
	revision := v.revision
	for some := range slices.Chunk(edits, editsPerCommit) {
		unchanged := clientv3.Compare(clientv3.ModRevision(editedKey), "<", revision+1)
		response, err := plane.Txn(ctx).If(append(guards, unchanged)...).Then(announced(some...)...).Commit()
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

// refreshed returns v with the changes that etcd has had since.
func (v *view) refreshed(ctx context.Context, plane *control.Plane) (*view, error) {
	if v.founding != nil {
		// Check one key first: to find which under the prefix have changed, etcd reads them all.
		response, err := plane.Get(ctx, editedKey, clientv3.WithMinModRev(v.revision+1))
		if err != nil || len(response.Kvs) == 0 {
			return v, err
		}
		if next, ok := v.afterEdit(changesOf(response)[0]); ok {
			return next, nil
		}
	}
	changed, err := scan(ctx, plane, v.revision)
	if err != nil {
		return nil, err
	}
	return v.with(changed)
}

// with returns v after some changes. It relies on the keys' order: the founding key, then the splits, and then the shards.
func (v *view) with(changed changes) (*view, error) {
	next := &view{
		founding: slices.Clip(v.founding), splits: slices.Clone(v.splits), shards: v.shards, assignments: slices.Clone(v.assignments),
		states: map[base.NodeID]State{}, revision: v.revision, edits: v.edits,
	}
	maps.Copy(next.states, v.states)
	for _, change := range changed {
		if change.Key == editedKey {
			next.edits = change.Version
		} else if err := next.apply(change.Key, change.Value, change.Revision); err != nil {
			return nil, fmt.Errorf("etcd key %s: %w", change.Key, err)
		}
		next.revision = max(next.revision, change.Revision)
	}
	if next.founding != nil {
		next.deriveFromSplits()
	}
	return next, nil
}

func (v *view) apply(key string, value []byte, revision int64) error {
	if key == foundingKey {
		err := wire.Unmarshal(value, &v.founding)
		for _, nodes := range v.founding {
			v.assignments = append(v.assignments, balance.Assignment{Nodes: nodes})
		}
		v.shards = hashspace.Even(len(v.founding))
		return err
	}
	n, err := strconv.ParseUint(path.Base(key), 10, 32)
	switch {
	case err != nil:
		return err
	case strings.HasPrefix(key, splitPrefix):
		return v.applySplit(value, revision)
	case strings.HasPrefix(key, statePrefix):
		for state := range Removed + 1 {
			if state.String() == string(value) {
				v.states[base.NodeID(n)] = state
				return nil
			}
		}
		return errors.New("no such state")
	case n >= uint64(len(v.assignments)):
		return errors.New("no such shard")
	}
	v.assignments[n] = balance.Assignment{}
	return wire.Unmarshal(value, (*storedAssignment)(&v.assignments[n]))
}
