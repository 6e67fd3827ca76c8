# An old node that nobody can tell of a move releases live holds

The script now holds. [Claims](../claims.md) has the rule that replaced this entry's conclusion, and what is left.

**Found by** a fixer, as what is left of [unheard-move-releases-live-holds](unheard-move-releases-live-holds.md). Script: `e2e/bugs/pins/untold-old-node-releases-live-holds.sh`.

As there, but the new node and every agent are down, or cut off from the old machine, for the whole pin lifetime in which that runs. The source releases a live pin's snapshot, against PIN1 and HOLD1.

**No fix is possible while pins lapse.** Nothing that knows of the move reaches the old node or the source. Their disks and their calls are just those of a site that has restarted after its workers
were destroyed, where the pins must lapse and the holds go (PIN9, PIN17). These were weighed, by reasoning alone:

| Idea | Why it wasn't built |
|---|---|
| After a restart of all catalog nodes, let no pin lapse until a worker has called | Between bursts a site has no workers. After an ordinary restart it would keep and evacuate dead pins until the stores or the source were full |
| Keep a copy of the latest set beside the holds | It covers only a source that had heard the new nodes and then lost `source.dir`, not the script's case |

Open.
