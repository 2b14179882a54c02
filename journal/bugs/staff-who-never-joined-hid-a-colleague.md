# Staff who never joined hid a colleague

**Who found it.** An independent test that followed the manual as a head of IT would.

**How it showed.** Of thirty nurses in Goma one had joined, and `find nurse goma` gave nobody.

**Cause.** The directory chose five entries, and only then did the asker drop those with no device.

**Fix.** The directory asks the relays about the best five and, if one has no device, about the best hundred. It waits 2 s at most, and keeps those that it has not heard of.

**Cost.** A search with over five matches takes one or two more round trips at the directory, whose relays see which names it asks about. One who is not among the hundred needs a further word, as the answer says.

**Tests.** `TestThoseWhoNeverJoinedHideNoColleague`. `TestPeopleFindAColleagueAndASeizedPhoneListsFew` had expected "Others match too" for people who never joined. The script is `v5-use-staff-who-never-joined-hide-a-colleague`.
