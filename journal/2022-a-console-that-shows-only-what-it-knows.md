# A console that shows only what it knows

Status: current.
Subject: Security and operations.

An independent check tried the console as an operator, and it misled in three ways.

**It judged for itself.** It took "never read" for "unused", and so marked unique indexes. It now shows the view's `unused` and `redundant_with`, and has no rule of its own.

**It kept old answers.** Each card hid its own view after an error, but the tiles and the health still read the last one. With most nodes down every view fails, so the page named whichever node had been down before.
I considered dimming old figures and giving their age. But an old list of nodes is wrong, not merely old. So there is one way to an answer, `current`, which gives nothing after an error or while the node is not serving.
After a change of the password the node answers 401. A browser meets a challenge with a dialog, and holds the request meanwhile, so the node leaves the challenge out for a script's request with a wrong password.
The page then stops polling, since each wrong password is logged.

**A press could reach another job.** Keys on the cards were the obvious fix, and are a third of it: they keep a press that has begun from ending on another job, but the next card still slides under the pointer.
So a card stays when its job ends, which also shows the result. And a click within 0.7 s of another job coming under the pointer is refused, with a notice.
To disable all buttons whenever a card moves would make them flicker, since `waiting_for` comes and goes.

The tests' browser trusts the cluster's authority, and ignores no error of a certificate. More than 12 nodes are tested by editing an answer in the browser, which saves starting them.
The pace's buttons are tested as far as the job's `pace`, and not for the build's speed.
