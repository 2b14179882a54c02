# A second look at the web app

The app and its site were used as a user and an operator would, in Chromium, by someone who had written neither. To stop the app at
an exact moment, a script in its worker counted the volume's flushes, and froze the worker after a chosen one. The same script moved the worker's date.

## What was wrong

| Fault | How it showed | Fix |
| --- | --- | --- |
| A wipe that was cut short was never finished | Stopped at every third flush from 3 to 51, the app came back to its welcome screen with 70 to 98 kB still in the volume. Up to flush 21 it still had its key file. A native program finishes a wipe when it opens the folder, but the app opens only one that has joined. | A stage `erasing`, which the next start finishes. |
| A signer of 4.0.0 ended the web app unasked | Its `renew` said "Nothing else changes", and dropped the site. By the code, it drops the authority too, and relays then show no certificate. `publish` listed the line and went on, and `status --check` exited with 0. | `publish` refuses without `--end-web`. |
| `revoke --web --wipe` after `revoke --web` wiped nothing | It said that there is no web device, and exited with 0. The phone kept its mail. | It also takes names whose last device was a web device that has no such order. |
| A new root raised a false alarm on every phone | The app said that the site offers an update which the network did not sign. Only the new `sw.js` has the new key, and Chromium left that waiting for over 20 s after a restart. | After a refusal the page has the browser fetch `sw.js`, and it asks the newest worker. |
| The app at a seized site took a link to the new one | If the link was pasted, the new device was again at the seized address. | It refuses a link to another address. An invitation that is pasted without its link cannot be told apart. |
| A restore that was cut short looked like a device | Between the card and the store, the passphrase screen answered "That did not work". | A folder without its store counts as unfinished. |
| A disk that was really full could end in "Driftwood has stopped" | With the browser's profile on a small tmpfs, a commit failed for want of room, and the screen gave no advice. | The volume's failure keeps its cause, so the screen says that the device is full. |
| A date that jumped forward ended the wait for a durable volume | Found by reading. | The wait goes by a clock that cannot be set. A jump between two page loads still shortens it. |

Options that lost:

- Marking the roster's web lines with `!` would stop an old signer, but also every old relay and device. A warning at `publish` would pass in a script.
  The refusal costs a burn at an old signer one repeated command. A desk of 4.0.0 still publishes such a roster.
- The first fix of the late wipe took any name that had ever had a web device. A wipe reaches all of a name's keys, so it would have erased the
  revoked laptop of someone who had moved to the program.
- Fetching `sw.js` after a refusal lets the site's holder replace it in an app that stays open. He could already do that at each start.

## What held

| Tried | Result |
| --- | --- |
| A stop at every sixth flush of a join, every ninth of a restore, and five of a backup | Each could be repeated or opened, and no mail was lost. |
| The date 8 days ahead with no relay, then back, then a kill | The roster stayed expired. |
| The date 10 s or 5 h ahead, as after sleep | The next text was saved in 0.2 s. After a jump back it took 3 to 23 s. |
| A burn while closed, a retired cell while open, a wipe in both states and at a full quota, a kill during an update | As the manual says. |
| Twelve texts of 100 kB to a full disk, in three runs | None was confirmed while it was full. In the two runs in which Chromium had not really promised to keep the site's data, it soon evicted the device, also under a permission that DevTools had granted. With the promise in its profile, the device stayed and took them all later. |
| A restored copy beside its original | Both warn of the other. |
| The app's backup, restored by the program | It opens. Its key stays marked, so `revoke --web` takes it. |
| Relays and devices of 4.0.0 under a roster with a site | They take it, and talk with the app. Their `join` refuses a web invitation, though as "cut short or mistyped". |
| `revoke --web` at a desk with only the enroller's key, after a new root and a move; in the simulation, after the device's cell was lost | It found the device. |
| A changed `sw.js` | The console alarmed. |

## Left as it is

- Until the site has the new `sw.js`, the app takes a release of the replaced root. Only the site's holder can offer one.
- An installed app asks the browser once to keep its data, and joins whatever the answer. Only a real phone can show whether that is enough.
- A browser writes cookies late. If it is killed just after an erasure, the next start may say that the browser erased the data.

## The tests

All of `./web` passed at a load of 200 to 380. Three tests looked for a toast that goes after 6 s, which a stalled machine could miss, so the page now notes it for them.
The test of the durable join moves the clock that cannot be set, where it moved the date, and the test of a restore that is cut short repeats it only when the app would offer to.
Both are stricter than before.

## A third look

The app was driven in Chromium and Firefox, with screenshots: joining, photos, a new team, a roll call, the padlock and a second
phone. With all three home relays killed, it wrote, called for help, got mail and started again. Each message came once, and no word was false. The tests of an update and a kill in mid-send, the site
being down, the padlock and a new passphrase passed in Firefox too. `BROWSERS=1 cases/load` kept every promise on seeds 70311 and 70422, with burns, power cuts and moves.

- Just after the cell went down, a text waited for some seconds as "Sending…", and a later call for help overtook it.
- One join failed with "The object can not be modified in this way", at about the time that the machine's disk was full. It confirmed nothing, and did not recur.
- One of five runs of the memory benchmark failed, and its message was not kept.
