# A slot outlived its database

Status: current.
Subject: The change feed (bug).

An independent check dropped a database. Its slot kept its name, and the history of all databases.
Whoever lists the slots now removes those without a database, and garbage collection lists them in each round. The test is `TestASlotEndsWithItsDatabase`.
