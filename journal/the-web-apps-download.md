# The web app's download

The target is 6 MB, compressed, since a phone fetches all of the program at each update.

These are of `device.wasm` on one commit, with `-s -w` and no HTTP/2. Brotli had its widest window. Quality 11 takes three minutes,
so the mixed builds were compared at 9, and their figures at 11 are scaled from that.

| Inlining | Quality 9 | Quality 11 |
| --- | ---: | ---: |
| Everywhere | 7.97 MB | 6.91 MB |
| Only in SQLite | 7.31 MB | about 6.3 MB |
| Only in the runtime and the cryptography | 6.94 MB | about 6.0 MB |
| Nowhere, which was chosen | 6.67 MB | 5.80 MB |

The file is larger without inlining, 43.5 MB against 41.9, and compresses better all the same.

With bridges and other changes, the program had grown to 6.08 MB. A constant, `egress.HasSockets`, then let the linker drop
camps, lending, the web server and proxies, which a browser cannot use. That took 0.26 MB off at quality 9, and left all the app's files at 5.94 MB.
[Relinking it](the-web-apps-speed.md) then left 5.29 MB, with some inlining, and the release's test fails above 6 MB.

Brotli is a Go module here, and not Debian's program, so that a release's bytes depend on nothing but its commit and Go's version.
The package carries the Brotli copies. The signer makes the gzip ones, which take seconds.

Mirrors behind a bridge need the authorities' certificates, which a browser does not share, and those cost 90 kB. Taking the gate's own
roster for a mirror's would have been free, but in a network of two cells an HTTPS mirror's answer can stand in for a cell's, and a gate must not be able to give it.
