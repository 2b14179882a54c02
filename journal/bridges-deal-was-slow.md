# `bridges deal` was slow

**Problem.** For 40,000 people, `bridges deal` and the list of bridges [had become four and eight times slower](cost-of-the-fixes-since-3.0.0.md) since 3.0.0.

**Wrong guess.** We suspected the desk, whose ledger and witnesses had grown. But the busy process was the office's device. Two thirds of its time went to compiling
one regular expression, which finds a link in pasted text. It was compiled again for each of the 40,000 links, and its Unicode classes take milliseconds.

**Change.** It is compiled once, when it is first needed. No other pattern in the programs is compiled on each call.

| 40,000 people, 300 bridges | Before | After |
| --- | ---: | ---: |
| `deal` | 272 s | 64 s |
| `deal` again | not finished | 30 s |
| The list, with `--through` | not reached | 19 s |

Each is one run of `BenchmarkBridges/fleet` on four cores of an overloaded Xeon machine, with the two runs overlapping. On that machine 40,000 enrolments took 30 to 43 s.
What is left is for each person a card's look-up, a signature and a seal at the desk, and a stored letter on the device.
