# The last machine forgets a pause

A new taker obeyed the pause in the reign's folder, but left its own `source.dir` as it was. When the site went back to that one machine, replication went on.

**Fix.** It saves what it inherits.
