# One passing read error could spoil a relay's upgrade

**How it showed.** `merge` ran under `strace`, with kills and errors at random calls. One run left a folder in which no start worked again. A test then failed each read of an upgrade in turn.

| The read that failed once | What followed | Now |
| --- | --- | --- |
| The listing of `data/`, just after the note was written | The filled draft was not renamed. The relay made an empty store under its final name and removed the old ones. Every later start failed with `file exists`. | The start fails, and the next one works. |
| Any file of an old store | The whole store was left out as damaged, and set aside after the refill. Cellmates on shared storage would all do that at once. | It is read again for a minute, as the relay's own store is. |
| The check before a merged store is removed | The store counted as changed, so the relay reported a loss until somebody merged it. | The next check looks again. |
| The file `volumes` | The relay knew of no volume, and would start beneath an empty mount point. | The start fails. |

**Cause.** Each took an error for an answer: no draft, no store, a change, no volume.

**Tests.** `TestAnUpgradeThatMeetsOnePassingErrorLosesNothing` and `TestARelayThatCannotReadItsListOfVolumesDoesNotStart` in `storedir`.
