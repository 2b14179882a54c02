# Parts of a draft went without a question

P18, P23, P24, P26, K81. Found by an independent test of the pages; K81 was known.

**How it showed.** An edited message lost its timer (P18). A voice note went with a lock, a reload or another tab's send (P23). Text that the device had not taken went with the tab (P24, K81). A place that was attached again still counted as missing (P26).

**Cause.** The page guarded only messages that were being sent, and very long drafts.

**Fix.** A tab asks before it closes with anything that only it has, and tries a failed write again. A timer and a place count as such parts. A lock, another dialog or another tab drops none.

**Cost.** None. Files are still not stored with the draft, so they go if she agrees to leave.

**Tests.** `TestAnEditedMessageKeepsItsTimer`, `TestALockAsksNothingAndKeepsWhatOnlyTheTabHas`, `TestAnotherTabsSendLeavesThisTabsFile`, `TestAFirstMessagesFileStaysWhenAnotherTabEmptiesItsDraft`, `TestATabThatHasLostItsProgramQuotesNothingAndWarnsOfItsText`, `TestADraftWhoseWritesFailIsNotLeftUnaskedAndIsSavedLater`, `TestAPlaceThatIsAttachedAgainCompletesItsDraftAndIsQuotedAsOne`.
