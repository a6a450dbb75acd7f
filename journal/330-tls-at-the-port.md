# End TLS at the node's port, and check there whether the caller is a node

Status: current.

A node has one port and five ways in behind it: SQL, the transport, etcd's gRPC, etcd's peer HTTP with our own recovery paths, and the operator's HTTP.
All were open. Anyone who reached the port could write to etcd, and so owned the cluster.

## Options

1. **Each server does its own TLS.** The port could no longer tell the protocols apart, since all would begin with a TLS hello. It would need ALPN for that, and etcd's peer client does not let us set it.
   Four places would each have to remember to check the certificate.
2. **A second port for nodes.** It is easy to firewall, but doubles the addresses that an operator gives, and changes what identifies a node.
3. **The port completes the handshake, and then looks at the first decrypted bytes as it did before.** We chose this. One `switch` decides who gets which server.

A caller without a node's certificate gets a second HTTP server, which passes on only the paths on a list. The alternative, a check in front of the paths that are for nodes, fails open when a layer adds a path.
SQL stays outside this, because PostgreSQL's protocol starts TLS by a message of its own.

Outgoing connections go through one `dial.Func`, which the node passes down. The exception is etcd's Raft transport, which takes only the paths of certificate files. It also records `http` or `https`
in each member's URL, and only a vote changes that. So a cluster of several nodes cannot be switched to TLS in place, and says so when it is tried.

## One authority

Nodes and users have certificates of the same authority, so a signature alone proves nothing. A node's has a reserved common name and is valid for servers, and `certs client` issues neither.
Two authorities would be as safe, at the price of twice the files.

## Connections that never log in

The SQL server had 4,000 sockets for everyone, and a silent client kept one for 30 s. So 4,000 idle connections locked everybody out, with no password. A larger limit only moves that number.
Now a full set of pending connections closes its oldest, provided that it is a second old. A real client logs in within milliseconds, and a burst of them waits instead of being dropped.

## A detail that TLS broke

A node notices that the client of a waiting statement has gone by peeking at the socket for its end. A TLS client sends an alert first, so the peek found bytes, and the statement would have kept its locks.
Under TLS the node now asks the kernel whether the peer has closed. This was found by reading, and has a test.
