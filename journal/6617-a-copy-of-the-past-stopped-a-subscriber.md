# `copy_as_of` stopped a subscriber of all tables

Status: current.
Subject: The change feed (bug).

An independent check saw the rows arrive under the copy's temporary name, which no subscriber has. The table is now unlogged until it has its name.
So it arrives as `SET LOGGED` does, and not at all in a publication that leaves out an operation. The test is `TestACopyOfThePastArrivesUnderItsOwnName`.
