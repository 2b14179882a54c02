# Who holds a message that is not sent

## The problem

Four faults of the chat page (C1 to C4) had one cause. Between the tap on Send and the outbox, a message lived in its tab, with the
conversation's one draft as its only copy on disk. Three earlier rounds of fixes had each added a rule about which draft stands for which
message (`bugs/chat-page-unsent-mail.md`). A second message had no copy at all, and a tab sent what it held whenever it could,
even after its user had sent or corrected that text elsewhere.

## Options

These were weighed on paper. Only the last was built.

| Option | Why not, or why |
| --- | --- |
| Keep them in the browser's `localStorage` | Plain text outside the folder's passphrase and its wipe, and lost when the port changes. |
| A state "held" in the outbox | Every rule about order, positions and restores would have to skip it. |
| Queue it under an expired roster, and let it go at the renewal | "Meet at 5" may arrive days later, after its writer has made other plans. |
| `send` keeps what it refuses | A text that waits behind a 60 MB upload has not been refused, and would still be only in the tab. Scripts that retry would pile up copies. |
| **Every message is first kept, in a table of its own, and then sent by its key** | Chosen. One path serves a refusal, an upload and a crash. |

The move to the outbox is one transaction, so a crash leaves the message in exactly one place. It costs the page one commit for each message, in
place of the draft that it used to write at the tap. Another tab may show "Not sent" for the moment between the two calls.

The tab still holds a message while the program does not answer, since nothing else can. It says so, and warns before it is closed. After a reload it hands
that message over as unsent and does not send it, because its user was told to send it again and may have done so.

## Drafts in two tabs

The last write won, so a stale tab brought back a sent text (C8), and a tab with a text too long to store took another's draft for newer (C6).
Now a write names the draft that it replaces. On a conflict the tab keeps the other text whole, and adds what it has itself inserted since their common
ancestor. A real three-way merge would also apply deletions, and was not worth its size for one person in two tabs.
The limit on a draft rose from 64 KiB to 1 MiB. It is not the message's 8 MiB, because each list of conversations carries the drafts.

## On the real program

A page in Chromium sent 100 texts, four at a time, and the program was killed within 20 ms of each fourth. The tab then opened the new link.
53 were delivered, in order, and 47 were shown as unsent. None was in both places or in neither, and after "Try again" each had arrived once.

## A start that a restart forgot

`start` gave a message its place in line, and then waited up to ten seconds for word of new keys. That place was only in memory. With the relays paused,
three texts and a restart left three bubbles "Not sent", and a fourth text overtook them.

The start is now stored in the message's row, with its turn and whether to check keys. `Open` gives those messages their places again before it returns, also
for a command that does not connect. Moving them to the outbox at a clean stop was the simpler choice, but it misses a crash, and skips the check.
A restored or copied folder takes the starts back, since its user may have sent, changed or deleted those messages since.

## A send that waits behind a post

A test under load saw a send with `lookup=false` wait 18 s. By reading, and not by a repeat of it: a post waits up to 20 s for its team's list, and holds every later send meanwhile,
since its recipients are not known until then. Holding only the sends to known members would let a text overtake the post at someone whom that list adds. Order is promised and the wait is bounded, so it stays, and the manual now says so.
