package workload

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"net/rpc"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"time"
)

// DefaultClientTimeout is how long a client may be silent before it is left out,
// beyond the time that its work may take.
const DefaultClientTimeout = time.Minute

// A remote is the coordinator's end of a client.
type remote struct {
	part     int
	address  string
	rpc      *rpc.Client
	watched  []string      // nodes, the one on its own machine first
	lastCall chan struct{} // closed when it has returned

	mu   sync.Mutex
	lost error // why it is left out
}

type clients []*remote

// spawn starts clients on this machine, which end with ctx or with this process.
func spawn(ctx context.Context, count int, dsns []string) (addresses []string, err error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	for range count {
		client := exec.CommandContext(ctx, executable, "workload", "client", "--until-eof", "--dsn", strings.Join(dsns, ","))
		client.Stderr = os.Stderr
		_, inErr := client.StdinPipe()
		out, outErr := client.StdoutPipe()
		if err := errors.Join(inErr, outErr, client.Start()); err != nil {
			return nil, err
		}
		address, err := bufio.NewReader(out).ReadString('\n')
		go client.Wait()
		if err != nil {
			return nil, fmt.Errorf("a client process ended: %w", err)
		}
		addresses = append(addresses, strings.TrimSpace(address))
	}
	return addresses, nil
}

// dialClient connects to a client, and says what for.
func dialClient(ctx context.Context, address string, wants byte, timeout time.Duration) (net.Conn, error) {
	conn, err := (&net.Dialer{Timeout: timeout}).DialContext(ctx, "tcp", address)
	if err == nil {
		_, _ = conn.Write([]byte{wants}) // If this fails, so does what follows.
	}
	return conn, err
}

func dial(ctx context.Context, addresses []string, timeout time.Duration) (all clients) {
	var dialling sync.WaitGroup
	for part, address := range addresses {
		r := &remote{part: part, address: address}
		all = append(all, r)
		dialling.Go(func() {
			var conn net.Conn
			conn, r.lost = dialClient(ctx, address, wantsControl, timeout)
			if r.lost == nil {
				r.rpc = rpc.NewClient(conn)
			}
		})
	}
	dialling.Wait()
	return all
}

// assignNodes gives each node to a client to watch, on the same machine if there is one.
func (all clients) assignNodes(nodes []string) {
	live := all.live()
	var elsewhere []string
	watch := func(candidates clients, node string) {
		idlest := slices.MinFunc(candidates, func(a, b *remote) int { return len(a.watched) - len(b.watched) })
		idlest.watched = append(idlest.watched, node)
	}
	beside := make(map[string]clients)
	for _, r := range live {
		beside[hostOf(r.address)] = append(beside[hostOf(r.address)], r)
	}
	for _, node := range nodes {
		if candidates := beside[hostOf(node)]; candidates != nil {
			watch(candidates, node)
		} else if len(live) > 0 {
			elsewhere = append(elsewhere, node)
		}
	}
	for _, node := range elsewhere {
		watch(live, node)
	}
}

func hostOf(address string) string {
	host, _, _ := net.SplitHostPort(address)
	return host
}

func (r *remote) loss() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.lost
}

// leaveOut hangs up on a client, which then stops its traffic.
func (r *remote) leaveOut(reason error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.lost == nil {
		r.lost = reason
		_ = r.rpc.Close()
	}
}

func (all clients) live() clients {
	return slices.DeleteFunc(slices.Clone(all), func(r *remote) bool { return r.loss() != nil })
}

// leftOut names the clients that were, with the reasons.
func (all clients) leftOut() (reasons []string) {
	for _, r := range all {
		if err := r.loss(); err != nil {
			reasons = append(reasons, fmt.Sprintf("%s: %v", r.address, err))
		}
	}
	return reasons
}

// call calls a method of every live client at once, and leaves out those that
// fail or are late. It hands the replies to take, if any, one at a time.
func call[Reply any](all clients, method string, timeout time.Duration, argument func(*remote) any, take func(*remote, *Reply)) {
	<-startCall(all, method, timeout, argument, take)
}

// startCall is call, but returns at once. Each client gets its calls in order.
func startCall[Reply any](all clients, method string, timeout time.Duration, argument func(*remote) any, take func(*remote, *Reply)) <-chan struct{} {
	var calls sync.WaitGroup
	var taking sync.Mutex
	for _, r := range all.live() {
		previous, done := r.lastCall, make(chan struct{})
		r.lastCall = done
		calls.Go(func() {
			defer close(done)
			if previous != nil {
				<-previous
			}
			late := time.AfterFunc(timeout, func() { r.leaveOut(fmt.Errorf("no answer to %s in %v", method, timeout)) })
			reply := new(Reply)
			err := r.rpc.Call("Session."+method, argument(r), reply)
			late.Stop()
			if err != nil {
				r.leaveOut(fmt.Errorf("%s: %w", method, err))
			} else if take != nil {
				taking.Lock()
				defer taking.Unlock()
				take(r, reply)
			}
		})
	}
	ended := make(chan struct{})
	go func() {
		calls.Wait()
		close(ended)
	}()
	return ended
}

// same gives every client the same argument.
func same(argument any) func(*remote) any { return func(*remote) any { return argument } }
