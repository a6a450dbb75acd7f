# status called a running node down

Status: current.
Subject: Security and operations (bug).

An independent check let a node's certificate expire, and gave another `--certs` in a plain cluster. `status` called both down, and advised to start them as usual.
It gave that advice beside the one about `--join` too, for a node with an empty directory, and its `init` command lacked `--certs`.

Every node without a lease was judged alike, whatever its port had answered.

One function now says why a node is absent and what to do, from the error or the node's own report. The `init` command follows that report.

A node without certificates does not answer a TLS handshake. To notice it, `status` would have to ask without TLS although its connection string forbids that, and we left it.

Tests: `TestStatusTellsANodeThatRunsAmissFromOneThatIsDown` and `TestStatusNamesAnExpiredCertificate`.
