# The journal

The journal says why Driftwood is built as it is: each problem, the options that were weighed, and what lost. An entry describes the code of its time, and a later one may overrule it. [The manual](../README.md) describes today's product, and [the architecture](../docs/architecture.md) explains the terms. P1 to P4 are the four promises.

Good places to start are `signed-notes`, `no-consensus`, `one-id-one-ack` and `revocation`.

## Rosters and trust

- [signed-notes](signed-notes.md): A roster is signed text that people can read, and does not use The Update Framework.
- [roster-attacks](roster-attacks.md): Each known attack on signed metadata is paired with the rule and the tests that stop it.
- [one-roll-for-a-return](one-roll-for-a-return.md): A device that returns from a blackout calls the roll once, and sweeps only what that has missed.
- [a-thin-links-own-bytes](a-thin-links-own-bytes.md): A device's own search and dials must fit its link, and the misses that remain.
- [one-source](one-source.md): Home relays only offer a long roster, and the device asks one at a time.
- [roster-transfer](roster-transfer.md): A new roster travels as a difference from the last one.
- [removed-relays](removed-relays.md): A roster lists as many removed relays as its bytes allow, up to 3,600.
- [stale-signers](stale-signers.md): A roster that was signed from an old one is caught by comparing it with the live one.
- [time-floor](time-floor.md): Two clocks enforce a roster's expiry, so that neither a clock turned back nor one glitch forwards defeats it.
- [expiry-in-proofs](expiry-in-proofs.md): Relays' freshness proofs also say whether the roster has expired.
- [roll](roll.md): A device hears from every relay each minute, through one combined MAC.
- [one-question](one-question.md): A keep-alive is only the roll, and late answers bring few more questions.
- [datagram-sweep](datagram-sweep.md): A device asks relays for a newer roster by datagram, and dials those that stay silent.
- [one-search](one-search.md): Short commands and waking phones share one state machine for finding a roster.
- [watching-mirrors](watching-mirrors.md): A device polls its mirrors all the time, as seldom as P3 allows.
- [mixed-window](mixed-window.md): Mail may stall while its recipient is kept from the roster. That was left as it is.
- [proofs-that-a-liar-can-ask-for](proofs-that-a-liar-can-ask-for.md): Four answers that a liar could steer or mimic were tightened.

## Relays and storage

- [no-consensus](no-consensus.md): A cell's three relays run no consensus, since one of them may lie.
- [relay-store](relay-store.md): Relays store mail in Pebble. An append-only log took too much memory and restarted too slowly.
- [commit-log](commit-log.md): Young rows live in a log of our own, so most never reach Pebble.
- [bad-disks](bad-disks.md): A breaker beneath Pebble lets a relay outlast a full disk, and damage is noticed.
- [mailboxes](mailboxes.md): Queues stay on disk with an index row for each letter, and answers are kept by day.
- [stores-named-by-id](stores-named-by-id.md): A file beside the relay's key names its store, so a start never guesses.
- [stand-in-stores](stand-in-stores.md): Of the two stores that confirm a hand-off, one must be sound.
- [receipt-stamps](receipt-stamps.md): Receipts carry a stamp for each pair of owners, so one from a lost disk does not count.
- [copying-answers](copying-answers.md): A replacement relay pulls its cell's stored answers in pages.
- [comparing-under-load](comparing-under-load.md): Cellmates offer each other what has changed, and do not compare whole trees.
- [refilling](refilling.md): Each waiting letter carries the hash of the one before, so one signature vouches for a run.
- [relay-detours](relay-detours.md): Relays that cannot reach each other tunnel through a third cell.
- [quota-shares](quota-shares.md): A full quota refuses only those who hold more than their share.
- [what-relays-and-the-desk-erase](what-relays-and-the-desk-erase.md): Each place where a relay or the desk deletes data, and the evidence that it needs.

## Delivery and order

