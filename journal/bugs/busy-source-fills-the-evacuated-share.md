# A busy source's sparse files fill the share for evacuated data

The last tester of the promises saw this once, in seed 95111 of `e2e/record`, on emulated OpenZFS ([the options](../promise-record.md#the-last-runs)). d25255d wasn't tried.
A tester of the stores showed the growth on btrfs, with no fault: `e2e/bugs/stores/busy-source-fills-the-evacuated-share.sh` keeps 93 to 188 MB for a file that takes 8 MB.

Three stores of 700 MB kept 751 MB of evacuated data, while the source's holds took 57 MiB. `retire` of a store then waited for the whole four minutes, evacuation stopped,
and the other stores couldn't make second copies. `status` gave the reason and the remedy: evacuated data had filled its share. That broke `recovers`. No call failed for it.

The likely cause takes both the emulation and the product. A source whose cores are all busy sends light frames (`EffortFor` in `internal/model/block/effort.go`), and a store compresses those again only for
small files (`resealed` in `internal/store/link`). Each of the tree's three sparse files has about 900 blocks with up to 200 bytes of data, which take about 230 MB uncompressed.
The stored frames weren't examined. The runs of two minutes on btrfs and `follow`, which have such files too, kept 60 and 93 MB.

**Cause.** That was it. A second came from reading the code: the source sends a block uncompressed if eight samples look random, and the samples can all miss a sparse file's holes.

**Fix.** A store also compresses a large file's light frame if it is under a third of its block. The source takes no block for noise if any of its pages begins with zeros.

**Tests.** `link.TestANearlyEmptyBlockOfALargeFileIsStoredCompressed` in the store, and `link.TestNoiseIsRecognised` in the source. The script now keeps 2 MB, where it kept 221.

**Cost.** While the source's cores are the limit, stores compress large files that shrink that much. That wasn't measured. Other light frames of large files are still stored uncompressed, at up to three times their size on the link.
