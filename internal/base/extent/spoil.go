//go:build !race

package extent

func spoil([]byte) {}
