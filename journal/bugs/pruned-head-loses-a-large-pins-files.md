# A pruned head loses a large pin's files

Found in a reading of the fixes. [The head's evacuation](pruned-head-loses-a-live-pins-files.md) needs room for all that the pin reaches. Without a `hold` command nothing else can keep those files, and `status` only warns. Refusing such a pin is untried.

Open.
