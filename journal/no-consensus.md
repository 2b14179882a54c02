# Why relays do not run consensus

## The problem

A cell must keep saved mail through the loss of any one relay, and that relay may be in hostile
hands. After the promises, what matters most is the extra wait that such a relay causes.

## Options

| | A Raft group for each cell | Byzantine consensus | No agreement |
| --- | --- | --- | --- |
| Survives a lying relay out of three | no: a lying leader rewrites the log | no: it needs four | yes |
| Wait when a relay fails | an election | a view change | one round trip, once for each device |
| Replacing a relay | a membership change that needs the old quorum | the same | the roster says so |
| Replacing all three at once | needs the old group | needs the old group | they hand in what they hold, if they can |

NATS JetStream stands in for the first column. Measured before we started, at 2,000 messages a
second with a sync on every write, its p99 wait in the ten seconds after a server was killed or
paused was 5.4 to 6.6 s. Its election timeout is 4 to 9 s. A Raft of our own could time out sooner,
but no timeout helps against a leader that answers heartbeats and withholds mail.

## Why no agreement is enough

Consensus buys one order for all writers. We need only an order for each sender, and the sender can
give that itself by numbering. The recipient counts, so duplicates are free, and then the cheapest
cure for any doubt is to send again by another relay. What relays hold is a set that only grows,
cut from below by marks that only the recipient can make. Two relays merge by union and maximum.

## What it cost

Three holes that a log would have closed for nothing, each of which became a rule:

- A saved letter behind an unsaved one, whose sender is then destroyed, would wait for ever (rule 8).
- Nobody can say "the cell has it all", so *settled* is each relay's own claim about its own mail,
  and the operator's tool adds the claims up (rule 9).
- A relay cannot tell old mail from new once it has forgotten a conversation. It takes the replay,
  and the recipient, who never forgets, acknowledges it away (rule 13).
