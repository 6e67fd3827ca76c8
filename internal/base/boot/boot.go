// Package boot identifies the running kernel.
package boot

import (
	"bytes"
	"os"
	"sync"
)

// ID returns what all processes of this machine share until it reboots, and no other machine has, even if it was
// cloned from the same image. It is empty without /proc.
var ID = sync.OnceValue(func() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(bytes.TrimSpace(id))
})