- [one-id-one-ack](one-id-one-ack.md): A message's id is a hash of its content, and an ack is the recipient's signature on that id.
- [outbox](outbox.md): A message passes through four stages, and every repair seals it again under the same id.
- [outbox-states](outbox-states.md): A sender reports a state only once it is on disk, so a crash never takes one back.
- [inbox](inbox.md): A recipient keeps every id and signs each answer. The entry lists where the code left its model.
- [order](order.md): A message whose place in the order cannot be proved is marked.
- [upload-route](upload-route.md): A sender uploads once, through one relay, and not to all three owners.
- [delivery](delivery.md): One owner pushes a letter, and the other two stand by.
- [two-ways](two-ways.md): A copy through a second relay, 60 ms later, masks a silent one.
- [stand-in-cell](stand-in-cell.md): While a cell is down, the next one joins senders to its devices, and mail goes as in a camp.
- [three-ways](three-ways.md): A last copy through the third relay covers most of what packet loss still delayed.
- [retry-rules](retry-rules.md): Retries, the choice of lead relay and backoff each have one rule.
- [stalls](stalls.md): Long waits that rested on an assumption now check it again.
- [blobs](blobs.md): A file is uploaded once, beside the letters, with a claim for each recipient.
- [claims-model](claims-model.md): A file's claim is acknowledged like a letter. The rules were model-checked.
- [post-ids-and-garbled-mail](post-ids-and-garbled-mail.md): A post's id is bound to its text, and a garbled letter no longer blocks those behind it.

## Identity and secrecy

- [revocation](revocation.md): A record names the keys that it ends, and an end beats any card.
- [witnesses](witnesses.md): A new store serves only once two relays of one cell have given it their revocations.
- [finding-a-colleague](finding-a-colleague.md): The staff list stays at headquarters, which answers five signed entries at a time.
- [hr-sync](hr-sync.md): `sync` goes by employee id, draws names from the enroller's key, and takes a missing row for nothing.
- [invitations](invitations.md): An invitation holds a secret that the enroller redeems through any relay.
- [cards-at-scale](cards-at-scale.md): Three cells keep a first card, and every relay keeps every revocation.
- [what-desks-share](what-desks-share.md): Relays keep the duty addresses and whose each duty device is, so any desk signs today's.
- [display-names](display-names.md): The desk seals a display name to its own phone, which passes it on in mail.
- [which-devices](which-devices.md): Relays prove which devices a person has, in the receipts or in one question, before mail is called saved.
- [people](people.md): Each of a person's devices is a name of its own, and senders that find one late catch it up.
- [losses-that-no-fix-can-end](losses-that-no-fix-can-end.md): What is left of lost, late and cancelled mail, why, and who is told.
- [a-missing-key-leaves-the-claim-open](a-missing-key-leaves-the-claim-open.md): A restored phone refuses a file's letter that it cannot open, and its sender seals another.
- [forward-secrecy](forward-secrecy.md): A phone erases the key of each message that it takes. A ratchet would lose saved mail at a restore.
- [curve-libraries](curve-libraries.md): Deterministic sealing through `crypto/hpke` stays, and so does curve25519-voi.

## The device and its data

- [device-store](device-store.md): A device's store is SQLite with encrypted pages.
- [repair-in-place](repair-in-place.md): A damaged store is repaired in place, so that a full disk does not prevent it.
- [one-folder-many-commands](one-folder-many-commands.md): The command that holds a folder serves the others through a socket in it.
- [conversations](conversations.md): Conversations are index rows, and search reads the mail itself.
- [one-timer](one-timer.md): Both ends of a conversation share one timer for disappearing messages, and the outbox applies it.
- [erasing-mail-on-its-way](erasing-mail-on-its-way.md): Deleting undelivered mail erases its text and keys, and keeps the sealed letter.
- [places-in-photos](places-in-photos.md): A photo keeps only the parts that show the picture, whichever interface sends it.
- [what-a-device-erases](what-a-device-erases.md): Each place where a device deletes data, and the evidence that it needs.

## Links

