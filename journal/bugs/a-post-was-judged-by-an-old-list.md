# A post was judged by the list of the moment at which it came

CLI7. Found by an independent test of the clients.

**How it showed.** A new manager's order to a team for announcements was filed as a private message. A removed manager's later post passed for an announcement.

**Cause.** Mail that has waited comes in order of sender, and a post was judged once.

**Fix.** A post that names a newer list stays in the team, and is `unlisted` until the list lets its sender post. Posts that waited beside a removal are marked in the same way.

Holding the post back until the list had come was weighed. It would hold up an order, and any dismissal behind it from the same sender.

**Cost.** An altered program can put a post into a team for announcements, marked `unlisted`. A post from just before its sender's removal may be marked too.

**Test.** `TestAPostIsJudgedByTheChangesThatWereSavedBeforeIt`.
