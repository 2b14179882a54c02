# A standby never hears of a call for help from a camp

**Who found it.** An independent test of the clients.

**Promise.** After a restore the phones put the table right by themselves, and a roll call from after the backup is recovered from them (`docs/roll-call.md`, CALL-10).

**How it showed.** In a camp, a caller started a roll call and amina called for help, which was delivered nearby. His laptop was lost, and its standby started in town.
Her phone connected 45 s later, and went on showing her call as `delivered`. Two minutes after that the standby had no roll call, no message and no gap.
A restart of the standby did not help, nor did four trips of a stick. Only a further text from her brought the call back.

**Cause.** Her phone repeats its answers only when the caller reports a gap. The standby surveys its lost store's acks when it first connects, and never again (`inbox/survey.go`).
Acks that were given nearby reach the relays later, with her phone.

**Script.** `cases/bug-client-standby-never-hears-of-a-call-for-help-from-a-camp`.

**Fix.** For 30 days, a restored device that has a camp's code asks again: at each start, and after waits that grow from 30 s to 10 minutes. The gap then brings the call back.

**Cost.** Each time, its owners list one ack for each of its correspondents, in the share of the link that polls have.

**What is left.** A backup from before the device joined the camp asks again only once it has the code, from its next start.

**Test.** `TestAGapIsReportedThoughItsNearbyAckReachesTheOwnersAfterTheRestore`.