- [link-budget](link-budget.md): Handshakes, searches and timeouts share one estimate of a link's rate.
- [bulk-window](bulk-window.md): A device keeps its own window for files, so that a text still finds a short queue.
- [long-texts-in-a-return](long-texts-in-a-return.md): Chunks get what mail leaves, come from one relay at a time, and keep relays' links short.
- [backlogs-on-thin-links](backlogs-on-thin-links.md): One ack tells a returning sender of a whole run of deliveries.
- [bursts-on-long-links](bursts-on-long-links.md): On a long round trip, a window leaves in spaced bursts.
- [patience](patience.md): What made a failing relay cost more than one timeout, and each cure.
- [knocking](knocking.md): After a break, a device dials twice a second to learn quickly that its link is back.
- [a-start](a-start.md): A start expects the last run's round trip, and shakes hands with two relays together.
- [half-broken-networks](half-broken-networks.md): One package makes every connection, and copes with proxies, small packets and bad name servers.
- [radio-wake-ups](radio-wake-ups.md): A longer keep-alive was tried and removed. The target for wake-ups is missed.
- [resting-standbys](resting-standbys.md): A metered device asks its standbys for fewer heartbeats, but not on a slow link.
- [spared-frames](spared-frames.md): A backlog takes one way, cellmates share receipts, and one owner is asked for a card.
- [first-copies](first-copies.md): A text's first copy has a share of its own, and the user hears of two receipts before `saved`.
- [saved-beside-the-silent](saved-beside-the-silent.md): `saved` still waits for a silent relay or mirror, since no quicker rule was safe.
- [a-link-that-may-have-slowed](a-link-that-may-have-slowed.md): What is unanswered drains at 2 kbit/s, and the search and mail take turns by that.
- [thin-links-last-attempt](thin-links-last-attempt.md): A patch for five faults on thin links was taken apart, and only some pieces stayed.

## Blocked networks and bridges

- [links-like-https](links-like-https.md): Links open with an ordinary TLS hello, and can pass through web proxies.
- [gates](gates.md): A gate knows its bridges by a MAC in their paths, and keeps no list of them.
- [ways](ways.md): Each dial races the direct way against the device's bridges.
- [who-may-close-a-way](who-may-close-a-way.md): A roster's word is not enough to change a device's mode, and a deal is on probation.
- [dealing-bridges](dealing-bridges.md): Dealing works out which bridges each person should have, so it can always be run again.

## Camps with no uplink

- [nearby-mail](nearby-mail.md): Neighbours exchange the same letters and acks directly, with no relay.
- [neighbour-discovery](neighbour-discovery.md): Neighbours are found with a small mDNS of our own, and not a library.
- [camp-discovery](camp-discovery.md): In a camp each device announces itself, and only a newcomer asks.
- [pouches](pouches.md): A courier or a stick carries a link's ordinary frames, sealed for each relay.
- [lending](lending.md): Whoever lends an uplink counts the bytes that its carrier would bill.

## Teams and roll calls

- [teams](teams.md): A team's id is its name and its founder's. Members pull its list, with no help from relays.
- [team-merging](team-merging.md): A team is a set of changes, and a removal beats whatever did not see it.
- [team-evidence](team-evidence.md): A mailbox that is read to its end tells a saved removal from a backdated one.
- [calls-that-outlast-their-state](calls-that-outlast-their-state.md): A call for help keeps its addresses, its words and one taker through changes of enroller, restores and dead phones.
- [one-rule-for-a-calls-notes](one-rule-for-a-calls-notes.md): Each text of a call has a moment, and her device's last note says which version stands, so desks agree in any order.
- [help-from-a-locked-page](help-from-a-locked-page.md): The padlock's screen calls with no words, and a device that has not started calls as it is unlocked.
- [shared-roll-calls](shared-roll-calls.md): The seat that starts a roll call sends the others its rows as it shows them, and reports lie beside the table.
- [who-is-safe](who-is-safe.md): A roll call's table has rows of its own, written in the transactions that take its messages.
- [who-gets-her-words](who-gets-her-words.md): A roll call gets her words only if the form has named its caller, and her devices share blocks.

## The chat page and the web app

