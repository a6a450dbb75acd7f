# A session ends if its temporary tables have been taken

Status: current.
Subject: Sessions, the wire protocol and COPY (bug).

An independent check drained and removed a node that went on running. A session there had a temporary table `orders`. Its `DELETE FROM orders` then emptied the permanent one.

The other nodes drop a removed node's temporary tables, since it may never come back. The session knew its namespace only by name, and took its absence for never having had one.

A session now remembers that it has committed its namespace, and ends with 57P01 if a later schema lacks it. It learns that at the commit: its next statement may be too late.
Waiting for the removed node to die would not do, because a silent node cannot be told from a dead one.

Test: `TestASessionEndsIfItsTemporaryTablesWereTaken`.
