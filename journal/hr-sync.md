# Syncing from an HR export

## The problem

`invite` and `leavers` go by the spelling of a name. In a trial with an export of 3,005 rows, namesakes and scripts other than Latin
stopped 959, and an export that was cut short revoked about 2,700 people.

## Choices

| Question | Chosen | Not chosen |
| --- | --- | --- |
| A newcomer's name | An HMAC of her id under the enroller's key, 48 bits. A relay learns nothing, and a restored desk draws the same, so it still revokes her. | Truly random: the ledger would be the only record of who is who, though it must be a mere cache (rule 23). Her spelled name with a number: a relay could list the staff. |
| A second enroller | It refuses while the relays have drawn names that it cannot place, and learns them from `people.csv`. | Ids in relays' records: any desk could read them only under a shared key. |
| A missing row | It revokes nobody, and stays in `people.csv`. | Writing that file from the export alone: a short one would empty the teams. |
| An id that HR gives out again | A name that shares no word with the last stops the run. | Trusting the id: the leaver's phone would get the newcomer's name and teams. |
| Earlier staff | Linked by a `device` column, or with `--link` by a spelling that only one row has. | Linking unasked: a newcomer may be the namesake of a leaver who has no row. |
| Whose a dispatcher's device is | Noted with the invitation's salt, and void once the key that used it has ended. | A plain map from slot to person: another desk may have refilled the slot, and the wrong dispatcher would be cut off. |
| A device's release | The protocol of its handshake, which the relay stores with the sighting. It costs the device no byte. | A full version in each greeting. So only the major release shows. |
| No spare | `status --check` warns, and passes. | Failing: timers that follow 4.0.0's manual would fail wherever spares are kept switched off. |

The hash of a plan leaves out what it only remarks on. Otherwise a laptop that became unseen between preview and apply would refuse the run.

A cut in the last row can change its meaning: `2027-01-31` becomes `2027-01-3`, and the id 13 becomes 1. So a last row with no line break is refused
if it lacks fields, or if it is a leaver's and ends in an id or a date. A test cuts two exports at every byte.

## Times

One cell on loopback, four cores, a synthetic export with uneven names in five scripts. One run each, on a machine with a load of about 140.
Nobody had joined, so the revocations ended invitations.

| Step | 10 people | 40,000 | CPU at 40,000 |
| --- | ---: | ---: | ---: |
| First preview | 1.3 s | 4.1 s | 3.1 s |
| Inviting everyone | 1.4 s | 110 s | 104 s |
| A later preview | 1.4 s | 5.5 to 6.7 s | 5.2 to 5.9 s |
| Applying no change | | 6.2 s | 6.4 s |
| Revoking a tenth | 1.7 s | 11.6 s | 10.1 s |
| Renaming 400 | | 7.4 s | 6.7 s |

About 1.1 s of each is the passphrase. The first run writes 80,000 files, as `invite` does. A later one reads every name's records from the relays, and
was not profiled: it runs once a day. Memory peaked at 600 MB, of which the passphrase takes 290.

Only the large run showed that `people.csv` could not be replaced, since the check of the old file stopped at a roster's size. The last two rows
were timed before that was mended, and so without writing it.

Of 60 variants of a 30-row export, as spreadsheets and editors save it, 49 gave the same rows. Five were refused with the cause, and
six had a text or a column changed on purpose. None was misread.
