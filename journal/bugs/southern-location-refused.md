# A call for help from south of the equator was refused

`rollcall answer ID help --location -33.9,18.4` exited with 2, since the parser took the value for a flag. So did `send`.

A flag's value that starts as a negative number now stays its value, in every program. `TestARollCallFromItsStartToItsEnd` gives one.
