# Word of arrears was lost with a link

**Who found it.** `FAULTS=all cases/load`, seed 960122.

**How it showed.** A phone took five orders, and was restored two seconds later. Their sender was restored too, and repeated them under their keys. All five were shown again with no mark, one of them behind a later order.

**Cause.** A phone that puts off its key marks first tells its owners that it is in arrears. It said so once, on one link, and next after half a minute. If that link ended, later acks left on others with nothing ahead of them.
The load's record shows that `doctor` had just closed the phone's links. It cannot show the frame that was lost, so the cause is that of the script which gives the same outcome.

**Fix.** The mark of arrears goes ahead of the first such ack on every link (`tellOfArrears`).

**Cost.** One answer for each sender and link, while the phone is in arrears.

**Test.** `TestARepeatIsHiddenOrMarkedThoughWordOfArrearsWasLostWithALink`.

**A liar did the same.** A relay that passed the acks on and dropped the marks left all eight of a script's repeats unmarked. Marks that leave at once, and the mark of arrears, now take two links
(`TestARepeatIsHiddenOrMarkedThoughARelayDropsMarks`). For 174 keyed texts from 29 senders, that is 74 marks where there were about half as many. A phone that reaches only the liar still has no second way.
