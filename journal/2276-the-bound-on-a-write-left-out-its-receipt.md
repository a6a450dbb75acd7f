# The simulation's bound on a write left out its receipt

Status: current.
Subject: Fault tests and the checker.

**How it showed.** At b3ecd8da, seed 1799460000147 (12 nodes, fsyncs of up to 5 ms) had two inserts over the bound of 24.4 ms, while a unique index was validated. A replay with the same trace timed their steps.

| Whole insert, ms | An attempt refused as a duplicate | The attempt with an objection | The receipt |
|--:|--:|--:|--:|
| 26.4 | 11.7 | 9.1 | 5.4 |
| 25.6 | 8.8 | 7.6 | 8.4 |

**The cause.** The bound allows two attempts of two fsyncs each. It is older than [865](865-receipts-outlast-a-restart.md), since which a gateway without a replica also syncs a receipt.
The allowance for a second attempt hid that, until a write needed both. Inserts into the control table took up to 20.2 ms, where the derivation gave 12.2.

**The change.** On more than three nodes the bound has two more fsyncs, once: one under way, and the receipt's own. The product is unchanged.
An independent check agreed that the step was missing. It also found the bound looser than it need be, since a write that needs no receipt gets the term too.

**What used up the margin.** Since 1921 a leader proposes just before its log's next write. So an attempt can wait for three fsyncs: the leader's under way, a follower's under way, and its own.
One run of the seed without that queue, and so with another trace, had a median of 10.1 ms in the control against 11.3, and a longest write of 20.3 ms. The bound has no term for this.

**Wrong guesses.** We suspected the rounds of the time, a read's lead, and schema leases. All but the three steps above took under 1 ms together.

**Next steps.** Grant the term only to writes that need a receipt. Send queued proposals at once where fsyncs are slow. A refused attempt also waits for its other shards' fsyncs, though its outcome is known by then.
