# COPY reads files as they are saved

Status: current.
Subject: Sessions, the wire protocol and COPY.

**The problem.** Spreadsheets save CSV in a code page, and some end lines in CR. Both were refused, and UTF-16 was blamed on a carriage return.

`ENCODING` now puts a decoder of `x/text` before the reader. That turns an undefined byte into U+FFFD, which no such encoding has, so we report it as PostgreSQL does. Encodings of several bytes stay refused.
The first row decides the line end, as in PostgreSQL. To look ahead for it would be simpler, but would wait for data that a client may hold back. Later rows cost what they did.

**Not built.** `client_encoding` must convert every message, and `DateStyle = DMY` must reach literals, parameters, casts on the shards and stored defaults.
To honour either in `COPY` alone would pass a test of files, and misread a statement silently. So both are still refused.