- [chat-page](chat-page.md): The page keeps no copy of the mail, and reads again whatever changes.
- [unsent-messages](unsent-messages.md): The device stores each message before it is sent, so none lives only in a tab.
- [local-page-guard](local-page-guard.md): A secret in the path keeps other users and other sites out of a local page.
- [web-device](web-device.md): The unchanged device runs in a browser as WebAssembly, on a volume that is written in Go.
- [trusting-the-web-app](trusting-the-web-app.md): A signed note says which release is right. A seized site can still run its own code, so its files are watched.
- [relays-certificates](relays-certificates.md): A line in the roster has relays order the certificates that browsers need.
- [a-durable-join](a-durable-join.md): The app has the browser sync its volume's name before it joins, by what the browsers' source and system calls show.
- [waking](waking.md): Each home relay posts an empty Web Push, under a key that changes with a burn.
- [the-web-apps-speed](the-web-apps-speed.md): The browser's compiler made the peak of memory, so the program is relinked into short functions.
- [the-web-apps-download](the-web-apps-download.md): The app is compiled with little inlining, to fit in 6 MB.

## Operators

- [a-network-to-try](a-network-to-try.md): The trial network is the shipped programs, driven by the runbooks' commands.
- [first-boot](first-boot.md): Each server proves itself with a secret from its first-boot script.
- [safe-to-burn](safe-to-burn.md): The operator's tool judges a cell from the roster, from witnesses and from its own notes.
- [verdicts-across-rosters](verdicts-across-rosters.md): Relays remember after which removals their cell settled, so quick burns cannot excuse each other.
- [asking-first](asking-first.md): At a terminal, a command asks before a step that is hard to undo. Scripts run as before.
- [runbooks-and-release](runbooks-and-release.md): Tests play the runbooks as operators type them, and a release can be checked.
- [a-shorter-manual](a-shorter-manual.md): The manual keeps rules, limits and remedies, and leaves corner cases to the code.
- [a-newcomers-trial](a-newcomers-trial.md): A model ran a pilot from the manual alone. Where it stopped, and what changed.

## Upgrades and the code's shape

- [converting-old-mail](converting-old-mail.md): Mail of 2.1.0 and earlier is converted where it lies, on relays and on devices.
- [old-programs](old-programs.md): Code that only served older programs is gone. What they stored still opens.
- [splitting-the-cores](splitting-the-cores.md): The device's and the relay's cores are split into packages that import only downwards.
- [seams](seams.md): What the lab may reach in shipped code, and what was taken out.
- [version-and-launcher](version-and-launcher.md): Every build knows its release, and the launcher hands the browser a ticket that only its user can spend.

## Speed

- [hot-path-proofs](hot-path-proofs.md): Owners check MACs on a message's way, and signatures only when mail is handed on.
- [loop-and-sockets](loop-and-sockets.md): The protocol's loop is a mutex, and a link is one parked goroutine.
- [poller](poller.md): A relay on Linux reads all its links from one poller.
- [rounds-and-wake-ups](rounds-and-wake-ups.md): A busy relay works in rounds of 1 ms, and an idle one wakes less often.
- [a-fleets-pace](a-fleets-pace.md): How long a relay lets work gather, and the packets that TCP need not send.
- [relay-speed](relay-speed.md): Refills, starts and a cell's rate against their limits, and what stands in the way.
- [young-letters](young-letters.md): A text for a connected device has one row and no queue, until it is late.
- [starting-from-summaries](starting-from-summaries.md): A start reads one row for each queue, and checks the index afterwards.
- [relay-loop](relay-loop.md): Small savings on a relay's loop. The target of 20 µs a message is missed.
- [relay-cores](relay-cores.md): What each of a relay's cores carries. The target of 40,000 messages a second is missed.
- [busy-senders](busy-senders.md): A letter that later ones overtake is retried early, which raised the highest rate.
- [link-bytes](link-bytes.md): Each frame's bytes were counted, and cut.
- [device-cpu](device-cpu.md): A device uses the quickest library for each curve operation.
- [device-memory](device-memory.md): A device aims at 8 MB, and no longer forces collections.
- [lines-and-classes](lines-and-classes.md): Feeds and windows have classes, each cell has its own account, and a turn's work does not grow with the line.
- [alarms](alarms.md): A call for help is sealed once more as an alarm, which passes other mail within a ration.
- [letters-to-many](letters-to-many.md): The letters of one text to many share a body and a signature, and go up in bundles that the entry relay unpacks.
- [long-lists](long-lists.md): A message to 40,000 names is sealed and stored in parts.

