# One timeline converts between cluster time and the wall clock

Status: current.
Subject: Time.

**The problem.** An independent check killed two nodes of three, and asked `copy_as_of` for a moment 2 s before a mistake. The copy had the mistake: that moment had moved by 9 s.
The time quorum's new epoch had begun above the timestamp limit, so cluster time had skipped, and we counted back from the present as if it had not. A search found four ways to convert:

| Where | How | After a skip |
|---|---|---|
| `copy_as_of`, `timestamp_at`, the views of history, nodes and indexes | From the present | Wrong for all before it |
| `restore --at` | From both ends of an increment | Refused, unless an epoch had skipped by under 500 ms |
| The date of an increment that is cut | From a later run | Wrong |
| The feed's commit times, `ledgerline.jobs`, `pg_locks`, the console, what a job waits for | Cluster time read as Unix time | Ahead, until an outage uses that up |

**Options.**

- **Subtract the skips that etcd lists.** That was the first guess, and it is wrong. A skip's record is an upper bound, made for the retention. It says how much cluster time may not have passed, and not how much real time did.
  After an hour's outage it is an hour long, and nothing was skipped. After a restart of 3 s, 6 of its 9 s were. And if cluster time is ahead already, an outage is a standstill, which has no length there.
- **Refuse every moment before a skip.** That is sound, but a crash is just when people need to undo.
- **Each node records its own wall clock.** That is exact even if wall clocks differ, but etcd would grow with the nodes, and a new node would know nothing.
- **The timekeeper records its wall clock, and all go by that.** Then one machine with a wrong clock spoils the answers of all, where counting back was right.
- **The timekeeper records how far cluster time is from real time, and a node counts back in real time from its own wall clock.** Chosen.

**The rule.** Package `timeline` has the only conversion. The timekeeper writes a point after each skip, whose length it takes from the wall clock. Between skips it trusts no wall clock: it measures only the drift of the raw clock against the monotonic one, which NTP steers.
That matters too, since 20 ppm are 12 s in a week's retention. A point for drift comes at most every 15 minutes, unless that is over 250 ms, and a thousand are kept.
An increment's manifest has its points, so a restore uses the same code. An older manifest has none, and is refused as before.

**A standstill needs no refusal.** No commit is acknowledged while time stands still, so a moment in an outage has the commits from before it.

**What failed.** At first one task wrote every point, 100 ms after a term had begun. In a soak, a node committed and was killed sooner, so its commit had no point, and the feed dated it two hours early.
A cold start now writes its point with its first timestamp limit, before anyone has the time.

**An epoch's skip is in etcd before its point.** A reader that finds a skip beyond the last point waits for the timekeeper, as a rule for milliseconds. To put the point in the skip's own write would not do: any node may begin an epoch, and the timekeeper steps only later.
Times that are only shown use a timeline that is up to a minute old, and is renewed with each epoch and term. They err late by the clock's uncertainty, so that `timestamp_at` of a commit's time has that commit.

**What is refused,** with 55000:

- a moment between two skips, if the first was an epoch's and the timekeeper died before it recorded that;
- a moment before a skip that is older than the first point, as in an upgrade;
- a moment since which the timekeeper's wall clock has been set by over a second, or the role has moved to a machine whose clock differs so much. Nothing says by which clock the user means it.

A refusal must not prevent an undo, so `copy_at` takes a timestamp.

**What is left.** Across a cold start on another machine, a moment is off by the difference of the two wall clocks. A moment just before a skip can be off by the drift since the last point: 18 ms at 20 ppm.

**The tests** are `TestAMomentStaysTheSameWhenClusterTimeSkips`, `TestATimeIsRestoredOnEitherSideOfARestart`, `TestACommitHasItsTimeByTheWallClockThoughClusterTimeSkips`, and those in `clock/timeline_test.go`.
