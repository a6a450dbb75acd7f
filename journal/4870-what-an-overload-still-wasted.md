# What an overloaded row and shard still wasted

Status: current.
Subject: Overload and memory.

[4863](4863-refuse-only-once-callers-give-up.md) left a hot row at 20 to 38% of its rate and a hot shard at 70%, under three times their capacity and a `statement_timeout` of 1 s.
We counted each second's answers, refusals and timeouts. All figures are from four cores of a very busy machine, where a core's speed changed twofold within a run. **Trust the counts, and not the shares.**

## A row went to waiters that were about to give up

Only newcomers were refused. The thousand waiters that had queued before the overload was noticed were still granted the lock just as each timed out, and so would those be that a stall has made late.
**Now an overloaded lock passes over a waiter that has less than an eighth as long left as it has waited,** as a shard's gate does, and that waiter gets 57014. It never passes over the last waiter, or one without a deadline.

| Two runs of each, in turn | Before | After |
|---|--:|--:|
| Capacity, a second | 365, 454 | 321, 539 |
| Commits in the overload's second second | 43, 66 | 199, 227 |
| In its third | 103, 104 | 345, 604 |
| Timeouts in all | 1,110, 1,368 | 317, 404 |
| Kept from the fourth second on | 116%, 84% | 108%, 101% |

Two later runs kept 98 and 107%. When the load fell to 60% of the capacity, one request of 570 failed, the first.

**A wrong guess.** We expected the old code to fail again, but it kept over 80% once its first queue had drained. So the low figures of 4863 came from that day's stalls or its client, and we cannot show that this change would have cured them.

| Option | Why not |
|---|---|
| Pass over such waiters in any queue | A holder that ends after 0.9 s would fail a waiter which PostgreSQL serves. |
| Let refused waiters wait for their timeout, to slow the client down | They would hold their pools' connections, and so spread the problem. |

## Each refused scan came twice

A profile had the leader scanning for 93% of its time, so the refusals' decoding, which 4863 suspected, costs little. But the leader counted 20,822 refusals where its clients saw about 10,000.
A query's first read may run at a later time than its snapshot, so any error of that read makes the query run again, in case the error came from a row. A refusal comes from none, and is now final.
The leader then counted 5,150 refusals for 5,705 errors, of which 559 were timeouts. Refused scans had read 9% of all keys, which is thus halved.

| Share kept, in turn | | | | |
|---|--:|--:|--:|--:|
| Before | 94% | 75% | 90% | 49% |
| After | 85% | 61% | 100% | 111% |

The noise is far larger than the gain. One more run of the new code kept only 22%, at a load average of 100, and was not recorded by the second.
So we recorded six more, which kept 51 to 147%. From the fourth second on no statement timed out, the leader stayed busy, and it answered between 103 and 470 a second.
The 22% would fit a capacity that was taken at the top of that range, but that is a guess.
When the load fell to 60% of the measured capacity, errors ended within 0.2 s in four of the six. In two they went on for 2.1 and 3.2 s, at loads that lay within that range too.
**The aims of 80%, and of being whole within 3 s, still need a quiet machine to show.**

Tests: `TestAnOverloadedLockPassesOverWaitersThatAreAboutToGiveUp`, `TestAFirstReadIsRepeatedOnlyForAnErrorThatMayComeFromItsRows`.
