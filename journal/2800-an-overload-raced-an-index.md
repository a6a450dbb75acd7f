# An overload and an index that it would change both committed

Status: current.
Subject: Functions and triggers (bug).

An independent check found that the guard of [2605](2605-an-indexed-function-was-bound-again.md) looks only at the copies that its own transaction sees.
A block makes a closer overload of `m`. Meanwhile another session makes a unique index on `k(v)`, whose body calls `m`. Both commit, and from then on a query computes other values than the index holds.

The commit cannot repeat that guard, since the catalog has no binder. To touch `k` was the first idea, and fails: touching changes nothing, so two transactions that both touch do not conflict.
But every commit already refuses a copy of an older edition of its function. So a new overload now raises the edition of each function that names it and has no copy yet. The later of the two gets 40001, and its retry meets the guard or binds the new overload.

A function that already has a copy keeps its edition, and the guard judges it by that copy. A second copy that is made just then, under a `search_path` that finds other functions, is not noticed.

Test: `TestAnOverloadAndACopyThatItWouldChangeDoNotBothCommit`.
