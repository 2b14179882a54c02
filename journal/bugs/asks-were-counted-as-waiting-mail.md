# Operators were shown asks and grants as waiting mail

**Found** on the real programs, before any release. `enrol --replace` said "has mail waiting: 1 letter, 1.5 KiB" of a phone that had all its mail.

**Cause.** A mailbox had one count, for its quota and for its reports. The same count fed `status`, the `queued` metrics, and a stand-in store's judgement of whether it held mail.

**Fix.** It has two, and only the quotas count asks and grants. The metrics of traffic still include them.

**Test.** `TestAWaitingAskIsNotCountedAsMail`.
