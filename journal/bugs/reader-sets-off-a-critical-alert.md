# A reader sets off a critical alert

Found by the tester of the operator's tools. `FarsnapSourceFillingUp` fired for each reader.

**Cause.** It exported the taker's gauges, at zero.

**Fix.** They are absent until set, and again once a taker is deposed.

**Test.** The script.
