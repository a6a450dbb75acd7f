# A listener in another encoding missed a notification

Status: current.
Subject: Sessions, the wire protocol and COPY (bug).

An independent check found that a listener in `LATIN1` got a warning in place of a payload with a euro sign, and stayed connected. Drivers do not pass a warning to the code that waits.

It now gets the earlier notifications, and then FATAL 22P05, as in PostgreSQL. The test is `TestAListenerIsDisconnectedAtANotificationThatItsEncodingLacks`.
