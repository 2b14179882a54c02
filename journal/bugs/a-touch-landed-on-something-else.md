# A touch landed on something that had moved or was covered

R1, P1, P2, P3, P4, P5, R5, P7, P17. Found by an independent test of the pages in a browser, and by tests after other projects' bug reports.

**How it showed.** A double touch answered a second roll call (R1, P1), sent an outdated order (P2), erased twice or passed a confirmation (P3), and closed the form for help (P5).
A notice or a dialog covered "I need help", and the caller was told `seen` (P4, R5). Two roll calls looked the same (P7). Enter sent a text to the start of a name (P17).

**Cause.** A button worked from its first moment, wherever the page had just put it. Nothing knew what lay on top.

**Fix.** `page/touch.js` keeps where each button has been. One acts only if it was under the touch, and uncovered, for the half second before that began. Every button is guarded
unless it only opens something. The question moves into any open dialog, the form for help opens above that, and notices stay below. A question that has pushed another aside stays ten seconds,
or a stream of them could keep the buttons from ever working. A touch beside a form does not close it. Roll calls show their team and start. Enter takes a new name only if nobody matches.

Disabling each new button for a moment was rejected. It misses a button that moves or is uncovered, and a touch that a busy page handles late.
A first version held every question for three seconds. It then changed just as she was about to answer, which the case for R1 showed.

**Cost.** A touch within that half second is lost, and the button blinks. Keys and screen readers are not delayed.

**Tests.** `touch_test.go` in `internal/app/chat`, and `TestRollCallsWithOneQuestionAreToldApart`. Each touch carries its own time, so none depends on the machine's speed.
