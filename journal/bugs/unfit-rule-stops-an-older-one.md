# An unfit rule stops an older one

**Found by** the tester of the stores' fixes. After a retirement, a rule that needed half of the room couldn't grow by one file.

**Cause.** [A fix](failing-evacuation-evicts-kept-files.md) let a rule stay in the stores' slack, but still set its whole promise aside first.

**Fix.** Such rules get only what is left after all that fit.

**Tests.** `TestARuleInTheSlackTakesNoRoomFromThoseThatFit`, and the script.

**Cost.** No new rule fits while one is in the slack.
