# A file that a stopped copy had fetched

`Harsh` 41000716 at 832e7d78 failed with "is received, and its sender does not know". The product was right.

A copy of a phone took a message, fetched its file, and was destroyed before its ack of the file had reached any relay. Nobody can tell that copy from one that sleeps, so the message is not `delivered`.
`leavesFileToCopy` allows for that only if the copy never signed the ack, since the simulation notes an ack when it is sent. The check is unchanged, so such a seed still fails.
