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
