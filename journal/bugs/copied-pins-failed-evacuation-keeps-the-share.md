# A copied pin's failed evacuation keeps the share

**Found by** the tester of the pins. After `pin --like`, an evacuation that didn't fit never gave its room back.

**Cause.** Every label of a pin with an heir counted as needed.

**Fix.** Not those of a move that the pin has abandoned since its last whole one.

**Tests.** `TestAnHeirKeepsNoMoveThatItsModelHasAbandoned`, and the script.

**Cost.** None.
