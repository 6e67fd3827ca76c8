package sim

import (
	"math"
	"time"
)

// The storm's machines. journal/simulator.md says where each figure comes from.
const (
	mountsPerMachine = 8
	// The cores that are left after steal, and after the idle time between wake-ups.
	workerCores, storeCores, catalogCores = 3.3, 1.7, 7
	machineRate                           = 320e6 // bytes a second, in and out together
	cacheBytes                            = 512 << 20
	storePackBytes                        = 256 << 20

	// CPU-seconds.
	cpuPerCall                     = 100e-6
	workerCPUPerByte               = 5e-9 // sent or received
	storeCPUPerByte                = 7e-9
	cpuPerServedBlock              = 20e-6
	cpuPerResealedByte             = 25e-9
	cpuPerFileRead, cpuPerByteRead = 150e-6, 3.8e-9 // of a reader and the thread that answers it
	cpuPerListing                  = 0.8
	sourceTimePerBlock             = 50e-6 // of all its cores

	// The stores' work for a block that crosses, with its second copy and their calls: in a prefetch's batches, and when it is waited for.
	cpuPerColdBlock, cpuPerAwaitedBlock = 700e-6, 2e-3
	// With Similar, so much of each environment's bytes cross. The source then reads and hashes a block in sourceTimePerCopy.
	differingShare, sourceTimePerCopy = 0.13, 22e-6

	// loaderCores is what a reader and its loader can use together.
	loaderCores = 3

	// agentsPart is the part of a read's CPU that a turn makes nicer.
	agentsPart = 0.5

	// Lengths on the wire, for a byte of the shared set. Other files don't compress.
	storedRatio, packedRatio = 1 / 2.8, 0.33

	lanRoundTrip = 500 * time.Microsecond
	// coldDelay is the link's round trip, a read at the source and a sync at the store.
	coldDelay = 66 * time.Millisecond
	// downAfter is when a silent node is passed over.
	downAfter = 1500 * time.Millisecond

	shortMessage = 64 << 10
	piecePeriod  = 100 * time.Millisecond
	// readQuantum is how much CPU a reader uses before it pays, in seconds.
	readQuantum = 0.02
)

// speeds has the rate of each twentieth of a rented cluster's machines, over the median's.
var speeds = [...]float64{.2, .33, .43, .47, .62, .72, .8, .86, .92, .98, 1.04, 1.1, 1.15, 1.2, 1.27, 1.35, 1.43, 1.5, 1.6, 1.8}

// turnWeight returns the weight of a reader and its mount's thread, which take turns to run. Each
// step of a nice value is worth a factor of 1.25 in Linux.
func turnWeight(nice float64) float64 {
	return 1 / (1 - agentsPart + agentsPart*math.Pow(1.25, nice))
}
