# Only sync knew who had left, or had a drawn name

**Who found it.** An independent test that followed the manual as a head of IT would.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| An old list invited a leaver again. | A name that never had a device counted as free. | A name that was revoked before it joined needs `--replace`, at any desk. One that `sync` has seen leave gets no invitation and no card. | `TestALeaversNameIsNotGivenOutAgain` |
| The first `sync --link` gave a lost phone's owner a second name, and her mail never came. | Spellings were matched only for names that work. | It stops at a row that spells a revoked name. | `TestPlans` |
| `team set --all` with the raw export emptied every team. | Any list was believed. | It refuses a list with no drawn name if a team has one. | `TestAnExportWithRealNamesEmptiesNoTeamOfDrawnOnes` |

**Cost.** Inviting someone again after her invitation was revoked needs `--replace`.

**Scripts.** `v5-use-an-old-list-invites-a-leaver-again`, `v5-use-sync-gives-a-lost-phones-owner-a-second-name`, `v5-use-the-raw-export-empties-every-team`.
