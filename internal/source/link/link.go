// Package link is the source's end of the WAN. It queues all stores' requests for blocks
// in one fair queue, and sends only as much as keeps the link full, so that what is
// urgent never waits behind a socket's buffer. Package store/link is the other end.
//
// Blocks cross in zstd, unless they look random. A source that is short of cores sends some
// in S2, which is faster but larger. If the link still has room, large files go uncompressed.
// Stores keep each as it came. A copy of what has been sent before doesn't cross: see package sent.
package link
