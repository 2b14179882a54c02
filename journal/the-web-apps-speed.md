# The web app's speed and memory

The app missed all of its targets but the download's, which it met with 10 kB to spare. [Performance](../docs/performance.md#the-web-app) has today's figures.

## Where the time went

These are CPU milliseconds from `perf`, with V8's names for compiled code, unslowed and on a busy machine. Wall times there varied
threefold, so only these and counts guided the work.

| | A start | One text | 1,000 waiting |
| --- | ---: | ---: | ---: |
| The browser's optimising compiler, on other cores | 6,400 | 42 | 9,300 |
| The worker in all | 1,100 | 96 | 11,800 |
| Of that, Argon2 | 480 | | 460 |
| Curve25519 | 60 | 3 | 3,200 |
| SQLite | 30 | 20 | 1,700 |
| Go's runtime, and calls between Go and JavaScript | 370 | 41 | 3,400 |

The compiler also made the peak of memory. Go's linker gives SQLite functions of up to 665 kB, in which every jump goes round one loop.
V8 optimises a function once it has run about 13 MB of its code, which for those is a few calls. The journal had guessed at flushes.
They matter on a phone, but the benchmark's disk is memory.

## What each change gained

Sizes are with Brotli at quality 9, which is about 15% above the release's.

| Change | Gain by itself |
| --- | --- |
| `web/relink` makes forward jumps direct | Code 4.31 to 4.03 MB. SQLite's time for a text about halved. No gain in the peak. |
| It returns at once after a call that has stopped its goroutine, in place of a branch of ever another depth | Code 4.03 to 3.70 MB |
| It cuts long functions into pieces of 4,000 instructions, which the browser compiles only if they run | Peak 780 to 340 MB. The compiler's time for 1,000 waiting fell from 14 to 4 s. 7 kB more. |
| It takes the data out of the module, in place of 100,000 segments | 0.17 MB, and 15 MB less in each copy of the module |
| The program no longer embeds the chat page | About 70 kB |
| Compiling from a buffer, since Chromium kept two copies of a stream | 26 MB, in a page that did nothing else |
| A collection after the passphrase's check | Go's memory 86 to 57 MB |
| The store calls the volume directly, and that the browser's file, with no copy | Calls between Go and JavaScript fell from a fifth of a text's time to a sixteenth. |
| The store's log keeps 256 KiB of its length, so a commit changes no size | 13 flushes for a text, to 6. Each commit still has its two. |
| Short rows that were read lately are kept, on laptops too | Reading rows by key fell from a fifth of a text's time to under a twenty-fifth. |
| Inlining in the runtime and the cryptography | Curve25519 for 1,000 waiting, 3.2 to about 0.6 s |
| The worker starts before the page's scripts, which are all asked for at once. A short request is no Blob. | Not measured alone |

Inlining SQLite too cost 0.55 MB. On a quiet machine it made a text's p95 a tenth shorter and a start a sixth longer, so it was
taken out again. Inlining everywhere costs 1.3 MB.

`wasm-opt` had not shrunk the file, and is a program from outside Go. V8's hints for compiling are still behind a flag. Its cache of compiled code
was not tried: it needs the stream, and the cached response's own address.

`web/relink` depends on how Go lays out a function, and refuses an instruction that it does not know. Its test runs a program that grows
its stack, switches goroutines and recovers from panics, with every part of every function in a piece of its own.

## Before and after

Three runs of each, in turn, on a quiet machine: 0947d683, and 850d5abc, which has other new features too. All times are slowed five times.

| | Before | After |
| --- | ---: | ---: |
| Start to the passphrase's screen | 2.6 to 3.1 s | 1.2 to 2.8 s |
| Start to three links | 7.5 to 10.1 s | 7.2 to 8.1 s |
| The worst of 15 starts | 13.6 s | 8.6 s |
| A text is saved, median | 272 to 300 ms | 125 to 141 ms |
| The same, p95 | 391 to 509 ms | 182 to 209 ms |
| Start with 1,000 waiting | 40 to 46 s | 19.3 to 20.5 s |
| Memory in use | 216 to 221 MB | 167 to 175 MB |
| Its peak at a start | 530 to 573 MB | 308 to 321 MB |

The start's gain is within the noise, since the compiler had run on other cores. The app now asks for the passphrase while its program
loads, which hides about two seconds behind the typing. The benchmark types in no time, and so gains nothing by that.

## What stands in the way

**The start.** One that was traced, unslowed on a busy machine, took 1,680 ms:

| Step | ms |
| --- | ---: |
| The page, and reading and checking the program | 270 |
| Its data, and Go's own start | 200 |
| Argon2, over 32 MiB six times | 650 |
| Opening the store, in code that is compiled as it first runs | 430 |
| Three handshakes | 130 |

Argon2 alone is about 3 s when slowed. Go's WebAssembly has no vector instructions, and a version with them should take about a quarter of that. It would be a binary from outside Go,
or a primitive written here, so it was left. A cheaper Argon2 would help whoever seizes a phone. Even with none, the rest comes to about 4.5 s.

**A text.** Of 25 ms in a trace, 10 were the page reading its 41 messages again, on the one thread, while the receipts waited. Reading only what has changed needs
the device to say exactly what that is.

**Memory.** A page with an empty worker peaks at 182 MB by this measure, which leaves 68. The program's code is 27 MB, its data 16, and Argon2 needs 32.
WebAssembly's memory never shrinks, so those 32 stay in use. Checking the passphrase in a second worker, which then ends, would reach 150 MB in use, for a slower start
and a higher peak. Go's table for finding a function by its address is 7.7 MB of the data, since each function has 65,536 addresses.

**The roster.** When the other relays are in reach, the device learns of the one at its next keep-alive, as a laptop does. That wait is probably most of the time, but was not traced.
