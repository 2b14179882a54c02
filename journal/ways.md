# How a device turns to its bridges

## The problem

The roster is public, so all its addresses can be blocked. A device has three bridges for that. It must turn to them within promise 3's
minute, also if the first leads only to liars. Yet every call shows a bridge to whoever watches, so it must not call one for an ordinary fault.

## Where the choice is made

| Option | Verdict |
| --- | --- |
| In the dialer (`platform/egress`), as more addresses in its race | Not built. The dialer cannot know that the device is short, and the simulation would not run it. |
| One present way, which the device switches | Not built. Each blocked bridge would cost a whole timeout. |
| Each dial races the ways, in the core | Chosen. `endpoint/ways` stands between the links and the host. A dial is won by the first try on which the relay proves its key, so `links` sees one link and ranks only relays. |

`fresh` says from when the device is short. It gives a time and not a flag, so an idle device needs no polling for it.

## What the first version got wrong

Figures are from the simulation (`go test ./internal/endpoint -run Bridges -v -seeds N`), unless they say "real". "Slow" is 2 s and 30 kbit/s.
Most changes were made in batches, and a row with several has only their joint gain.

| What was seen | Cause | Change | Then |
| --- | --- | --- | --- |
| A bridge that stalls after the handshake hid a burn for 72 s. | Its links counted as won, and were given the time of all the other ways. | Only a dial that is not open gets that time. A gate that brings links but no roll goes last after 10 s, and the dials through it start again. | 37 s |
| Slow: over a minute in about 6 seeds of 15, up to 2 min. | One clock timed all trials. A bridge that had just connected went last, and lost the link that was bringing the roster. | Each way has its own trial. | Under a minute in all 15 |
| With 56 of 60 relays dead, at 100 kbit/s, no roster came in 5 min. | Each dead relay cost a handshake at each of three bridges. The queue made every try time out, and be made again. | Tries that can wait stand in a line, at the link's pace. Pacing the sweep's dials, which came first, could not count the further tries, and was removed. | 28 to 67 s in 6 seeds |
| A bridge hid the mirror for over a minute on a quick link. | The seconds spent on the direct way counted as the link's time to connect, and patience grows with that. | A try is timed from its own start. The round trip is that of the bridge's TCP. | At most 38 s |
| Slow, real: the last of 200 phones was back after 62 s. | Polls and the sweep shared the link with the first handshake, and the direct way had 3 s more. The allowance for a start also outlasted the start. | Home relays go first, a way that has been silent gets no more time, and the allowance ends once the device is whole. | 46 s |
| Slow: a sender was short 11 s late, and then tunnelled through its dead links. | Nothing looked at the ways when knocking began. | It does, and all silent links make room. | The mean of the first four seeds fell from 42 to 36 s. |
| Slow: every step waited three times too long. | Bridges' certificates stood ahead of the relays' handshakes, so 30 kbit/s was timed as 5. | Such handshakes cannot show less than 30 kbit/s. Ignoring them would leave the rate unknown, which counts as thin. | A mirror behind two seized gates: at most 42 s, from over 60 |
| A command showed `saved` on liars' receipts, behind a bridge that stalled the honest relays. | Both tries of its search took that bridge, and ended before the bridge's trial did. The first test missed it, since its liars could give no proof. | A search is not complete while a way is in its first trial. | 0 of 16 runs, from 12 |
| After a mere break a device sometimes stayed on a bridge. | A bridge's packet happened to be the first through. | When a bridge answers, the direct way is called afresh. It needs one round trip to the bridge's two. | 0 of 96 breaks |

With all of these, 200 real phones on the slow link were back after 31 s, and a link restored a phone in 11.5 s (one run each).
The tightest case left is a seized bridge in use on the slow link: 32 to 57 s in 10 seeds. Of that, 30 s pass before a roll is missed.

## Smaller choices

- **A deal travels as a hidden message,** and not in a record as a display name does. So `delivered` shows who has it, and it needs nothing of relays. One that
  comes ahead of its enroller's roster is kept until the next roster, since it has been acknowledged.
