# A recovered message awaits a file that is gone

Open.

**Who found it.** An independent test of `recover`.

**How it shows.** A lost phone had fetched one of the two files of a message. After `recover`, the other comes, and the first is still `pending` three minutes later. No relay has it, and its sender is gone.

**Cause.** `addAwaited` in `endpoint/inbox/awaited.go` asks for all the files of the message, also those that the backup shows as fetched.

**Script.** `cases/bug-mail-recovered-message-awaits-a-file-that-is-gone`.
