# The chat page lost a message, or sent it twice

Covers page-1, page-2, page-3, page-4, page-8 and page-9.

**Who found it.** An independent test of the page in Chromium, against real relays.

**How it showed.** A message sent to a stopped program said "Sending…" for ever. One that was stored came back as the draft. A file
that had been saved again held up every later send. Photos went twice, a text went without its file, and a readdressed message
ignored its new conversation's timer.

**Cause.** Erasing the draft and storing the message were two calls, with nothing to say which had happened. Every failure of `fetch`
was taken for a passing one. A composer died with its pane, while its sends and files lived on. The timer was copied from the wrong place.

**Fix.**
- A message stays its conversation's draft until the device stores it, which erases the draft in the same transaction.
- A message that can't be handed over says so, whole. One whose file can't be read is refused, and makes way.
- One composer lasts for each conversation, and gives up all that it holds at the tap.
- A draft counts the parts that only one tab has. Elsewhere they show as missing, and it can't be sent until that is answered.
- The timer is read from the device at the send, and the shorter one holds.

**Cost.** Two more local calls for each message. While a message waits, other tabs show it as the draft.

**Dropped.** Reading each file into memory when it is attached: the browser may write such copies to its own disk, unencrypted.
Counting a draft's files in the browser's storage: that is lost whenever the port changes.

**Tests.** `restart_test.go`, which kills the real program, and `unsent_test.go`, in `internal/app/chat`.

## Four faults in that fix

Covers page-delivered-message-is-back-as-the-draft, page-waiting-message-erases-another-draft, page-unsent-message-goes-from-two-tabs
and page-reload-drops-an-unsent-text.

**Who found it.** An independent test of the fix, in two tabs and across kills.

**Cause.** The tab alone remembered that "the draft is this message", and the device erased whichever draft it had. Another tab, or
a failed write, made that memory wrong. An unsent message was also taken for any newer one with the same text, or with none shown.

**Fix.** A draft carries the id that it will be sent under, and has a tag. The device erases only the draft that a send names.
The page takes a shown message for its own only if it has offered that one, with those files.

**Left as it is.** If a draft's write lands but its answer is lost, and every later write fails, that older text stays as the draft.

**Tests.** `drafts_test.go` in `internal/app/chat`.
