# A failing evacuation evicts kept files

**Found by** the tester of the core. Each try to evacuate a pin that didn't fit cost a rule its files.

**Cause.** The try lowered the rules' room, and a rule whose promise no longer fitted was dropped whole, though the stores could still protect it.

**Fix.** Such a rule is `unfit`, but keeps what it has while the stores' limit for marks holds that.

**Tests.** `TestARuleKeepsWhatItHadWhileTheStoresSlackHoldsThat`, and the script.

**Cost.** A field of `MarkState`. Meanwhile only an eighth of the margin for uneven stores is left. Beyond that limit evacuated data still comes first.

The fix caused [three](unfit-rule-stops-an-older-one.md) [other](unfit-rule-sheds-an-older-ones-files.md) [bugs](unfit-rule-evicts-one-that-fits.md).
