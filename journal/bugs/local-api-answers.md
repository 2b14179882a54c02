# Wrong answers of the local API and the commands

**Who found it.** Independent tests of the clients and of the library.

| How it showed | Cause and fix |
| --- | --- |
| `wrong-refused-send-keeps-its-files` | `send` never gave its tokens back. It now does, however it ends. |
| `wrong-token-serves-overlapping-sends` | A token was dropped only after its call. It is taken out for the call, and put back if that is refused. |
| `wrong-good-position-called-void` | A forgotten id was taken for a lost store. The inbox now stores its last skip, and doubts only positions below it. |
| `wrong-queued-alert-makes-no-event` | Only conversations told of new and deleted mail. A list's messages now do too. |
| `wrong-long-list-is-delivered-without-an-event` | The list was erased before its event was made. The event is made first. |
| `wrong-outbox-forgets-why-mail-waits` | The reason was kept only in memory. It is stored. |
| `wrong-declined-file-answers-incomplete` | One error served for two cases. |
| `wrong-dots-are-taken-for-success` | A redirect counted as success. Such a path is refused at both ends. |
| `wrong-search-misses-words-split-with-a-file-name` | All words had to be in one field. Each may now be in any. |
| `wrong-bad-range-answers-in-plain-text` | The library's error was passed on as it was. |
| `wrong-echo-ends-at-an-expired-message` | The example took "already gone" for a failure. |
| `geo:0,0?q=LAT,LON`, Android's pin, was sent as the place 0,0. | The query was cut off. It is read, and an address there is refused. |
| `delete --with north` erased nothing and exited 0, and `outbox --post` listed nothing for a wrong id. | An empty answer stood for "no such thing". Each is now an error, and `send --to-file` prints its post's id. |

**Failed attempt.** Keeping every deleted message's id mended the void position, but grew each folder by 40 bytes a message for ever.

**Cost.** An alert makes one more event for each name.

**Tests.** `device/repeat_test.go`, `internal/endpoint/states_test.go`, `answers_test.go` in `cmd/driftwood` and `internal/app/localapi`,
`TestLocationsAsPeopleGiveThem` and `TestAMessageThatHasDisappearedEndsNothing`.
