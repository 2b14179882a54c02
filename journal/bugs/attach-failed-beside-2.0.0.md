# `send --attach` failed while a daemon of 2.0.0 ran

**Who found it.** An independent test of the upgrade.

**How it showed.** Between an upgrade and the daemon's restart, every `send --attach` was refused.

**Cause.** The command passed the send's id with each file, so that a repeat needs no room. It did so in a new parameter, and the local API refuses those that it does not know.

**Fix.** The id goes in a header, which 2.0.0 ignores. Asking again without it was dropped: a daemon that refuses a large file unread looks like one that has stopped.

**Test.** `TestAFileIsPostedAsTheLastReleaseTakesIt`.
