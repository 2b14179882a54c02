# The promises against the manual

An independent reading of 3.0.0's manual listed 19 promises that had become weaker since 2.0.0, and 34 places where its pages disagreed with the specification or with each other.
This is what became of each. The ids are that list's.

## Promises that had become weaker

| Id | Now | Why |
| --- | --- | --- |
| ROS-2, ROS-3 | Restored | Promise 3 has [the specification's words](bugs/promise-3-was-reworded.md). Its misses are known issues. |
| TIME-1 | Stays | A phone cannot measure how long it was off. With a wrong clock and only liars, nothing tells it the time. The 45 s are the age that the relays' word may have: a phone that asked before each frame would still be a round trip out. |
| MAIL-2 | Restored while a key exists | Relays keep refused mail for 30 days, keys lie in two files, and `recover` opens mail for a replaced phone. With no key and no sender, nobody has the text. |
| UPG-1, UPG-7 | Restored | From 3.0.0, relays and devices upgrade one at a time. |
| MAIL-4 | Stays, and is now true | A former phone's acks must count, or its mail would be shown twice. Only relays know whether one came before the revocation. Two seized relays of one cell are outside the specification. They [needed no phone at all](bugs/a-seized-cell-acknowledged-with-its-own-key.md) in 3.0.0. |
| MAIL-5, MAIL-6 | Stay | `abandoned` and a return to `queued` are the true states of mail that has no sound copy, or must be sent again. The old words were kept only by saying something false. |
| MAIL-9 | Restored where relays know | A restored device asks them. If the cancel never left the lost phone, or they are out of reach, a backup cannot tell it from mail that is still wanted. |
| BAK-6 | The mark is restored | Mail whose place cannot be proved is [marked](order.md). The 55 s were rightly dropped, since they reordered long texts on thin links. |
| BAK-4, BAK-10 | Restored where two owners have the ack | Otherwise only the lost store knew, and to drop the message could lose it. |
| REV-3 | Stays | Nobody can make a liar stop serving a phone, and a machine that is rolled back unnoticed is such a liar. |
| REV-1 | Restored | `operating.md` says it again. `publish` lets no enroller leave before its revocations are adopted. The exception is the operator's own `--trust`, for a key that a thief may have revoked. |
| REL-9, PAGE-3, TEAM-9 | Rightly dropped | Each had caused a loss or an unwanted send. |
| TEAM-1 | Restored | A revoked phone's changes are [only shown](team-evidence.md), once a device has heard of the revocation. |
| TEAM-4, TEAM-8 | Stay | Each is a refusal where 2.0.0 guessed at the list, and could post to the wrong people. |
| ERA-1 | Stays | The keys that stay open only mail that has not arrived. Without them, that mail would be lost. A message that was sent under an `--id` now also leaves a hash, without which [a standby's repeat](bugs/a-repeat-on-the-standby-arrived-twice.md) would show. |
| ERA-2 | Restored where two relays answer | [A fast clock](bugs/a-fast-clock-at-boot-erased-timed-mail.md) only hides timed mail until they do. A phone that reaches nobody must still erase it. |
| ERA-6 | Stays | `wipe` always destroys the keys on disk. It fails when a program may still hold them in memory, since exit 0 would then be false. |
| ENR-4 | Stays | An unfinished revocation is one that the relays may lack, so only the ledger knows it. `revoke` fails for it. |
| ATT-1 | Stays | Names of files travel in the letter, whose size every relay of 3.0.0 limits. Too many are refused at once. |
| ATT-9 | Restored | The glossary says it. |
| DEV-1 | Restored | It held in every program all along, and `install.md` says so. |
| LIB-2 | Stays | [A position and an id could skip mail](bugs/a-position-and-its-id-recurred.md). |

## Disagreements with the specification

The README has the specification's four promises with no condition. Each case that breaks one is a known issue, or a stated limit with its reason.

| Id | How it ended |
| --- | --- |
| N11 | The condition is gone. A sleeping phone has no path until it wakes. |
| N12 | A phone that two relays freeze in a network of one cell, with no mirror, still asks the third. The limit is about a phone with no honest path. An idle bridge is not tried while a mirror and two thirds of the relays confirm the roster, since calling it every minute would show it to any censor. That case stays outside the minute, and `bridges.md` says so. |
| N2, N6, N7 | See MAIL-2, BAK-4 and BAK-6. What is left needs a lost or restored phone, which is no fault of the specification's promise 2. |
| N9 | A device may show `saved` later than it is true, and never sooner. It cannot know that the relays are still the recipient's without word that its roster is current. |
| N1 | `restore` works in place, and keeps the newer roster. An empty folder has stored none. |
| N15 | See TIME-1. |
| N16 | Such a roster has the root's signature and a higher version, so promise 1 holds. Only the root's holder can make one. |
| N17 | The specification also asks that each cell's queue is replicated, which no roster can rebuild. A relay signs no card and no roster, and no device acts on one relay's word. |
| N19 | A device that has not joined has no roster, and one that has lost both its copies cannot keep promise 1. |
| N20 | The specification's fault is any one relay. A burn is allowed at any time, and `status` says when the next costs nothing. |
| N21 | One successor key is allowed, and is then the majority. |
| N23 | That is promise 4's device. Its mail waits at its new home, and none strands. |
| N25 | A phone app is a feature that the project lacks, and the README says so on its first screen. |

## Disagreements between pages

| Ids | The page that changed |
| --- | --- |
| X3, X24, X25, X29 | The field guide names the exceptions. |
| X22, X28 | The README has one list of known issues, and the changelog no longer calls the mass start fixed. |
| X1, X23 | The threat model's table has a column for real packets, and `testing.md` has the condition for bridges. |
| X4, X26 | The runbooks link to the limits. |
| X9, X27 | Rules 13 and 22 of the architecture say on what evidence they act. |
| X11, X30, X31, X34 | `devices.md` has the commands that connect, the states, and the rule for timed mail. |
| X32, X33 | `operating.md` and the changelog agree on a lost store, and a desk's copy may have to deal again. |
| X35 | The example plan sets `spares` once. |
