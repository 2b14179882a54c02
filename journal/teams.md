# Lists are pulled, and a stranger's list gives nothing

**Problem.** A team needs one list that all its members agree on, with no help from relays, while phones are restored,
replaced and stolen. Every step is multiplied by 1,000 on a thin link.

**The id** is the name and the manager in clear, `north@amina`. A hash would be 16 bytes in every post against about 12,
and a post that came ahead of its list could not be shown under a name. The manager's next phone gets the same id for free.

**Versions came from the clock,** until [changes were merged](team-merging.md). With a counter, a restored manager signs a number that members have passed, and its change
is lost without a word. Having members tell it to sign again was weighed and dropped: a removed member could then roll the
team back to the backup's list. The card's serial is inside the signature, or a member could lift an old list over a new one
by attaching a later card of the same key.

**Spreading.** The manager sends each list to everyone. For those who miss it:

| option | one stale post costs |
| --- | --- |
| Whoever sees an old version sends the list | 999 lists on the poster's downlink, about 13 MB |
| Whoever sees one says so, and the poster asks | 999 small messages, and one list |
| **A few say so, and the poster asks one at a time** | about 7 small messages, and one list |

Only the last was built. The other direction has its own storm: a member's post can overtake the manager's upload, and 900
members would ask that member. So they wait 30 to 90 s, and a device supplies 16 lists an hour at most.

**Sending the list.** As letters, a list of 1,000 with random Arabic names cost the manager 15.5 MB, and 8 min 42 s at 256 kbit/s.
Passing it down a tree of members would spare the manager, but every phone that is off would cut a branch. As a large body it is
one blob, so teams needed nothing of their own: [the manual](../docs/command-times.md#teams) has the figures.

**Invitations.** Anyone enrolled can make a `north` and give any display name to anyone. So a list counts only once it is
accepted, which is automatic if the user has written to its manager. Trusting a phone's first team was rejected: one stolen phone
could reach every new phone first.

**What the tests found.**

- Members first told a stale poster by chance alone, three in *n*. In 8 of 39 seeds nobody in a team of three did. The three
  who follow the poster in the list now always do.
- A device said each thing to each member once an hour. A post that crossed a farewell used that up, and the removed member,
  once restored, was not told again. It is now three times.
- A restored manager posted to its backup's list, and learnt nothing until it had run for a minute after that post. A restored
  device now asks for its lists at once.
- A list was checked against the records that a member already had, and members hear of no revocation. So a revoked manager's
  key still changed the team, through any second phone. A list that is passed on now waits for two relays' records of its signer.
- A text to 1,000 cost up to 429 kB, where its letters are 282 kB. Each took two ways whenever the window had just emptied, though
  hundreds waited behind it. No copy now leaves while others wait.
- A post's tally went by the table of undelivered letters. It ran a commit ahead of the outbox, and called a post delivered while
  its photo was still on the way.

**What a text costs.** 100 bytes take 282 for each member: 64 of signature, 36 of owners' tags, about 30 that name the segment, and
50 of label and seal. A long text was far worse, since all of it went in each letter.

| Option | For each member | |
| --- | --- | --- |
| A text of 600 bytes or more goes as a blob, after the first 16 KiB of letters | 420 bytes at any length; 3,000 in a letter take about 3,180 | Built. Relays learn who got the same one, as for a photo. |
| A shorter text as a blob | 420 | More than it saves. |
| No tags | 246 | Owners would check 3,000 signatures for a post, and one stolen phone could keep them busy. |
| One signature over a tree of all the letters, and the text once under a shared key | about 150 | Safe, but a new kind of letter for the sender, the owners, hand-offs and the stores. Each recipient's letter grows by ten hashes. Not built. |
| A key for the whole team, and relays fan one letter out | nothing | Gives up exactly-once and order for each pair. |

As a blob, 3,000 bytes to 1,000 first cost 564 kB up and 639 down, in 42 s. Two or three owners returned each claim's ack, which filled
the downlink, and 812 claims were offered again while their answers waited there. The entry relay now passes an ack on once, and a claim
is not late while earlier ones are being answered: 423 and 325 kB, in 25 s.

## Details that `docs/protocol.md` gave until 5.0.0

- `Post` (9) and `TeamNews` (11) hold a team's id and the version of the sender's list. A version's high bits count the team's changes, and its low 40 are
  their hash. The body of a `TeamNews` is some or all of those changes, deflated. Each has its manager's signature and card, and the hashes of the
  changes that it follows. A `TeamNews` with no body asks for a newer list, or tells of one. One with version 0 from the team's founder also asks whether she manages a team of that name, and the same back says no. With a serial too, it asks for a farewell. A team's changes together have at most 8,000 signatures of 256
  names, 400,000 edits and 4 MiB, and give at most 4,000 members. A device ignores more, or a merge of over 16 million steps. `internal/protocol/team/cut.go` says how a long history is cut, and what its version then is.
- `Question` (28) holds 8 random bytes beside a `TeamNews`. A restored device asks for a list with them. A member repeats them with its list if it has read all its mail, and has no doubt of that list itself. With such a doubt it sends the number 1.
