# Serve only from the last release's format

Status: current.
Subject: Upgrades.

**Problem.** `e213b35d` is released, and writes format 6. Its code still asked in some 70 places whether the cluster had reached that format, and kept
a second mechanism for the time before: locks on reference marks, stand-ins for `DefaultAt`, and rounds of the time quorum that read no register.
Several redesigns are about to edit those lines, and six listed bugs had cases "during an upgrade".

| Option | Cost |
|---|---|
| Roll from every release | Each redesign must work beside three older protocols, and only old binaries can test that |
| **Roll from the last release; an older cluster stops all its nodes first** | One pause for whoever skips a release. Stored data still opens |

**The trap.** `Schema.Revision` returned at least `OldestServed`, and a stored 0 stood for that. Raising the constant would have made an old catalog claim the corrected
functions before its indexes were rebuilt. A stored 0 now means 5 for good. So there are two numbers, which look alike in the code. Tests of the *cluster version* against 6 are always
true, and are gone. Tests of the catalog's *revision* stay, since an old catalog is served at revision 5 until its migration has ended.

**One test was on the wrong side of that line.** `DefaultAt` was set only from revision 6 on, although it was the cluster version that made it unsafe. It is now set at every revision.
A cluster of `e213b35d` that is still at revision 5 would not set it, so the changelog asks to let that migration end first.

**A wrong guess.** The time quorum's first epoch looked as if it served only upgrades. A new cluster is founded in it too, with every register sealed. What went is
the way to end a round in it. The presumed members stay.

**Tests.** The migration's tests rolled a cluster of format 5, and used an absent fourth node to get their fault points set before the version rose. After a stop of all nodes there is
no such moment, so the switch `hold/POINT` holds a point from a process's start. They keep their races: a block, a commit and a build are each open across the rise of the revision.
The first rewritten test waited for a migration that never came, because an empty catalog starts at the newest revision.
Tests that only showed a refusal in a mixed cluster of formats 5 and 6 are gone with the refusals.
