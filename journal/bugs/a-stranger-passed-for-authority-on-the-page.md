# A stranger passed for authority on the page

**Who found it.** An independent test of the pages (P5, P9 to P11).

**How it showed.** She could block her own duty desk. A blocked stranger's new team was a request with no warning, and his roll call looked like a dispatcher's. A second device took the warning away from his conversation. Members, quotes, previews and hits showed codes or a manager's label. Checking a key with one that was never in question seemed to work.

**Cause.** A block was on a person's own conversation alone, the notice of a new key came before the warning, and those places were not given the desk's name.

**Fix.** No block applies to her duty addresses, which the page marks. A team that she has not accepted is blocked with whoever added her. It and a quiet roll call carry the warning, and the latter has plain buttons. Each place asks for the desk's name, and her own copy of a message carries its recipient's nameplate.

**Cost.** About 100 bytes in one own copy a week for each correspondent.

**Tests.** `TestNoBlockAppliesToHerDutyAddresses`, `TestHerLaptopLearnsTheNameOfSomeoneToWhomHerPhoneWrites`, and in a browser `internal/app/chat/duty_test.go`.
