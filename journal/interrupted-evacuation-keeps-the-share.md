# An interrupted evacuation keeps the share

Found by reading, while fixing [failed evacuations](failed-evacuation-keeps-the-share.md). Script: `e2e/bugs/remaining/interrupted-evacuation-keeps-the-share.sh`.

The leader restarts while it evacuates a pin that doesn't fit. The same user's small pin is then refused for room, until the large one ends. `status` says so, and nothing is lost.

**Cause.** Only the process that ran an attempt gives up its labels, since only it knows that no hold will go because of them.

Open. The next leader could give them up if the pin recorded its attempt's id, and a move could end only under that id.
