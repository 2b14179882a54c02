# The device in a browser

Most users carry phones, and no native app can be built and tested with the tools at hand. A prototype ran the unchanged device as
WebAssembly, in 600 lines of Go and 470 of JavaScript. This entry has what was decided on the way from that to the product.

## How the device gets its files

The store and the folder change files through `durable.Disk`, but look at them through package `os`, in about 70 places.

| Option | Result |
| --- | --- |
| Pass a file system to every one of those places | Not built. One `os.Stat` that someone adds later would compile, pass every native test, and lose a web device's file. |
| Answer package `os` from JavaScript, as the prototype did | It works, but the logic that must survive a power cut could then be tested only with a browser, root and a disk image. |
| Answer package `os` from a volume that is written in Go | Chosen. JavaScript only hands each call back to Go. It costs one more copy of each page, and two more crossings for each call. |

Each call goes back from a microtask. Go's runtime lets all other goroutines run before a callback returns, so a direct call
would nest one JavaScript frame for each goroutine that is at a file.

## The volume

With a browser's file for each of the device's, seven power cuts damaged 12 of 47 messages in the prototype: a flush does not
make a new name durable. So it used one file for data and two for a table. Reading that design again found three faults:

- Its two tables took turns. If the newer was damaged, the older was taken in silence, which is a rollback of the roster. Now both heads
  are the same after a commit, and each leads to two copies of the table.
- A chunk that was freed kept its bytes. On a real file system those are outside any file, but here they were in the one file that a
  thief would copy. Now a commit zeroes what it frees, and each start zeroes what a crash has left.
- A table that grew on a full quota could not be written, and then neither could a deletion. Now the volume keeps room for it.

That makes three flushes for a sync that changes a size or a name, against two. The test cuts the power at a random write of a random
workload, 2,400 times, and also during the mount. It fails if any of these is taken out: the flush before the heads, the one between them,
the one at a mount, or the mount's repair of the second head. Taking out the room for a table's growth fails no test, since the
reserve's own margin covers one chunk of growth.

## The quota

Chromium overstates its quota. With `navigator.storage.estimate()` as the free space, one long message that did not fit stopped all
writes, where a native device leaves it at the relays and goes on. So the volume finds its room by growing for a moment. The first
version halved its step until that succeeded. The room then fell by half when one chunk was written, and in one of two runs
the store failed a write for which it had taken the room. It now searches for the exact limit, and six runs of six passed.

## Eviction

An open handle outlives an eviction, so each sync looks for the file afterwards. Two things were not expected, both in Chromium 156.
`close()` on the handle of an evicted file never returns. And the file's name stays locked after its worker has ended, so the
next start said that another window had the app. Each volume now has a name of its own.

An eviction takes the app and its local storage too. Only a cookie is left to say that there was a device.

## When a join counts

A new volume's own name is in Chromium's LevelDB, which it does not sync. No call forces that to the disk, or says when it is there.

| Option | Why not, or why |
| --- | --- |
| Join at once | A cut in the first half minute loses the keys on which the invitation was spent, and any mail that was acknowledged. |
| Keep a second copy in IndexedDB, which does sync, while the volume is young | Not built. It would be real evidence, and need no wait. But deleted mail and shredded keys would stay in that database's log, and nothing says when the copy may go. |
| Make so many names that LevelDB has to write a table | Not tried. It rests on one browser's buffer size. |
| Wait until the volume is a minute old | Chosen. It is made at the first start, so installing and choosing a passphrase use up some of the minute. |

This rests on the system's write-back, and so is weaker than a flush. The machine of the measurements has `dirty_expire_centisecs` at
60,000, ten minutes, so there the minute is not enough and could not be tested. The benchmark syncs in its place. With the volume's
flush taken out, that benchmark kept 1 text of 48 through four cuts.

## Where the time and the memory go

Nothing has been tuned. [Performance](../docs/performance.md#the-web-app) has the figures, which are worse than the prototype's. That
had no passphrase, and was built with inlining. The two were not run side by side. Counting inside the worker, unslowed, showed:

- For each saved text, 6.5 syncs, 13 flushes, 20 writes and 48 looks at a name. On a phone's flash the flushes will matter.
- Each sync waited 5 ms for the look that finds an eviction, though other work ran meanwhile. Syncs that overlap could share one.
- Go's memory was 21 MB before the passphrase, 63 MB after it, and 88 MB after 100 texts. The process had 190 MB of its own before the passphrase, and
  peaked at 720 MB just after it, on 32 cores. So most of the memory is the browser's, probably for compiling. The peak was lower on four cores.
- With inlining, one earlier run on all cores saved a text in 326 ms at p95, slowed. The runs without it were on four cores, so that is no fair comparison.
- With the disk busy, a flush took 450 ms. The first runs shared their disk with the power cuts' copies, and were dropped.

## One window

The prototype let every tab call whichever had the device. A phone freezes a tab that is out of sight, so the one in front would
have hung. And a tab that takes over needs the passphrase anyway. So one window shows the app, and another offers to take over.
That removed the broadcast protocol, and the service worker's part in the local API: pictures are copies with `blob:` addresses.
A page in the back-forward cache kept its Web Lock, so the lock is given up at `pagehide`.

The chat page reloads when it is locked, which here would stop the device. Putting it in a frame would have kept that, at the price of a
weaker content policy and of a keyboard inside a frame on iPhones. Instead it does not reload. That leaves mail in the page's memory,
but the keys are in the same process anyway.

## Backups

The app refuses the backup of a native device. The desk would not know that such a device had moved to the web, and `revoke --web`
would miss it. The mark is an entry in the backup that needs no passphrase, so it guards against a mistake and not against a hostile site.