## Overload and scale

- [overload](overload.md): Retries are rationed, since they fed an overloaded cell's collapse.
- [admission](admission.md): An entry relay admits only what each owner gets through, by a window that follows delay.
- [twice-the-best-rate](twice-the-best-rate.md): In an overload, devices and relays get equal turns, and standbys step in for a lead that lags.
- [strangers-costs](strangers-costs.md): The time, memory and open files that a stranger can cost a relay are bounded.
- [sweep-under-load](sweep-under-load.md): The search for a roster uses all the time that P3 leaves, so as not to feed an overload.
- [blackout](blackout.md): When every device returns at once, relays skip the callers that have hung up.
- [first-links](first-links.md): Every device's first link goes before anyone's second.
- [a-million-start](a-million-start.md): Devices repeat less while a large fleet starts. The collapse of a million was not reproduced.
- [collapse-model](collapse-model.md): A scale model repeats the collapse of a million devices on one machine.
- [back-from-a-blackout](back-from-a-blackout.md): When the network returns, a device's visits wait a moment for the roll.
- [two-doors](two-doors.md): A relay serves admitted work before visits, in its own time and through a filter upstream.
- [the-tide](the-tide.md): A vast network visits its silent relays in common seconds, so that an overload ends with no filter.
- [a-site-returns](a-site-returns.md): Which delays after the loss of a site were the lab's, and which the product's.
- [fleet](fleet.md): What was changed because of the runs on many machines.

## Testing

- [simulation](simulation.md): The shipped protocol code runs in virtual time, under seeded faults.
- [moving-storms](moving-storms.md): Storms also strike during slow moves, and count the copies of saved mail.
- [storms-5.0.0](storms-5.0.0.md): Of 52,260 fresh seeds 32 failed. They showed seven bugs, of which six are fixed.
- [the-storms-operator-and-liars](the-storms-operator-and-liars.md): The simulated operator knows who lies only in runs that are outside the promises.
- [seeded-tests](seeded-tests.md): Scripted tests were run on 40 other seeds, to find those that passed by luck.
- [flaky-tests](flaky-tests.md): Tests that failed now and then, with each cause and cure.
- [lab-runner](lab-runner.md): Every machine of the lab works out the same plan from a seed, with no coordinator.
- [packet-links](packet-links.md): The lab's links carry real packets, in network namespaces.
- [checker](checker.md): The checker judges only a run's record, and uses no product code.
- [audit-checker](audit-checker.md): The audit keeps a checker of its own, so that one mistake cannot pass both.
- [nats-peer](nats-peer.md): NATS JetStream is measured by the same lab, with every fair advantage.
- [quick-ci](quick-ci.md): Simulations stay out of the race detector, to keep CI quick.
- [flaky-tests-and-slow-ci](flaky-tests-and-slow-ci.md): Tests that failed on a busy machine, a quicker release stage, and a run of the earlier scripts.

## Designs that were replaced

The last of these is about the cards of 1.0.0, and the rest about the message layer of 2.1.0 and earlier.

- [letters-and-conversations](letters-and-conversations.md): Large bodies were cut into small letters, 64 to a conversation.
- [headers](headers.md): A header and its first letter shared one signature.
- [idle-pairs](idle-pairs.md): Idle pairs rested in a relay's memory, in records without pointers.
- [order-by-name](order-by-name.md): A sender marked a break in its mail, and the recipient then waited for all three owners.
- [restored-recipients](restored-recipients.md): A header listed the sender's last 64 runs, so that a restored recipient never dropped mail on a guess.
- [mail-that-came-again](mail-that-came-again.md): A restored phone asked all owners once for each correspondent's last ack.
- [spoiled-mail](spoiled-mail.md): A MAC under an erased key kept a thief from spoiling saved mail.
- [card-serials](card-serials.md): A card's serial followed the clock.

## Reviews and records of runs

These record what was measured or checked. [Performance](../docs/performance.md) has the current figures.

### Figures

