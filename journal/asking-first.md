# Warnings that covered for a default

**Problem.** `publish` warned of a roster that was about to expire, `driftwood-root init` of a missing recovery address, and `join`
printed the fingerprint that nobody had checked. Each came with the deed, and the last two deeds are hard to undo. But scripts rely
on all three command lines as they are, including publishing a roster signed with `--valid-for 5s`.

| Option | Why not, or why |
| --- | --- |
| Require the flag | Breaks those scripts. |
| With no recovery address, devices keep polling their first roster's mirrors | The operator could never take a seized mirror away from them. |
| **Ask at a terminal, before anything is done** | Chosen. A script's author has read the command's help; a person in the field has not. |

`publish` can tell more. A roster that was signed within the last day and is short was made so on purpose. One that is older and
nearly expired is an old file or a signer's wrong clock, so it is refused everywhere without `--short-lived`.

A script that joins without `--root` still trusts the pass. Nothing inside a pass can prove whose it is. An invitation avoids the
question, since it holds the fingerprint and is the only thing handed over.

## Found by using the programs from the manual alone

| What happened | Options | Chosen |
| --- | --- | --- |
| The manual said to stop `redeem` when nobody is joining, because it holds the enroller's key unlocked. The console holds it too, and nothing said so. | A short-lived delegate key, which changes every card. Stopping when no invitation is open, which a list of thousands never reaches before its 14 days are up. Wiping the key in place, which Go cannot promise. | The process ends after 12 hours: from the last join for `redeem`, from its start for the console. The price is that someone who joins late must ask for it to be started. |
| With the relays out of reach, `enrol` warned and went on. Its new card could cut off a device that another enroller had given the name. | Always refusing, which stops the many networks with one enroller for nothing. | It refuses if the roster lists another enroller. `revoke` and `--replace` go on, since cutting off is their purpose. |
| `join --root "$(cat FILE)"`, the runbook's own line, checked nothing if the file was missing. `--id ""` and `--dir ""` failed as quietly. | A check in each command, which the next flag would lack. | Any flag with an empty value is a wrong call. The two that the service unit may leave blank say so in a tag. |
| `devices --behind` left out a device on one relay's word, and remarked that this one might be lying. | Showing only the version that two relays saw, which calls a device unheard from although one relay knows it. | It is listed until two relays have seen it with the roster, and the line says whose word the version is. |
| Only the signer looked before it overwrote. `driftwood roster export --out identity` destroyed the device's key, with exit status 0. | Refusing any file that exists, which breaks every script that renews into one name. | An output replaces only a file of its own kind. |

**Built and removed: guessing a staff list's code page** (b7666b9). Excel's plain "CSV" is Windows-1252 in much of the world, and a name
with an accent is refused. Reading it as Windows-1252 would make `yylmaz` of Yılmaz. A rule about telltale bytes caught Turkish, Polish and
Cyrillic, and would still have misread a short Czech list, so it needed a warning of its own. A device keeps its name for good, and saving
the sheet again takes seconds. The refusal stays, and says what to do.
