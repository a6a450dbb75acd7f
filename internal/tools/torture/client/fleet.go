package client

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

// This file has the queries about nodes and shards that the nemesis and the operator need.

// maxAsked bounds the nodes that are asked the same thing at once.
const maxAsked = 5

// A Shard is a row of ledgerline.shards.
type Shard struct {
	ID       int
	Leader   int // zero if it has none
	Replicas []int
}

const selectShards = "SELECT id, leader, replicas::text FROM ledgerline.shards"

func parseShards(rows [][]string) (shards []Shard) {
	for _, row := range rows {
		shard := Shard{ID: int(number(row[0])), Leader: int(number(row[1]))}
		for replica := range strings.SplitSeq(strings.Trim(row[2], "{}"), ",") {
			shard.Replicas = append(shard.Replicas, int(number(replica)))
		}
		shards = append(shards, shard)
	}
	return shards
}

// Leaders returns the id of each shard's leader, according to the first node that answers.
func (c *Clients) Leaders(ctx context.Context) (ids []int) {
	for _, shard := range c.shardsAtOnce(ctx, "leader IS NOT NULL") {
		ids = append(ids, shard.Leader)
	}
	return ids
}

// HotNodes returns the leaders and the replicas of the rows that all writers contend for, as
// last reported by any node. Among hundreds of shards, few others matter as much.
func (c *Clients) HotNodes(ctx context.Context) (leaders, replicas []int) {
	var ids []string
	for _, t := range c.tables {
		for _, key := range slices.Concat(t.hot(), t.serial()) {
			ids = append(ids, fmt.Sprintf("ledgerline.shard_of('%s', %d)", t.name, key))
		}
	}
	if shards := c.shardsAtOnce(ctx, "leader IS NOT NULL AND id IN ("+strings.Join(ids, ", ")+")"); shards != nil {
		c.hotShards.Store(&shards)
	}
	if shards := c.hotShards.Load(); shards != nil {
		for _, shard := range *shards {
			leaders, replicas = append(leaders, shard.Leader), append(replicas, shard.Replicas...)
		}
	}
	return leaders, replicas
}

// coldKeysLedBy returns a few cold keys whose shards the node leads. If more were locked,
// every writer would soon be waiting for one of them.
func (c *Clients) coldKeysLedBy(ctx context.Context, t *table, leader int) (keys []int) {
	const maxKeys = 2
	led := []string{"-1"}
	for _, shard := range c.shardsAtOnce(ctx, fmt.Sprint("leader = ", leader)) {
		led = append(led, fmt.Sprint(shard.ID))
	}
	s := c.newSession(c.newRandom())
	defer s.close()
	rows, err := s.ask(fmt.Sprintf("SELECT n FROM generate_series(%d, %d) AS n WHERE ledgerline.shard_of('%s', n) IN (%s) LIMIT %d",
		t.cold()[0], t.cold()[coldKeys-1], t.name, strings.Join(led, ", "), maxKeys))
	s.expect(err, "shard_of")
	for _, row := range rows {
		keys = append(keys, int(number(row[0])))
	}
	return keys
}

// Gateways returns the ids of the nodes that have writers.
func (c *Clients) Gateways() (ids []int) {
	for _, n := range c.gateways {
		ids = append(ids, n.id)
	}
	return ids
}

func (c *Clients) shardsAtOnce(ctx context.Context, condition string) []Shard {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout/2)
	defer cancel()
	answers := make(chan [][]string, maxAsked)
	for _, i := range rand.Perm(len(c.nodes))[:min(maxAsked, len(c.nodes))] {
		go func() {
			conn := &connection{node: c.nodes[i]}
			defer conn.close()
			if rows, err := conn.query(ctx, selectShards+" WHERE "+condition); err == nil {
				answers <- rows
			}
		}()
	}
	select {
	case rows := <-answers:
		return parseShards(rows)
	case <-ctx.Done():
		return nil
	}
}

// A Member is a row of ledgerline.nodes.
type Member struct {
	ID               int
	Address, State   string
	Live, Etcd       bool
	Replicas, Moving int
}

// A Console is an operator's connections, for one goroutine.
type Console struct{ session *session }

// NewConsole returns a console, which must be closed.
func (c *Clients) NewConsole() Console { return Console{c.newSession(c.newRandom())} }

// Close closes its connections.
func (c Console) Close() { c.session.close() }

// Members lists the nodes.
func (c Console) Members() (members []Member, err error) {
	rows, err := c.session.ask("SELECT id, address, state, live, etcd, replicas, moving FROM ledgerline.nodes")
	c.session.expect(err, "ledgerline.nodes")
	for _, row := range rows {
		members = append(members, Member{
			ID: int(number(row[0])), Address: row[1], State: row[2], Live: row[3] == "true", Etcd: row[4] == "true",
			Replicas: int(number(row[5])), Moving: int(number(row[6])),
		})
	}
	return members, err
}

// Shards lists the shards.
func (c Console) Shards() ([]Shard, error) {
	rows, err := c.session.ask(selectShards)
	c.session.expect(err, "ledgerline.shards")
	return parseShards(rows), err
}

// Call calls drain_node, undrain_node or remove_node.
func (c Console) Call(function string, node int) error {
	const refused = "55000" // The node is not in a state for that, or too few would be left.
	_, err := c.session.ask("SELECT ledgerline."+function+"($1)", node)
	c.session.expect(err, fmt.Sprintf("%s(%d)", function, node), refused)
	return err
}

// SplitShards begins a job that raises the number of shards.
func (c Console) SplitShards(to int) (job int64, err error) {
	const tooFew = "22023" // An earlier job, whose id was lost, has added more.
	rows, err := c.session.ask("SELECT ledgerline.split_shards($1)", to)
	c.session.expect(err, "split_shards", tooFew)
	if err != nil {
		return 0, err
	}
	return number(rows[0][0]), nil
}

// Steer makes a call about a job, such as "pause_job($1)".
func (c Console) Steer(call string, job int64) { c.session.steerJob(call, job) }

// ResumeSplits tries to resume every split that is paused.
func (c Console) ResumeSplits() {
	rows, err := c.session.ask("SELECT id FROM ledgerline.jobs WHERE status = 'paused' AND statement LIKE '%split_shards%'")
	c.session.expect(err, "ledgerline.jobs")
	for _, row := range rows {
		c.Steer("resume_job($1)", number(row[0]))
	}
}

// JobStatus returns the status of a job, or nothing if it gets no answer.
func (c Console) JobStatus(job int64) string {
	rows, err := c.session.ask("SELECT status FROM ledgerline.jobs WHERE id = $1", job)
	c.session.expect(err, "ledgerline.jobs")
	if len(rows) == 0 {
		return ""
	}
	return rows[0][0]
}
