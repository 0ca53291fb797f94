# A client without a token can use up a port's connections

**This bug is open.**

**Found by.** The developers (models).

**How it shows.** Beside 2,200 idle connections, a secured worker of 512 MiB disconnected an administrator.

**Cause.** A connection counts toward the limit before it has shown a token.

**State.** No fix was attempted. It would close the oldest connection without a token in place of the new one.

**Test.** `reproductions/http/idle-connections-fill-port` is expected to fail.
