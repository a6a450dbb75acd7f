package transport

import (
	"context"
	"io"
	"math"
	"net"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/mem"
)

// After the handshake, the connection that carries calls speaks gRPC. It has
// one bidirectional stream, and each batch of frames is one message on that.

const (
	// windowBytes is fixed and large, so that flow control neither stalls a
	// sender nor spends pings on measuring the path.
	windowBytes      = 32 << 20
	writeBufferBytes = 128 << 10
	exchangeName     = "/ledgerline.Peer/Exchange"
)

// rawCodec passes bytes through, since frames are encoded already.
type rawCodec struct{}

func (rawCodec) Name() string { return "raw" }

// Marshal copies, because gRPC writes the message after SendMsg has returned.
func (rawCodec) Marshal(v any) (mem.BufferSlice, error) {
	return mem.BufferSlice{mem.Copy(*v.(*[]byte), mem.DefaultBufferPool())}, nil
}

func (rawCodec) Unmarshal(data mem.BufferSlice, v any) error {
	v.(*mem.Reader).Reset(data)
	return nil
}

// An exchange is either end of the stream, read and written as bytes.
type exchange struct {
	stream interface {
		SendMsg(any) error
		RecvMsg(any) error
	}
	unread  mem.Reader
	writing []byte
}

func (e *exchange) Read(p []byte) (int, error) {
	for e.unread.Remaining() == 0 {
		if err := e.stream.RecvMsg(&e.unread); err != nil {
			return 0, err
		}
	}
	return e.unread.Read(p)
}

func (e *exchange) Write(p []byte) (int, error) {
	e.writing = p
	return len(p), e.stream.SendMsg(&e.writing)
}

// openExchange starts the stream from the side that dialed. It ends with l.
func openExchange(l *link) (io.ReadWriter, error) {
	client, err := grpc.NewClient("passthrough:///peer",
		grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return l, l.ctx.Err() }),
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithStaticStreamWindowSize(windowBytes), grpc.WithStaticConnWindowSize(windowBytes),
		grpc.WithWriteBufferSize(writeBufferBytes), grpc.WithDisableRetry(), grpc.WithIdleTimeout(0))
	if err != nil {
		return nil, err
	}
	context.AfterFunc(l.ctx, func() { client.Close() })
	stream, err := client.NewStream(l.ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, exchangeName,
		grpc.ForceCodecV2(rawCodec{}), grpc.MaxCallRecvMsgSize(math.MaxInt32))
	return &exchange{stream: stream}, err
}

// serveExchange hands the peer's stream to serve, and returns when l has ended.
func serveExchange(l *link, serve func(io.ReadWriter) error) error {
	server := grpc.NewServer(
		grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error { return serve(&exchange{stream: stream}) }),
		grpc.ForceServerCodecV2(rawCodec{}), grpc.MaxRecvMsgSize(math.MaxInt32),
		grpc.StaticStreamWindowSize(windowBytes), grpc.StaticConnWindowSize(windowBytes),
		grpc.WriteBufferSize(writeBufferBytes), grpc.WaitForHandlers(true))
	defer server.Stop()
	return server.Serve(&linkListener{link: l})
}

// A linkListener accepts its one link, and then fails when that has ended.
type linkListener struct {
	*link
	once sync.Once
}

func (l *linkListener) Accept() (conn net.Conn, err error) {
	if l.once.Do(func() { conn = l.link }); conn != nil {
		return conn, nil
	}
	<-l.ctx.Done()
	return nil, net.ErrClosed
}

func (l *linkListener) Addr() net.Addr { return l.LocalAddr() }
