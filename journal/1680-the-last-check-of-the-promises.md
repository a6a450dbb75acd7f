# The last check of the promises

Status: current.

An independent check repeated [the list](../docs/GUARANTEES.md) on `d778191`, and on two commits just before it. It found no new bug. [The record](../bench/results/promises.txt) has every run.
Besides a known bug, and a case that restores twice, three kinds of run failed. Each was the check's own mistake.

**15 s without a write after two cuts (O1).** The case opens a connection for each write, and one of them timed out. The firewall knows a node's packets by a mark on their tracked connection.
A node that is cut off leaves such entries behind, and a client that happens to get the same port inherits the mark. In a variant that connects more often, each hung socket that we looked at was in `SYN-SENT`, with that node's mark.
It hangs on `4942465` too. On a connection that stayed open, writes paused for 1.1 s at most.

**Four lost connections before any fault (E3, seed 420100).** A watchdog closes the socket of a read that takes over 0.5 s. In each case the read before had taken 0.6 to 0.9 s, on starved cores, and had succeeded.
By reading, the watchdog can act just after the answer, and the next read then finds the socket closed. No node had stopped.

**A `2D000` in the migrations.** Their check predates [1611](1611-a-retry-after-a-commit.md), and reports that code as unknown. A copy that accepts it in a block passed every run.
The copy treats it as the original treated 40001, and still audits the block's write. It would miss a `2D000` that follows no WARNING and no commit, so we read its output: there was none.
