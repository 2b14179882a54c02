# A text that was given up is still awaited

Open.

**Who found it.** An independent test of the clients.

**How it shows.** After one `cancel --give-up`, a recipient in a camp warns after every trip that a long text is coming in parts and that later mail waits for it. Neither is so. The relays count it as queued, also four days later. On a replacement phone, `recover` exits with 1 and asks for another backup.

**Cause.** Only the sender knows of the give-up (`outbox/cancel.go`, `GiveUp`). The letter stays at the relays with no answer.

**Script.** `cases/bug-client-text-given-up-is-awaited-for-ever`.
