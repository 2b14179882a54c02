# A search for unbounded work

An independent test looked for counts that someone else can grow, so that one message, phone or stick freezes, ends or wedges a device or a relay.
It read the code at d209c8f9, and tried the likeliest places on the real programs. Only the source of the odd input was a mock. The machine was busy, so times are rough.

## Found

Each file says whether its fault is still open.

| Input | Result |
| --- | --- |
| 256 letters, in pairs under one tag, that name one file of 100 MiB | [The device freezes, also after a restart](bugs/repeats-of-one-file-freeze-a-device.md). |
| 200 letters that name one file of 8 MiB as their text | [2 GiB of memory and 1.6 GiB of disk](bugs/one-file-as-many-texts-fills-a-device.md). |
| Nine letters whose bodies never come | [That sender's saved mail stops](bugs/texts-given-up-stop-later-saved-mail.md). With 20,000, a core stays busy, but other senders' mail takes 0.3 s. |
| A stick with 8,192 made-up pouches | [A courier takes no more](bugs/one-stick-fills-a-courier-for-weeks.md). |
| A stick with 1 GiB of them | [The same](bugs/large-stick-fills-a-courier-for-weeks.md). |
| A search hit in an Arabic text of 7 MB | The chat page stands still for three minutes. That is fixed. |

## Held

The last column is the longest that a colleague's text took meanwhile. No device took over 50 MiB for a flood of letters.

| Input | Cost | Longest wait |
| --- | --- | ---: |
| 20,000 posts, each to another team that does not exist | 30 s of processor time | 1.2 s |
| 20,000 roll calls with extreme times and counts | 3,500 replies stay in the outbox. `rollcall list` exits with 1 if a call is dropped while it prints. | 1.3 s |
| 20,000 letters that each claim a break, and an unknown predecessor | 31 s of processor time | 0.2 s |
| About 30,000 letters with random and repeated fields | No crash, and the commands list them. | 0.6 s |
| 40 pouches of 16,384 look-ups | 264 MiB at a relay | 0.4 s |
| 40 pouches of 16,384 questions | 181 MiB at a relay. The swap had not ended after two minutes. | 0.2 s |
| 40 pouches that each stage 16,384 files | 44 s of each home relay's processor time | 0.9 s |
| 45 replies to a text of 8 MB | Listing them takes 0.9 s, since each quote reads the whole text. | not measured |

## Read, and tried later

Whoever mended the others took up these, with one run of each on a busy machine.

| Where | The count | Result |
| --- | --- | --- |
| The chat page | The pixels of a picture | [Three files of 48 kB took 5.6 GiB, and stopped the page for 21 s](bugs/a-small-picture-froze-the-page.md). That is fixed. |
| `inbox/gaps.go` | Gaps, which are never dropped | With 100,000 put into a store, each listing held the device for 0.8 s. A turn now reads 1,024 (`TestGapsAreListedAFewAtATime`). The page still fetches them all. |
| `index/timeline.go`: `Positions` | The messages of a conversation that is deleted | The longest wait was 0.1 s for 10,000, and 0.5 s for 100,000. It happens once, at the user's call, and is left. |
| `localapi/events.go` | The size of a conversation's last message | An event takes 50 ms at 8 MiB, the most that a text can have. Each is a turn of its own. |
| `inbox/unreadable.go` | Reports of unreadable messages | Only read: none is queued behind 1,024 waiting messages to that name. |
| `pouches/unpack.go` | The cards and acks of three replies | Only read: 1 MiB holds some 10,000 signatures, so a lying relay costs under a second for each pouch that the device itself has sent. |

The page also lists all roll calls every 10 s, which was not tried. One name can bring 256.

Frames between relays, the desk's files, rosters and made-up backups were not covered.
