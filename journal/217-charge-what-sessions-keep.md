# Charge prepared statements and portals, and keep only the text when memory is short

Status: current.

## The problem

[Journal 86](086-bound-large-commits-and-statements.md) left three things uncounted: prepared statements under 128 KB, those made by SQL's `PREPARE`, and
open portals. A session could keep 10,000 of the first two and 1,000 of the last, so one client could fill any node.

## Options

| Option | Why not |
|---|---|
| Lower the counts | 2,000 connections multiply any count. |
| Charge each statement's tree, and refuse when the pool is spent | Sessions mostly share trees through the node's cache, so the charge overstates. A large connection pool would be refused for memory that it does not use. |
| Count references to each shared tree | Exact, but a session's allowance could not cover a tree that others pay for, and one client could still have all others refused. |
| Charge the tree while the memory quota allows, and otherwise keep only the text | Chosen. Large statements were already kept so. |

We built only the last, and did not measure the others.

## The design

Each session has an account in a pool of 8% of `--memory`, with an allowance of 32 KB that others cannot take away. Trees may fill half of the pool. After that, a new
statement is kept as text, and each execution finds its tree in the shared cache or parses it again. Only when texts and portals fill the rest does a client get 53200.
The unnamed statement and portal, which most drivers use for every request, touch no shared counter unless they are large or stay open.

`TestWhatSessionsKeepIsCharged` fills a 512 MiB node in each of the three ways until it is refused. The node peaked at 288, 290 and 116 MB (measured, one run each).

## What remains

A suspended portal is charged 64 KB for the rows that it has fetched, which is what a scan's first round asks for. A page always holds at least one row, so with very wide rows that is too little.
