package traffic

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

const (
	// thinkTime leaves a small machine some time for the cluster under test.
	thinkTime     = 2 * time.Millisecond
	reconnectTime = 50 * time.Millisecond
	// hotRows get half of a client's writes, so that a row is written many
	// times in the course of one short build.
	hotRows = 20
)

// The error codes that a client may get when nodes fail, and when its own node is stopped
// cleanly. A lost connection has the empty code.
var (
	afterFault = []pgerr.Code{"", pgerr.CannotConnectNow, pgerr.CompletionUnknown}
	afterStop  = []pgerr.Code{"", pgerr.CannotConnectNow, pgerr.AdminShutdown}
)

// A client writes only the ids and codes that equal its number plus one, modulo the number of clients.
type client struct {
	traffic *Traffic
	node    *testcluster.Node
	faults  bool
	random  *rand.Rand
	conn    *pgx.Conn
	slowest atomic.Int64 // a time.Duration

	ids       []int64
	rows      map[int64]row
	doubtful  map[int64]row // what a write of unknown outcome would have made; such a row is left alone
	freeCodes []int64
	next      int64 // the client's first number that it has not yet used as an id or a code
	stride    int64
}

func newClient(traffic *Traffic, options Options, number int) *client {
	c := &client{
		traffic: traffic, node: options.Nodes[number], faults: options.Faults, random: rand.New(rand.NewPCG(1, uint64(number))),
		rows: map[int64]row{}, doubtful: map[int64]row{}, next: int64(number + 1), stride: int64(len(options.Nodes)),
	}
	for c.next <= int64(options.Rows) {
		id := c.newNumber()
		c.ids, c.rows[id] = append(c.ids, id), loadedRow(id)
	}
	return c
}

func (c *client) newNumber() int64 {
	c.next += c.stride
	return c.next - c.stride
}

func (c *client) run(stop context.Context) {
	defer c.disconnect()
	for ; stop.Err() == nil; time.Sleep(thinkTime) {
		// A statement under way is left to finish, unless the test has failed and
		// may have left a node paused.
		ctx, cancel := context.WithTimeout(context.Background(), testcluster.WaitTimeout)
		forget := context.AfterFunc(c.traffic.t.Context(), cancel)
		began, excused := time.Now(), c.traffic.excused.Load() == c.node
		err := c.step(ctx)
		forget()
		cancel()
		excused = excused || c.traffic.excused.Load() == c.node
		if !excused {
			c.slowest.Store(max(c.slowest.Load(), int64(time.Since(began))))
		}
		switch code := testcluster.Code(err); {
		case err == nil || c.traffic.t.Context().Err() != nil:
		case !errors.Is(err, errWrongAnswer) && (c.faults && slices.Contains(afterFault, code) || excused && slices.Contains(afterStop, code)):
			c.disconnect()
			time.Sleep(reconnectTime)
		default:
			c.traffic.t.Errorf("traffic on node %d: %v", c.node.ID, err)
			return
		}
	}
}

func (c *client) disconnect() {
	if c.conn != nil {
		_ = c.conn.PgConn().Conn().Close()
		c.conn = nil
	}
}

func (c *client) step(ctx context.Context) (err error) {
	if c.conn == nil {
		if c.conn, err = c.node.Dial(ctx); err != nil {
			return err
		}
	}
	id := c.pick()
	if _, doubtful := c.doubtful[id]; doubtful {
		return nil
	}
	r, buyer := c.rows[id], c.random.Int64N(Buyers)
	switch choice := c.random.IntN(8); {
	case r == row{}:
		r = row{buyer, c.takeCode(), "inserted"}
		return c.write(ctx, id, r, "INSERT INTO orders VALUES ($1, $2, $3, $4)", r.buyer, r.code, r.note)
	case choice < 2:
		return c.write(ctx, id, row{}, "DELETE FROM orders WHERE id = $1")
	case choice == 2:
		r.buyer = buyer
		return c.write(ctx, id, r, "UPDATE orders SET buyer = $2 WHERE id = $1", r.buyer)
	case choice == 3:
		r.code = c.takeCode()
		return c.write(ctx, id, r, "UPDATE orders SET code = $2 WHERE id = $1", r.code)
	case choice == 4:
		r.note = fmt.Sprint("note", buyer)
		return c.write(ctx, id, r, "UPDATE orders SET note = $2 WHERE id = $1", r.note)
	case choice == 5:
		return c.write(ctx, id, r, "UPDATE orders SET buyer = buyer, code = code WHERE id = $1")
	case choice == 6:
		r.buyer = buyer
		return c.write(ctx, id, r, "INSERT INTO orders VALUES ($1, $2, NULL, '') ON CONFLICT (id) DO UPDATE SET buyer = excluded.buyer", r.buyer)
	default:
		return c.read(ctx, id, r)
	}
}

// pick returns a hot row, any row, or an id above all the others.
func (c *client) pick() int64 {
	switch choice := c.random.IntN(10); {
	case choice == 0 || len(c.ids) == 0:
		id := c.newNumber()
		c.ids, c.rows[id] = append(c.ids, id), row{}
		return id
	case choice <= 5:
		return c.ids[c.random.IntN(min(hotRows, len(c.ids)))]
	default:
		return c.ids[c.random.IntN(len(c.ids))]
	}
}

// takeCode prefers the code that another row gave up last.
func (c *client) takeCode() (code int64) {
	if last := len(c.freeCodes) - 1; last >= 0 {
		code, c.freeCodes = c.freeCodes[last], c.freeCodes[:last]
		return code
	}
	return c.newNumber()
}

var errWrongAnswer = errors.New("wrong answer")

func (c *client) write(ctx context.Context, id int64, after row, sql string, args ...any) error {
	tag, err := c.conn.Exec(ctx, sql, append([]any{id}, args...)...)
	if err != nil {
		if testcluster.Code(err) != pgerr.CannotConnectNow { // which promises that nothing was written
			c.doubtful[id] = after
		}
		return fmt.Errorf("%s, for row %d: %w", sql, id, err)
	}
	if tag.RowsAffected() != 1 {
		return fmt.Errorf("%w: %s, for row %d: %s", errWrongAnswer, sql, id, tag)
	}
	if freed := c.rows[id].code; freed != 0 && freed != after.code {
		c.freeCodes = append(c.freeCodes, freed)
	}
	c.rows[id] = after
	c.traffic.writes.Add(1)
	return nil
}

// read looks a row up in a way that the planner will use an index for, if
// there is one on buyer or on code.
func (c *client) read(ctx context.Context, id int64, want row) error {
	rows, _ := c.conn.Query(ctx, "SELECT id FROM orders WHERE buyer = $1 AND code = $2 AND note = $3", want.buyer, want.code, want.note)
	found, err := pgx.CollectRows(rows, pgx.RowTo[int64])
	if err == nil && (len(found) != 1 || found[0] != id) {
		return fmt.Errorf("%w: looked for %v, which is row %d, and found %v", errWrongAnswer, want, id, found)
	}
	return err
}
