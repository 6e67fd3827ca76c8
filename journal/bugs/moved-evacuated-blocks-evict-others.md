# Moved evacuated blocks evict others

Found in a second reading of `full-stores-regroup.sh`. That script upgraded five full stores one by one, and allowed no loss while the last one's blocks moved.
Protocol v3 rules that order out, so it now measures the whole upgrade, and allows 60 MiB where evacuated files move beside cold reads.

Without those reads, moving 20 MiB of evacuated files cost 22 MB of hydrated blocks. At ca881442 it cost 15 MB. `moved-evacuated-blocks-evict-others.sh` allows none.

The likely cause is that a store always takes an evacuated block, and evicts for it before the old copy has gone. No fix was tried.

Open.
