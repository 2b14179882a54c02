# The figures of 5.0.0

Each list of three gives the runs in their order. The two versions took turns on a 32-core AMD EPYC virtual machine that ran nothing else. 4.0.0 is 9c0ff8c4.
[The manual](../docs/performance.md#method) has the commands. "Stolen" is how long the machine's cores waited for the host's in a whole run, added up.

## One cell

5.0.0 is 5a5de8f3 here. The seeds are 5101 to 5103, and each pauses another seat. One measurement ran at a time. Every run of Driftwood passed the checker.
After its pauses, NATS delivered 168, 169 and 31 messages out of order.

| | NATS | 4.0.0 | 5.0.0 |
| --- | --- | --- | --- |
| Stolen, s | | 2, 1, 3 | 15, 430, 186 |
| CPU a message, µs | 2,075, 2,045, 2,079 | 442, 416, 468 | 440, 403, 389 |
| Median wait, ms | 4.8, 4.2, 4.7 | 3.1, 3.0, 3.2 | 3.1, 3.0, 2.9 |
| p99, ms | 25.2, 26.4, 43.7 | 7.1, 6.9, 7.9 | 8.1, 6.7, 6.6 |
| p99 until saved, ms | 13.4, 16.4, 27.3 | 14.6, 14.3, 15.4 | 15.3, 14.2, 13.9 |
| p99 after a pause, ms | 6,011, 5,189, 5,843 | 23.1, 23.7, 24.0 | 23.6, 23.6, 23.0 |
| KiB a device | 498, 503, 499 | 113, 116, 114 | 122, 126, 125 |
| Bytes a message | 927, 926, 927 | 1,599, 1,596, 1,615 | 1,613, 1,586, 1,589 |
| Seconds for the whole calm run, of which 22 send | 36, 36, 36 | 27, 26, 27 | 33, 33, 34 |

| The stairs' p99, ms, at | 4,000 | 8,000 | 12,000 | 16,000 | 20,000 | 24,000 | 28,000 |
| --- | --: | --: | --: | --: | --: | --: | --: |
| 4.0.0 | 12 | 23 | 16 | 319 | 693 | 12,917 | 9,330 |
| | 12 | 11 | 24 | 30 | 295 | 4,654 | 5,614 |
| | 14 | 12 | 20 | 34 | 512 | 2,505 | 5,470 |
| 5.0.0 | 16 | 14 | 25 | 45 | 304 | 653 | 4,122 |
| | 13 | 13 | 37,138 | 37,045 | 32,845 | 28,298 | 23,613 |
| | 15 | 15 | 16 | 22 | 117 | 156 | 1,390 |
| **At** | **600** | **1,200** | **1,800** | **2,400** | **3,000** | **3,600** | **4,200** |
| NATS, in 5.0.0's turns | 7 | 7 | 11 | 19 | 52 | 172 | 225 |
| | 22 | 7 | 21 | 19 | 28 | 242 | 68 |
| | 82 | 36 | 74 | 242 | 3,496 | 8,226 | 4,978 |

The waits of 37 s came in the run with 430 s stolen. Nothing shows that the host was their only cause.

5.0.0's calm runs last 7 s longer because a few of the 2,000 devices, which all start at once, are late with their last link. In one pair of runs on a busy machine all had their links after 10 s in 4.0.0
and 20 s in 5.0.0, though over 90% of the changes of status came within 8 s in both. Busy relays now put callers off, which is the likely cause. It was not traced.

### With the first version

7a9ece8 took turns with 1004475a on another such machine, with the seeds 5501 to 5503. Each version's own lab ran the same workload file, and today's checker passed both.
The calm and paused runs are comparable. The first version's stairs, to 14,000 a second, had not settled when each was stopped after 75 s, so they give no rate.

| | First version | 5.0.0 |
| --- | --- | --- |
| Stolen, s | 181, 3, 2 | 215, 2, 17 |
| CPU a message, µs | 1,443, 1,401, 1,282 | 504, 485, 436 |
| Median wait, ms | 2.2, 2.1, 1.8 | 3.5, 3.3, 3.1 |
| p99, ms | 10.5, 11.7, 8.2 | 9.8, 8.3, 8.0 |
| p99 until saved, ms | 15.4, 15.4, 12.2 | 18.5, 15.5, 15.6 |
| p99 after a pause, ms | 32, 54, 27 | 25, 25, 26 |
| KiB a device | 107, 111, 111 | 123, 127, 128 |
| Bytes a message | 1,483, 1,485, 1,483 | 1,590, 1,588, 1,588 |
| Highest rate, on stairs to 28,000 | | 12,000, 16,000, 16,000 |
| p99 at 20,000 a second, ms | | 15,708, 366, 218 |

This build's CPU is a fifth above 5a5de8f3's in the first table. The two did not take turns, so the machine and the code cannot be told apart.

Lower stairs then placed the first version. It took turns with b38f03fd, with the seeds 5601 to 5603 and under 2 s stolen in each run. All six runs passed the checker.

| p99, ms, at | 1,000 | 2,000 | 3,000 | 4,000 | 5,000 | 6,000 | 7,000 | µs a message |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| First version | 5 | 9 | 15 | 35 | 2,685 | 12,529 | 8,930 | 997 |
| | 4 | 14 | 26 | 141 | 18,945 | 15,335 | 10,493 | 1,061 |
| | 4 | 9 | 26 | 70 | 16,692 | 13,247 | 8,509 | 987 |
| 5.0.0 | 8 | 8 | 7 | 8 | 21 | 13 | 26 | 334 |
| | 7 | 9 | 7 | 9 | 11 | 8 | 10 | 327 |
| | 8 | 8 | 6 | 11 | 17 | 9 | 12 | 299 |

### Where a cell's time goes

These are the three relays of 1004475a at 2,000 messages a second with real devices, from `--cpu-profile`. Each share includes what the function calls.

| | % of CPU |
| --- | --- |
| The loop, in all | 80, 80, 81 |
| Of that, handling frames (`Received`) | 33, 30, 33 |
| Writing to sockets (`flush`) | 24, 23, 24 |
| Reading and decoding (`fetch`) | 17, 18, 16 |
| Of that, decrypting and decoding (`decodeMore`) | 11, 10, 10 |
| Commits | 12, 13, 12 |
| The collector | 3, 3, 3 |
| The scheduler | 2, 1, 2 |

Reading and writing take two fifths, and handling a third. To reach 300 µs by quicker handling alone, nearly all of that would have to go.

## Relays alone

5.0.0 is de7d4143, and its light devices drove both. These ran beside each other and the commands, on separate cores and one disk. The start's folder was in memory.

| | 4.0.0 | 5.0.0 |
| --- | --- | --- |
| Stolen, s | 57, 7, 75 | 1, 612, 18 |
| Highest rate, in steps of 4,000 from 16,000 | 16,000, 20,000, 16,000 | 28,000, 32,000, 24,000 |
| Saturated, messages a second | 24,500, 28,300, 18,000 | 31,500, 30,600, 38,800 |
| Saturated, µs at each relay | 60, 52, 80 | 48, 49, 38 |
| At 2,000 a second, µs at each relay | 152, 139, 145 | 133, 147, 139 |
| Refill at one letter a pair, a second | 9,663, 10,898, 10,288 | 42,119, 32,356, 41,786 |
| Live mail's p99 meanwhile, ms | 45, 47, 33 | 117, 191, 165 |
| Refill of 2 million, s | 74.2, failed, failed | 23.5, stopped after 330 s, failed |
| Start with 10 million, s | 19.5, 15.3, 17.6 | 3.7, 4.4, 3.4 |

The three that failed did so in their first minute, while filling the cell: a relay refused a letter because an earlier one had not reached it, and light devices never retry.
Why the earlier letter was missing was not traced, and the run that was stopped left no output. Three later runs of 1004475a had the disk nearly to themselves. The first, with 215 s stolen, had only
just filled the cell when it was stopped after 150 s. The others took 22.4 and 25.1 s. Live mail's p99 was 28 to 31 ms in the three runs that ended, and 59 in 4.0.0's.

## Field links

5.0.0 is 1d1459ac, and its scripts drove both versions. All ran side by side, with the web app's benchmarks beside 5.0.0 and the dispatcher's beside 4.0.0. Stolen time was 160, 85 and 2 s in 4.0.0's turns, and 8, 7 and 1 in 5.0.0's.
Every run of `tail.py` and of photos passed the checker. The emulator delivered up to 11% of a run's packets late, which blurs the quick links.

Each cell has the calm p99 in ms, and then what a paused, cut, slow and withholding relay added. The seeds are 521 to 523, for seats 0 to 2. At 64 kbit/s, 531 to 533 are pooled with them.

| Link | 4.0.0 | | | 5.0.0 | | |
| --- | --- | --- | --- | --- | --- | --- |
| 60/8000 | 100: 25, 57, 44, 25 | 97: 51, 29, 34, 31 | 70: 65, 62, 57, 56 | 83: 47, 55, 50, 48 | 121: 50, 15, 16, 5 | 89: 53, 59, 58, 37 |
| 50/64 | 228: 136, 201, 49, 26 | 406: -169, -31, -132, -169 | 452: -42, -89, -84, -156 | 403: -42, 19, -93, -101 | 195: 132, 184, 94, 42 | 191: 104, 64, 49, 47 |
| 200/1000 | 250: 51, 27, 64, 23 | 246: 47, 25, 34, 26 | 241: 48, 30, 36, 34 | 234: 56, 46, 41, 38 | 287: 20, -5, -4, -15 | 234: 52, 67, 63, 38 |
| 700/100 | 807: 48, 75, 65, 35 | 791: 54, 52, 55, 37 | 812: 37, 42, 40, 32 | 789: 54, 59, 58, 55 | 801: 51, 55, 49, 25 | 785: 59, 48, 51, 57 |
| 2000/30 | 2,269: 1,243, 1,102, 1,164, 1,163 | 2,268: 1,174, 1,105, 1,179, 1,165 | 2,266: 1,175, 1,106, 1,173, 1,167 | 2,268: 63, 62, 62, 115 | 2,268: 63, 21, 63, 48 | 2,267: 67, 64, 63, 47 |

At 64 kbit/s the calm p99 is either near 200 or near 400 ms, in both versions, so the difference says little. The p99 of each text's own extra wait, for the worst fault, was 275, 221 and 241 ms in 4.0.0, and 269, 233 and 105 in 5.0.0.

| Seconds after a start | 60/8000 | 300/256 | 700/100 | 2000/30 | 2000/2 |
| --- | --- | --- | --- | --- | --- |
| A text has arrived: 4.0.0 | 0.24, 0.23, 0.23 | 1.16, 1.17, 1.16 | 2.72, 2.72, 2.73 | 7.9, 7.9, 7.9 | 34, 46, 46 |
| 5.0.0 | 0.11, 0.11, 0.11 | 0.51, 0.51, 0.51 | 1.20, 1.20, 1.20 | 3.5, 3.5, 3.5 | 7.9, 7.8, 8.2 |
| Mail is shown: 4.0.0 | 0.27, 0.26, 0.26 | 1.35, 1.35, 1.34 | 3.17, 3.16, 3.17 | 9.2, 9.2, 9.2 | 32, 33, 32 |
| 5.0.0 | 0.20, 0.20, 0.19 | 1.02, 1.02, 1.02 | 2.41, 2.41, 2.41 | 7.0, 7.0, 7.3 | 20, 30, 20 |
| Saved: 4.0.0 | 0.32, 0.32, 0.31 | 1.63, 1.63, 1.63 | 3.83, 3.83, 3.84 | 11.0, 9.0, 9.0 | 52, 50, 49 |
| 5.0.0 | 0.32, 0.32, 0.31 | 1.63, 1.63, 1.62 | 3.82, 3.82, 3.82 | 11.0, 11.0, 11.3 | 32, 60, 32 |
| Beside a dead home relay, mail is shown: 4.0.0 | 0.26, 0.26, 0.25 | 1.36, 1.34, 1.35 | 3.18, 3.16, 3.17 | 9.2, 9.3, 9.3 | 32, 31, 32 |
| 5.0.0 | 0.32, 0.32, 0.32 | 1.69, 1.70, 1.02 | 3.98, 3.97, 3.98 | 11.5, 7.3, 6.9 | 21, 22, 25 |
| There, two relays are known to have it: 5.0.0 | 0.19, 0.19, 0.19 | 1.01, 1.01, 1.01 | 2.39, 2.39, 2.38 | 6.9, 7.2, 6.9 | 37, 38, 51 |
| There, saved: 4.0.0 | 29, 29, 28 | 38, 37, 38 | 42, 42, 42 | 56, 55, 58 | 67, 66, 67 |
| 5.0.0 | 28, 28, 28 | 38, 38, 37 | 42, 42, 42 | 55, 55, 55 | 59, 59, 64 |

Starts without UDP were not retaken. Nor was `outage.py` run on 4.0.0, which passes nothing while a cell is down. With 5.0.0 all came once and in order.

| Seconds while a cell is down | `three` | `two-restart` |
| --- | --- | --- |
| The slowest text or roll call | 1.1, 1.2, 1.3 | 1.4, 1.3, 1.4 |
| A photo to her; from her | 5.1, 4.0, 5.4; 4.0, 4.0, 4.0 | 5.0, 4.3, 5.4; 3.7, 4.1, 4.4 |
| After a start: the slowest text; the photo | 9.4, 9.4, 9.4; 12.1, 12.3, 12.9 | 3.4, 3.5, 3.4; 6.7, 7.5, 6.5 |

| A photo's seconds, the worse of up and down | 60/8000 | 200/1000 | 300/256 | 700/100 | 50/64 | 2000/30 |
| --- | --- | --- | --- | --- | --- | --- |
| 4.0.0 | 0.38, 0.38, 0.37 | 1.72, 1.72, 1.73 | 5.53, 5.55, 5.56 | 14.1, 14.2, 14.1 | 21.8, 22.0, 21.7 | 49.6, 53.6, 49.8 |
| 5.0.0 | 0.44, 0.43, 0.43 | 1.92, 1.94, 1.93 | 5.73, 5.73, 5.72 | 14.6, 14.5, 14.7 | 21.9, 21.8, 22.0 | 49.9, 49.8, 49.8 |

So a photo takes up to a round trip longer than in 4.0.0, which was not traced. To a team it took 5.65, 5.67 and 5.65 s, against 5.51, 5.50 and 5.49.

`bytes.py` ran once, on a busy Xeon, with abdb51fb. An idle day took 2.14 MB in 4.0.0, and 1.97 or, with a fetch limit, 1.31 in 5.0.0. The first four minutes of an outage ran at 34, 26, 22 and 16 MB a day, against 41, 14, 6.6 and 4.8.

## The dispatcher and the web app

These are of 1d1459ac. The alert had six cores and the roll call ten, of which the relays shared half. The benchmark's second alert was left out. Each of the web app's four benchmarks had four adjacent cores.

| | 5.0.0 |
| --- | --- |
| An alert to 40,000 is saved, s | 85.8, 86.0, 85.7 |
| A roll call of 10,000: all reached; exact, s | 28.4, 28.5, 29.0; 117, 157, 118 |
| Its answers' bytes for each person: up; down | 154, 195, 152; 273, 397, 273 |
| The web app's start, s: the median of five; their worst | 5.47, 5.39, 5.32; 5.7, 6.8, 5.8 |
| A text is saved, ms: median; p95 | 156, 151, 148; 295, 242, 271 |
| A start with 1,000 waiting, s | 23.8, 22.8, 24.6 |
| MB in use; at a start | 135, 144, 143; 279, 289, 285 |

An earlier build's one run, with the machine to itself, had a p95 of 211 ms and took 18.4 s for the 1,000. The two builds did not take turns. The download, 5.644 MB, is of abdb51fb.

## Commands

The commits are those of the last section. Each benchmark had four cores. 5.0.0's second run of commands, and all of 4.0.0's runs of bridges, were stopped after 330 s. The first had printed all its times.

| Seconds | 4.0.0, small | 5.0.0, small | 4.0.0, large | 5.0.0, large |
| --- | --- | --- | --- | --- |
| `ops invite` | 2.13, 1.24, 1.23 | 1.06, 0.994, 1.12 | 78.1, 63.23, 77.85 | 78.08, 115.05, 69.88 |
| `ops invitations` | 0.031, 0.026, 0.025 | 0.025, 0.023, 0.029 | 0.734, 0.661, 0.616 | 0.709, 0.605, 0.554 |
| `ops enrol` | 1.42, 1.12, 1.2 | 1.01, 1, 1.09 | 31.91, 27.55, 32.31 | 32.25, 30.46, 27.29 |
| `ops devices` | 1.54, 1.05, 1.02 | 1.18, 1.09, 1.01 | 2.1, 1.63, 2.36 | 1.82, 2.12, 1.89 |
| `ops republish` | 1.35, 1.12, 1.16 | 1.01, 1.03, 0.972 | 1.94, 1.78, 2.42 | 2.22, 2.29, 2.2 |
| `ops publish` | 0.247, 0.245, 0.249 | 0.255, 0.244, 0.255 | 0.241, 0.235, 0.241 | 0.24, 0.256, 0.247 |
| `ops adopt` | 1.32, 1.13, 1.21 | 1.05, 1.15, 1.09 | 2.2, 1.81, 2.41 | 2.11, 2.23, 2.55 |
| `status` | 0.038, 0.041, 0.051 | 0.037, 0.033, 0.034 | 0.039, 0.025, 0.039 | 0.034, 0.037, 0.038 |
| `send` | 0.049, 0.059, 0.067 | 0.048, 0.704, 0.705 | 0.053, 0.038, 0.057 | 0.046, 0.056, 0.048 |
| `inbox` | 0.041, 0.04, 0.05 | 0.039, 0.046, 0.05 | 5.91, 3.36, 4.68 | 3.76, 5.03, 4.31 |
| `inbox --after` | 0.038, 0.041, 0.043 | 0.043, 0.044, 0.045 | 0.051, 0.028, 0.034 | 0.03, 0.043, 0.034 |
| `send --to-file` | 0.061, 0.067, 0.08 | 0.064, 0.066, 0.076 | 1.04, 0.757, 1.04 | 0.749, 1.01, 0.845 |
| `outbox` | 0.041, 0.043, 0.046 | 0.041, 0.039, 0.037 | 0.18, 0.097, 0.119 | 0.127, 0.161, 0.135 |
| `doctor` | 0.059, 0.049, 0.117 | 0.054, 0.054, 0.061 | 0.181, 0.13, 0.168 | 0.145, 0.177, 0.161 |
| `GET status` | 0.001, 0.001, 0.001 | 0, 0, 0 | 0.001, 0, 0.001 | 0, 0, 0.001 |
| `POST send` | 0.032, 0.026, 0.014 | 0.008, 0.017, 0.016 | 0.03, 0.024, 0.025 | 0.016, 0.023, 0.02 |
| `GET inbox` | 0.001, 0.002, 0.001 | 0.002, 0.002, 0.002 | 2.54, 1.75, 2.25 | 1.76, 1.84, 1.86 |
| `GET inbox?after` | 0.001, 0.002, 0.001 | 0.001, 0.001, 0.001 | 0.001, 0.001, 0.001 | 0.001, 0.001, 0.002 |
| `team set --all` | 0.677, 0.672, 0.066 | 0.07, 0.678, 0.679 | 1.27, 0.812, 1.14 | 0.904, 0.974, 1.02 |
| `team add` | 0.068, 0.061, 0.066 | 0.066, 0.057, 0.079 | 0.225, 0.148, 0.179 | 0.147, 0.161, 0.215 |
| `team remove` | 0.077, 0.064, 0.057 | 0.06, 0.062, 0.072 | 0.214, 0.135, 0.195 | 0.154, 0.169, 0.162 |
| `send --team` | 0.058, 0.029, 0.043 | 0.037, 0.033, 0.035 | 0.062, 0.035, 0.049 | 0.045, 0.054, 0.049 |
| `team list` | 0.035, 0.023, 0.029 | 0.029, 0.028, 0.026 | 0.032, 0.02, 0.028 | 0.021, 0.025, 0.029 |
| `rollcall start` | 0.065, 0.052, 0.067 | 0.061, 0.061, 0.056 | 23.01, 16.18, 17.29 | 16.35, 19.73, 44.2 |
| `rollcall show --csv` | 0.032, 0.03, 0.028 | 0.033, 0.032, 0.028 | 1.52, 1.29, 1.31 | 1.84, 2.34, 2.75 |
| `rollcall list` | 0.02, 0.03, 0.025 | 0.029, 0.029, 0.026 | 0.027, 0.02, 0.02 | 0.034, 0.037, 0.03 |
| `rollcall show` | 0.026, 0.031, 0.03 | 0.028, 0.028, 0.026 | 1.91, 1.06, 1.12 | 1.64, 2.14, 1.79 |
| `contacts` | 0.03, 0.028, 0.027 | 0.025, 0.027, 0.027 | 0.535, 0.577, 0.616 | 0.872, 1.04, 0.943 |
| `conversations` | 0.025, 0.029, 0.022 | 0.036, 0.027, 0.024 | 0.026, 0.026, 0.042 | 0.042, 0.051, 0.041 |
| `secrecy` | 0.023, 0.029, 0.024 | 0.024, 0.032, 0.028 | 0.017, 0.018, 0.023 | 0.024, 0.035, 0.035 |
| `secrecy --team` | 0.028, 0.026, 0.029 | 0.037, 0.032, 0.03 | 0.023, 0.028, 0.031 | 0.037, 0.704, 0.043 |
| `bridge` | 0.024, 0.027, 0.023 | 0.029, 0.024, 0.022 | 0.018, 0.019, 0.018 | 0.026, 0.035, 0.026 |
| `roster export` | 0.026, 0.03, 0.028 | 0.038, 0.024, 0.029 | 0.017, 0.018, 0.019 | 0.026, 0.032, 0.027 |
| `backup` | 0.542, 0.411, 0.475 | 0.445, 0.422, 0.425 | 0.818, 0.936, 0.946 | 1.52, 1.52, 1.3 |
| `GET rollcalls` | 0.001, 0.001, 0.001 | 0.001, 0.001, 0.001 | 0.001, 0.001, 0.001 | 0.001, 0.004, 0.003 |
| `GET people?limit` | 0.001, 0.001, 0.001 | 0.001, 0.001, 0.001 | 0.004, 0.006, 0.006 | 0.006, 0.011, 0.013 |
| `GET people?match` | 0.001, 0.001, 0.001 | 0.001, 0.001, 0 | 0.51, 0.568, 0.425 | 0.285, 0.372, 0.239 |
| `GET teams` | 0.001, 0, 0.001 | 0, 0, 0 | 0.001, 0.002, 0.001 | 0.002, 0.005, 0.004 |
| `GET contacts` | 0.001, 0, 0.001 | 0.001, 0.001, 0.001 | 0.569, 0.518, 0.552 | 0.853, 1.21, 0.857 |
| `GET contacts?match` | 0.001, 0.001, 0.001 | 0.001, 0.001, 0.001 | 0.265, 0.205, 0.214 | 0.363, 0.58, 0.425 |
| `GET conversations` | 0.001, 0.001, 0.002 | 0.001, 0.001, 0.001 | 0.015, 0.01, 0.011 | 0.014, 0.026, 0.014 |
| `GET unsent` | 0.001, 0, 0.001 | 0, 0.001, 0 | 0.001, 0.001, 0.001 | 0.003, 0.006, 0.003 |
| `GET outbox` | 0.002, 0.001, 0.001 | 0.001, 0.001, 0.001 | 0.663, 0.558, 0.463 | 0.572, 0.923, 0.531 |
| `GET gaps` | 0, 0, 0.001 | 0.001, 0.001, 0.001 | 0.001, 0.001, 0.001 | 0.002, 0.872, 0.002 |
| `GET bridges` | 0.001, 0, 0 | 0.001, 0.001, 0 | 0, 0.001, 0 | 0, 0.002, 0.001 |
| `GET location` | 0, 0, 0 | 0, 0, 0 | 0.001, 0, 0 | 0.001, 0.001, 0 |
| `camp new` | 0.029, 0.02, 0.022 | 0.024, 0.029, 0.031 | 0.059, 0.057, 0.039 | 0.052, 0.116, 0.088 |
| `camp` | 0.022, 0.027, 0.022 | 0.035, 0.029, 0.028 | 0.023, 0.019, 0.016 | 0.026, 0.034, 0.022 |
| `pouches swap` | 0.046, 0.032, 0.031 | 0.03, 0.031, 0.034 | 0.041, 0.028, 0.024 | 0.042, 0.065, 0.047 |
| `GET camp` | 0.001, 0.001, 0.001 | 0, 0.001, 0.001 | 0.001, 0, 0.001 | 0.001, 0.001, 0.002 |
| `PUT courier` | 0.003, 0.003, 0.002 | 0.002, 0.002, 0.002 | 0.007, 0.002, 0.001 | 0.005, 0.008, 0.01 |
| `DELETE courier` | 0.002, 0.002, 0.002 | 0.002, 0.001, 0.002 | 0.003, 0.001, 0.001 | 0.003, 0.006, 0.003 |
| `camp leave` | 0.035, 0.026, 0.03 | 0.026, 0.026, 0.029 | 0.042, 0.077, 0.051 | 0.045, 0.065, 0.053 |
| `rollcall remind` | 0.036, 0.034, 0.03 | 0.035, 0.031, 0.032 | 2.42, 2.06, 2.05 | 3.63, 3.76, 3.1 |
| `rollcall close` | 0.055, 0.05, 0.054 | 0.097, 0.095, 0.096 | 12.95, 12.38, 13.55 | 15.36, 20.44, 13.53 |
| `rollcall delete` | 0.032, 0.031, 0.026 | 0.033, 0.032, 0.039 | 0.458, 0.426, 0.611 | 0.549, 0.72, 0.414 |
| `DELETE inbox/1` | 0.004, 0.004, 0.004 | 0.004, 0.003, 0.004 | 0.004, 0.003, 0.005 | 0.004, 0.033, 0.004 |
| `DELETE inbox` | 0.005, 0.005, 0.005 | 0.005, 0.005, 0.004 | 9.03, 8.88, 8.14 | 12.49, 13.45, 11.44 |
| `ops leavers` | 1.46, 1.24, 1.12 | 1.03, 0.995, 1.05 | 2.29, 2.15, 2.18 | 3.03, 3.13, 3.22 |
| `ops withdraw` | 1.27, 1.12, 1.12 | 1.14, 1.03, 1.05 | 1.48, 1.41, 1.45 | 1.81, 1.94, 1.92 |
| `ops revoke` | 1.35, 1.24, 1.24 | 1.01, 1.07, 1.07 | 1.09, 0.991, 0.921 | 1.11, 1.25, 1.09 |
| `ops revocations` | 1.2, 1.21, 1.05 | 1.06, 0.949, 1.06 | 0.905, 0.961, 0.905 | 1.04, 1.1, 1.06 |
| `ops leavers --revoke` | 1.35, 1.2, 0.925 | 0.98, 1.03, 1.14 | 4.67, 4.52, 4.47 | 5.38, 5.94, 6.42 |
| `ops status` | 0.037, 0.033, 0.026 | 0.033, 0.037, 0.033 | 0.138, 0.174, 0.179 | 0.197, 0.182, 0.161 |

| Bridges, s | 4.0.0, 10 people | 5.0.0, 10 people | 4.0.0, 40,000 | 5.0.0, 40,000 |
| --- | --- | --- | --- | --- |
| `add` | 1.25, 1.08, 1.12 | 1.13, 1.07, 0.97 | 2.02, 1.26, 1.64 | 1.10, 1.22, 1.18 |
| `deal` | 1.31, 1.15, 1.19 | 1.01, 1.13, 1.15 | 162, 128, 145 | 23.9, 25.9, 26.6 |
| Again | 1.10, 1.11, 1.20 | 1.06, 1.00, 1.07 | 117 in the second | 11.3, 9.5, 8.9 |
| The list | 1.44, 1.34, 1.30 | 1.03, 1.10, 1.07 | | 8.9, 8.6, 8.7 |
| `link` | 1.37, 1.11, 1.24 | 1.04, 1.15, 1.09 | | 2.07, 1.89, 2.12 |
| `link --qr` | 1.00, 1.17, 1.15 | 1.07, 1.11, 1.07 | | 2.07, 1.78, 2.25 |
| `retire` | 1.32, 1.08, 1.26 | 1.13, 1.11, 1.07 | | 4.17, 3.96, 4.36 |
| `shut` | 1.52, 1.13, 1.03 | 1.06, 0.99, 1.02 | | 1.25, 1.33, 1.27 |
| `import` | 2.47, 2.22, 2.05 | 2.18, 1.99, 2.07 | | 2.54, 2.56, 2.70 |
| `enrol --replace` | 1.26, 1.41, 1.05 | 1.09, 1.10, 1.21 | | 2.35, 2.22, 2.36 |

### Staff, people and duty desks

These are of 1004475a with that benchmark added, on four cores and all folders in memory. `BenchmarkStaff` enrolled the staff from requests, linked them with an export, and applied a second export. It then added a directory,
two duty addresses and a person with two devices by invitation, and timed each real command.

| Seconds | 10 people | 40,000 |
| --- | --- | --- |
| `sync` that links all: preview; apply | 1.7, 1.1, 1.1; 1.6, 1.0, 1.1 | 3.0, 2.7, 3.3; 19.5, 17.0, 18.8 |
| That revokes and invites a tenth: preview; apply | 1.7, 1.2, 1.2; 1.7, 1.4, 1.2 | 4.0, 3.4, 4.3; 14.5, 11.3, 14.3 |
| `add-device` for a person; its `join` | 1.3, 1.0, 1.0; 0.11, 0.09, 0.07 | 1.2, 1.0, 1.4; 0.09, 0.06, 0.08 |
| `duty` | 1.2, 1.4, 1.1 | 22.0, 18.4, 21.5 |
| `directory` at the desk; on the device | 1.2, 1.6, 1.2; 0.04, 0.04, 0.04 | 26.2, 21.1, 25.6; 0.23, 0.19, 0.21 |
| `find` of one name; of a job and station | 0.04, 0.03, 0.03; 0.04, 0.03, 0.03 | 0.19, 0.21, 0.30; 0.04, 0.03, 0.04 |
| A text to two devices; an `sos` | 0.06, 0.04, 0.04; 0.07, 0.06, 0.07 | 0.05, 0.04, 0.05; 0.06, 0.03, 0.07 |

The roll call that three seats share reached 10,000 in 6.8, 5.3 and 5.6 s. Its table was exact at 17.0, 15.4 and 15.7 s, after ten seconds of answers, and the copies at 17.0, 15.9 and 15.7.

On two cores, one line to 40,000 took 24.9, 20.2 and 25.4 s and 166 to 172 MB, and a second line 249 to 268 MB. A busy device had 7,632 to 7,676 KiB, and a large body took 76 to 83 MiB.
The conversations' benchmark was stopped early in two runs. Their list took 16 and 17 ms, a search 1.26 and 1.22 s, and deleting the longest 3.2 s.

## Not retaken

A `sync` that invites 40,000 took 110 s in one run of an earlier build. With that build's dispatcher, a second alert while the first still waited took 131 s. In 4.0.0, a delivered `send` took 146 ms with 1,000 stored
messages and 212 with 300,000. The rest of this section stood in 4.0.0's manual.

These are the seconds from a burn until the last phone has the new roster, with 60 relays and a round trip of
2 s, on a busy machine (`bench/links.sh chain honest`). At 2 kbit/s, links have buffers of 1.5, 8 and 30 s.
**The bold figures miss the minute of promise 3.**

| The only honest path | 2 kbit/s | 30 kbit/s |
| --- | ---: | ---: |
| A chain of four neighbours, whose links have just slowed (30 chains) | **62** | |
| One relay, and the others are silent † | 45 | 43 |
| One relay, and the others have the old roster † | 46 | 41 |
| One relay, and the others confirm the old roster with valid proofs † | 54 | 35 |
| One relay, and the others lie | **174** | 40 |

Each row is one run of code between 3.0.0 and 4.0.0. † These ran without the ledger of unanswered bytes.

In the rows with one relay, links become fast again 144 s after the burn. A longer figure is therefore only a
lower bound. The threat model says [which link the promise needs](../docs/threat-model.md#the-link-that-promise-3-needs).
