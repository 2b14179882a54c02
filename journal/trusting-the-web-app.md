# Trusting the web app

A browser runs what a site gives it. In the first sketch a replaced `sw.js` ran at the second load and could open the
device's files, and one `Clear-Site-Data` header erased them. Nothing here prevents that. The aims are smaller: keep out
old, mixed and foreign files, force an attacker to change a file that can be watched, and make recovery one command.

## What says which release is right

| Option | Outcome |
| --- | --- |
| The release's hash in the roster, which the running device hands to the service worker | Lost. Succession, the log and rollback come free. But the first install has no roster, and a release that cannot start its device could never be replaced. |
| The roster itself as the site's signed file | Lost. It makes the site a mirror, which shows every relay to any visitor. |
| A service worker that follows the chain of key records | Lost. It repeats the roster's rules in JavaScript, for no gain: whoever could offer it a stolen root's release could replace it too. |
| A signed note of its own, with the root's key written into `sw.js` | Chosen. A new root writes a new `sw.js`, whose hash is in the note. |

The note names its site, so a release cannot be served from an abandoned address. Its number is at least the roster's
version. A plain count would start too low at a restored signer or a new root, and a date would let one wrong clock lock
out every later release.

The site is in the roster, so that every desk knows what to watch, and the signer can refuse a site on a relay's host.
That rule is the signer's and not the reader's, or 4.0.0 would take a roster that later programs refuse.

## The service worker

- The sketch downloaded in its `install` event. Browsers end an event after five minutes at most, and 6 MB take 27 at
  30 kbit/s. So the download runs outside any event, and the page asks how far it is each second, which keeps the worker alive.
  A download that was slowed to take 400 s finished in Chromium and in Firefox, with no debugger attached.
- A download resumes by file, so one that breaks in the program starts that again. Pieces would resume better, and compress worse. Not tried.
- The highest number is in IndexedDB, written with `durability: "strict"`. The sketch kept it in a cache, which a power cut can leave unreadable.
- Files are hashed when they arrive, before a switch, and at `/?install`. Hashing the program at every start would cost a copy of it in memory.
- The worker holds its own copy of the installer, so once it is installed, nothing unsigned from the site runs while the worker is honest.

## Which devices are web devices

| Option | Outcome |
| --- | --- |
| A flag in the desk's ledger | Lost. Another desk, or a restored one, would revoke too few and say that it was done. |
| A term in the card | Lost. Every correspondent would learn who is easiest to attack. |
| A record that only desks read, as `--only` has | Chosen. Relays of 4.0.0 keep it. One marks the invitation and one the key, so `--only` is refused in between too. |

A web invitation's secret is derived apart, so that a `redeem` of 4.0.0 on the same folder cannot enrol a device without its mark.

## The alarm

An alarm about `sw.js` or the installer stays after the file is put back, since a moment is enough to take devices over. An
upload that brings a new `sw.js` before its release would raise it wrongly, so a release that lists the same hash ends it.
The app's own files are fetched only when their validators change. Fetching them at each look would cost the desk 10 MB every 30 s.
