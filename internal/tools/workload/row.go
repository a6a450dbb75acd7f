package workload

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/jackc/pgx/v5/pgconn"

	"ledgerline/internal/tools/workload/orders"
)

// Values cross the wire in binary and are converted here, with no allocation,
// so that the client takes little of a machine that it shares with the server.
var allBinary = []int16{1}

const orderColumns = 8

// values is a reusable list of values in their binary form. A nil one is NULL.
type values struct {
	list   [][]byte
	buffer []byte
}

func (v *values) reset() *values {
	v.list, v.buffer = v.list[:0], v.buffer[:0]
	return v
}

func (v *values) bytes(value []byte) *values {
	v.list = append(v.list, value)
	return v
}

func (v *values) int(value int64) *values {
	v.buffer = binary.BigEndian.AppendUint64(v.buffer, uint64(value))
	return v.bytes(v.buffer[len(v.buffer)-8:])
}

func (v *values) buyer(buyer int64) *values {
	if buyer == orders.NoBuyer {
		return v.bytes(nil)
	}
	return v.int(buyer)
}

func (v *values) order(o orders.Order) *values {
	return v.int(o.ID).buyer(o.Buyer).int(o.Seller).bytes(o.Status).int(o.TotalCents).int(o.CreatedAt).bytes(o.Promo).bytes(o.Note)
}

// appendRow appends a row in the binary format of COPY.
func appendRow(out []byte, row [][]byte) []byte {
	out = binary.BigEndian.AppendUint16(out, uint16(len(row)))
	for _, value := range row {
		if value == nil {
			out = binary.BigEndian.AppendUint32(out, math.MaxUint32)
		} else {
			out = append(binary.BigEndian.AppendUint32(out, uint32(len(value))), value...)
		}
	}
	return out
}

// decodeOrder returns an order that points into row.
func decodeOrder(row [][]byte) (orders.Order, error) {
	if len(row) != orderColumns {
		return orders.Order{}, fmt.Errorf("%w: a row has %d columns", orders.ErrWrong, len(row))
	}
	// No integer is ever -1, so the checks that follow catch a misshapen one.
	integer := func(value []byte) int64 {
		if len(value) != 8 {
			return -1
		}
		return int64(binary.BigEndian.Uint64(value))
	}
	o := orders.Order{
		ID: integer(row[0]), Seller: integer(row[2]), Status: row[3],
		TotalCents: integer(row[4]), CreatedAt: integer(row[5]), Promo: row[6], Note: row[7],
	}
	if row[1] != nil {
		o.Buyer = integer(row[1])
	}
	return o, nil
}

// eachRow calls visit for each row of a result, until it fails.
func eachRow(result *pgconn.ResultReader, visit func(row [][]byte) error) (err error) {
	for err == nil && result.NextRow() {
		err = visit(result.Values())
	}
	if _, closeErr := result.Close(); err == nil {
		return closeErr
	}
	return err
}
