# The checker resumes a split that it has paused

Status: current.

**How it showed.** Seed 920066 of the simulation failed: the fleet did not come to rest in four minutes.

**The cause.** The checker's own. Its faults ended just after it had paused a split, and before it resumed it. The balancer only repairs while a split is paused, as documented,
and the checker resumed paused jobs only after it had judged the placement.

**The fix.** It resumes paused splits where it undoes its drains. The same seed then has the same 78 faults, and its split ends as soon as it is resumed.

**The cost.** None. No limit or check has changed.
