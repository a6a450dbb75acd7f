package admin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"syscall"
	"time"

	"ledgerline/internal/base/async"
	"ledgerline/internal/tools/nodehttp"
)

const (
	// initWait is how long Init waits to hear from every founder.
	initWait = time.Minute
	// initTimeout also leaves a minute for the founding, and ends the wait for a node that is paused.
	initTimeout = initWait + 70*time.Second
	// A node that is starting hangs up for a moment. One that has certificates does so for good, if the caller has none.
	hangUpWait = 5 * time.Second
	initPoll   = 25 * time.Millisecond
)

// Init has a node found the cluster of its --join list. It waits for a node that has yet to listen.
func Init(ctx context.Context, node nodehttp.Node, alone bool) error {
	ctx, cancel := context.WithTimeout(ctx, initTimeout)
	defer cancel()
	deadline := time.Now().Add(initWait)
	for listening := time.Now(); async.Sleep(ctx, initPoll); {
		_, err := node.Do(ctx, http.MethodPost, fmt.Sprintf("/init?alone=%v&within=%dms", alone, time.Until(deadline).Milliseconds()))
		answer, answered := errors.AsType[*nodehttp.StatusError](err)
		failure, failed := errors.AsType[*net.OpError](err)
		switch {
		case answered && answer.Status == http.StatusConflict:
			return errors.New(strings.TrimSpace(answer.Body))
		case answered && answer.Status == http.StatusNotFound, failed && failure.Op == "dial":
			listening = time.Now()
			if listening.After(deadline) {
				return fmt.Errorf("nothing was changed: %w", err)
			}
		case errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET):
			if time.Since(listening) > hangUpWait {
				return fmt.Errorf("the node hangs up; if it has certificates, pass --certs, and otherwise try again: %w", err)
			}
		default:
			return err
		}
	}
	return context.Cause(ctx)
}
