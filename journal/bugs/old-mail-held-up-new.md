# Old mail for absent people held up new mail

Covers J3: `jam-alert-after-a-long-alert-is-not-saved`, `jam-one-burn-holds-up-the-next-alert`, `jam-polls-for-absent-recipient-block-thin-link`,
`jam-mail-for-new-phone-waits-after-long-list` and `jam-short-wakes-never-get-the-mail`.

**Who found it.** Independent tests of the two ends, of the library, and with one bad relay.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After a long alert, the next was saved at a name a second. | Bodies that had to be vouched for again waited among the polls, one at a time. | All that are in a letter's way go to the retries at once. One burn casts no doubt while two vouchers stay. |
| A thin link sent nothing after each start. | A poll offered every segment in one burst. | It offers the newest and four more, and goes on within the polls' share. |
| Mail for a new phone waited two hours. | A session remembered 4,096 names, and the relay 32,768. | Each session remembers its own last 65,536. |
| Short wakes never got a long text. | `SyncUntil` took two quiet seconds for an empty mailbox. | It then asks its lead, whose answer comes behind the mail, and waits for downloads. |

**Cost.** A sync takes one more round trip, and uses its whole grant while a file is coming. A session can hold about 2 MB of names.

**What is left.** After a start, a text to someone with many large bodies waiting still needs an offer for each, at half of the link.

**Tests.** `internal/endpoint/absent_test.go`. The last of them tests the core's answer; only the script runs `SyncUntil` itself on a slow link.
