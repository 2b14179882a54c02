# The chat page showed what was not so

Covers page-5, page-6, page-7 and page-10.

**Who found it.** An independent test of the page in Chromium, against real relays.

| How it showed | Cause | Fix |
| --- | --- | --- |
| An erased photo stayed in the viewer, and an old tab showed mail after a lock. | Only the thread followed the device, and only while it answered. | A dialog closes with its subject. A tab that loses the program hides all mail. |
| "Delivered to 4 of 5" became "0 of 1". | The tally counted rows that were still there. | The post's row counts erased copies too. |
| Delete refused a post, and had erased four copies. | It erased first and asked later. | The page reads the tally first. |
| A stale editor brought a removed member back. | A list was set whole, whatever had happened since. | The edit names its version. |
| A long draft went back to an older text, and an early send overwrote a draft. | A failed or blind write. | The long text counts as a missing part. Nothing is written before the draft is read. |
| A deleted conversation kept its file and its unsent bubble; the unread count, the count of members and "Read more" were off; a typed name was dropped. | One slip each. | Each is mended in place. |

**Cost.** None to speak of. A post that 2.0.0 had already erased in part keeps its smaller count.

**Tests.** `truth_test.go`, `unsent_test.go` and `restart_test.go`, in `internal/app/chat`.