- **A phone with no key** gets a deal that is sealed to keys derived from its invitation's secret. A bare URL would have let anyone give a phone a bridge, and the desk would not know who had it.
- **The deal of a disowned enroller stays in use** until any other replaces it. Dropping it would send a phone that has `only` straight to the relays.
- **A certificate that is not valid yet is accepted,** since a flat phone's clock runs behind. An expired one is not, unlike a mirror's: it would be shown the secret path.
- **The connection to a mirror is kept** through a gate, or each poll would cost 5 kB. The gate ends it if the mirror's name moves.
- **`doctor` calls no bridge itself.** It would need the secret paths, so no call of the local API has to give them.

## A second look, on the real programs

- **A lost store sent a phone with `only` to the relays.** The program's own advice for a damaged `mail.db` did that. A mark in the folder would have failed closed, but left the phone
  with no way at all. So the deal has a copy in a file of its own. If that is damaged too, the device does not start.
- **A phone called a bridge 10 s after its Wi-Fi came back.** Its relays had answered at once, but the mirror was not due for a poll, so the phone stayed short. A change of network now
  polls the silent mirrors afresh. Before: a call in each of 2 simulated runs, and in the one real. The first fix did so only for a device that was short, and failed in 2 seeds of 12. Now none of 20 fails.
- **A break that the system does not report** still shows a bridge, by a packet that the kernel repeats (1 of 2 real phones, after 90 s). Telling that from a block would take a call to some third party, which a censor could block too.
- **A lender kept its borrowers' links** on a way that its new deal had forbidden, and so went on sending packets to relays under `only`. It now hangs up on them.

## The slow link's long tail

The last of 200 real phones was back after 31 s in one run, and 59 s in another. A log of every try showed that the late ones had sat out a stall of 14 s as they started, on the busy machine.
That left them believing their link jammed or thin, for minutes. So these runs begin with such a stall, and have 60 phones (the burn) or 100 (the return).

| Change, each on top of the last | Last to be back | Last to have a burn past liars |
| --- | --- | --- |
| None | 60 s (median 47) | 82 s (median 38) |
| A remembered jam neither stops the doubting of a link, nor stretches the gaps between ways | 60 s (27) | 66 s (28) |
| A thin link, which cannot knock, is short after 15 s of silence | 42 s (27) | 64 s (29) |
| Tried and removed: no time to settle for a gate once the search is on | | 64, 72 s (35, 36) |
| A device on a bridge gets 20 s at most to settle, and not 60 | | 55, 67 s (31, 25) |

**The one honest relay of 60** was missed in 1 seed of 32. An idle device took its 300 kbit/s for 65, and the line moved at that pace. A try that meets no queue now hastens the line, and the worst of those seeds takes 48 s.

## Not solved

After such a stall, 1 phone of 120 still missed the minute past liars. That is [an open bug](bugs/two-bridges-that-lead-only-to-liars.md).

A fleet whose relays are overloaded is short too, and then dials each by up to four ways. With all nine relays paused for 45 s, each of six real phones called all its bridges, 30 to 65 times.

## Details that `docs/bridges.md` gave until 5.0.0

A device can reach the relays directly, through one of its bridges, or through a
neighbour that lends its uplink. Its status calls the route in use its `way`. A
route only carries connections, and has no say in what the device believes or which relay it prefers.

A route is **not enough** while the device lacks any of these:

- connections to two home relays;
- relays' proof that its roster is current;
- confirmation from two thirds of all relays that they have no newer roster;
- an answer from at least one mirror. So list two mirrors, or the failure of one sends devices to their
  bridges.

| When | The device |
| --- | --- |
| All is well | Dials by the route that last worked, and then directly. It does not call an idle bridge just because one relay is dead. |
| Its route has not been enough for 10 s | Tries every route, 3 s apart. It allows more time on a slow link, or if it has just started. If no route works, it tells its user to ask for a bridge link. |
| A route connects, but brings too few relays for 20 s | Puts that route last. It does so after 10 s if the relays connect, and only their confirmations are missing. |
| An hour has passed, the network has changed, or `run` starts | Puts the direct route first again. Unless the network has changed, open connections stay as they are. |
| A command such as `send` starts within that hour, without `run` | Begins with the bridge that last worked. It shows nothing as saved while that is not enough and there are routes left to try. |
| It was dealt with `--only` | Sends no packet or name look-up towards a relay or a mirror, even if all its bridges fail. |
