package workload

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"net/rpc"
	"os"
	"os/exec"
	"strings"

	"golang.org/x/sync/errgroup"
)

// clients is the coordinator's end of each client.
type clients []*rpc.Client

// gather starts the clients of a run, or waits for them to be started
// elsewhere. They end with ctx.
func gather(ctx context.Context, options RunOptions, out io.Writer) (clients, error) {
	listener, err := net.Listen("tcp", cmp.Or(options.Listen, "127.0.0.1:0"))
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	gathering, abandon := context.WithCancelCause(ctx)
	defer abandon(nil)
	context.AfterFunc(gathering, func() { _ = listener.Close() })

	address := listener.Addr().String()
	if options.Listen != "" {
		fmt.Fprintf(out, "Waiting for %d of: ledgerline workload client --coordinator %s --dsn ...\n", options.Processes, address)
	} else {
		for range options.Processes {
			go func() { abandon(spawn(ctx, address, options.DSNs)) }()
		}
	}

	var gathered clients
	for range options.Processes {
		conn, err := listener.Accept()
		if err != nil {
			return nil, cmp.Or(context.Cause(gathering), err)
		}
		context.AfterFunc(ctx, func() { _ = conn.Close() })
		gathered = append(gathered, rpc.NewClient(conn))
	}
	return gathered, nil
}

// spawn runs this program as a client, and says how that ended.
func spawn(ctx context.Context, coordinator string, dsns []string) error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	client := exec.CommandContext(ctx, program, "workload", "client", "--coordinator", coordinator, "--dsn", strings.Join(dsns, ","))
	client.Stderr = os.Stderr
	return fmt.Errorf("a client process ended: %v", client.Run())
}

// call calls a method of every client at once, and returns their replies.
func call[Reply any](all clients, method string, argument func(part int) any) ([]Reply, error) {
	replies := make([]Reply, len(all))
	var group errgroup.Group
	for part, client := range all {
		group.Go(func() error { return client.Call("Client."+method, argument(part), &replies[part]) })
	}
	return replies, group.Wait()
}

// same gives every client the same argument.
func same(argument any) func(int) any { return func(int) any { return argument } }
