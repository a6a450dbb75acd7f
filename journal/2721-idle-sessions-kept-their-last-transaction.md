# Idle sessions kept their last transaction

Status: current.
Subject: Overload and memory (bug).

An independent check had 200 sessions each commit a row of 5 MB in a block and stay connected. A node of 512MB grew to 1.2 GB. With 6,000 tables, each idle session also kept 2 MB of the catalog's version that it had last used.

A session has storage for its block's first transaction, which saves an allocation. Only the next transaction overwrote it.

`Session.dropEnded` now clears it at the end of each call, also in a block that has failed. The end of the block would be too soon, since the statement that ends it is still on the stack.
A reading of the code found a second reference to the schema, `restrictedBy`, for users that are no superusers. Nil there means a superuser, so it is replaced by an empty schema, under which an error shows no values.

Cost: one transaction's storage is zeroed twice.

Tests: `TestIdleSessionsKeepNoRow`, `TestSessionsKeepOnlyTheCatalogsThatTheyAreChargedFor`. Both count what survives a collection.
The first once stored its wide rows, and failed now and then under the race detector, where Pebble puts its memtables and cache in the heap in half of all processes.
