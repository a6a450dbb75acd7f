# A function's copy keeps the functions that it calls

Status: current.
Subject: Functions and triggers (bug).

An independent check made a unique index on `k(v)`, whose body is the string `SELECT m(x)`. After a closer overload of `m` was made, two rows had the same `k(v)`.
And `ALTER COLUMN TYPE` under another `search_path` made a `CHECK` on `k` use that path's `m`, for everyone.

An index or a check has a copy of the body, bound when it was made. A query binds the string anew, and so did a change of type.

A change of type now looks a name without a schema up among the functions that the copy has. Making, renaming or moving a function gets 2BP01 if it
lands in a schema of the copy's functions, and a copied body would call it.

The first guard missed an overload that gains a default, and a body with a type that is off the session's path, as a second check showed. It now covers the one, and searches the functions' schemas for the other.

A query under a `search_path` that finds another `m` still gets other values, as in PostgreSQL. Refusing every namesake would forbid a schema for each tenant.
For an overload that is made at the same time as the index, see [2800](2800-an-overload-raced-an-index.md).

Test: `TestACopiedBodyKeepsTheFunctionsThatItCalls`.
