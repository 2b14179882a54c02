# Two hours of steady load

**The question.** An earlier run of 38 minutes ended with memory still rising, in devices and in relays. Does it level off?

Two loads ran side by side at 5a5de8f3, with no faults, on a machine that had much other work.

- **Real programs.** Six devices and two cells exchanged about 17 messages a second: texts, long texts, files, timed messages and team posts. A roll call was started, answered, closed and deleted every 13 s.
  Users deleted what they had read and sent. All 99,220 texts arrived once and in order, with no mark and no error.
- **One busy cell.** 2,000 light devices sent 500 messages a second, 3.6 million in all, and all arrived (`go test ./bench/load -run none -benchtime 1x -timeout 0 -bench 'Steady$' -rate 500 -steps 12 -step 10m`).

Memory is `RssAnon` in MiB, of the largest process of each kind, read every two minutes.

| Minute | 2 | 20 | 40 | 60 | 80 | 100 | 120 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| A relay of the busy cell | 59 | 70 | 126 | 128 | 164 | 139 | 145 |
| A relay of the small network | 11 | 16 | 72 | 21 | 34 | 40 | 40 |
| A device | 9 | 15 | 16 | 15 | 18 | 18 | 20 |
| The busiest device's folder, MiB | 5 | 24 | 45 | 65 | 75 | 91 | 108 |

**The busy relays level off,** at 120 to 160 MiB from minute 22. Every ten minutes they rise to about 300 for a moment, and peaked at 347. That is the period of a cell's full comparison, which we take for the cause.
Their folders grow by 35 MB in ten minutes, since answers are kept for 30 days. Their CPU for a message rose from 310 to 440 µs each. The machine's other work rose too, so we cannot say how much of that is the store's age.

**The small relays were still filling** their store's cache of 32 MiB.

**Devices had not quite levelled off.** They gained 6 MiB in the first hour and 4 in the second. To see what grows, we sent 12,000 texts each way between two devices in one process, with 240 roll calls, and compared heap profiles.
Nearly all of the devices' growth is in two caches of the inbox, which hold the last 4,096 answers and what brought the last 16,384 letters, each for two generations. Together they take about 5 MB. No device here had
received enough to fill the second. The rest was about 700 bytes for each deleted roll call. So we expect a device to stay under 25 MiB, but this run does not show it.

A device's folder grows by about 6 kB for each message that it receives. That is the [keys of forward secrecy](../docs/forward-secrecy.md), which go after 32 days.

**A disk that stalled.** Other work nearly stopped the machine's disk from minute 68 to 85, and again near the end. The real programs then sent a twentieth as much, and the busy cell's p99 reached 82 s. Both recovered by themselves, and lost nothing.
Open files stayed level throughout.
