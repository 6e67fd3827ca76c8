// Package trial has switches and a trace for experiments.
package trial

import (
	"fmt"
	"os"
	"strconv"
	"time"
)

var file *os.File

func init() {
	if path := os.Getenv("X_LOG"); path != "" {
		file, _ = os.OpenFile(path, os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600)
	}
}

// Log adds a line to the trace.
func Log(args ...any) {
	if file != nil {
		_, _ = file.WriteString(fmt.Sprintln(append([]any{time.Now().UnixMilli(), os.Getpid()}, args...)...))
	}
}

// Int returns a switch.
func Int(name string, usual int64) int64 {
	if n, err := strconv.ParseInt(os.Getenv(name), 10, 64); err == nil {
		return n
	}
	return usual
}
