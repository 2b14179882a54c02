# One version, a launcher, and a manual without dead links

**The problem.** A trial of 4.0.0 found that source builds called themselves "development", that the package was `0~2027…`, and that
its manual had 33 dead links. It had no launcher. Someone who closed the chat page's tab needed the terminal that had printed its link.

## The version

| Option | Result |
| --- | --- |
| A git tag, as before | Lost. A clone, an archive or a copied history may have none, and this repository has none. |
| A file that the build script reads | Lost. A plain `go build` runs no script. |
| `wire.Release`, which the status already gave | Chosen. `packaging/release.sh` reads the same line. |

`go build` and `go install` stamp the commit in a clone, and `go run` does not. The release script keeps that stamp out and passes the
commit itself, since Go's stamp also has the nearest tag and counts untracked files, and two builders would get different bytes.
The package is `5.0.0-DATE.COMMIT`. That sorts above `0~…` and `4.0.0`, and a later commit of one release sorts above an earlier one.

## Getting the page's secret to the browser

Every user of a machine can read a browser's command line, and whoever has the page's link can read and send mail.

| Option | Result |
| --- | --- |
| Give `xdg-open` the link | Lost. It would stay in the list of processes for as long as the browser runs. |
| A private HTML file that redirects to the link | Lost. The page refuses a request that comes from a file, a confined browser may not read the file, and `xdg-open` may give it to an editor. |
| A ticket that works once | Not enough. A user who watches the list of processes can be quicker than a browser that has to start. |
| That ticket, only for a connection that the same user owns | Chosen. Another user can neither use it nor spend it. |

The owner of a connection comes from `/proc/net/tcp`, so `driftwood open` is for Linux alone. Only an established connection counts, since
the kernel lists a closed one as root's. None of the three that lost was built.

One gap is left. If the user runs a proxy that other users can reach, and that connects to loopback for them, one of them can race her browser through it.
Her browser then says that the link is used.

## A device that is locked

A launcher has no terminal, so the page's own lock screen takes the passphrase. A password dialog would have needed another program for each desktop.
That screen said "Messages still arrive", which is false before the device has started, so it has a second sentence for that case.
A launch that gets no passphrase ends five minutes after its tab is closed.

A running device has one page, however often it is opened. Otherwise a click on the launcher would have got past the padlock.

## The manual

Rewriting links at build time would have needed a public address for the repository, and there is none. So the package keeps the repository's layout, and
`packaging/manual` copies every file that the manual leads to: 3.7 MB before compression, of which the journal is 2.4 MB.
The same code checks each relative link and anchor in the repository, and in the unpacked package.

## The samples of 5.0.0

The story of the stored samples got a second network. A duty desk changes whom every device listens to, so the earlier story's tests would no longer
have meant the same. The volume and its backup come from Chromium, and the certificate from a test authority, since only those run the code that writes them.
With the number of a table changed, the tests of blocks, a sibling's answer, the directory, acceptances, calls for help, subscriptions, young letters and covers each failed.
Roll keys and queue summaries are caches, so the set only has to have them, and its relays start on them.
