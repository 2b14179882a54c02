# Sync took one person for another, and forgot a leaver

**Fixed.** Each of these is a row of `TestPlans`.

| The export | What `sync` did | Now |
| --- | --- | --- |
| An id went to someone who shares a word of the name. | The leaver kept her phone, under the newcomer's name. | One name must have all the other's words, and two at least. So a new surname needs `--renamed`. |
| `--apply` was killed after it had noted the leavers, and the next export lacked their rows. | It listed them as `missing`, and exited with 0. A leaver who had only a dispatcher's device left was not listed at all. | It revokes them. |
| A new contract gave someone a new id, under `--revoke-missing` or `--renumbered`. | It invited her again, and with the first revoked her. | It stops, and asks for her name in a `device` column. |
| Two people swapped ids, under `--renumbered --renamed`. | Each got the other's name. | It stops. |
| A leaver was renumbered to the id of a namesake who had no row. | It revoked both. | It stops. |
| A leaver spelled the name of present staff, under `--renumbered --link`. | It moved the name to him, and revoked it. | A name whose id has a row stays. |

An id that goes to a full namesake (K60) is seen if the export has a hire date, and its year is later (`TestAnIDThatGoesToANamesakeIsSeenByHerYearOfHire`). Only the year is compared, since exports write dates in many ways.
Without one no fix is possible: the export is then, byte for byte, that of someone who has stayed, or has changed her job. The manual says so. Nor can a desk that was restored from before a first sync know that an id has since changed hands.
