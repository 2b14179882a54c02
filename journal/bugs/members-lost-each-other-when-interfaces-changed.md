# Members lost each other when interfaces changed

Rows D7, R14 and R4. Found by a review of the code and other projects' bug reports, in 3.0.0.

**How it showed.** A laptop heard no camp after 20 interfaces had come first. One whose adapter was reset announced nothing for 15 minutes.

**Cause.** The error of joining the group was dropped, and no group was ever left. Networks were compared by address alone.

**Fix.** Memberships follow the interfaces, a failed send has its interface joined afresh, and a refusal is logged. On Linux spare sockets hold those
past the twentieth.

**Cost.** A socket for each interface past the twentieth.

**Test.** `TestMembershipsFollowAnAdapterThatIsPluggedInManyTimes`, `TestAnAdapterThatIsResetIsAnnouncedOnAgain`. The spare sockets need root, so only
the script of R14 shows them.
