# A phone that was restored in a camp missed its gaps

Rows WAY8. Found by an independent test of camps and bridges, in 3.0.0.

**How it showed.** It lacked orders from three people, and reported no gap after three trips.

**Cause.** The surveys of lost acks and of stranded mail ran only over links.

**Fix.** A pouch asks for both, and the relay goes through the pages for the device.

**Cost.** Up to 14 pages of each list in a reply. A relay of 3.0.0 ignores the question.

**Test.** `TestAPhoneThatIsRestoredInACampNamesItsGaps`, `TestANewPhoneInACampHearsOfMailThatOnlyItsPredecessorCouldOpen`.

**Left as it was.** A restored phone asks only over a link whether its lost store had fetched a pending file. That holds up no mail.
