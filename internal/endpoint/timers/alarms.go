package timers

import "time"

// FirstAlarmRepeat and SlowestAlarmRepeat bound the gaps between the alarms for one call for help.
const FirstAlarmRepeat, SlowestAlarmRepeat = 2 * time.Second, time.Hour
