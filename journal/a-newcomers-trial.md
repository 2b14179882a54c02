# A newcomer's trial of the manual

**Problem.** The manual had been [cut by a fifth](a-shorter-manual.md), and nobody had worked from it since. `TestRunbooks` shows that each block runs,
but it never has to find the block, and its staff are three people with laptops and readable names.

**Method.** The reader was a model, not a person. It had seen no source, test or journal entry, only the README, the pages that it links, and what the
programs printed. It played an agency's head of IT on commit 5a5de8f3, with the programs from the Debian package. Each server had a network namespace and a host
name. Pebble was the certificate authority, Caddy served the site, and the phone was Chromium at 390 by 760 pixels.

It ran `try --web` and `demo`, and built the package. It started a cell, a spare, a mirror and a desk, synced an untidy HR export of 50 people, and joined
four of them, one in the browser. It then added a second device, two duty addresses and a directory, called for help, and shared a roll call. Last it renewed
the roster, burned a relay, added a spare, revoked and replaced the phone, restored a backup, and looked up the rolling upgrade.

**Result.** Every task was done, and none gave a wrong answer. Most of the stops were where two features meet, each of which had a correct page of its own.

| Where the reader stopped or guessed | What changed |
| --- | --- |
| The pilot invites from a list of names, and never mentions the HR export or the duty desk. | It has both as steps. |
| After `sync`, `sync --web` invited nobody. No page said how one export gives some people phones and others laptops. | `staff.md` has a section. A guess, `invite` with rows of `people.csv`, had been right. |
| `send bilal` and `revoke dalia` found nobody, since `sync` had drawn their names. The app said "Join as w24r1-nxs2g8". | `revoke` points to `people.csv`, as do the runbook and `staff.md`. The field guide says that a name may be a code. |
| `sync` listed its 48 invitations in the order of those random names. | It lists them by the person's name. |
| `team set --all people.csv`, as `sync` seemed to advise, gave "a team's name, or --all, but not both". | The error and the advice name `--from`. |
| "Lost phone" used `driftwood init` and a pass, which the web app cannot. | It uses an invitation, which serves both kinds. |
| `add-device` did not say where it had put the QR code. | It names both files. |
| The very first `publish` said "If you meant a new one, this is the wrong file", since the mirror had passed the roster on. | The remark and the runbook are reworded. |
| Each renewal listed changes that the signer "does not know to be published", with advice only for a mistake. `catch-up` ended the list while saying that "nothing changes". | Both remarks are reworded, and the runbook says why the list is there. |
| The signer's advice for a lack of spares named another way than the runbook's. | It names the runbook. |
| Nothing said where the mirror's certificate comes from, or what to do when it is renewed. | Day one says both. |
| "Duty desks" showed no second dispatcher, and `--for` came only after the device had been added. | It has numbered steps. |
| "Desk" meant two things. "Safe to burn", "plan", "fingerprint", "link", "redeem" and "a roster's longest life" were not in the glossary. | The glossary has them. |
| The field guide told a phone's user to type `driftwood wipe`, and to join a camp. | It says what the web app does, and cannot do. |
| What 4.0.0 does in a mixed network was spread over seven pages. | It is one table, under the rolling upgrade. |

**Two wrong guesses.** "Call for help" and "Make a backup" each seemed to ignore a tap. The reader's script had resized or scrolled the page
within half a second of the tap, and `touch.js` rightly refuses that.

**Left as it is.**

- The page's heading shows a drawn name, and not its owner's own.
- A revoked device's banner offers "Import a roster", which does not help it.
- A dispatcher saw a caller's open call marked as revoked only after her next phone had joined.

**Not tried.** There was no systemd or `apt`: the reader unpacked the package, and ran each service's command by hand. The browser was granted lasting storage, in place of
installing the app. It did not run `go test ./...`, or carry out the upgrade. A model reads faster and more patiently than a person, so this says nothing about the pilot's hours.

## The length

The aim was 65,000 words, by cutting only what is said twice or serves the past. A comparison of every sentence with every other, by their rarer words, found few
repeats, and most of those were a warning or a definition that a reader needs on both pages. The notes on 2.1.0's data went to the changelog. With the steps above added,
the manual stayed at about 67,000 words. The rest of the way would have meant dropping formats and limits that still hold, or squeezing sentences again.
