// Package peerhttp sends HTTP requests to other nodes. A node uses it when it cannot rely on
// etcd or the transport: to discover its cluster and etcd's members, and to ask about disk health.
package peerhttp

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"ledgerline/internal/net/dial"
)

// maxAnswerBytes leaves room for the addresses of thousands of founders.
const maxAnswerBytes = 1 << 20

// Gather gets a path from all addresses at once. It returns the JSON answers
// that came in time, in no particular order.
func Gather[T any](ctx context.Context, via dial.Func, addresses []string, path string, timeout time.Duration) []T {
	var mu sync.Mutex
	var answers []T
	var requests sync.WaitGroup
	for _, address := range addresses {
		requests.Go(func() {
			var answer T
			if body, err := request(ctx, via, http.MethodGet, address, path, timeout); err == nil && json.Unmarshal(body, &answer) == nil {
				mu.Lock()
				defer mu.Unlock()
				answers = append(answers, answer)
			}
		})
	}
	requests.Wait()
	return answers
}

// Post asks one node to do something.
func Post(ctx context.Context, via dial.Func, address, path string, timeout time.Duration) error {
	_, err := request(ctx, via, http.MethodPost, address, path, timeout)
	return err
}

func request(ctx context.Context, via dial.Func, method, address, path string, timeout time.Duration) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	r, err := http.NewRequestWithContext(ctx, method, "http://"+address+path, nil)
	if err != nil {
		return nil, err
	}
	r.Host = "localhost" // a node refuses a name that is not its own, and --join may list an alias
	// The transport ignores any proxy that the environment names. The dial is given the request's
	// context, because the one that package http makes for it has no deadline.
	connect := func(context.Context, string, string) (net.Conn, error) { return via.Dial(ctx, address) }
	response, err := (&http.Transport{DisableKeepAlives: true, DialContext: connect}).RoundTrip(r)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxAnswerBytes))
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s answered %s: %s", address, response.Status, body)
	}
	return body, err
}
