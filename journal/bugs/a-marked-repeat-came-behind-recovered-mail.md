# The simulation forbade a marked repeat behind recovered mail

**Who found it.** `Upgraded` 51020151 at a2bbdefe.

**How it showed.** A whole cell was burned while out of reach, with the acks of a delivered message. Its recipient was replaced, and recovered a later message. The restored sender then gave the first again, which came marked `late` and `may_repeat`.

**Cause.** The check was wrong. It allows such a repeat after a change of owners, if it is marked. But behind recovered mail it still demanded that no two relays had ever had the ack, even burned ones.

**Fix.** `read` lets a repeat with both marks come behind recovered mail, and leaves it to `checkOnceByName` whether it may come at all. The product is unchanged.

**Test.** `TestARestoredSendersRepeatIsLateBehindRecoveredMail`.
