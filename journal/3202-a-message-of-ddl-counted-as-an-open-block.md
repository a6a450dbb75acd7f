# Two DDL statements in one message counted as an open block

Status: current.
Subject: Migrations and DDL in blocks (bug).

An independent check filled the quota for private catalogs with open blocks. A lone DDL statement still ran, from the reserve, but two in one message got 53200.

The reserve is for transactions that no client can leave open, and only a message's last statement was known to be in one.
Now every statement of a simple query is, unless a statement of transaction control follows it. A batch of the extended protocol is not, since its client may never send the Sync.

Test: `TestSessionsKeepOnlyTheCatalogsThatTheyAreChargedFor`.
