package testcluster

import "net/url"

// ConnectAs connects to a database of a node that asks for no password.
func (n *Node) ConnectAs(user, database string) *Conn { return Connect(n.t, n.DSNFor(user, database)) }

// DSNFor returns the node's DSN with another user and database.
func (n *Node) DSNFor(user, database string) string {
	dsn, err := url.Parse(n.DSN)
	check(n.t, err)
	dsn.User, dsn.Path = url.User(user), database
	return dsn.String()
}
