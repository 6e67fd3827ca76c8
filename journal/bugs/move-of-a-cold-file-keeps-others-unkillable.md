# A move of a cold file keeps others unkillable

Found by the tester of layers. In an outage, a process behind another's `mv` of a cold file can't be killed. No fix was found.

Open.
