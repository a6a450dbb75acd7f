# Transactions kept copies of the catalog, uncharged

Status: current.
Subject: Overload and memory (bug).

An independent check had a user without privileges change its password in 500 open blocks. With 6,000 tables, a node of 512MB passed 1 GB.

Each version of the catalog, and each private schema, has its own maps of all objects. Only a savepoint was charged for them.
So a block that merely reads, or a statement that waits, kept as much if the version had changed since the last one.

A transaction is now charged for the schemas that it refers to: when a statement starts, after DDL, and when a statement leaves it open. A published version is charged once for the node.
Those may take 25% of the memory, and the last fifth of that is only for statements that end their transactions. Private schemas may take 10%. A superuser's statement that uses no table always starts.
Schemas under 16 KB are not counted.

At first there was one quota, of which private schemas could fill half. Then two dozen idle readers made every `COMMENT` fail.
Maps that share their unchanged parts would make a refusal much rarer. They would still need the charge, since two versions can differ in everything, and were not tried.

Cost: two atomic operations a transaction, from about a hundred tables on. With thousands of tables on a small node, a few dozen blocks with DDL, or under as many different versions, get the next one 53200.

Test: `TestSessionsKeepOnlyTheCatalogsThatTheyAreChargedFor`.

A second check found that open blocks with temporary tables could take the whole private quota, and so fail everybody's DDL. It is now a quarter larger, and that part is for statements that end their transactions.
