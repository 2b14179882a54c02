# An overloaded cell wasted a sender's chunks, and one relay did not ration

**Found** because `TestAnOverloadedCellRationsChunksAndSaysWhenToReturn` failed on 3 of 40 seeds. There were two causes.

| What happened | Cause | Fix |
| --- | --- | --- |
| A 14 MiB upload crossed the link 1.1 to 1.2 times. | A sender heeds only the second longest wait, since one relay may lie. If its entry was the deepest in debt, that debt grew until the entry refused a whole window unread. | An upload lets its chunks land and leaves an entry whose wait is half a second longer than the one that it heeds. |
| One relay served 10 MB in 4 s. | A relay learned of an overload only from its own line, and the busy senders had chosen its cellmates. | A relay also rations while its store's disk is behind. |

**A first fix failed** on 2 of 20 seeds. It let the entry lengthen a wait that two relays had asked for. But the entry can be the last
that is still overloaded.

**Tests.** That test is unchanged, and passes on 60 seeds, among them the five that had failed.
`TestAnUploadLeavesTheOneRelayThatRationsBeforeItIsRefused` fails without either fix.
