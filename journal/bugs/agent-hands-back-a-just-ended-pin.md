# An agent hands back a pin that has just ended

[The record](../promise-record.md) found it with seed 180010, once claims said which pin they mean. A pin was ended 0.8 s before all catalog nodes and stores were killed and restored. A job still had a view of it,
and an agent hears of an end only when it renews, so it handed the pin back. The name could be joined again, and `pin NAME` joined it in place of starting afresh. Script: `e2e/bugs/pins/agent-hands-back-a-just-ended-pin.sh`.

[The last of these was built](../claims.md#no-name-opens-on-an-agents-word):

| Option | Its gap or cost |
|---|---|
| The worker on which `unpin` ran remembers the end, and reports it with its last names | Misses an end made on a catalog node, or on a worker that is off. It looks the cheapest |
| The site tells an end at once to the agents that have the pin | It doesn't know which those are, and telling all costs workers times ends. Misses an agent that is cut off |
| No name opens on an agent's word | Closes it whole, and [what remains of claims](../claims.md#a-claim-says-which-pin) too. But every running job's next step is refused until its owner claims |
