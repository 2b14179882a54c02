# A file that a lost phone awaited vanished untold

**Who found it.** An independent check of a record of clients' requests. One run of three minutes lost eight saved files.

**How it showed.** A phone takes a text, and is lost before it has fetched the saved file. The sender is gone. The new phone reports no gap, and `recover` finds nothing and exits with 0.
All three relays have the file, and the backup has its key. [The fix that brought `recover`](a-new-phone-could-not-open-saved-mail.md) names this loss, but not that nobody is told.

**Cause.** The text's ack deleted the letter. `Stranded` and `Leftovers` in `relay/mailbox` look only at letters, and not at a lost phone's open claims.

**Fix.** Owners also list the sender of a file that a lost phone awaited, unless one of the name's phones has answered for it or is being sent it (`relay/claims/stranded.go`). The new phone then reports a gap.

`recover` also reads from the backup the messages whose files had yet to come (`inbox/awaited.go`). It takes one as soon as an owner gives some of such a file, so it brings back none that the lost phone
went on to fetch and delete. Owners may keep the same file for another recipient, so the message is marked as a possible repeat.

**Cost.** A recovery waits some seconds for each file that is gone. Two more indexes of claims in a relay's memory.

**Tests.** `TestANewPhoneRecoversOnlyTheFilesThatTheLostOneStillAwaited`, `TestAFileThatALostPhoneAwaitedIsReportedUnlessItComesAgain`, and `cases/bug-mail-lost-phones-awaited-file-vanishes-untold`.
