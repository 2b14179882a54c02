# A restored sender repeated mail after two replacements (open for attachments)

**Who found it.** The independent load check on the real programs, with every kind of fault, at seed 9202.

**How it showed.** 15 messages that a name's second phone had acknowledged came to its third, under their old ids and marked `late`.

**Cause.** The sender's backup held them for the first phone. The lost store then sealed them again for the second, in segments with fresh random drafts.
The owners had the second phone's acks, but nothing tied those to the backup's segments: a chain for a new phone names no predecessor.

**Fix.** An automatic message, the endnote, now follows the mail that is sealed again. Its header lists the old chain's runs, and later headers inherit them. In a recount the
owners show the last ack of every former phone, so the restored sender finds its own letters there, as it does for any ack that it has forgotten. No format changes.

**Cost.** One automatic message for each replacement that is owed mail, which takes a position in the outbox. A recount's answers may carry two more headers.

**Wrong guesses.** To count the letters of an unknown chain is right only if that chain came from this very backup, and runs show whether it did. Drafts that a backup can work
out would let a thief make acks. A note that the owners keep was thought to need a new frame and new rows, but a header is such a note.

**What is open.** A message with an attachment comes again, since nothing shows that the second phone fetched the file. So does all of the mail if that phone was lost before it had
reached the endnote, or if the owners have since purged its mailbox.

**Ways to close it for files, neither of them built.** The restored sender could ask about the second phone's claims, but their ids need a whole segment id, and only the endnote's own header has that: any later
mail hides it. Or a second endnote could follow the last claim's ack. It would have to say which files were missed, or the restored sender would show those as complete.

**Tests.** `TestARestoredSenderRepeatsNothingAfterTwoReplacements`, and `internal/endpoint/endnotes_test.go`, whose `TestKnown...` shows what is open.
