# A copied pin's first evacuation keeps the share

**Found by** the tester of the core. After a restart of the catalog nodes and `pin --like`, an evacuation that didn't fit kept its room, so the user's other pins were never evacuated.

**Cause.** Since a fix for restores, a pin that is older than the last restart gets heirs even if it was never evacuated. [The stores free an abandoned move](copied-pins-failed-evacuation-keeps-the-share.md)
of such a model only if it followed an earlier one.

**Fix.** Or if the model is on its own snapshot. It abandons a move only while the source has that whole, so an heir that it made there needs none of its labels either.

**Tests.** `TestAnHeirKeepsNoMoveThatItsModelHasAbandoned`, and the script.

**Cost.** None.
