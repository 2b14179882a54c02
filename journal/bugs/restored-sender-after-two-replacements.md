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

**An attempt for files, which failed.** A second endnote followed the delivery of each message whose files had been sealed again. Its header named the message and the files that were missed, and a recount
took two owners' word for that header. In the simulation, with a text after each file:

| Files in the backup | Files repeated, without and with | Texts repeated, without and with | Automatic messages |
| --- | --- | --- | --- |
| 1 | 1, 0 | 0, 0 | 2 |
| 1, with the sender away while it was fetched | 1, 1 | 0, 0 | |
| 10 | 10, 0 | 0, 0 | 6 |
| 100 | 100, 83 | 0, 0 | 46 |
| 200 | 200, 200 | 0, 200 | 113 |

A sender that is away never hears of the fetch, so it can write no note. And each note takes a run, of which a header has 64, so the notes push out the first endnote and texts come again.
One note for all files would not, but it must then be right about every message that was declined, deleted or damaged meanwhile, and a mistake there loses a file instead of repeating it.

**What would close it.** The owners have the second phone's signed acks of its claims. The restored sender cannot ask for them, since a claim's id needs that phone's key and a whole segment id, and a header's runs have
four bytes. Owners would have to find acks by their blobs and show their terms, which takes a new frame and a new index.

**Tests.** `TestARestoredSenderRepeatsNothingAfterTwoReplacements`, and `internal/endpoint/endnotes_test.go`, whose `TestKnown...` shows what is open.
