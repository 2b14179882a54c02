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

## The second try

These are of one start, from `perf` in steps of 100 ms, unslowed on a very busy machine. The limit is the reading and checking of 45 MB, beside
Argon2 at the speed of native code, and then the device's own work.

| Step | ms | Of that |
| --- | ---: | --- |
| The service worker and the page, until the worker runs | 300 | 75 scripts came ahead of the program |
| Reading and checking the program | 400 | |
| Its data, and Go's own start | 450 | Mostly compiling each function as it first runs |
| Argon2 | 830 | 260 in native code |
| Opening the store, and three handshakes | 950 | Half is such compiling: 3,600 functions in all, and none stands out |
| In all | 2,900 | The limit is about 1,100 |

| Memory of its own after a start | Before, MB | After |
| --- | ---: | ---: |
| Go's, with 16 of data | 60 | 27 |
| The program's bytes, which the browser keeps | 28 | 28 |
| Compiled code | 24 | 22 |
| The browser's heaps, and its compiler's | 62 | 55 |

| Change | Gain by itself |
| --- | --- |
| Argon2 runs in a second worker, which then ends | 33 MB in use. Checking the padlock's passphrase no longer stops the device. |
| That worker has hash-wasm's Argon2id | 830 to about 550 ms, for 12 kB |
| It starts when she taps, with the salt that the device last asked for | The rest of Argon2 leaves the start's path. A wrong guess costs only time. |
| The chat page's scripts are fetched once the program runs | 30 fewer ahead of it. Not timed alone. |
| A phone's conversation opens with 20 messages, in place of 40 | Not timed alone. A text had taken 95 ms in an empty conversation, and 140 in a full one. |

| Tried, and left out | Why |
| --- | --- |
| The npm package `argon2id`, which has vector instructions | 480 to 600 ms, against 510 to 690 for hash-wasm once both were warm, and no faster at the first call. It has had no release for years. |
| Go's Argon2 in a second program | 0.47 MB more to download, and no faster. |
| Chromium's cache of compiled code (24f99c51, removed in 660f36f7) | On the quiet machine, starts that could use it took 3.9 to 4.2 s, and those that came too soon after a join for it 3.9 to 4.3. That was read as no gain, perhaps wrongly: nothing showed that the second kind lacked the cache. It has the browser run stored machine code that no signature covers, and no power cut has tested that. |
| The program imports its memory, which is filled while it compiles (1ae29fec, then reverted) | Two of three runs of the benchmarks did not end within 100 s, and one more failed on another machine. That was not traced, so other changes of the same hour may be the cause. |
| Compiling as a stream, which that cache needs | 147 MB in use against 138, and a peak of 310 against 273 |
| A larger first stack for each call, stacks that never shrink, and a quarter as many collections | A text's median was 116 to 144 ms, against 128 to 137. |

On the quiet machine, slowed five times:

| | eea79241, three runs | With the stream and the cache, three runs | Without them, and with imported memory, the one run that ended |
| --- | ---: | ---: | ---: |
| Start to three links | 7.2 to 8.4 s | 3.9 to 4.3 s | 6.4 s |
| A text is saved, p95 | 185 to 227 ms | 178 to 207 ms | 211 ms |
| Start with 1,000 waiting | 21.3 to 24.7 s | 16.9 to 17.4 s | 18.4 s |
| Memory in use; at a start | 175; 320 to 323 MB | 153; 303 MB, on the busy machine | 141; 306 MB |

The second column is of another hour, with medians of three starts. Today's app is the third without its imported memory, and was not timed there.
So the stream or the cache is probably worth two seconds. Timing each alone is the next step.

`web/relink` was also checked against other code. The tests of `protocol/letter` and `platform/volume` passed in Node once relinked, and 1,500 random SQL
steps gave the same digest natively, as Go links them, and in pieces of 4,000 and of 30 instructions. By reading, it would have taken a branch to a loop at a
function's end for a return. Go writes no such function, and it now leaves one alone.

## What stands in the way

**The start.** What is left is mostly the browser compiling each function as it first runs, on the one thread. Only less code would shorten that, and SQLite is nearly half of it.

**The peak of memory.** A page with an empty worker peaks at 182 MB by this measure, which leaves 68. The program's bytes, its data and its compiled code take 66 before the
device has a heap. Go's table for finding a function by its address is 7.7 MB of the data. So 250 MB needs a store without SQLite.

**A text.** The page reads all the messages that it shows again at each change, on the device's thread. Reading only what has changed needs the device to say exactly what that is.

**The roster.** Six more rounds on a busy machine took 18 to 45 s. A device does not visit a relay until 36 to 42 s after it last heard of it (`timers.LateRoll`, `SweepDue`),
and a browser's visit is a handshake of some seconds. So a roster that comes just after a roll misses 40 s, though not the minute. That wait is there so that a late roll does not make a
whole fleet dial its overloaded relays, and most devices will be browsers. It was left as it is.
