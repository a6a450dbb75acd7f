package etcdclient

// UseAllClientCalls leaves a client as if that many calls for SQL clients hung.
func UseAllClientCalls(c *Client) (endOne func()) {
	for range maxClientCalls {
		c.clientCalls <- struct{}{}
	}
	return func() { <-c.clientCalls }
}