- [targets](targets.md): Figures of 1.0.0 to 3.0.0 beside their targets.
- [baseline](baseline.md): The first commit that kept every promise, and the gain over it.
- [figures-2.0.0](figures-2.0.0.md): The manual's figures for 2.0.0.
- [figures-3.0.0](figures-3.0.0.md): The manual's figures for 3.0.0.
- [figures-5.0.0](figures-5.0.0.md): Every run behind the figures of 5.0.0, beside 4.0.0, the first version and NATS.
- [cost-of-the-fixes-since-3.0.0](cost-of-the-fixes-since-3.0.0.md): What the fixes between 3.0.0 and 4.0.0 cost in one calm cell.
- [command-times](command-times.md): Every command's time, in a small network and in a fleet.
- [bridges-deal-was-slow](bridges-deal-was-slow.md): One pattern was compiled again for each of 40,000 links.
- [fleet-1.0.0](fleet-1.0.0.md): Runs of 1.0.0 on many machines, with plots of [a burn](fleet-burn.svg) and of [500,000 devices](fleet-headroom.svg).
- [fleet-3.0.0](fleet-3.0.0.md): Runs of 3.0.0's message layer with 40,000, 200,000 and a million devices. The million failed.
- [where-the-time-goes](where-the-time-goes.md): 40,000 devices on many machines, phase by phase, beside the limit.
- [a-blackouts-end](a-blackouts-end.md): all 40,000 return at once, before and after each big change.
- [blackout-on-the-model](blackout-on-the-model.md): A blackout and a burn, on a one-machine model of a million devices.
- [a-million-on-many-machines](a-million-on-many-machines.md): With two doors and a filter upstream, 500,000 devices pass, and a million do not.

### Runs under faults

- [audit-1.0.0](audit-1.0.0.md): The audit's runs of 1.0.0.
- [audit-2.0.0](audit-2.0.0.md): The audit's runs of 2.0.0, and the checks that it had lacked.
- [one-machine-2.1.0](one-machine-2.1.0.md): The fault tests for rosters, on one machine.
- [independent-check-3.0.0](independent-check-3.0.0.md): 77 runs of 3.0.0, judged by a checker that was written from the manual.
- [earlier-scripts-5.0.0](earlier-scripts-5.0.0.md): 438 earlier scripts before 5.0.0, the two bugs that they found, and attacks on acceptances and covers.
- [independent-check-5.0.0](independent-check-5.0.0.md): What 5.0.0 promises, and runs with web devices, several devices, long lists, duty desks and cells that are down.
- [a-steady-load](a-steady-load.md): Two hours without faults. Busy relays level off, and devices were still filling their caches.
- [check-of-the-record](check-of-the-record.md): Five loads with all faults, and the cause of each excused loss or repeat.
- [check-of-the-record-with-repeats](check-of-the-record-with-repeats.md): More such loads, with repeats after restores.
- [check-of-the-record-4.0.0](check-of-the-record-4.0.0.md): The last such loads before 4.0.0.
- [camps-under-test](camps-under-test.md): Camps against their promises.
- [checks-of-teams-and-roll-calls](checks-of-teams-and-roll-calls.md): Scripts, seeds and loads for teams and roll calls.
- [saved-files](saved-files.md): Input files as spreadsheets and editors save them.
- [search-for-unbounded-work](search-for-unbounded-work.md): Inputs that could freeze a device or a relay.
- [open-without-a-test](open-without-a-test.md): Failures that could not be reproduced, and leads that nobody has followed.

### Tests of the changes after 4.0.0

- [check-of-teams-after-4.0.0](check-of-teams-after-4.0.0.md): Teams.
- [testing-roll-calls-and-the-page](testing-roll-calls-and-the-page.md): Roll calls and the chat page.
- [testing-the-web-app](testing-the-web-app.md): The web app.
- [second-look-at-marks](second-look-at-marks.md): The marks on late and repeated mail, and gaps.
- [cost-of-the-fixes-after-4.0.0](cost-of-the-fixes-after-4.0.0.md): A calm cell, timed in turn with 4.0.0.
- [second-look-at-erasing](second-look-at-erasing.md): Erasing, timers and photos.
- [second-look-at-disks-and-the-desk](second-look-at-disks-and-the-desk.md): Relays' storage, verdicts and the operator's commands.
- [test-of-the-record-and-old-programs](test-of-the-record-and-old-programs.md): The load's record, and the dropping of old programs.
- [loads-under-all-faults](loads-under-all-faults.md): Every run on the way to 5.0.0, and the cause of each failure.

