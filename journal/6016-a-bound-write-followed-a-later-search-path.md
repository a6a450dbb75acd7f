# A bound write followed a later `search_path`

Status: current.
Subject: Sessions, the wire protocol and COPY (bug).

An independent check bound a `DELETE` to a portal, set another `search_path`, and executed it. It emptied the other schema's table. A query is opened before the next statement runs, but a write is planned only at its `Execute`.
A portal now keeps the path of its `Bind`, for its plan and its privileges. The functions that it calls run under the present one, as in PostgreSQL.

The test is `TestABoundWriteKeepsItsTable`.
