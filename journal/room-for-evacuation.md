# Who gets the stores' room

Evacuated data may fill 40% of the stores. Fixes for single cases of a full share kept undoing each other, since nothing said which pin should get it.

## The rule

A pin is *endangered* if its hold is gone, or has had half of `kept_for`.

1. An endangered pin gets one copy of all that it would lose, before it gets a second copy of anything.
2. Each of those two passes is whole, or gives back all that it took. So a pin that can't be saved takes no room from one that can, and part of a second copy takes none from another pin's first.
3. What is whole stays. Room goes to whoever needed it first.
4. A hold goes only for two copies.

One exception to 2: a pin whose hold is gone gives back nothing from before a restart of all catalog nodes that [may have been a restore](bugs/restart-leaves-a-partial-rescue.md). That could have made it forget a move that has the only copies.
Revisions rise across restores, so those moves have lower numbers than any since.

## How

First copies have labels of their own, with the line `copies:1`. The stores don't give those a second copy by themselves, and `Pin.first_copies` exempts them from an abandonment once they are whole.
The pin also holds the snapshot that has its other files (`copied_to`), and tries again as soon as that expires.
The labels go when the pin has two copies, or a later try has made a whole first copy for a later head. A try that began before its pin was endangered starts again, and so does one that waits for a store until its next hold is endangered.
Pins whose first copies fail side by side are tried again one at a time.

## Rejected

| Option | Why not |
|---|---|
| Let a pin arrive with one copy, and the stores make the second | It gives up a hold that the site may keep for as long again. And repair fills the share with parts of second copies |
| Let a small pin take a large one's only copy | One of them is lost either way, and the taker may then not fit either: sizes on disk are known only once fetched |
| Thin out finished evacuations | Their holds were given up for two copies |
| Have all first copies of a round come before any second | One hung file would keep every other pin on its hold |

## Cost

An endangered pin's blocks are read twice on the stores, and have 130 more bytes of labels each until the move ends. They cross the link once.
A pin that fits once but not twice now keeps its room until it ends, where it used to lose its files. A later pin may then not fit.
If that pin's `copied_to` expires while it is the head, the pin gets [one copy of all of its files](bugs/expiring-head-loses-a-copied-pins-files.md), if those fit.
Only the leader makes second copies of first ones, and a new leader begins once it has heard from the source.
