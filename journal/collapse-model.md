# A scale model of a million devices

**Problem.** [A million devices collapsed](fleet-3.0.0.md), in a run that took about a thousand cores. Neither the simulation nor
[a plain smaller run](a-million-start.md) repeated it. A device visits every relay, so the load of the visits grows with devices times relays, and a small network has next to none.

**The model** is `driftwood-lab collapse`. It has 1/k of the relays and 1/k² of the devices, with k = 17. Each relay then has 1/k of its devices, and gets 1/k of its packets,
cores and handshakes. Whatever a device does once for each relay is done k times: the lab sends the other visits as shadows, from other addresses, and the device keeps the pace of a
sweep over 300. The switches are in `protocol/scale`. They are variables that only the lab sets, and `TestOnlyTheLabSetsItsSwitches` holds that.

| Option | Verdict |
| --- | --- |
| A script in Python, with switches from the environment | It found the cause. But any program would have obeyed the variable, and the shadows lived in the device's own code. |
| A build tag | The lab that is measured would not be the lab that CI builds. |
| Variables that the lab's children set | Chosen. |

**It failed first,** at 4561a0ef, in one run each:

| Run | Result |
| --- | --- |
| A start at 22,000 packets a second | Collapsed within 50 s, for good. No device had the burn's roster a minute after it. |
| 30 s at a tenth of 30,000 | Still collapsed 80 s later: 7% had a link. |
| 40 s of blackout, at 100,000 | 88% had a link 70 s later. |

A roll that is 5 s late makes each device send datagrams and a dial to every relay, and that flood makes the next roll late. [Two doors](two-doors.md) end it.

**What was the lab's.** A process let 32 dials to one address wait for their SYN-ACK, and the rest waited for those. In a blackout, fresh dials thus stood behind ones whose packets were lost, as no real
device's would. A process may now have 4,000 waiting. All devices also had one address, which relays and firewalls share by. In the model each has its own.

**Cheaper devices.** The devices of a process without disks parse their stored roster once, which took 4 ms each with 300 relays, and offer one TLS session, which took 1 ms a dial. They still run the real core.

**Limits.** A relay with 600 devices spends a third of its share of the CPU on waking, even when idle, so the model is harsher on CPU than the full size. It is milder in dials: in a collapse it has sockets for under half of the shadows.
The devices' processes need five cores then, and a busy machine makes every figure worse.
