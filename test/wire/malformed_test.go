package wire

import (
	"errors"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"ledgerline/internal/sql/pgwire"
	"ledgerline/internal/tools/testcluster"
)

func TestBytesThatCannotBeFramedEndTheConnection(t *testing.T) {
	node := startNode(t)
	for _, garbage := range []raw{"\x00\x00\x00\x03", "\x00\x00\x00\x04", "\x00\xff\xff\xff", "\x00\x00\x00\x0b\x00\x03\x00\x00abc"} {
		dial(t, node).exchange("FATAL(08P01) Closed", garbage)
	}
	for _, garbage := range []raw{"?", "Q\x00\x00\x00\x03", "Q\x7f\xff\xff\xff", "Q\xff\xff\xff\xff", "S\x00\x10\x00\x00"} {
		connect(t, node).exchange("FATAL(08P01) Closed", garbage)
	}
	connect(t, node)
}

func TestABadMessageIsOnlyAnError(t *testing.T) {
	c := connect(t, startNode(t))
	c.exchange("ParseComplete Ready(I)", parse("s", "SELECT $1::int, 2, 3"), sync)
	withFormats := func(argument string, parameters, results []int16) message {
		m := bind("", "s", argument)
		m.ParameterFormatCodes, m.ResultFormatCodes = parameters, results
		return m
	}
	for _, bad := range []struct {
		code    string
		message message
	}{
		{"08P01", framed('P', "no terminator")},
		{"08P01", framed('B', "\x00s\x00\xff\xff")},
		{"08P01", framed('B', "\x00s\x00\x00\x00\x00\x01\x7f\xff\xff\xff")},
		{"08P01", framed('D', "X\x00")},
		{"08P01", framed('C', "")},
		{"08P01", framed('E', "\x00\x00")},
		{"08P01", bind("", "s")},
		{"08P01", withFormats("1", []int16{0, 0}, nil)},
		{"08P01", withFormats("1", nil, []int16{0, 1})},
		{"22023", withFormats("1", []int16{7}, nil)},
		{"22P03", withFormats("12345", []int16{1}, nil)},
		{"22021", parse("", "SELECT '\xff'")},
		{"54000", parse("", strings.Repeat(" ", pgwire.MaxMessageBytes))},
	} {
		c.exchange("BEGIN Ready(T) ERROR("+bad.code+") Ready(E) ROLLBACK Ready(I)", query("BEGIN"), bad.message, sync, query("ROLLBACK"))
	}
	c.exchange("ERROR(08P01) Ready(I)", framed('Q', "SELECT 1"))
	c.exchange("ERROR(22021) Ready(I)", query("SELECT '\xc3'"))
	c.exchange("ERROR(0A000) Ready(I)", &pgproto3.FunctionCall{})
}

// FuzzConversation sends any bytes after a good start. The node must answer
// in well-formed messages, none an internal error, and then hang up.
func FuzzConversation(f *testing.F) {
	node := testcluster.Start(f, testcluster.Options{Nodes: 1}).Nodes[0]
	node.Connect().Do("CREATE TABLE t (k int PRIMARY KEY, n numeric, d timestamptz, s text)")
	binary := bind("p", "s", "\x00\x00\x00\x01", "\x00\x01\x00\x00\x00\x00\x00\x00\x00\x05", "\x00\x00\x00\x00\x00\x00\x00\x00")
	binary.ParameterFormatCodes, binary.ResultFormatCodes = []int16{1}, []int16{1}
	for _, seed := range [][]message{
		{query("BEGIN; SELECT * FROM t"), query("COPY t TO STDOUT"), &pgproto3.Terminate{}},
		{parse("s", "SELECT $1::int, $2::numeric, $3::timestamptz"), binary, &pgproto3.Describe{ObjectType: 'P', Name: "p"}, execute("p", 1), flush, execute("p", 0), sync},
		{parse("", "SELECT k FROM t WHERE k = ANY($1)"), bind("", "", "{1,2}"), execute("", 0), &pgproto3.Close{ObjectType: 'S'}, sync},
		{parse("", "COPY t FROM STDIN CSV"), bind("", ""), execute("", 0), sync, &pgproto3.CopyData{Data: []byte("1,2.5,2020-01-01,a\n")}, &pgproto3.CopyFail{}, sync},
	} {
		f.Add(encode(seed...))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		c := connect(t, node)
		go func() {
			_, _ = c.socket.Write(input) // The node may have hung up already.
			_ = c.socket.CloseWrite()
		}()
		for {
			received, err := c.frontend.Receive()
			if failure, ok := received.(*pgproto3.ErrorResponse); ok && failure.Code == "XX000" {
				t.Fatal(failure.Message)
			}
			if _, reset := errors.AsType[*os.SyscallError](err); reset || errors.Is(err, io.ErrUnexpectedEOF) {
				return
			} else if err != nil {
				t.Fatal(err)
			}
		}
	})
}