### Reviews of designs and claims

- [review-of-the-new-constructions](review-of-the-new-constructions.md): A reading of pouches, forward secrecy, camps and deals. It is no outside audit.
- [promises-against-the-manual](promises-against-the-manual.md): Promises that 3.0.0's manual had weakened, and what became of each.
- [tests-of-claims](tests-of-claims.md): The test that holds each rule and claim, as of 2.0.0.
- [faults-and-tests-mail](faults-and-tests-mail.md): The faults of 1.0.0 in mail, rosters and folders, with the test for each.
- [faults-and-tests-security](faults-and-tests-security.md): Its security holes and stoppages, likewise.

### Changed tests, and whether they are as strict

- [changed-scripts](changed-scripts.md): Scripts whose steps a fix changed, with the reasons.
- [restored-checks](restored-checks.md): Checks that were eased between 1.0.0 and 2.0.0, and what became of them.
- [replaced-tests-sending](replaced-tests-sending.md): What 3.0.0's message layer put in the place of old tests of sending.
- [replaced-tests-receiving](replaced-tests-receiving.md): The same for receiving.
- [replaced-tests-mailbox](replaced-tests-mailbox.md): The same for a relay as owner.
- [replaced-tests-custody](replaced-tests-custody.md): The same for custody and claims.
- [replaced-tests-upgrade](replaced-tests-upgrade.md): The same for old mail and upgrades.
- [review-of-the-message-layers-tests](review-of-the-message-layers-tests.md): That layer's tests beside those of 2.1.0.
- [simulation-checks-since-2.1.0](simulation-checks-since-2.1.0.md): The simulation's checks beside those of 2.1.0.
- [review-of-later-test-changes](review-of-later-test-changes.md): The tests that changed after those readings.
- [review-of-changed-checks-mail](review-of-changed-checks-mail.md): Changed checks of mail.
- [review-of-changed-checks-receipts](review-of-changed-checks-receipts.md): Changed checks of receipts and order.
- [review-of-changed-checks-calls](review-of-changed-checks-calls.md): Changed checks of roll calls, folders and lists.
- [review-of-changed-checks-ways](review-of-changed-checks-ways.md): Changed checks of camps, bridges and teams.
- [review-of-changed-checks-order](review-of-changed-checks-order.md): Changed checks of order, roll calls, teams and the page.
- [review-of-changed-checks-stores](review-of-changed-checks-stores.md): Changed checks of stores, relays and the desk.
- [review-of-changed-checks-links](review-of-changed-checks-links.md): Changed checks of links and of the search for a roster.
- [review-of-changed-checks-camps](review-of-changed-checks-camps.md): Changed checks of cursors, files and counts.
- [review-of-changed-checks-last](review-of-changed-checks-last.md): The changed checks that those reviews had left.
- [review-of-changed-checks-4.0.0](review-of-changed-checks-4.0.0.md): The last checks that changed for 4.0.0.
- [review-of-changed-checks-covers](review-of-changed-checks-covers.md): The checks that changed with the loads under all faults.
- [review-of-changed-checks-5.0.0](review-of-changed-checks-5.0.0.md): The checks that changed since 4.0.0, and the relay's new store under faults.
- [review-of-changed-checks-speed](review-of-changed-checks-speed.md): The checks that changed with the work on speed.

## Bugs

[`bugs/`](bugs) has about 800 files, for bugs both open and fixed. Each is named for what went wrong, and most say how it showed, its cause, the fix, what was not chosen and the test that holds it. The README's [known issues](../README.md#known-issues) link to the open ones. To find the rest, search for a symptom or a test's name:

```sh
ls journal/bugs | grep restore
grep -rl TestAFlagThatIsGivenTwice journal/bugs
```
