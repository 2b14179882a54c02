# An old "taken" answered a new call for help

**Who found it.** A review of the duty desks, with restores and short commands.

**How it showed.** While a call was taken, a further `sos "shots fired"` went into it, and showed `taken` at once:

- before it had left, so `driftwood sos` ended with status 0 though no relay could be reached;
- without a ring, if one dispatcher had taken the call and another had just closed it;
- without a ring, however old the call was, if nobody had closed it;
- without a ring, if her device was restored to a call that the desk had since left behind. The desk also ignored that device's repeats.

**Cause.** A take counted for every later version of its press, with no end. The caller followed only the press on its way to the desk.

**Fix.** The caller shows how far her latest addition has come, until a seat has it. A close ends the takes that went before it. A text
that comes an hour after her last is a new press. A new press erases the words on the last one. A seat that has closed a call
goes back to the version that her device repeats.

**Not chosen.** Ringing for every addition: the page sends her position a moment after her call.

**Test.** Those of `internal/endpoint/duty_stale_test.go`, and `TestDutyAnAdditionSucceedsOnlyOnceItHasLeft`.

**Cost.** A dispatcher must take a call again if its caller adds to it after a silent hour.
