// Package inquiry is how a node asks others about themselves before it has
// joined them, when it has neither etcd nor a transport: by plain HTTP.
package inquiry

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"
)

// maxAnswerBytes leaves room for the addresses of thousands of founders.
const maxAnswerBytes = 1 << 20

// client ignores any proxy that the environment names.
var client = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}

// Gather gets a path from all addresses at once. It returns the JSON answers
// that came in time, in no particular order.
func Gather[T any](ctx context.Context, addresses []string, path string, timeout time.Duration) []T {
	var mu sync.Mutex
	var answers []T
	var requests sync.WaitGroup
	for _, address := range addresses {
		requests.Go(func() {
			var answer T
			if body, err := request(ctx, http.MethodGet, address, path, timeout); err == nil && json.Unmarshal(body, &answer) == nil {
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
func Post(ctx context.Context, address, path string, timeout time.Duration) error {
	_, err := request(ctx, http.MethodPost, address, path, timeout)
	return err
}

func request(ctx context.Context, method, address, path string, timeout time.Duration) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	r, err := http.NewRequestWithContext(ctx, method, "http://"+address+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := client.Do(r)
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
