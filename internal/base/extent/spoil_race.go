//go:build race

package extent

// spoil changes enough bytes to fail any checksum, and to show the detector a reader that is still at work.
func spoil(data []byte) {
	for i := 0; i < len(data); i += 512 {
		data[i]++
	}
}
