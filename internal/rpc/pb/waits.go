package pb

// WaitBuckets are the bounds of every histogram of waits, in seconds: from a store's
// memory, past a round trip to the source, to an outage.
var WaitBuckets = []float64{.001, .003, .01, .03, .1, .3, 1, 3, 10, 30, 100, 300, 1000}
