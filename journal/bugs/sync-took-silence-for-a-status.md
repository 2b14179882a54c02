# Sync took a column that says nothing for a status

**Who found it.** An independent test that followed the manual as a head of IT would.

**How it showed.** Leavers stayed, with exit 0, if `Active Status` was blank for them or their date was headed `Leave Date`. Someone whose `Most Recent Hire Date` followed her termination was revoked.

**Cause.** A blank counted as present staff, a known heading was taken for a known answer, and the lists of headings were short.

**Fix.** A blank is a doubt where other rows say that their people work here. So is a past date under a heading that may mean leaving, and a later date under one that may mean hiring.
`sync` names the row, and still revokes those who plainly have left. It warns if no field says anything, and the preview names the field that marks each leaver.

Variants of the fixed export showed one more: with dates such as 04/03/2025, a rehire was revoked if only one order of day and month made her one. That is now a doubt, and the file's other dates settle the order where they can.

**Cost.** An export with blank statuses for present staff now needs `--active blank`.

**Tests.** `TestExportsAreReadAsHRSystemsWriteThem`, `TestAnExportSaysWhetherAnyFieldTellsWhoHasLeft`, `TestADoubtStopsAllButRevokingThoseWhoPlainlyHaveLeft`, `people.txtar`.

**Scripts.** `v5-use-a-blank-active-column-keeps-leavers`, `v5-use-an-unknown-leaving-date-keeps-leavers-unsaid`, `v5-use-a-rehired-person-is-revoked-as-a-leaver`.
