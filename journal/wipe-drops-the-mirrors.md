# A wipe drops the mirrors

A tester of the core found it with `e2e/record`, seed 6. All voters were wiped and started, while a mirror kept running. Jobs went on, but the site never listed the mirror again, and
once the grace had ended `status` said that all was well. Only the mirror's own log said to restart it. `e2e/bugs/record/wipe-drops-the-mirrors.sh` shows it, under d25255d too. After a plain restart the mirror stays.

It breaks the promise that all is well two minutes after a fault has healed, without an operator. No worker uses the mirrors, so the voters take all listings of a burst. Nothing is lost.

`watchSite` (`internal/meta/replica/mirror.go:38`) enrols once, at the start, and takes any later absence for a retirement. A store tells the two apart by the epoch and the list of retired nodes.
By the code, a restore from before the mirror was added does the same.

Open.
