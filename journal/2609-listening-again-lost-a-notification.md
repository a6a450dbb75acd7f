# UNLISTEN and LISTEN in one block lost a notification

Status: current.
Subject: Sessions, the wire protocol and COPY (bug).

An independent check ran `UNLISTEN *; LISTEN x` in a block during which a notification had come. That was never delivered.

The commit applied the statements one by one, and `UNLISTEN` discarded what was waiting. They are now applied under one hold of the mutex, and only then is the backlog filtered.

Test: `TestABlockThatListensAgainLosesNoNotification`.
