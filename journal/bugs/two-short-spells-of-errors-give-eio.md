# Two short spells of errors at the source pass for a long one

Found by the tester of the core. The disk failed a read for a few seconds, was sound for 15 s, and failed for 3 s again. A job got `EIO` at once.

**Cause.** Time in which nobody tried counted as time of errors.

**Fix.** The time starts anew after 5 s without a try, up to four times, so that reads whose turns are far apart still fail.

**Test.** `TestTimeInWhichNobodyTriedIsNoTimeOfErrors`.
