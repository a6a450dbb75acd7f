# Loopback is no defence against a web page

Status: current.

## How it showed

An independent check replayed a browser's requests against a node without certificates.

- A page whose name was rebound to 127.0.0.1 posted a proposal to etcd's `/raft`, and deleted every table.
- One `<img>` of `/etcd/status` made a node ask the page's site whether it had been removed. It believed the answer, and exited for good.
- A cross-site POST to `/debug/pprof/symbol` took a node to four times its `--memory`.

## The cause

Only the console's POSTs had their origin checked, and nothing checked `Host`.

## The fix

One handler stands before both HTTP servers ([`node/browser.go`](../internal/node/browser.go)).

- Without TLS, `Host` must be an IP address, `localhost` or the node's own name. Only `/ready` and `/metrics` are served under any name, as load balancers and monitors choose their own. Both are open to anyone on a secure node too.
- A request that another site has caused is refused, except for a link to the console's page.
- A browser reaches only the paths that are listed for people. So a path that a layer adds is for nodes until it is listed.
- Beyond loopback and without TLS, a browser need not say who caused a plain GET. Such a request reaches only the console, whose GETs change nothing.

`/debug/pprof/symbol` is gone. Profiles carry their own symbols.

We considered a header that only nodes send. etcd's own client would not send it, nor would a node of the last release during an upgrade.

The test is `TestANodeWithoutCertificates/web_pages`.

## The cost

With `--insecure`, the console cannot be reached under an alias, nor through a proxy that passes on a name of its own. Our nodes and tools send `Host: localhost`, so an alias still works in `--join` and in a DSN.
Any program on the machine still counts as a node. Only `--certs` changes that.
