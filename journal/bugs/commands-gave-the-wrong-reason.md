# Commands that gave the wrong reason

OP13, OP15, U16, U19. Found by independent tests of the upgrade, and of a fortnight's use.

| Row | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| OP13 | `outbox --undelivered` failed beside a running 1.0.0. | That has no filters. | The command then filters by itself. | `TestUndeliveredMailIsListedByAProgramThatHasNoFilters` |
| OP15 | A long text was listed as "not text". | One phrase stood for every absent body. | Its excerpt is printed. | `TestALongTextIsListedByItsStart` |
| U16 | A revoked phone was told of a freeze, and to run. | Neither check ruled out a revocation. | Both do. | `TestFindings`, `TestARevokedPhoneIsNotToldToRunForItsRollCalls` |
| U19 | `catch-up` said to destroy published rosters, and `publish` did not mention it. | It named a range of versions. | It names each that it gives up, and `publish` points to it. | `TestACatchUpGivesUpOnlyWhatWasNotPublished` |

**Cost.** Wording. `restore.txtar` expects the new sentence.
