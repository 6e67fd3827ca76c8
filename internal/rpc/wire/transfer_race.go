//go:build race

package wire

import "syscall"

// Only through these does the race detector know that a message is read after it was written.
var readSocket, writeSocket = syscall.Read, syscall.Write
